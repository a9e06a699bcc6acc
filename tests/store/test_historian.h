// A historian on any store, with one gateway that sends chosen records.
#pragma once

#include <fstream>
#include <optional>

#include "log/test_gateway.h"
#include "services/historian/historian_reader.h"
#include "services/historian/store/database.h"
#include "services/historian/store/store_alarms.h"

namespace stormmesh::test {

// The first name is Latin-1, and the second UTF-8.
inline Catalogue make_store_catalogue() {
  return {{"M\xFChle '?\"", {"<b>gate"}, {{"O;1", true}}, true}, {"Brücke", {"pump"}, {{"O2", false}}}};
}

inline std::vector<StoredRecord> read_all_records(const StoreLocation& location) {
  std::vector<StoredRecord> records;
  HistorianReader(location).scan_records([&](const StoredRecord& stored) { records.push_back(stored); });
  return records;
}

inline void run_sql(const StoreLocation& location, const std::string& sql) {
  Database(location, StoreAccess::kReadWrite).execute(sql);
}

inline void damage_root_page(const std::filesystem::path& path, const std::string& table) {
  Database database(path, StoreAccess::kReadOnly);
  std::fstream(path).seekp(
      query_integer(database, "SELECT pgoffset FROM dbstat WHERE name = '" + table + "'"))
      << std::string(512, '\0');
}

inline std::vector<std::string> list_store_alarms(const StoreLocation& location) {
  Database database(location, StoreAccess::kReadOnly);
  std::vector<std::string> names;
  for (const StoreAlarm& alarm : read_store_alarms(database)) {
    names.emplace_back(get_store_alarm_name(alarm.kind));
  }
  return names;
}

class TestHistorian {
 public:
  explicit TestHistorian(StoreLocation store_location) : location(std::move(store_location)) { restart(); }

  void restart() {
    const auto handle_message = [this](SiteIndex, std::span<const uint8_t> message) {
      if (const LinkFrameReader frame(message); frame.is_valid()) {
        acknowledged_item_count = frame.get_header().committed_end;
      }
    };
    historian.emplace(location, catalogue,
                      HistorianOptions{.boot_id = ++boot_id_,
                                       .keys = derive_historian_keys({}, catalogue.size()),
                                       .send_to_gateway = handle_message,
                                       .has_readers = has_readers,
                                       .replica_block_count = 0});
  }

  void send_record(SiteIndex site, const Record& record) {
    gateway.send_records(*historian, site, {&record, 1});
  }

  void commit() { historian->commit(now_ms); }

  // One item with each reading of site 0, in one commit.
  void commit_readings(uint32_t first_sequence, uint32_t last_sequence) {
    for (uint32_t sequence = first_sequence; sequence <= last_sequence; ++sequence) {
      send_record(0, {{1, sequence},
                      0,
                      sequence == 1 ? RecordKind::kBoot : RecordKind::kOverflow,
                      0,
                      0,
                      0,
                      sequence - 1});
    }
    commit();
  }
  void commit_reading(uint32_t sequence) { commit_readings(sequence, sequence); }

  // Long enough to verify 1,000 records, and to update the alarms.
  void commit_full_scrub() {
    for (int count = 0; count < 3; ++count) {
      now_ms += 10'000;
      commit();
    }
  }

  std::vector<std::string> list_alarms() const { return list_store_alarms(location); }

  StoreLocation location;
  Catalogue catalogue = make_store_catalogue();
  bool has_readers = true;
  int64_t now_ms = 0;
  uint32_t acknowledged_item_count = 0;  // In this boot.
  TestGateway gateway;
  std::optional<Historian> historian;

 private:
  uint32_t boot_id_ = 0;
};

}  // namespace stormmesh::test
