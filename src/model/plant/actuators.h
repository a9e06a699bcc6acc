// The I/O modules of gates and pumps: the hardware part of promise P1. A module applies only
// increasing keys that have not expired, executes operators' orders, counts an override down, and returns its
// link to the model's own behaviour on a command, or when the heartbeat stops or the float rises. Its
// low-level cut-out stops a driven pump.
#pragma once

#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

#include "core/protocol/evidence.h"
#include "core/protocol/site_io.h"
#include "core/protocol/version1_orders.h"
#include "model/city/city.h"
#include "model/plant/device_faults.h"
#include "model/plant/hourly_counter.h"
#include "model/plant/hydraulics.h"
#include "model/plant/plant_statistics.h"
#include "model/plant/site_order.h"
#include "model/plant/state_layout.h"

namespace stormmesh {

enum class CommandResult : uint8_t {
  kApplied,
  kInvalid,
  kExpired,
  kStaleKey,
  kLockedOut,
  kOutdated,
  kRefusedOrder
};

// Actuators are numbered through all sites, in the order of the city's sites.
// Of Command::order, by the version of the control block. Only an earlier release's journal has version 1.
enum class OrderFormat : uint8_t { kVersion1, kVersion2 };

class Actuators {
 public:
  // The part of a module's state that the meters read.
  struct Drive {
    uint32_t link = 0;
    uint32_t node = 0;  // The site's.
    float max_depth_m = 0;
    float position = 0;
    float target = 0;
    SiteIndex site = 0;
    Reason reason = Reason::kHardware;  // Behind `target`.
    int8_t last_direction = 0;
    bool is_pump = false;
    bool is_driven = false;
    bool is_locked_out = false;
    bool is_stuck = false;
    uint32_t reading = 0;  // The index in get_readings().

    bool is_holding_back() const { return is_driven && !is_locked_out && target < 1; }
  };

  Actuators(const City& city, const SiteOrder& order);

  bool has_actuators(SiteIndex site) const { return first_actuator_[site] != first_actuator_[site + 1]; }
  auto get_site_actuators(SiteIndex site) const {
    return std::views::iota(first_actuator_[site], first_actuator_[site + 1]);
  }
  const std::vector<Drive>& get_drives() const { return drives_; }

  // Indexed as in SiteOrder, and rewritten only on a change; the downstream depths are the caller's to set.
  // A command shows after drive_links() or update_reading().
  std::span<ActuatorReading> get_readings() { return readings_; }
  std::span<const ActuatorReading> get_readings() const { return readings_; }
  const ActuatorReading& update_reading(uint32_t actuator);

  // `first_reading` is that of a site with actuators.
  void record_heartbeat(uint32_t first_reading, int64_t time_ms) {
    last_heartbeat_ms_[first_reading] = time_ms;
  }
  int64_t get_last_heartbeat_ms(SiteIndex site) const { return last_heartbeat_ms_[get_first_reading(site)]; }

  // `time_ms` is the start of the current period. An applied command also counts as a heartbeat.
  CommandResult apply_command(SiteIndex site, const Command& command, int64_t now_ms, int64_t time_ms,
                              float true_depth_m, OrderFormat format);

  // Takes the positions at time 0, or after transfer_state().
  void read_initial_positions(const Hydraulics& hydraulics);
  // Hands the changes of this period to `hydraulics`, and moves the applied commands to `rows`. Returns the
  // actuators that changed, ascending.
  std::span<const uint32_t> drive_links(Hydraulics& hydraulics, std::vector<ActuationRow>& rows);
  // After the hydraulics have reached `time_ms`: meters the movement and trips the fail-safes.
  void observe_links(int64_t time_ms, const Hydraulics& hydraulics);
  void apply_faults(const DeviceFaults& faults, int64_t time_ms);

