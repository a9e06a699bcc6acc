// A site's I/O module as a PLC on Modbus, without I/O of its own. Without a control block in the layout, it
// never writes.
//
// Fault model: any request may fail, before or after it took effect. A write may show only at the PLC's next
// scan. The PLC may restart, or stop its program and still answer. Its clock is unrelated to the
// controller's.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/node/devices.h"
#include "core/plc/control_block.h"
#include "core/plc/modbus_client.h"
#include "core/plc/pump_run_tracker.h"
#include "core/plc/register_image.h"
#include "core/plc/stop_detector.h"
#include "core/plc/version1_adapter.h"

namespace stormmesh {

class PlcIo {
 public:
  // The Instant of `clock` is the time on the I/O clock.
  PlcIo(const ModbusClient& client, const RegisterLayout& layout, Clock& clock, Arena& arena);
  // The most that the constructor takes from its arena.
  static size_t compute_arena_size(const RegisterLayout& layout);

  // As in BootCounter.
  std::optional<uint32_t> read_last_epoch();
  // Raises the PLC's boot counter above `last_epoch` and every epoch that the PLC holds. Empty until the PLC
  // shows the new value: call it again a period later.
  std::optional<BootState> start_boot(uint32_t last_epoch);

  // For a configuration that an operator has installed. It replaces even a later mark in the PLC.
  void replace_config_mark(ConfigMark mark);

  bool has_control_block() const { return layout_.control_block.has_value(); }
  // Why the PLC whose control block was last read may not be driven. It then gets no setting, override or
  // heartbeat.
  const std::optional<PlcFault>& get_defect() const { return defect_; }
  // When the next sample is due, on the I/O clock.
  int64_t get_next_sample_ms() const;
  // Reads a sample whether or not one is due. `wall_ms` is the present time on the wall clock.
  const TimedSample& poll_sample(int64_t wall_ms);

  // As in FieldIo.
  const TimedSample* read_sample(int64_t wall_ms);
  void send_command(const Command& command);
  void store_synced_key(RecordKey key);
  void send_heartbeat();

  // Why the last boot or sample failed, or lacks some readings, and why the last write did.
  const std::optional<PlcFault>& get_read_fault() const { return read_fault_; }
  const std::optional<PlcFault>& get_write_fault() const { return write_fault_; }
  // Whether the cause may be a request that came too soon, which further cycles correct.
  bool has_overrun_plc() const { return client_.has_overrun_server(); }

 private:
  int64_t read_clock_ms() const { return clock_.read_time().time_since_epoch().count(); }
  // The PLC may get another program at any time, so a matching header allows writes only until then.
  int64_t get_header_expiry_ms() const { return header_received_ms_ + kActionPeriod.count(); }
  void write_control_registers(size_t offset, const auto& value, int64_t not_after_ms);
  template <typename Value>
  Value decode_control_registers(size_t offset);
  bool is_version1() const { return header_ && header_->version == 1; }
  bool is_other_site(const PlcHeader& header) const;
  bool may_be_other_site(const PlcHeader& header) const;
  std::optional<PlcFault> find_defect(const PlcHeader& header);
  std::optional<PlcFault> check_header(const PlcHeader& header) const;
  PlcActuatorStatus decode_status(size_t index);
  RecordKey decode_synced_key(const PlcHeader& header);
  uint32_t decode_last_key_epoch(const PlcHeader& header);
  std::optional<PlcFault> read_ranges(bool is_control_block);
  std::optional<PlcFault> read_control_block();
  bool read_observed_block();
  std::optional<PlcFault> check_plc_clock(int64_t start_ms);
  std::optional<PlcFault> read_image(int64_t start_ms);
  void store_config_mark();
  void restore_boot_count();
  void decode_readings();
  bool is_readable(const RegisterPoint& point);
  double decode_point(const RegisterPoint& point);
  void decode_actuator(size_t index);
  void apply_status(size_t index, const PlcActuatorStatus& status);
  uint32_t convert_to_plc_deadline(int64_t not_after_ms) const;

  ModbusClient client_;
  RegisterLayout layout_;
  RegisterImage image_;
  Clock& clock_;
  std::span<ActuatorReading> actuators_;
  std::span<int64_t> totalisers_ml_;
  std::span<MeterQuality> meter_qualities_;
  std::span<int64_t> latest_changes_ms_;    // No actuator's last change was later than its entry.
  std::span<PumpRunTracker> run_trackers_;  // Nothing reads what they give a gate.
  TimedSample sample_;
  std::optional<PlcHeader> header_;  // Empty unless the last attempt read a matching control block.
  std::optional<uint32_t>
      plc_clock_ms_;  // The last value of the PLC's clock, first seen at `clock_change_ms_`.
  std::optional<PlcFault> read_fault_;
  std::optional<PlcFault> refusal_;  // Of a range of readings, in the last sample.
  std::optional<PlcFault> write_fault_;
  std::optional<PlcFault> defect_;
  Version1Adapter version1_;
  StopDetector stop_detector_;
  int64_t next_observation_ms_ = kNeverMs;  // Of RegisterLayout::observed_block.
  int64_t header_received_ms_ = 0;
  int64_t read_duration_ms_ = 0;  // Of the last sample with readings.
  int64_t received_ms_ = 0;       // When the last sample had been read.
  int64_t clock_change_ms_ = 0;   // When the PLC's clock was last seen to have moved.
  int64_t next_period_ms_ = 0;
  RecordKey synced_key_;
  uint32_t written_epoch_ = 0;        // The boot count that the PLC has yet to show.
  uint32_t epoch_ = 0;                // Of this boot.
  uint8_t failed_cycle_count_ = 0;    // In a row, each with a failed write.
  bool has_seen_block_ = false;       // The observed one, at the last attempt with readings.
  bool has_plc_clock_ = false;        // The last attempt has read it.
  bool has_skipped_period_ = false;   // Since the last sample.
  bool has_expired_command_ = false;  // The last command was ready too long after its sample.
  bool has_failed_write_ = false;     // Since the last sample.
};

}  // namespace stormmesh
