// Writes years of a deployment's history into its store, by repeating the log of one simulated storm of the
// same city. benchmarks/long_history.py runs it, and times the programs on the result.
// Usage: history_benchmark HISTORIAN_TOML STORM_STORE DAY_COUNT
#include <fmt/format.h>

#include <chrono>
#include <cmath>

#include "core/controller/event_log/spill_readings.h"
#include "core/protocol/rain_log.h"
#include "services/historian/historian_reader.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/server/historian_config.h"
#include "services/historian/store/archive.h"
#include "services/historian/store/status_rows.h"

namespace stormmesh {
namespace {

// 122 storms a year, each with 6 hours in the fast reporting mode.
constexpr int64_t kStormPeriodDays = 3;
constexpr int64_t kFastHourCount = 6;
// These give 117,000 levels in a fast hour and 124,000 in a dry day on Lindmere.
constexpr int64_t kFastLevelPeriodMs = 80'000;
constexpr int64_t kSlowLevelPeriodMs = 1'800'000;
constexpr int64_t kBootPeriodDays = 30;
constexpr int64_t kOrdersPerDay = 100;
constexpr int kCopyRecordCount = 10;  // Of each order, at each gateway.
// A historian commits every second, and so gives nearly each record a run of its own.
constexpr int64_t kCommitPeriodMs = 1000;

double measure_seconds(const auto& action) {
  const auto start = std::chrono::steady_clock::now();
  action();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

class HistoryWriter {
 public:
  HistoryWriter(const ServerSettings& settings, const std::filesystem::path& storm_path, int64_t day_count)
      : catalogue_(settings.catalogue),
        day_count_(day_count),
        database_(settings.store, StoreAccess::kHistorian),
        levels_(database_),
        keys_(catalogue_.size()),
        are_gauges_(catalogue_.size()),
        rain_totals_um_(catalogue_.size()) {
    HistorianReader(storm_path).scan_records([&](const StoredRecord& stored) { add_storm_record(stored); });
    for (size_t site = 0; site < catalogue_.size(); ++site) {
      totals_ml_.emplace_back(catalogue_[site].totalisers.size());
      for (size_t index = 0; index < catalogue_[site].actuators.size(); ++index) {
        actuators_.push_back({static_cast<SiteIndex>(site), static_cast<uint8_t>(index)});
      }
    }
    database_.execute("PRAGMA synchronous = OFF; PRAGMA cache_size = -262144");
  }

  void write_history() {
    LevelThinner thinner(database_, levels_, {});
    double max_step_s = 0;
    for (int64_t day = 0; day < day_count_; ++day) {
      Transaction transaction(database_);
      write_records(day);
      write_levels(day);
      const int64_t end_ms = (day + 1) * kDayLengthMs;
      for (size_t site = 0; site < catalogue_.size(); ++site) {
        max_step_s = std::max(max_step_s,
                              measure_seconds([&] { database_.get_records().pack_records(site, end_ms); }));
      }
      for (const SiteIndex gateway : list_gateways()) {
        database_.get_records().pack_records(gateway, end_ms);
      }
      for (int step = 0; step < 26; ++step) {
        max_step_s = std::max(max_step_s, measure_seconds([&] { thinner.thin_next_window(end_ms); }));
      }
      transaction.commit();
      if ((day + 1) % 365 == 0) {
        fmt::print("day {}: {:.2f} GB\n", day + 1,
                   query_integer(database_,
                                 "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size") /
                       1e9);
        std::fflush(stdout);
      }
    }
    write_ledgers();
    fmt::print("{} records; longest step of packing or thinning: {:.3f} s\n",
               database_.get_records().count_records(), max_step_s);
  }

 private:
  void add_storm_record(StoredRecord stored) {
    Record& record = stored.record;
    const SpillPhase phase{record.detail};
    if (record.kind == RecordKind::kRain) {
      are_gauges_[stored.site] = true;
      record.amount -= std::exchange(rain_totals_um_[stored.site], record.amount);
    }
    if (record.kind != RecordKind::kBoot && record.kind != RecordKind::kFinal &&
        record.time_ms < kDayLengthMs &&
        (record.kind != RecordKind::kOverflow ||
         (phase != SpillPhase::kFinal && phase != SpillPhase::kIdle)) &&
        (record.kind != RecordKind::kRain || record.amount > 0)) {
      storm_.push_back(stored);
    }
  }

  std::vector<SiteIndex> list_gateways() const {
    std::vector<SiteIndex> gateways;
    for (size_t site = 0; site < catalogue_.size(); ++site) {
      if (catalogue_[site].is_gateway) {
        gateways.push_back(site);
      }
    }
    return gateways;
  }

  // Their times count from the start of the day, and their `amount` of rain from the record before.
  std::vector<StoredRecord> list_day_records(int64_t day) const {
    std::vector<StoredRecord> records;
    for (SiteIndex site = 0; const CatalogueSite& entry : catalogue_) {
      if (day % kBootPeriodDays == 0) {
        if (day > 0) {
          records.push_back({site, {.kind = RecordKind::kShutdown}});
        }
        records.push_back({site, {.kind = RecordKind::kBoot}});
      }
      for (uint16_t index = 0; const CatalogueTotaliser& totaliser : entry.totalisers) {
        for (int64_t time_ms = 0; totaliser.is_river && time_ms < kDayLengthMs;
             time_ms += kIdleReadingPeriodMs) {
          records.push_back({site, make_overflow_record(time_ms, index, SpillPhase::kIdle, 0)});
        }
        ++index;
      }
      for (int64_t time_ms = 0; are_gauges_[site] && time_ms < kDayLengthMs; time_ms += kHourLengthMs) {
        records.push_back({site, make_rain_reading_record(time_ms, RainCoverage::kComplete, 0, 0)});
      }
      for (int64_t index = 0; entry.is_gateway && index < kOrdersPerDay * kCopyRecordCount; ++index) {
        // No order is restored from these, since they follow no first word.
        records.push_back({site,
                           {.time_ms = index / kCopyRecordCount * kDayLengthMs / kOrdersPerDay,
                            .kind = RecordKind::kOrderCopy,
                            .detail = 1,
                            .amount = INT64_MAX - index}});
      }
      ++site;
    }
    if (day % kStormPeriodDays == 1) {
      records.insert(records.end(), storm_.begin(), storm_.end());
    }
    std::ranges::stable_sort(records, {}, [](const StoredRecord& stored) {
      return std::pair(stored.record.time_ms / kCommitPeriodMs, stored.site);
    });
    return records;
  }

  void write_records(int64_t day) {
    std::vector<StoredRecord> records;
    std::set<TotaliserId> spilling;
    for (StoredRecord stored : list_day_records(day)) {
      Record& record = stored.record;
      RecordKey& key = keys_[stored.site];
      if (record.kind == RecordKind::kOverflow) {
        const TotaliserId id{stored.site, record.asset};
        if (SpillPhase{record.detail} != SpillPhase::kIdle) {
          is_spilling(record) ? void(spilling.insert(id)) : void(spilling.erase(id));
        } else if (spilling.contains(id)) {
          continue;
        }
        record.amount = totals_ml_[id.site].at(id.index) += stored.volume_ml;
      } else if (record.kind == RecordKind::kRain) {
        record.amount = rain_totals_um_[stored.site] += record.amount;
      } else if (record.kind == RecordKind::kBoot) {
        record.amount = pack_key(std::exchange(key, {key.epoch + 1, 0}));
        rain_totals_um_[stored.site] = 0;
      }
      record.time_ms += day * kDayLengthMs;
      record.key = key = get_next_key(key);
      records.push_back(stored);
    }
    database_.get_records().insert_records(records);
    for (int64_t index = 0; index < kOrdersPerDay; ++index) {
      write_order(day * kOrdersPerDay + index);
    }
  }

  // A lockout, or the release of the one before.
  void write_order(int64_t index) {
    const ActuatorId actuator = actuators_[index / 2 % actuators_.size()];
    const bool is_release = index % 2 == 1;
    const int64_t time_ms = index * kDayLengthMs / kOrdersPerDay;
    const auto get_id = [](int64_t order_index) { return derive_order_id(order_index + 1); };
    StoredOrder order{get_id(index),
                      actuator.site,
                      actuator.index,
                      is_release ? OrderAction::kRelease : OrderAction::kLockout,
                      0,
                      0,
                      "crew",
                      time_ms,
                      OrderState::kAcknowledged,
                      time_ms + 20'000,
                      true};
    order.target_id = is_release ? get_id(index - 1) : 0;
    order.is_authentic = true;
    order.sequence = index / (2 * actuators_.size()) * 2 + index % 2 + 1;
    write_order_row(database_, order);
    if (is_release) {
      write_order_outcome(
          database_, actuator,
          {{order.target_id, OrderOutcome::kReleased, order.id}, keys_[actuator.site], time_ms + 20'000});
    }
    write_order_outcome(database_, actuator,
                        {{order.id, OrderOutcome::kApplied}, keys_[actuator.site], time_ms + 20'000});
  }

  // Only the days that the historian has yet to thin get every level, which saves most of the time.
  void write_levels(int64_t day) {
    const LevelRetention retention;
    const int64_t age_days = day_count_ - day;
    const int64_t min_period_ms = age_days > retention.hourly_day_count + 4 ? kDayLengthMs
                                  : age_days > retention.full_day_count + 4 ? kHourLengthMs
                                                                            : 0;
    std::vector<std::pair<LevelRow, bool>> rows;
    for (int64_t time_ms = 0; time_ms < kDayLengthMs; time_ms += kSamplePeriod.count()) {
      const bool is_fast = day % kStormPeriodDays == 1 && time_ms < kFastHourCount * kHourLengthMs;
      const int64_t step_count =
          std::max(min_period_ms, is_fast ? kFastLevelPeriodMs : kSlowLevelPeriodMs) / kSamplePeriod.count();
      std::map<size_t, std::vector<uint8_t>> blocks;
      for (size_t site = time_ms / kSamplePeriod.count() % step_count; site < catalogue_.size();
           site += step_count) {
        LevelRow row{static_cast<SiteIndex>(site), day * kDayLengthMs + time_ms,
                     200 + (site * 37 + time_ms / 5000) % 1500};
        for (size_t index = 0; index < catalogue_[site].actuators.size(); ++index) {
          rows.emplace_back(LevelRow{row.site, row.time_ms, row.depth_mm, index, 60}, true);
        }
        if (catalogue_[site].actuators.empty()) {
          rows.emplace_back(row, true);
        }
        if (age_days <= 2) {
          append_history_sample(blocks[site / kBlockSiteCount], site, row.time_ms, {}, is_fast);
        }
      }
      for (const auto& [block, history] : blocks) {
        write_history_block(day * kDayLengthMs + time_ms, block, history);
      }
    }
    levels_.replace_rows({day * kDayLengthMs, (day + 1) * kDayLengthMs}, rows);
  }

  void write_history_block(int64_t time_ms, size_t block, std::span<const uint8_t> history) {
    stormmesh::write_history(database_, time_ms, block * kBlockSiteCount, history);
  }

  // A replay of each whole log gives the ledgers and their checkpoints.
  void write_ledgers() {
    Transaction transaction(database_);
    RecordStore store(database_, catalogue_.size());
    MeterTable table(database_);
    std::vector<SiteMeters> meters;
    for (std::vector<MeterLedger>& ledgers : read_meter_ledgers(database_)) {
      meters.emplace_back(meters.size(), store, std::move(ledgers));
    }
    MeterRegistry registry(catalogue_, true);
    FrozenVolumes frozen_volumes(database_);
    for (size_t site = 0; site < meters.size(); ++site) {
      meters[site].invalidate_volumes(std::nullopt);
      registry.record_changes(site, meters[site], {});
      registry.correct_volumes([&](SiteIndex index) -> SiteMeters& { return meters[index]; }, store, table,
                               frozen_volumes);
    }
    transaction.commit();
  }

  Catalogue catalogue_;
  int64_t day_count_;
  Database database_;
  LevelTable levels_;
  std::vector<StoredRecord> storm_;
  std::vector<ActuatorId> actuators_;
  // These are by site.
  std::vector<RecordKey> keys_;
  std::vector<bool> are_gauges_;
  std::vector<int64_t> rain_totals_um_;
  std::vector<std::vector<int64_t>> totals_ml_;
};

}  // namespace
}  // namespace stormmesh

int main(int argument_count, char** arguments) {
  using namespace stormmesh;
  if (argument_count != 4) {
    fmt::print(stderr, "usage: history_benchmark HISTORIAN_TOML STORM_STORE DAY_COUNT\n");
    return 2;
  }
  const std::filesystem::path config_path = arguments[1];
  const ServerSettings settings =
      load_config<HistorianConfig>(config_path).make_settings(config_path.parent_path());
  const HistorianOptions options{.keys = settings.keys};
  Archive(settings.store, settings.catalogue, options).store_items(0, {}, {});
  HistoryWriter(settings, arguments[2], std::strtol(arguments[3], nullptr, 10)).write_history();
}
