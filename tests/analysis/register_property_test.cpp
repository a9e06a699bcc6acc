// P3: random spills on each type of register, under "no value" readings, zeros, outages and restarts that
// overlap. METERING_SEED_COUNT sets how many seeds run.
#include <fmt/format.h>

#include <cstdlib>

#include "analysis/metering_fixture.h"

namespace stormmesh::test {
namespace {

constexpr int kSampleCount = 900;
constexpr int kPeriodS = 5;

class RegisterProperty : public Metering {
 protected:
  // Empty if every property holds.
  std::string run_seed(uint64_t seed) {
    ledger = {}, records = {}, readings = {}, now_s = 0;
    random_ = Random(seed);
    draw_meter();
    draw_faults();
    const Script script = [&](double time_s) { return steps_[static_cast<size_t>(time_s) / kPeriodS].raw; };
    for (int index = 1; index <= kSampleCount; ++index) {
      if (steps_[index - 1].is_down) {
        now_s = int64_t{index} * kPeriodS;
      } else if (index == kSampleCount || steps_[index].is_down) {
        run_boot(script, int64_t{index} * kPeriodS);
      }
    }
    return find_violation();
  }

  std::string format_trace() const {
    std::string text = fmt::format("type {}, scale {}, offset {}\n{}", fmt::underlying(point.type),
                                   point.scale, point.offset.value_or(0), fault_text_);
    for (const auto& [site, record, volume_ml] : readings) {
      const int64_t index = get_reading_time_ms(record) / 1000 / kPeriodS;
      text +=
          fmt::format("{}: {} {}, volume {}, water {}\n", index, get_detail_name(record.kind, record.detail),
                      record.amount, volume_ml, steps_[index].water_ml);
    }
    return text;
  }

 private:
  struct Step {
    int64_t water_ml = 0;  // Cumulative.
    double raw = 0;
    bool is_faulty = false;
    bool is_down = false;
  };

  int draw_length(int max_length) { return static_cast<int>(std::pow(max_length + 1, random_.draw_unit())); }

