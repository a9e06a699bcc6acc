// One controller's law and guard in closed loop with a level pool, and with no radio or log.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <optional>
#include <vector>

#include "core/controller/control/control_law.h"
#include "core/controller/safety/guard.h"
#include "core/controller/safety/sensor_monitor.h"
#include "log/test_disk.h"
#include "model/commissioning/link_ratings.h"
#include "platform/support/random.h"

namespace stormmesh::test {

inline constexpr float kTankAreaM2 = 100;
inline constexpr float kTankLimitM = 3;
inline constexpr float kShareM3s = 0.1F;

// With equally spaced points, as in a released configuration.
inline PoolTable tabulate_pool(double start_m, double end_m, const auto& compute_volume_m3) {
  const UniformTable table = tabulate_function(start_m, end_m, compute_volume_m3);
  return {.start_m = table.start_m, .intervals_per_m = table.intervals_per_m, .values = table.values};
}

// A gate 1 m square, or a weir of that size on a crest 1 m high.
inline ActuatorConfig make_gate(RatingKind kind = RatingKind::kSideOrifice) {
  ActuatorConfig gate{.limits = {.stroke = Duration(120'000)},
                      .rating = {.kind = kind, .height_m = 1, .downstream_invert_m = -2}};
  gate.rating.table = tabulate_function(0, 1, [](double opening_m) { return 0.65 * opening_m; });
  if (kind == RatingKind::kWeir) {
    gate.rating.height_m = kTankLimitM;
    gate.rating.table =
        tabulate_function(0, kTankLimitM, [](double head_m) { return 1.84 * std::pow(head_m, 1.5); });
  }
  gate.rated_flow_m3s = gate.rating.compute_flow_m3s(1, kTankLimitM, 0);
  return gate;
}

inline ActuatorConfig make_pump(float flow_m3s) {
  ActuatorConfig pump{.limits = {ActuatorKind::kPump, 6, 0.2F, Duration(120'000), Duration(60'000)},
                      .rating = {.kind = RatingKind::kDepthCurve}};
  pump.rating.table.values.fill(flow_m3s);
  pump.rated_flow_m3s = flow_m3s;
  pump.start_depth_m = 0.7F;
  pump.stop_depth_m = 0.4F;
  return pump;
}

inline SiteConfig make_tank_config(std::span<const ActuatorConfig> actuators,
                                   SiteRole role = SiteRole::kHolder) {
  SiteConfig config{.role = role, .is_owner = role != SiteRole::kRelay, .parent_index = 0};
  config.share_mlps = convert_to_mlps(kShareM3s);
  config.max_depth_m = kTankLimitM;
  config.sensor_noise_m = 0.01F;
  config.reach.full_depth_m = kTankLimitM;
  config.reach.outlet_flow_m3s = actuators.empty() ? kShareM3s : 4;
  config.reach.chamber_area_m2 = kTankAreaM2;
  config.reach.saturation_fraction = 0.5F;
  config.reach.dry_flow_m3s = 0.02F;
  config.reach.dry_depth_m = 0.1F;
  config.reach.local_flow_m3s = kShareM3s;
  config.reach.max_outlet_depth_m = 1;
  config.reach.volumes_m3 =
      tabulate_pool(0, kTankLimitM, [](double depth_m) { return kTankAreaM2 * depth_m; });
  config.actuators = actuators;
  return config;
}

struct TankOptions {
  ControlTuning tuning;
  std::optional<float> crest_m;  // Makes the site a regulator. The pool itself does not spill.
  // If set, 30% of the readings are offset by this height, and all pass through a SensorMonitor.
  std::optional<float> spike_m;
  std::optional<float> dry_flow_m3s;  // Replaces that of make_tank_config.
  float offset_m = 0;                 // The gauge's constant error.
  // If set, the level below the actuators is this far under the tank's, and its gauge errs by `-offset_m`.
  std::optional<float> head_m;
};

class TestTank {
 public:
  struct Totals {
    double mean_outflow_m3s = 0;
    double safety_fraction = 0;  // Of the decisions.
    float max_depth_m = 0;
    int command_count = 0;
    int max_wear_count = 0;            // Reversals or starts of one actuator in any hour.
    float max_running_s_per_hour = 0;  // Of one gate.
  };

  explicit TestTank(std::vector<ActuatorConfig> actuators, const TankOptions& options = {})
      : actuators_(std::move(actuators)),
        options_(options),
        config_(make_config()),
        law_(config_, storage_.reset()),
        guard_(config_),
        monitor_(config_),
        readings(actuators_.size()),
        drives_(actuators_.size()) {
    view.allocation_mlps = config_.share_mlps;
  }

  // `get_inflow_m3s` takes the seconds since this call.
  template <typename Inflow>
  Totals run_with(int duration_s, Inflow get_inflow_m3s) {
    Totals totals;
    for (int time_s = 0; time_s < duration_s; ++time_s, time_ms_ += 1000) {
      if (time_ms_ % kSamplePeriod.count() == 0) {
        take_sample(totals, duration_s);
      }
      const float outflow_m3s = std::min(move_actuators(totals), depth_m * kTankAreaM2);
      depth_m += (get_inflow_m3s(time_s) - outflow_m3s) / kTankAreaM2;
      totals.mean_outflow_m3s += outflow_m3s / static_cast<double>(duration_s);
      totals.max_depth_m = std::max(totals.max_depth_m, depth_m);
    }
    return totals;
  }

  Totals run(int duration_s, float inflow_m3s) {
    return run_with(duration_s, [=](int) { return inflow_m3s; });
  }

  void set_downstream_state(float allocation_m3s, Pressure pressure) {
    view.has_downstream_state = true;
    view.allocation_mlps = convert_to_mlps(allocation_m3s);
    view.pressure = pressure;
  }

  // As after a boot with an empty log.
  void restore_state() {
    ControllerStorage storage;
    TestDisk disk;
    law_.restore_state(EventLog(config_, storage.reset(), disk, 1),
                       {.time_ms = time_ms_, .actuators = readings});
  }

  const Publication& get_publication() const { return law_.get_publication(); }

 private:
  struct Drive {
    float direction = 0;
    std::deque<int64_t> wear_times_ms;
    std::deque<float> running_totals_s{0.0F};  // Cumulative, at each second of the last hour.
  };

  SiteConfig make_config() const {
    SiteConfig config =
        make_tank_config(actuators_, options_.crest_m ? SiteRole::kOverflow : SiteRole::kHolder);
    config.reach.full_depth_m = options_.crest_m.value_or(kTankLimitM);
    config.reach.dry_flow_m3s = options_.dry_flow_m3s.value_or(config.reach.dry_flow_m3s);
    config.sensor_range_m = 3 * kTankLimitM;
    config.tuning = &options_.tuning;
    return config;
  }

  float get_downstream_depth_m(size_t index) const {
    return options_.head_m ? depth_m - *options_.head_m - actuators_[index].rating.downstream_invert_m : 0;
  }

  void take_sample(Totals& totals, int duration_s) {
    for (size_t index = 0; options_.head_m && index < readings.size(); ++index) {
      readings[index].downstream_depth_m = get_downstream_depth_m(index) - options_.offset_m;
    }
    Sample sample{
        .time_ms = time_ms_,
        .depth_m = depth_m + options_.offset_m + 0.017F * static_cast<float>(random_.draw_between(-1, 1)),
        .actuators = readings};
    bool is_plausible = true;
    if (options_.spike_m) {
      sample.depth_m += random_.draw_between(0, 1) < 0.3 ? *options_.spike_m : 0;
      is_plausible = monitor_.check_reading(sample.depth_m);
      if (monitor_.get_spike_filter().is_rejecting()) {
        return;  // As in the controller, the next sample takes the decision.
      }
    }
    if (time_ms_ < next_decision_ms_) {
      law_.observe(sample, !is_plausible, view);
      return;
    }
    next_decision_ms_ = time_ms_ - time_ms_ % kActionPeriod.count() + kActionPeriod.count();
    const Proposal proposal = law_.decide(sample, !is_plausible, view);
    totals.safety_fraction += proposal.reason == Reason::kSafety ? 10.0 / duration_s : 0;
    ActuatorMask unavailable = 0;
    for (size_t index = 0; index < readings.size(); ++index) {
      unavailable |= static_cast<unsigned>(readings[index].is_locked_out) << index;
      if (const std::optional<Command> command =
              guard_.validate_request(index, {proposal.get_setting(index, readings[index]), proposal.reason},
                                      sample, {}, is_plausible)) {
        readings[index].target = command->value;
        readings[index].is_driven = true;
        ++totals.command_count;
      }
    }
    law_.set_unavailable(unavailable);
  }

  static void record_running_time(float duration_s, Drive& drive, Totals& totals) {
    std::deque<float>& totals_s = drive.running_totals_s;
    totals_s.push_back(totals_s.back() + duration_s);
    totals.max_running_s_per_hour =
        std::max(totals.max_running_s_per_hour, totals_s.back() - totals_s.front());
    if (totals_s.size() > 3600) {
      totals_s.pop_front();
    }
  }

  // Advances one second and returns the outflow.
  float move_actuators(Totals& totals) {
    float outflow_m3s = 0;
    for (size_t index = 0; index < readings.size(); ++index) {
      ActuatorReading& reading = readings[index];
      Drive& drive = drives_[index];
      const bool is_pump = actuators_[index].limits.kind == ActuatorKind::kPump;
      const float step = is_pump ? 1 : 1.0F / 120;
      const float position = std::clamp(reading.target, reading.position - step, reading.position + step);
      if (!is_pump) {
        record_running_time(std::fabs(position - reading.position) / step, drive, totals);
      }
      if (const float motion = position - reading.position; motion != 0) {
        if (is_pump ? motion > 0 : motion * drive.direction < 0) {
          drive.wear_times_ms.push_back(time_ms_);
        }
        drive.direction = motion;
        reading.position = position;
        reading.run_state_since_ms = time_ms_;
      }
      std::erase_if(drive.wear_times_ms, [&](int64_t time_ms) { return time_ms <= time_ms_ - 3'600'000; });
      reading.starts_in_last_hour = drive.wear_times_ms.size();
      totals.max_wear_count = std::max<int>(totals.max_wear_count, reading.starts_in_last_hour);
      outflow_m3s +=
          actuators_[index].rating.compute_flow_m3s(position, depth_m, get_downstream_depth_m(index));
    }
    return outflow_m3s;
  }

  std::vector<ActuatorConfig> actuators_;
  TankOptions options_;
  SiteConfig config_;
  ControllerStorage storage_;
  ControlLaw law_;
  Guard guard_;
  SensorMonitor monitor_;
  int64_t next_decision_ms_ = 0;

 public:
  float depth_m = 0;
  MeshView view;
  std::vector<ActuatorReading> readings;

 private:
  std::vector<Drive> drives_;
  Random random_{1};
  int64_t time_ms_ = 0;
};

}  // namespace stormmesh::test
