// P3: random spills, meter faults, outages and lost records, through the logger, the ledger and the table of
// spills. There are no hydraulics, so a seed takes under a millisecond. METERING_SEED_COUNT sets how many
// run.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <cstdlib>
#include <map>

#include "analysis/metering_fixture.h"
#include "core/protocol/reading_context.h"

namespace stormmesh::test {
namespace {

// Times in this file are sample indexes.
constexpr int kPeriodMs = 5000;
constexpr int kEpisodeLength = 200;
constexpr int kEpisodeCount = 4;
constexpr int kSampleCount = (kEpisodeCount + 1) * kEpisodeLength;
constexpr int kConfirmationLength = 6;
constexpr float kMaxFlowM3s = 5;

enum class MeterFault : uint8_t { kNone, kBlip, kZero, kWrongValue, kReset, kJump, kRestore };

struct Step {
  int64_t water_ml = 0;  // Cumulative.
  int64_t register_ml = 0;
  int64_t erased_ml = 0;  // What a reset or a restored count takes off at this sample.
  MeterFault fault = MeterFault::kNone;
  bool is_down = false;
  bool is_sample_lost = false;
  bool loses_disk =
      false;  // The records of the two minutes before are lost, if the controller goes down here.

  bool is_observed() const { return !is_down && !is_sample_lost; }
};

// One meter and its controller, sample by sample.
class History {
 public:
  explicit History(uint64_t seed) : random_(seed) {
    meter.max_flow_m3s = kMaxFlowM3s;
    meter.confirmation = kMeterConfirmation;
    meter.resolution_ml = std::array{1, 1000, 100'000, 1'000'000}[random_.draw_index(4)];
    meter.refresh = ShortDuration(kPeriodMs * std::array{1, 1, 3, 12}[random_.draw_index(4)]);
    // Near the end of its range a fall may be a wrap, so a meter that wraps has no other fault.
    meter.range_ml = random_.draw_bool(0.15) ? 65'536'000'000 : 0;
    const int64_t initial_ml = meter.range_ml > 0       ? meter.range_ml - draw_volume_ml(1, 300)
                               : random_.draw_bool(0.3) ? 0
                                                        : draw_volume_ml(0.01, 1e6);
    meter.min_ml = meter.zero_ml = -initial_ml / meter.resolution_ml * meter.resolution_ml;
    draw_water();
    count_water();
  }

  int get_refresh_length() const { return meter.refresh.count() / kPeriodMs; }

  MeterConfig meter;
  std::array<Step, kSampleCount> steps;

 private:
  int draw_length(int max_length) { return static_cast<int>(std::pow(max_length + 1, random_.draw_unit())); }
  int draw_offset(int count) { return static_cast<int>(random_.draw_index(count)); }
  int64_t draw_volume_ml(double low_m3, double high_m3) {
    return std::llround(1e6 * low_m3 * std::pow(high_m3 / low_m3, random_.draw_unit()));
  }

  void draw_water() {
    int64_t rate_ml = 0;
    for (int index = 1; index < kSampleCount; ++index) {
      if (random_.draw_bool(0.015)) {
        rate_ml =
            random_.draw_bool(0.5) ? 0 : draw_volume_ml(0.001, (has_low_blips_ ? 1.3 : 4) * kMaxFlowM3s);
      }
      const bool is_draining = index > kSampleCount - 40;
      steps[index].water_ml =
          steps[index - 1].water_ml +
          (is_draining ? 0 : std::llround(static_cast<double>(rate_ml) * random_.draw_between(0.8, 1.2)));
    }
  }

  void draw_outage(int start) {
    const bool is_down = random_.draw_bool(0.5);
    const double loss_probability = random_.draw_bool(0.5) ? 1 : random_.draw_unit();
    steps[start].loses_disk = is_down && random_.draw_bool(0.3);
    for (Step& step : std::span(steps).subspan(start, draw_length(120))) {
      step.is_down |= is_down;
      step.is_sample_lost |= random_.draw_bool(loss_probability);
    }
  }

  // Each episode has up to one meter fault, and up to two outages around it. A blip has at most a boot,
  // because a plausible value that is seen for longer than the confirmation counts as water.
  void count_water() {
    std::array<int64_t, kSampleCount> values_ml{};
    for (int start = 40; start < kEpisodeCount * kEpisodeLength; start += kEpisodeLength) {
      const auto fault =
          meter.range_ml > 0 ? MeterFault::kNone : static_cast<MeterFault>(random_.draw_index(7));
      const bool is_lasting = fault == MeterFault::kZero || fault == MeterFault::kWrongValue;
      const int length = is_lasting ? draw_length(120) : fault == MeterFault::kBlip ? draw_length(5) : 1;
      const int outage_count = fault == MeterFault::kBlip ? 0 : draw_offset(3);
      // Without an outage, the smallest implausible rise is that of the confirmation and one refresh.
      const int64_t rise_ml = outage_count > 0
                                  ? draw_volume_ml(1e6, 1e7)
                                  : meter.resolution_ml * 2 +
                                        compute_volume_ml(kMaxFlowM3s, 40'000 + meter.refresh.count()) +
                                        draw_volume_ml(1, 1e4);
      const int64_t value_ml =
          fault == MeterFault::kBlip
              ? draw_volume_ml(0.01, 500) * (has_low_blips_ && random_.draw_bool(0.7) ? -1 : 1)
          : fault == MeterFault::kRestore ? -draw_volume_ml(0.01, 300)
                                          : rise_ml;
      for (int index = start + 10; index < start + 10 + length; ++index) {
        steps[index].fault = fault;
        values_ml[index] = value_ml;
      }
      for (int count = outage_count; count > 0; --count) {
        draw_outage(start + draw_offset(30));
      }
      if (fault == MeterFault::kBlip && random_.draw_bool(0.2)) {
        for (Step& step : std::span(steps).subspan(start, 7 + draw_offset(6))) {
          step.is_down = true;
        }
      }
    }
    const int phase = draw_offset(get_refresh_length());
    int64_t count_ml = -meter.zero_ml;
    int64_t counted_ml = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      Step& step = steps[index];
      if (index % get_refresh_length() == phase) {
        count_ml += step.water_ml - std::exchange(counted_ml, step.water_ml);
      }
      const int64_t faulty_ml = step.fault == MeterFault::kZero || step.fault == MeterFault::kReset
                                    ? 0
                                    : std::max<int64_t>(0, count_ml + values_ml[index]);
      if (step.fault == MeterFault::kReset || step.fault == MeterFault::kJump ||
          step.fault == MeterFault::kRestore) {
        step.erased_ml = std::max<int64_t>(0, std::exchange(count_ml, faulty_ml) - faulty_ml);
      }
      const int64_t shown_ml = step.fault == MeterFault::kNone ? count_ml : faulty_ml;
      step.register_ml = (meter.range_ml > 0 ? shown_ml % meter.range_ml : shown_ml) / meter.resolution_ml *
                         meter.resolution_ml;
    }
  }

  Random random_;
  // Above a third of the maximum flow, the end of a low blip can be an implausible rise.
  bool has_low_blips_ = random_.draw_bool(0.6);
};

class MeteringCheck {
 public:
  explicit MeteringCheck(uint64_t seed) : history_(seed) {
    for (int index = 0; index < kSampleCount;) {
      index = steps_[index].is_down ? index + 1 : run_boot(index);
    }
    for (const StoredRecord& stored : list_readings(records_)) {
      finder_.add_reading(stored);
      lower_bound_ml_ += is_lower_bound(stored.volume_ml) ? get_booked_volume_ml(stored.volume_ml) : 0;
    }
    outfall_ = finder_.finish({});
  }

