#include "baselines/foresight_search.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "baselines/equal_filling.h"
#include "plant/hydraulics_factory.h"
#include "support/random.h"

namespace stormmesh {
namespace {

constexpr uint32_t kSegmentCount = 8;
// A trial runs this long past the last overflow of equal-filling, to see the spill that it only postpones.
constexpr int64_t kTrialOverrunMs = 3'600'000;
constexpr double kGainMoveProbability = 0.25;
constexpr double kMaxGainStep = 0.5;  // Of the natural logarithm.
constexpr double kMaxOffsetStep = 0.6;
constexpr float EqualFillingTuning::*kSearchedGains[] = {
    &EqualFillingTuning::holder_band,     &EqualFillingTuning::regulator_band,
    &EqualFillingTuning::level_band,      &EqualFillingTuning::upstream_factor,
    &EqualFillingTuning::approach_time_s, &EqualFillingTuning::inflow_time_s,
    &EqualFillingTuning::pump_band};

struct Trial {
  int64_t overflow_ml = 0;
  int64_t flood_ml = 0;
  int64_t trip_count = 0;
  int64_t last_overflow_ms = 0;
};

void advance_plant(Plant& plant, EqualFilling& policy,
                   const std::function<bool(const PlantEvidence&)>& should_continue) {
  plant.warm_up();
  while (!plant.is_finished() && should_continue(plant.take_evidence())) {
    policy.issue_commands(plant);
    plant.advance();
  }
}

Trial run_trial(const City& city, const ForesightPlan& plan, int64_t end_ms) {
  Plant plant(city, make_hydraulics(city, PlantBackend::kNative, PlantUse::kControlled));
  EqualFilling policy(city, plan.tuning, plan.schedule);
  Trial trial;
  advance_plant(plant, policy, [&](const PlantEvidence& evidence) {
    for (const LedgerRow& row : evidence.ledger.rows) {
      const int64_t overflow_ml = row.river_spill_ml + row.flood_ml;
      if (std::exchange(trial.overflow_ml, overflow_ml) < overflow_ml) {
        trial.last_overflow_ms = row.time_ms;
      }
      trial.flood_ml = row.flood_ml;
    }
    return plant.get_time_ms() < end_ms;
  });
  trial.trip_count = plant.compute_statistics().hardware_trip_count;
  return trial;
}

// A random change, which `direction` (1 or -1) applies one way or the other.
using Move = std::function<void(ForesightPlan& plan, float direction)>;

Move draw_move(Random& random, const std::vector<SiteIndex>& overflow_sites) {
  if (overflow_sites.empty() || random.draw_bool(kGainMoveProbability)) {
    const auto gain = kSearchedGains[random.draw_index(std::size(kSearchedGains))];
    const auto step = static_cast<float>(random.draw_between(-kMaxGainStep, kMaxGainStep));
    return [=](ForesightPlan& plan, float direction) { plan.tuning.*gain *= std::exp(direction * step); };
  }
  const SiteIndex site = overflow_sites[random.draw_index(overflow_sites.size())];
  const auto offset =
      random.draw_bool(0.5) ? &TargetSchedule::Offsets::own : &TargetSchedule::Offsets::upstream;
  const uint32_t first_segment = random.draw_index(kSegmentCount);
  const uint32_t other_segment = random.draw_index(kSegmentCount);
  const auto step = static_cast<float>(random.draw_between(-kMaxOffsetStep, kMaxOffsetStep));
  return [=](ForesightPlan& plan, float direction) {
    plan.schedule.offsets[site].resize(kSegmentCount);
    for (uint32_t segment = std::min(first_segment, other_segment);
         segment <= std::max(first_segment, other_segment); ++segment) {
      plan.schedule.offsets[site][segment].*offset += direction * step;
    }
  };
}

std::vector<SiteIndex> list_overflow_sites(const City& city) {
  std::vector<SiteIndex> sites;
  for (const SiteConfig& config : commission_city(city).sites) {
    if (can_spill(config)) {
      sites.push_back(config.site);
    }
  }
  return sites;
}

}  // namespace

ForesightPlan search_foresight_plan(const City& city, uint32_t run_count) {
  ForesightPlan best_plan;
  const Trial first_trial = run_trial(city, best_plan, INT64_MAX);
  best_plan.schedule.segment_ms = first_trial.last_overflow_ms / kSegmentCount + 1;
  best_plan.schedule.offsets.resize(city.sites.size());
  const std::vector<SiteIndex> overflow_sites = list_overflow_sites(city);
  int64_t best_overflow_ml = first_trial.overflow_ml;
  Random random(city.scenario.seed);
  Move move;
  // A move that helps is repeated, and one that fails at once is tried in reverse.
  float direction = 0;
  bool is_first_try = false;
  for (uint32_t run = 1; run < run_count && best_overflow_ml > 0; ++run) {
    if (direction == 0) {
      move = draw_move(random, overflow_sites);
      direction = 1;
      is_first_try = true;
    }
    ForesightPlan plan = best_plan;
    move(plan, direction);
    const Trial trial = run_trial(city, plan, first_trial.last_overflow_ms + kTrialOverrunMs);
    if (trial.overflow_ml < best_overflow_ml && trial.trip_count <= first_trial.trip_count &&
        trial.flood_ml <= first_trial.flood_ml) {
      best_plan = std::move(plan);
      best_overflow_ml = trial.overflow_ml;
    } else {
      direction = is_first_try ? -1 : 0;
    }
    is_first_try = false;
  }
  return best_plan;
}

void run_foresight_plan(const City& city, const ForesightPlan& plan, Plant& plant) {
  EqualFilling policy(city, plan.tuning, plan.schedule);
  advance_plant(plant, policy, [](const PlantEvidence&) { return true; });
}

}  // namespace stormmesh