  // Of the last hour.
  int32_t get_reversal_count(uint32_t actuator) const { return gate_reversals_.get_sum(actuator); }
  int32_t get_running_time_ms(uint32_t actuator) const { return gate_running_ms_.get_sum(actuator); }
  // Of a pump, or of a gate's drive.
  int64_t get_start_count(uint32_t actuator) const { return registers_[actuator].start_count; }
  void add_statistics(PlantStatistics& statistics) const;

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive, StateLayout layout) {
    archive.transfer(self.drives_);
    // In the short layout `dry_sample_count` held a time, which at worst ends the cut-out's delay early once.
    transfer_extended_elements(archive, self.registers_, layout, offsetof(Registers, reserved));
    archive.transfer(self.change_flags_);
    archive.transfer(self.last_heartbeat_ms_);
    archive.transfer(self.next_heartbeat_check_ms_);
    archive.transfer(self.trip_count_);
    archive.transfer(self.had_active_fault_);
    for (auto& rows : self.pending_rows_) {
      archive.transfer(rows);
    }
    for (auto* counter : {&self.pump_starts_, &self.gate_reversals_, &self.gate_running_ms_}) {
      HourlyCounter::transfer_state(*counter, archive);
    }
  }
  // The end of a saved state. An earlier release's lacks it, and needs convert_version1_orders.
  static void transfer_orders(auto& self, auto& archive) { archive.transfer(self.orders_); }
  void convert_version1_orders();

 private:
  // The part that only commands and movement touch.
  struct Registers {
    RecordKey last_key;
    int64_t last_change_ms = kNeverMs;
    int64_t run_state_since_ms = kNeverMs;
    int64_t last_movement_ms = kNeverMs;
    int64_t start_count = 0;  // Of the pump, or of the gate's drive.
    int64_t refused_count = 0;
    Version1OrderWords version1_order_words{};  // Only in a state that an earlier release saved.
    float stroke_s = 0;                         // 0 for a pump.
    uint32_t dry_sample_count = 0;              // Consecutive ones with an active cut-out switch.
    uint32_t reserved[2] = {};                  // Checkpoints store this struct as it is.
  };

  // A copy of the fields of a Drive that are examined in every sample period.
  struct Probe {
    uint32_t link;
    float position;
  };

  struct LevelSwitches {
    float cut_out_depth_m;  // Negative for a gate, and for a pump that the model gives no stop depth.
    float float_depth_m;
    uint32_t depth_index = 0;  // Into NodeDepths::values_m.
    LevelSwitch active = LevelSwitch::kNone;

    LevelSwitch find_active(std::span<const float> depths_m) const;
  };

  uint32_t get_first_reading(SiteIndex site) const { return drives_[first_actuator_[site]].reading; }
  ActuatorReading make_reading(uint32_t actuator) const;
  CommandResult check_command(uint32_t actuator, const Command& command, int64_t now_ms) const;
  void execute_command(uint32_t actuator, const Command& command);
  void update_latch(uint32_t actuator);
  void drive_link(uint32_t actuator, Hydraulics& hydraulics) const;
  void meter_movement(uint32_t actuator, float position, int64_t time_ms);
  void check_level_switches(std::span<const float> depths_m);
  void check_heartbeats(int64_t time_ms);
  void expire_overrides(int64_t time_ms);
  void trip_fail_safe(uint32_t actuator);

  std::vector<uint32_t> first_actuator_;  // By site, and then the total.
  std::vector<Drive> drives_;
  std::vector<Registers> registers_;
  std::vector<OrderRegisters> orders_;
  std::vector<Probe> probes_;
  std::vector<LevelSwitches> level_switches_;
  std::vector<uint8_t> change_flags_;  // 1 if the actuator has changed since the hydraulics were last told.
  std::vector<ActuatorReading> readings_;
  std::vector<int64_t> last_heartbeat_ms_;  // A site's is stored at the index of its first reading.
  int64_t next_heartbeat_check_ms_ = 0;     // No heartbeat times out earlier.
  int64_t next_override_check_ms_ = 0;      // No override ends earlier.
  std::vector<uint32_t> changed_actuators_;
  std::vector<std::vector<ActuationRow>> pending_rows_;
  HourlyCounter pump_starts_;
  HourlyCounter gate_reversals_;
  HourlyCounter gate_running_ms_;
  int64_t trip_count_ = 0;
  bool had_active_fault_ = false;
};

}  // namespace stormmesh