  // Empty if every property holds.
  std::string find_violation() const {
    int64_t table_ml = 0;
    for (const Spill& spill : outfall_.spills) {
      table_ml += spill.volume_ml;
    }
    if (table_ml != ledger_.total_ml) {
      return fmt::format("the table has {} ml and the ledger {} ml", table_ml, ledger_.total_ml);
    }
    MeterLedger replayed = ledger_;
    std::vector<LoggedMeterRecord> replayed_records = records_;
    replay_records(replayed, replayed_records);
    const std::vector<StoredRecord> stored_readings = list_readings(records_);
    if (list_readings(replayed_records) != stored_readings) {
      return "a replay changes a volume";
    }
    // Each fault can shift the count by a part of the resolution.
    int64_t rounding_ml = history_.meter.resolution_ml - 1;
    int64_t max_missing_ml = 0;
    for (int index = 1; index < kSampleCount; ++index) {
      const MeterFault fault = steps_[index].fault;
      rounding_ml += fault >= MeterFault::kWrongValue && fault != steps_[index - 1].fault
                         ? history_.meter.resolution_ml - 1
                         : 0;
      max_missing_ml += steps_[index].erased_ml > 0 && is_undetectable(index) ? steps_[index].erased_ml : 0;
    }
    FallList falls(stored_readings);
    for (const UnknownInterval& interval : outfall_.unknown_intervals) {
      const auto start = static_cast<int>(interval.start_ms / kPeriodMs);
      const auto end = static_cast<int>(interval.end_ms / kPeriodMs);
      const bool is_unchecked_rise = interval.suspect_ml > compute_volume_ml(kMaxFlowM3s, 60'000) &&
                                     !std::ranges::all_of(get_steps(start, end), &Step::is_observed);
      if (!has_cause(start, end) && !is_unchecked_rise &&
          !falls.take_cause(interval.end_ms, interval.suspect_ml)) {
        return fmt::format("the volume from sample {} to {} is unknown without a cause", start, end);
      }
      // A high blip that water then reaches dates that water early.
      const int last = steps_[end].fault == MeterFault::kBlip ? end + kConfirmationLength : end;
      max_missing_ml += steps_[last].water_ml - steps_[find_counted_index(start)].water_ml +
                        history_.meter.resolution_ml - 1;
    }
    const int64_t missing_ml = steps_.back().water_ml - ledger_.total_ml;
    if (missing_ml < -rounding_ml) {
      return fmt::format("{} ml never spilled", -missing_ml);
    }
    if (missing_ml + lower_bound_ml_ > max_missing_ml + rounding_ml) {
      return fmt::format(
          "{} ml are missing and {} ml are lower bounds, of which at most {} ml are marked or undetectable",
          missing_ml, lower_bound_ml_, max_missing_ml);
    }
    return "";
  }

  std::string format_trace() const {
    std::string text = fmt::format("resolution {} ml, refresh {} samples\n", history_.meter.resolution_ml,
                                   history_.get_refresh_length());
    for (int index = 1; index < kSampleCount; ++index) {
      const Step& step = steps_[index];
      if (step.fault != steps_[index - 1].fault || step.is_down != steps_[index - 1].is_down ||
          step.is_observed() != steps_[index - 1].is_observed()) {
        text += fmt::format("{}: fault {}, down {}, observed {}, register {}, water {}\n", index,
                            fmt::underlying(step.fault), step.is_down, step.is_observed(), step.register_ml,
                            step.water_ml);
      }
      for (const auto& [site, record, volume_ml] : stored_) {
        if (record.time_ms == int64_t{index} * kPeriodMs) {
          text += fmt::format("{}:   {} {}, volume {}\n", index, get_detail_name(record.kind, record.detail),
                              record.amount - history_.meter.zero_ml, volume_ml);
        }
      }
    }
    return text;
  }

 private:
  // Returns the index of the first sample after the boot.
  int run_boot(int start) {
    int index = start;
    SiteConfig config{.totaliser_count = 1, .meters = {&history_.meter, 1}};
    config.log.record_capacity = 1024;
    config.log.is_river_totaliser[0] = true;
    TestDisk disk;
    ControllerStorage storage;
    Arena& arena = storage.reset();
    EventLog log(config, arena, disk, ++epoch_);
    SpillLogger logger(config, arena);
    for (; index < kSampleCount && !steps_[index].is_down; ++index) {
      const int64_t reading_ml = steps_[index].register_ml + history_.meter.zero_ml;
      const Sample sample{.time_ms = int64_t{index} * kPeriodMs, .totalisers_ml = {&reading_ml, 1}};
      if (steps_[index].is_observed()) {
        log.handle_sample(sample);
        logger.observe(sample, log);
        log.commit();
      }
    }
    const int end = index < kSampleCount && steps_[index].loses_disk ? index - 24 : index;
    for (const Record& record : log.is_recovered() ? read_log(log) : std::vector<Record>{}) {
      if (is_meter_record(record) && record.time_ms < int64_t{end} * kPeriodMs) {
        store_record(record);
      }
    }
    for (int lost = std::max(start, end); lost < index; ++lost) {
      steps_[lost].is_down = true;
    }
    return index;
  }

  void store_record(const Record& record) {
    book_record(record, ledger_, records_);
    if (record.kind == RecordKind::kOverflow) {
      counts_ml_[static_cast<int>(get_reading_time_ms(record) / kPeriodMs)] =
          record.amount - history_.meter.zero_ml;
    }
    stored_.push_back({0, record, records_.back().stored_ml});
  }

  // The reading at `index` includes all water until the returned index. A meter whose last reading is 0 can
  // show 0 by a fault without any visible fall, and its next step then holds the water of that time.
  int find_counted_index(int index) const {
    int start = index;
    while (steps_[start].fault == MeterFault::kZero) {
      --start;
    }
    const auto last = std::prev(counts_ml_.upper_bound(start));
    const bool is_stalled = start < index && last->second == 0;
    return std::max(0, (is_stalled ? last->first : index) - history_.get_refresh_length());
  }

  // Whether the fall at `index` is one of those that docs/meters.md lists as undetectable.
  bool is_undetectable(int index) const {
    int before = index - 1;
    int after = index;
    while (!steps_[before].is_observed()) {
      --before;
    }
    while (!steps_[after].is_observed()) {
      ++after;
    }
    const int64_t step_ml = steps_[after].register_ml - steps_[before].register_ml;
    const bool is_outage = after - before > kConfirmationLength + 1 ||
                           std::ranges::any_of(get_steps(before, after), &Step::is_down);
    const bool has_failed_before = std::ranges::any_of(stored_, [&](const StoredRecord& stored) {
      return stored.record.time_ms <= int64_t{after} * kPeriodMs &&
             (stored.record.kind == RecordKind::kAlarm || is_lower_bound(stored.volume_ml));
    });
    if (!has_failed_before || (!is_outage && step_ml >= 0)) {
      return true;
    }
    // By chance, the first or second count that the site sees is one that it had, or that it logs at a boot.
    int next = after;
    while (next + 1 < kSampleCount &&
           (!steps_[next].is_observed() || steps_[next].register_ml == steps_[after].register_ml)) {
      ++next;
    }
    const int64_t boot_count_ml =
        std::ranges::any_of(get_steps(before, after + kConfirmationLength), &Step::is_down)
            ? counts_ml_.lower_bound(index)->second
            : -1;
    return std::ranges::any_of(std::array{steps_[after].register_ml, steps_[next].register_ml, boot_count_ml},
                               [&](int64_t count_ml) {
                                 return count_ml >= 64 * history_.meter.resolution_ml &&
                                        (count_ml == std::prev(counts_ml_.lower_bound(index))->second ||
                                         std::ranges::count(get_steps(before - kConfirmationLength, before),
                                                            count_ml, &Step::register_ml) > 0);
                               });
  }

  // A fault is one, except for a blip, in dry weather, on a count that is not near 0. So are a wrap onto 0,
  // and an outage of a meter that wraps, or has had a fault or a suspect rise.
  bool has_cause(int start, int end) const {
    const auto is_faulty = [](const Step& step) { return step.fault != MeterFault::kNone; };
    const bool is_constant =
        steps_[end].register_ml >= 64 * history_.meter.resolution_ml &&
        steps_[end].water_ml ==
            steps_[std::max(0, start - kConfirmationLength - history_.get_refresh_length())].water_ml;
    const bool follows_suspect_rise = std::ranges::any_of(stored_, [&](const StoredRecord& stored) {
      return get_suspect_volume_ml(stored.volume_ml) > 0 &&
             get_reading_time_ms(stored.record) <= int64_t{start} * kPeriodMs;
    });
    const bool wraps = history_.meter.range_ml > 0;
    return std::ranges::any_of(get_steps(start, end),
                               [&](const Step& step) {
                                 return is_faulty(step) && !(is_constant && step.fault == MeterFault::kBlip);
                               }) ||
           (wraps && (start == 0 || std::ranges::count(get_steps(start, end), 0, &Step::register_ml) > 0)) ||
           (!std::ranges::all_of(get_steps(start, end), &Step::is_observed) &&
            (wraps || follows_suspect_rise ||
             std::ranges::any_of(get_steps(0, end + kConfirmationLength), is_faulty)));
  }

  std::span<const Step> get_steps(int first, int last) const {
    return std::span(steps_).subspan(first, last - first + 1);
  }

  History history_;
  std::array<Step, kSampleCount>& steps_ = history_.steps;
  uint32_t epoch_ = 0;
  MeterLedger ledger_;
  std::vector<LoggedMeterRecord> records_;
  std::vector<StoredRecord> stored_;  // With the alarms, and the volumes as they were first booked.
  std::map<int, int64_t> counts_ml_{{0, -history_.meter.zero_ml}};  // The logged ones, by sample index.
  int64_t lower_bound_ml_ = 0;
  SpillFinder finder_{"CSO", int64_t{kSampleCount} * kPeriodMs};
  OutfallSpills outfall_;
};

TEST(MeteringProperty, BooksNoFalseVolumeAndMarksEveryMissingOne) {
  const char* seed_count = std::getenv("METERING_SEED_COUNT");
  int failure_count = 0;
  for (uint64_t seed = 0; seed < (seed_count != nullptr ? std::stoull(seed_count) : 20'000); ++seed) {
    const MeteringCheck check(seed);
    if (const std::string violation = check.find_violation(); !violation.empty()) {
      ADD_FAILURE() << "seed " << seed << ": " << violation << '\n'
                    << (++failure_count <= 5 ? check.format_trace() : "");
    }
  }
}

}  // namespace
}  // namespace stormmesh::test