  // No flow gives more than an eighth of the smallest range in a sample.
  void draw_meter() {
    const std::array<RegisterPoint, 6> points{
        {{.scale = 0.001},
         {.type = RegisterType::kInt16, .scale = 0.01},
         {.type = RegisterType::kUint32, .scale = 0.001, .rollover = 1e5},
         {.type = RegisterType::kUint32, .scale = 0.001},
         {.type = RegisterType::kInt32, .scale = 0.001},
         {.type = RegisterType::kFloat32}}};
    point = points[random_.draw_index(points.size())];
    point.max_flow_m3s = random_.draw_bool(0.5) ? 5 : 30;
    const bool is_float = point.type == RegisterType::kFloat32;
    const double range = point.rollover.value_or(point.get_register_count() == 1 ? 65'536 : 0x1p32);
    const double min_raw = point.type == RegisterType::kInt16 ? -32'768 : 0;
    const double initial = is_float ? random_.draw_between(500, 9000)
                                    : 1000 + random_.draw_index(range > 1e5 ? 3'000'000 : 30'000);
    point.offset = -std::round(initial * point.scale * 1000) / 1000;
    double rate_ml = 0;
    int64_t water_ml = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      if (index > 20 && random_.draw_bool(0.015)) {
        rate_ml = random_.draw_bool(0.4) ? 0 : random_.draw_between(0, 6.5e6);
      }
      water_ml += index < kSampleCount - 40 ? std::llround(rate_ml * random_.draw_between(0.8, 1.2)) : 0;
      const double count = initial + static_cast<double>(water_ml) / 1e6 / point.scale;
      steps_[index] = {water_ml, is_float ? static_cast<float>(count)
                                          : std::fmod(std::floor(count) - min_raw, range) + min_raw};
    }
  }

  void draw_faults() {
    std::vector<double> values{std::nan(""), 0};
    if (point.type == RegisterType::kUint16) {
      values.insert(values.end(), {0xFFFF, 0x7FFF, 0x8000});
    } else if (point.type == RegisterType::kInt16) {
      values.insert(values.end(), {-1, INT16_MAX, INT16_MIN});
    } else if (point.type == RegisterType::kUint32) {
      values.insert(values.end(), {UINT32_MAX, UINT32_MAX - 1, INT32_MAX, point.rollover.value_or(0)});
    } else {
      values.insert(values.end(), {-1, INT32_MAX, INT32_MIN});
    }
    fault_text_.clear();
    for (int episode = 60; episode < kSampleCount - 250; episode += 190) {
      for (uint32_t count = random_.draw_index(4); count > 0; --count) {
        const int start = episode + static_cast<int>(random_.draw_index(50));
        const int length = draw_length(120);
        const bool is_down = random_.draw_bool(0.25);
        const double raw = values[random_.draw_index(values.size())];
        fault_text_ += fmt::format("from {} for {}: down {}, raw {}\n", start, length, is_down, raw);
        for (Step& step : std::span(steps_).subspan(start, length)) {
          step = {step.water_ml, is_down ? step.raw : raw, true, step.is_down || is_down};
        }
      }
    }
  }

  std::string find_violation() const {
    const MeterConfig meter = make_meter_config(point, 0);
    // A float's last digit grows with its count.
    const int64_t rounding_ml = std::max<int64_t>(meter.resolution_ml, 3000);
    int64_t previous_water_ml = -1;  // At the end of the last unknown interval.
    int64_t max_missing_ml = rounding_ml;
    FallList falls(readings);
    for (const auto& [start_ms, end_ms, suspect_ml] : find_spills().unknown_intervals) {
      const std::span steps =
          std::span(steps_).first(end_ms / 1000 / kPeriodS + 1).subspan(start_ms / 1000 / kPeriodS);
      const bool has_cause = std::ranges::any_of(steps, [&](const Step& step) {
        return step.is_faulty || step.raw == 0 ||
               meter.is_sentinel(std::llround(step.raw * point.scale * 1e6) + meter.zero_ml);
      });
      // The ledger does not trust a wrap from a count that has not moved since a fault.
      const bool is_first_move =
          previous_water_ml == steps.front().water_ml && steps.back().raw < steps.front().raw;
      previous_water_ml = steps.back().water_ml;
      if (!has_cause && !is_first_move && !falls.take_cause(end_ms, suspect_ml)) {
        return fmt::format("the volume until sample {} is unknown without a cause", end_ms / 1000 / kPeriodS);
      }
      // A false 0 that water reaches while it lasts dates that water early, so the suspect volume has it.
      const auto true_step =
          std::ranges::find(steps_.begin() + end_ms / 1000 / kPeriodS, steps_.end(), false, &Step::is_faulty);
      const int64_t early_ml = std::min(suspect_ml, true_step->water_ml - steps.front().water_ml);
      max_missing_ml += std::max(steps.back().water_ml - steps.front().water_ml, early_ml) + rounding_ml;
    }
    const int64_t missing_ml = steps_.back().water_ml - ledger.total_ml;
    if (missing_ml < -rounding_ml) {
      return fmt::format("{} ml never spilled", -missing_ml);
    }
    return missing_ml > max_missing_ml
               ? fmt::format("{} ml are missing without a mark", missing_ml - max_missing_ml)
               : "";
  }

  Random random_{0};
  std::array<Step, kSampleCount> steps_;
  std::string fault_text_;
};

TEST_F(RegisterProperty, AStepFromMinusOneToZeroAcrossABootIsNoCounting) { EXPECT_EQ(run_seed(26'505), ""); }

TEST_F(RegisterProperty, AFalseZeroWhenAWrapIsDueIsNotBookedAsThatWrap) {
  for (const uint64_t seed : {12'013, 28'249, 41'814, 56'718}) {
    EXPECT_EQ(run_seed(seed), "") << seed << '\n' << format_trace();
  }
}

TEST_F(RegisterProperty, OverlappingFaultsLeaveNoWaterOutsideTheMarkedIntervals) {
  for (const uint64_t seed :
       {55'973, 59'635, 78'060, 88'461, 98'148, 122'104, 131'782, 108'784, 160'043, 243'813}) {
    EXPECT_EQ(run_seed(seed), "") << seed << '\n' << format_trace();
  }
}

TEST_F(RegisterProperty, BooksNoFalseVolumeAndMarksEveryMissingOne) {
  const char* seed_count = std::getenv("METERING_SEED_COUNT");
  int failure_count = 0;
  for (uint64_t seed = 0; seed < (seed_count != nullptr ? std::stoull(seed_count) : 10'000); ++seed) {
    if (const std::string violation = run_seed(seed); !violation.empty()) {
      ADD_FAILURE() << "seed " << seed << ": " << violation << '\n'
                    << (++failure_count <= 5 ? format_trace() : "");
    }
  }
}

}  // namespace
}  // namespace stormmesh::test
