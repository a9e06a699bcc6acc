// Feeds the historian's decoders arbitrary messages and items, and its store arbitrary keys. Nothing may
// fail, and the stored keys must rise with no hole that a gap record does not cover.
#include <cstdlib>
#include <optional>

#include "common/files.h"
#include "log/test_gateway.h"
#include "services/historian/ingest/site_log.h"
#include "services/historian/store/catalogue_table.h"

namespace stormmesh {
namespace {

Catalogue make_fuzz_catalogue() { return {{"A", {"gate"}, {{"outfall", true}}, true}, {"B"}}; }

// A sync for each input would be 100 times slower than the code under test, so inputs share a historian.
void fuzz_decoders(std::span<const uint8_t> input) {
  constexpr int kInputsPerCommit = 1000;
  static const test::TemporaryDirectory directory;
  static std::optional<Historian> historian;
  static int input_count = 0;
  static test::TestGateway gateway;
  if (input_count++ % kInputsPerCommit == 0) {
    if (historian) {
      historian->commit(0);
      historian->handle_tick(0);
      historian.reset();
    }
    remove_database(directory.get_path() / "decoders.sqlite");
    historian.emplace(directory.get_path() / "decoders.sqlite", make_fuzz_catalogue(),
                      HistorianOptions{.keys = derive_historian_keys({}, 2),
                                       .send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}});
  }
  gateway.send_item(*historian, input.first(std::min(input.size(), kMaxItemSize - sizeof(LogTag))));
  historian->handle_message(0, 0, input);
}

void require_no_hole(Database& database) {
  RecordKey next_key;
  database.scan_records({}, [&](const StoredRecord& stored) {
    const Record& record = stored.record;
    if (record.key != next_key && record.key != RecordKey{next_key.epoch + 1, 1}) {
      std::abort();
    }
    const auto count = static_cast<uint32_t>(record.kind == RecordKind::kGap ? record.amount : 1);
    next_key = {record.key.epoch, count == 0 ? 0 : record.key.sequence + count};
  });
}

// Each three bytes are a record or an absence, among few keys so that they collide.
void fuzz_store(std::span<const uint8_t> input) {
  static const test::TemporaryDirectory directory;
  static Database database = [] {
    Database created(directory.get_path() / "store.sqlite", StoreAccess::kHistorian);
    prepare_database(created, make_fuzz_catalogue(), 0);
    return created;
  }();
  const auto make_key = [](uint8_t byte) { return RecordKey{1U + byte / 64U, 1U + byte % 8U}; };
  const Transaction rolled_back(database);
  RecordStore store(database, 1);
  SiteLog log(0, store, {MeterLedger{}}, 0);
  for (WireReader reader(input); !reader.is_at_end();) {
    const auto [control, first, second] = reader.read<std::array<uint8_t, 3>>();
    if (control % 4 == 0) {
      log.add_absence({unpack_key(pack_key(make_key(first)) * (control & 4) / 4), make_key(second)});
    } else if (control % 4 == 1) {
      log.add_record({{make_key(first).epoch, 1}, 0, RecordKind::kBoot, 0, 0, 0, pack_key(make_key(second))});
    } else {
      log.add_record({make_key(first), 0, RecordKind::kOverflow, 0, 0, 0, second});
    }
    if (control >= 128 || reader.is_at_end()) {
      log.store_records(store);
      store.flush();
    }
  }
  require_no_hole(database);
}

}  // namespace
}  // namespace stormmesh

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stormmesh::fuzz_decoders({data, size});
  stormmesh::fuzz_store({data, size});
  return 0;
}
