#include "model/plant/release_meter.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "core/protocol/order_registers.h"

namespace stormmesh {
namespace {

constexpr Reason kLowestReason = Reason::kMesh;
// A controller takes over no gate with more than 6 reversals in an hour or 450 s of running in 65 minutes,
constexpr int32_t kWornReversalCount = 6;
constexpr double kWornRunningTimeS = 300;
// and hands over one whose running and full opening would together exceed 840 s.
constexpr double kExhaustedRunningTimeS = 600;

// No order backs a local latch, and no controller can move the actuator.
Reason get_reason_in_force(const Actuators& actuators, uint32_t actuator) {
  const Actuators::Drive& drive = actuators.get_drives()[actuator];
  if (drive.is_stuck || actuators.get_readings()[drive.reading].orders.is_latched_locally) {
    return Reason::kHardware;
  }
  if (drive.is_locked_out) {
    return Reason::kOverride;
  }
  return drive.is_driven ? drive.reason : Reason::kHardware;
}

// Such a gate takes no grants, as under the override itself, and its drive's rating keeps it open for a time.
bool has_suspended_override(const Actuators::Drive& drive, const ActuatorReading& reading) {
  return !drive.is_pump && drive.reason == Reason::kSafety && read_order_set(reading).count_ids() > 0;
}

// Rounds `value` up to hundredths and saturates.
template <typename Integer>
Integer convert_to_hundredths(float value) {
  return static_cast<Integer>(std::clamp<float>(std::ceil(value * 100), std::numeric_limits<Integer>::min(),
                                                std::numeric_limits<Integer>::max()));
}

// A site's safety limit, and elsewhere the depth at which the node floods.
float get_depth_limit_m(const City& city, uint32_t node_index) {
  const Node& node = city.model.nodes[node_index];
  if (node.kind == NodeKind::kOutfall) {
    return std::numeric_limits<float>::infinity();
  }
  const uint16_t site = city.site_by_node[node_index];
  return static_cast<float>(site == kNoSiteIndex ? node.max_depth_m + node.surcharge_depth_m
                                                 : city.sites[site].max_depth_m);
}

// By node. Water can pass a conduit without a flap gate in either direction, and other links only forward.
std::vector<bool> find_treated_nodes(const City& city) {
  std::vector<bool> is_treated(city.model.nodes.size());
  for (std::vector<uint32_t> pending = city.treatment_nodes; !pending.empty();) {
    const uint32_t node = pending.back();
    pending.pop_back();
    if (is_treated[node]) {
      continue;
    }
    is_treated[node] = true;
    for (const uint32_t link_index : city.adjacency.get_links(node)) {
      const Link& link = city.model.links[link_index];
      if (link.to_node == node || (link.kind == LinkKind::kConduit && !link.has_flap_gate)) {
        pending.push_back(get_other_node(link, node));
      }
    }
  }
  return is_treated;
}

}  // namespace

ReleaseMeter::ReleaseMeter(const City& city, const NodeDepths& depths_m)
    : depths_m_(depths_m.values_m), recorded_depths_m_(city.sites.size()) {
  const std::vector<bool> is_treated = find_treated_nodes(city);
  for (const Site& site : city.sites) {
    site_gauges_.push_back({depths_m.indices[site.node], get_depth_limit_m(city, site.node)});
    for (const DrivenLink& actuator : site.actuators) {
      const Link& link = city.model.links[actuator.link];
      const uint32_t node = link.to_node == site.node ? link.from_node : link.to_node;
      limits_.push_back(actuator.limits);
      is_diversion_.push_back(!is_treated[node]);
      depth_indices_.push_back(depths_m.indices[site.node]);
      downstream_gauges_.push_back({depths_m.indices[node], get_depth_limit_m(city, node)});
    }
  }
  start_volumes_ml_.resize(depth_indices_.size());
  highest_reasons_.resize(depth_indices_.size(), kLowestReason);
  had_sensor_fault_.resize(depth_indices_.size());
  peak_depths_m_.resize(depth_indices_.size());
}

void ReleaseMeter::record_period(int64_t time_ms, const Actuators& actuators,
                                 std::span<const uint32_t> changed_actuators, const DeviceFaults& faults) {
  if (time_ms % kPeriodMs == 0) {
    for (uint32_t actuator = 0; actuator < highest_reasons_.size(); ++actuator) {
      highest_reasons_[actuator] = get_reason_in_force(actuators, actuator);
    }
  }
  for (const uint32_t actuator : changed_actuators) {
    highest_reasons_[actuator] =
        std::max(highest_reasons_[actuator], get_reason_in_force(actuators, actuator));
  }
  for (size_t actuator = 0; actuator < depth_indices_.size(); ++actuator) {
    peak_depths_m_[actuator] = std::max(peak_depths_m_[actuator], depths_m_[depth_indices_[actuator]]);
  }
  if (!faults.has_active_fault()) {
    return;
  }
  const std::span<const Actuators::Drive> drives = actuators.get_drives();
  for (size_t actuator = 0; actuator < drives.size(); ++actuator) {
    had_sensor_fault_[actuator] |= faults.get_site_faults(drives[actuator].site).has_sensor_fault();
  }
}

void ReleaseMeter::append_rows(int64_t time_ms, const Actuators& actuators, const Hydraulics& hydraulics,
                               PlantEvidence& evidence) {
  const std::span<const Actuators::Drive> drives = actuators.get_drives();
  for (size_t actuator = 0; actuator < drives.size();
       actuator += actuators.get_site_actuators(drives[actuator].site).size()) {
    evidence.releases.rows.push_back(take_release_row(time_ms, drives[actuator].site, actuators, hydraulics));
  }
  append_depth_rows(time_ms, evidence.depths.rows);
}

ReleaseRow ReleaseMeter::take_release_row(int64_t time_ms, SiteIndex site, const Actuators& actuators,
                                          const Hydraulics& hydraulics) {
  const uint32_t first_actuator = actuators.get_site_actuators(site).front();
  ReleaseRow row{.time_ms = time_ms,
                 .site = site,
                 .reason = kLowestReason,
                 .depth_m = depths_m_[depth_indices_[first_actuator]]};
  int64_t released_ml = 0;
  int64_t uncontrolled_ml = 0;
  bool is_any_controlled = false;
  float freeboard_m = -std::numeric_limits<float>::infinity();
  float gate_opening = 0;
  for (const uint32_t actuator : actuators.get_site_actuators(site)) {
    const Actuators::Drive& drive = actuators.get_drives()[actuator];
    const int64_t total_ml = hydraulics.get_link_volume_ml(drive.link);
    const int64_t volume_ml = total_ml - std::exchange(start_volumes_ml_[actuator], total_ml);
    const bool takes_grants = highest_reasons_[actuator] < Reason::kOverride && !is_diversion_[actuator];
    const bool is_controlled =
        takes_grants && !has_suspended_override(drive, actuators.get_readings()[drive.reading]);
    row.has_suspended_override |= takes_grants && !is_controlled;
    released_ml += volume_ml;
    uncontrolled_ml += is_controlled ? 0 : volume_ml;
    is_any_controlled |= is_controlled;
    row.reason = std::max(row.reason, highest_reasons_[actuator]);
    row.has_sensor_fault |= std::exchange(had_sensor_fault_[actuator], 0) != 0;
    const Gauge& gauge = downstream_gauges_[actuator];
    freeboard_m = std::max(freeboard_m, gauge.limit_m - depths_m_[gauge.depth_index]);
    gate_opening = std::max(gate_opening, drive.is_pump ? 0 : drive.position);
  }
  row.has_unfit_actuator = has_unfit_actuator(site, actuators);
  row.downstream_freeboard_cm = convert_to_hundredths<int8_t>(freeboard_m);
  row.peak_height_cm =
      convert_to_hundredths<uint8_t>(std::exchange(peak_depths_m_[first_actuator], 0) - row.depth_m);
  row.gate_opening_percent = convert_to_hundredths<uint8_t>(gate_opening);
  if (!is_any_controlled || (uncontrolled_ml > 0 && uncontrolled_ml >= released_ml)) {
    row.uncontrolled_percent = 100;
  } else if (uncontrolled_ml > 0) {
    row.uncontrolled_percent =
        convert_to_hundredths<uint8_t>(static_cast<float>(uncontrolled_ml) / static_cast<float>(released_ml));
  }
  row.flow_lps = static_cast<float>(static_cast<double>(released_ml) / kPeriodMs);  // 1 ml/ms is 1 l/s.
  return row;
}

// A site's gates move together, so each counts with the slowest stroke.
bool ReleaseMeter::has_unfit_actuator(SiteIndex site, const Actuators& actuators) const {
  const std::span<const Actuators::Drive> drives = actuators.get_drives();
  double stroke_s = 0;
  for (const uint32_t actuator : actuators.get_site_actuators(site)) {
    stroke_s = std::max(stroke_s, drives[actuator].is_pump ? 0 : limits_[actuator].gate_stroke_s);
  }
  return std::ranges::any_of(actuators.get_site_actuators(site), [&](uint32_t actuator) {
    const Actuators::Drive& drive = drives[actuator];
    if (drive.is_pump) {
      // One start may have left the hour since the pump used its last.
      const uint32_t start_count = actuators.get_readings()[drive.reading].starts_in_last_hour;
      return drive.is_stuck || (start_count > 0 && start_count + 1 >= limits_[actuator].pump_starts_per_hour);
    }
    const double running_s = actuators.get_running_time_ms(actuator) / 1000.0 * stroke_s /
                             std::max(limits_[actuator].gate_stroke_s, 0.001);
    return drive.is_stuck || actuators.get_reversal_count(actuator) >= kWornReversalCount ||
           running_s > kWornRunningTimeS ||
           running_s + stroke_s * (1 - drive.position) > kExhaustedRunningTimeS;
  });
}

void ReleaseMeter::append_depth_rows(int64_t time_ms, std::vector<DepthRow>& rows) {
  for (size_t site = 0; site < site_gauges_.size(); ++site) {
    const float depth_m = depths_m_[site_gauges_[site].depth_index];
    if (std::abs(depth_m - recorded_depths_m_[site]) > DepthRow::kStepFraction * site_gauges_[site].limit_m) {
      recorded_depths_m_[site] = depth_m;
      rows.push_back({.time_ms = time_ms, .depth_m = depth_m, .site = static_cast<SiteIndex>(site)});
    }
  }
}

}  // namespace stormmesh
