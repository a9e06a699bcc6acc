#include "model/plant/plant.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "platform/support/serialiser.h"

namespace stormmesh {

static_assert(Hydraulics::kStepMs == kSamplePeriod.count());

Plant::Plant(const City& city, std::unique_ptr<Hydraulics> hydraulics, std::span<const SiteIndex> site_order)
    : hydraulics_(std::move(hydraulics)),
      start_unix_ms_(city.model.options.start_unix_s * 1000),
      duration_ms_(std::llround(city.model.options.duration_s * 1000)),
      order_(city, site_order),
      faults_(city),
      sensors_(city, hydraulics_->get_node_depths_m(), order_, faults_),
      tipping_buckets_(city, order_),
      high_sites_(city, hydraulics_->get_node_depths_m()),
      totalisers_(city, order_),
      actuators_(city, order_),
      release_meter_(city, hydraulics_->get_node_depths_m()),
      runoff_meter_(city),
      history_(city.model),
      node_history_(city, *hydraulics_),
      spill_meter_(city),
      storm_meter_(city, *hydraulics_),
      boot_counts_(city.sites.size()),
      synced_keys_(city.sites.size()) {
  for (const Site& site : city.sites) {
    site_nodes_.push_back(site.node);
  }
}

void Plant::warm_up(WorkerPool* pool) {
  hydraulics_->warm_up(pool);
  read_all_devices();
  node_history_.record_initial_depths();
  record_ledger();
}

void Plant::advance(WorkerPool* pool) {
  if (is_finished()) {
    throw std::logic_error("Plant::advance() was called after the end of the run");
  }
  record_holding_back();
  sensors_.append_error_rows(time_ms_, evidence_.gauge_errors.rows);
  const size_t first_new_row = evidence_.actuations.rows.size();
  const std::span<const uint32_t> changed_actuators =
      actuators_.drive_links(*hydraulics_, evidence_.actuations.rows);
  for (ActuationRow& row : std::span(evidence_.actuations.rows).subspan(first_new_row)) {
    row.has_sensor_fault = faults_.get_site_faults(row.site).has_sensor_fault();
  }
  if (records_site_rows_) {
    release_meter_.record_period(time_ms_, actuators_, changed_actuators, faults_);
  }

  const int64_t step_ms = std::min(Hydraulics::kStepMs, duration_ms_ - time_ms_);
  hydraulics_->advance(step_ms, pool);
  time_ms_ += Hydraulics::kStepMs;

  start_sample_period();
  actuators_.observe_links(time_ms_, *hydraulics_);
  const std::span<const int64_t> outflows_ml = hydraulics_->get_node_outflows_ml();
  for (const uint32_t node : hydraulics_->get_discharging_nodes()) {
    totalisers_.set_outflow(node, outflows_ml[node]);
  }
  history_.add_over_limit_time(high_sites_.get_over_limit_count(), step_ms);
  node_history_.record_period();
  storm_meter_.record_period();
  spill_meter_.record_period(time_ms_ - Hydraulics::kStepMs, std::min(time_ms_, duration_ms_), *hydraulics_);
  const bool is_minute_end = time_ms_ % ReleaseMeter::kPeriodMs == 0;
  if (is_minute_end && records_site_rows_) {
    release_meter_.append_rows(time_ms_, actuators_, *hydraulics_, evidence_);
    runoff_meter_.append_rows(time_ms_, *hydraulics_, evidence_.runoff.rows);
  }
  if (is_minute_end || is_finished()) {
    record_ledger();
  }
}

void Plant::read_all_devices() {
  actuators_.read_initial_positions(*hydraulics_);
  const std::span<const int64_t> outflows_ml = hydraulics_->get_node_outflows_ml();
  for (uint32_t node = 0; node < outflows_ml.size(); ++node) {
    totalisers_.set_outflow(node, outflows_ml[node]);
  }
  start_sample_period();
}

void Plant::start_sample_period() {
  faults_.set_time(time_ms_);
  sensors_.set_time(time_ms_);
  high_sites_.update(sensors_.get_max_error_m(), faults_);
  actuators_.apply_faults(faults_, time_ms_);
}

Sample Plant::read_sample(SiteIndex site) {
  const uint32_t position = order_.get_position(site);
  for (const uint32_t actuator : actuators_.get_site_actuators(site)) {
    actuators_.update_reading(actuator);
  }
  sample_sites(position, position + 1);
  return get_sample_at(position);
}

void Plant::record_heartbeat(SiteIndex site) {
  if (has_actuators(site)) {
    record_heartbeat_at(order_.get_position(site));
  }
}

void Plant::sample_sites(uint32_t begin, uint32_t end) {
  sensors_.sample_sites(begin, end);
  const std::span<ActuatorReading> readings = actuators_.get_readings();
  const uint32_t end_reading = order_.get_first_reading(end);
  for (uint32_t reading = order_.get_first_reading(begin); reading < end_reading; ++reading) {
    readings[reading].downstream_depth_m = sensors_.get_downstream_reading_m(reading);
  }
}

CommandResult Plant::apply_command(SiteIndex site, const Command& command, int64_t now_ms,
                                   OrderFormat format) {
  // After the last period nothing moves, and a row for the command would never be recorded.
  if (is_finished()) {
    return CommandResult::kExpired;
  }
  return actuators_.apply_command(site, command, now_ms, time_ms_,
                                  hydraulics_->get_node_depths_m()[site_nodes_[site]], format);
}

// Runs at the end of the sample's period, so that a controller which has answered it is not listed.
void Plant::record_holding_back() {
  std::vector<HoldingBackRow>& rows = evidence_.holding_back.rows;
  const auto first_row = std::ssize(rows);
  for (const SiteIndex site : high_sites_.get_sites()) {
    record_holding_back_at(site);
  }
  std::ranges::sort(rows.begin() + first_row, rows.end(), {},
                    [](const HoldingBackRow& row) { return std::pair(row.site, row.actuator_index); });
}

void Plant::record_holding_back_at(SiteIndex site) {
  const float true_depth_m = faults_.get_site_faults(site).has_sensor_fault()
                                 ? 0
                                 : hydraulics_->get_node_depths_m()[site_nodes_[site]];
  for (const uint32_t actuator : actuators_.get_site_actuators(site)) {
    const Actuators::Drive& drive = actuators_.get_drives()[actuator];
    if (!drive.is_holding_back() || actuators_.get_last_heartbeat_ms(site) != time_ms_ ||
        std::max(true_depth_m, read_sample(site).depth_m) <= drive.max_depth_m) {
      continue;
    }
    const ActuatorReading& reading = actuators_.get_readings()[drive.reading];
    evidence_.holding_back.rows.push_back(
        {.time_ms = time_ms_,
         .run_state_since_ms = reading.run_state_since_ms,
         .target = drive.target,
         .site = site,
         .starts_in_last_hour = reading.starts_in_last_hour,
         .actuator_index = static_cast<uint8_t>(actuator - actuators_.get_site_actuators(site).front())});
  }
}

void Plant::record_ledger() {
  const WaterLedger ledger = hydraulics_->compute_ledger();
  spill_meter_.add_wet_weather_inflow(history_.add_snapshot(time_ms_, ledger, *hydraulics_, actuators_));
  storm_meter_.record_ledger(time_ms_, ledger);
  evidence_.ledger.rows.push_back(
      {.time_ms = time_ms_,
       .inflow_ml = ledger.inflow_ml,
       .storage_ml = ledger.storage_ml,
       .treated_ml = ledger.treated_ml,
       .river_spill_ml = ledger.river_spill_ml,
       .flood_ml = ledger.flood_ml,
       .other_outflow_ml = ledger.other_outflow_ml,
       .continuity_error_percent = 100 * hydraulics_->compute_continuity_error().value_or(0)});
}

PlantEvidence Plant::take_evidence() {
  return {evidence_.actuations.take_rows(),  evidence_.holding_back.take_rows(),
          evidence_.releases.take_rows(),    evidence_.ledger.take_rows(),
          evidence_.depths.take_rows(),      evidence_.runoff.take_rows(),
          evidence_.gauge_errors.take_rows()};
}

PlantStatistics Plant::compute_statistics() const {
  PlantStatistics statistics;
  actuators_.add_statistics(statistics);
  history_.add_statistics(statistics);
  spill_meter_.add_statistics(statistics);
  return statistics;
}

template <typename Self, typename Archive>
void Plant::transfer_state(Self& self, Archive& archive, StateLayout layout) {
  const auto transfer_batch = [&](auto& batch) {
    archive.transfer(batch.first_index);
    archive.transfer(batch.rows);
  };
  archive.transfer(self.time_ms_);
  archive.transfer(self.boot_counts_);
  archive.transfer(self.synced_keys_);
  Sensors::transfer_state(self.sensors_, archive);
  Actuators::transfer_state(self.actuators_, archive, layout);
  ReleaseMeter::transfer_state(self.release_meter_, archive);
  RunoffMeter::transfer_state(self.runoff_meter_, archive);
  StormHistory::transfer_state(self.history_, archive);
  SpillMeter::transfer_state(self.spill_meter_, archive, layout);
  NodeHistory::transfer_state(self.node_history_, archive);
  transfer_batch(self.evidence_.actuations);
  transfer_batch(self.evidence_.holding_back);
  transfer_batch(self.evidence_.releases);
  transfer_batch(self.evidence_.ledger);
  transfer_batch(self.evidence_.depths);
  transfer_batch(self.evidence_.runoff);
}

std::vector<std::byte> Plant::save_state() const {
  const std::vector<std::byte> hydraulics_state = hydraulics_->save_state();
  if (hydraulics_state.empty()) {
    return {};
  }
  BinaryWriter writer;
  writer.transfer(hydraulics_state);
  writer.transfer(std::vector(get_site_order().begin(), get_site_order().end()));
  transfer_state(*this, writer);
  writer.transfer(storm_meter_.get_state());
  Actuators::transfer_orders(actuators_, writer);
  writer.transfer(evidence_.gauge_errors.first_index);
  writer.transfer(evidence_.gauge_errors.rows);
  return writer.take_bytes();
}

void Plant::restore_state(std::span<const std::byte> state) {
  BinaryReader reader(state);
  std::vector<std::byte> hydraulics_state;
  reader.transfer(hydraulics_state);
  hydraulics_->restore_state(hydraulics_state);
  std::vector<SiteIndex> site_order;
  reader.transfer(site_order);
  const BinaryReader initial_reader = reader;
  bool is_present_layout = false;
  bool has_orders = false;
  try {
    transfer_state(*this, reader);
    // The state of an earlier release ends here.
    if (!reader.is_at_end()) {
      storm_meter_.set_state(reader.read_value<StormMeter::State>());
      Actuators::transfer_orders(actuators_, reader);
      reader.transfer(evidence_.gauge_errors.first_index);
      reader.transfer(evidence_.gauge_errors.rows);
      has_orders = reader.is_at_end();
    }
    is_present_layout = reader.is_at_end();
  } catch (const std::runtime_error&) {
    is_present_layout = false;
  }
  if (!is_present_layout) {
    reader = initial_reader;
    transfer_state(*this, reader, StateLayout::kShortElements);
  }
  if (!reader.is_at_end() || !std::ranges::equal(site_order, get_site_order()) ||
      actuators_.get_drives().size() != actuators_.get_readings().size()) {
    throw std::runtime_error("the saved plant state has other sites or actuators, or another site order");
  }
  if (!has_orders) {
    actuators_.convert_version1_orders();
  }
  read_all_devices();
}

}  // namespace stormmesh
