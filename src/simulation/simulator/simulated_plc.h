// Puts a deployment's Modbus code, a modelled PLC and modelled meters between a site and the plant. That
// costs more than the rest of a site's cycle, so only a scenario's [plc], [meters] or their faults bring it
// in.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/plc/plc_io.h"
#include "simulation/harness/plc/modelled_link.h"
#include "simulation/harness/plc/modelled_meter.h"
#include "simulation/harness/plc/plc_registers.h"
#include "simulation/harness/plc/program_faults.h"
#include "simulation/simulator/simulated_plant.h"

namespace stormmesh {

class SimulatedPlc final : public BootCounter, private Clock {
 public:
  static bool is_needed(const Scenario& scenario, SiteIndex site);

  // `plant` outlives this object. `position` is the site's in the plant.
  SimulatedPlc(SimulatedPlant& plant, const SiteConfig& config, uint32_t position);
  SimulatedPlc(const SimulatedPlc&) = delete;
  SimulatedPlc& operator=(const SimulatedPlc&) = delete;

  // For SiteConfig::meters.
  std::span<const MeterConfig> get_meter_configs() const { return meter_configs_; }
  bool has_exact_meters() const { return !has_inexact_meters(plant_.get_scenario()); }

  // Call once the plant has sampled the site.
  void start_period(int64_t wall_clock_offset_ms);
  // As SystemClock::has_wrong_date. The I/O clock takes the date at each boot, to a whole sample period.
  bool has_wrong_date() const;

  // The controller's side. A boot that follows a successful one starts the driver afresh.
  std::optional<uint32_t> read_last_epoch() override;
  std::optional<BootState> start_boot(uint32_t last_epoch) override;
  bool has_boot_counter() override { return map_.control_block.has_value(); }
  // Throws std::logic_error if the driver returns readings that the PLC never showed.
  const Sample& read_sample();
  void send_command(const Command& command, int64_t now_ms);
  void store_synced_key(RecordKey key) { io_->store_synced_key(key); }
  void send_heartbeat() { io_->send_heartbeat(); }

 private:
  Instant read_time() override { return Instant(Duration(now_ms_ + clock_error_ms_)); }
  RegisterMap install_meters(const SiteConfig& config);
  ModbusResult handle_request(const ModbusRequest& request);
  void apply_boot_count();

  SimulatedPlant& plant_;
  SiteIndex site_;
  uint32_t position_;
  std::vector<const Fault*> faults_;
  ProgramFaults program_faults_{faults_};
  std::vector<ModelledMeter> meters_;
  std::vector<MeterConfig> meter_configs_;  // For each of `meters_`.
  RegisterMap map_;
  PlcRegisters registers_;
  ModelledLink link_;
  HeapArena arena_;
  std::optional<PlcIo> io_;
  Sample shown_;  // In this period.
  std::vector<int64_t> shown_totals_ml_;
  Sample read_;  // By the driver.
  int64_t now_ms_ = 0;
  int64_t wall_clock_offset_ms_ = 0;
  int64_t clock_error_ms_ = 0;  // Of the I/O clock, in this boot.
  uint32_t written_boot_count_ = 0;
  bool is_booting_ = false;
};

}  // namespace stormmesh
