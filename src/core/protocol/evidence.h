// Rows that the plant and the hosts record for the audit. Controllers never write or read them.
// They are stored as raw little-endian bytes, so none has implicit padding.
#pragma once

#include <cstdint>

#include "core/protocol/rain_map.h"
#include "core/protocol/site_io.h"
#include "core/protocol/units.h"

namespace stormmesh {

// A command that the plant applied.
struct ActuationRow {
  static constexpr const char* kFileStem = "actuations";
  int64_t time_ms = 0;
  int64_t sample_time_ms = 0;
  int64_t not_after_ms = 0;
  int64_t previous_run_state_since_ms = 0;  // Pumps: the true time of the previous start or stop.
  RecordKey key;
  float value = 0;
  float previous_value = 0;  // The target before, or the position if the actuator was not driven.
  float true_depth_m = 0;
  float sampled_depth_m = 0;
  int32_t data_age_ms = 0;  // Reason::kMesh: the true age of Command::downstream_state_tag. Otherwise 0.
  SiteIndex site = 0;
  uint16_t previous_starts_in_last_hour = 0;  // Pumps: true starts, the hardware's own included.
  uint8_t actuator_index = 0;
  CommandKind kind = CommandKind::kSet;
  Reason reason = Reason::kLocal;
  bool was_locked_out = false;
  bool has_sensor_fault = false;  // An injected fault falsified the site's readings.
  uint8_t reserved[3] = {};
};

// A command that left a controller while its record was not yet on the durable part of the disk.
// The host detects this from the writes and syncs that it serves. A cluster also records such an upload.
struct UnsyncedCommandRow {
  static constexpr const char* kFileStem = "unsynced_commands";
  int64_t time_ms = 0;
  RecordKey key;
  SiteIndex site = 0;
  uint16_t reserved[3] = {};
};

// For each sample whose reading exceeds `max_depth_m`, or whose true depth does with a sensor that has no
// injected fault, and each actuator of that site that is driven to a target below 1, is not locked out and
// had a heartbeat since the previous sample.
struct HoldingBackRow {
  static constexpr const char* kFileStem = "holding_back";
  int64_t time_ms = 0;
  int64_t run_state_since_ms = 0;
  float target = 0;
  SiteIndex site = 0;
  uint16_t starts_in_last_hour = 0;
  uint8_t actuator_index = 0;
  uint8_t reserved[7] = {};
};

// An actuator site's true mean outflow over the minute that ends at `time_ms`. `reason` is the
// highest Reason in force on any of its actuators during that minute; an actuator that is not
// driven or is stuck counts as kHardware, and one that is locked out as kOverride.
struct ReleaseRow {
  static constexpr const char* kFileStem = "releases";
  int64_t time_ms = 0;
  float flow_lps = 0;
  SiteIndex site = 0;
  Reason reason = Reason::kLocal;
  bool has_sensor_fault = false;  // An injected fault falsified the site's readings in that minute.
  // The rows of format version 1 end here.
  float depth_m = 0;  // True, at `time_ms`, as are the freeboard and the opening.
  // From the water just downstream up to that node's safety limit or rim; the largest of the site's
  // actuators.
  int8_t downstream_freeboard_cm = 0;
  // The part of `flow_lps` that takes no grant: it passed a link to the river, or an actuator that was under
  // kOverride or kHardware in that minute.
  uint8_t uncontrolled_percent : 7 = 0;
  // One is stuck, or near a limit on its wear. Earlier releases wrote 0 to this bit.
  bool has_unfit_actuator : 1 = false;
  uint8_t peak_height_cm = 0;            // Of the minute's highest true depth above `depth_m`.
  uint8_t gate_opening_percent : 7 = 0;  // Of the gate that is furthest open.
  // `uncontrolled_percent` includes a gate under kSafety whose I/O module holds an override. Earlier releases
  // wrote 0 to this bit.
  bool has_suspended_override : 1 = false;
};

// A site's true depth at the end of a minute, if it differs from the site's previous row, or at first from 0,
// by more than kStepFraction of `max_depth_m`.
struct DepthRow {
  static constexpr const char* kFileStem = "depths";
  static constexpr float kStepFraction = 0.05F;
  int64_t time_ms = 0;
  float depth_m = 0;
  SiteIndex site = 0;
  uint16_t reserved = 0;
};

// A sample in which a gauge of `site`, apart from its noise, is off by more than kToleranceMm. P4 holds for
// true flows up to that error.
struct GaugeErrorRow {
  static constexpr const char* kFileStem = "gauge_errors";
  static constexpr int kToleranceMm = 50;
  int64_t time_ms = 0;
  float error_m = 0;  // The largest absolute error of the site's own gauge and those below its actuators.
  SiteIndex site = 0;
  uint16_t reserved = 0;
};

// The runoff and sewage that enter the network at a site's node, or upstream with no other site between. It
// has a row at the end of a minute in which it differs from the previous row, or at first from 0, by over one
// step.
struct RunoffRow {
  static constexpr const char* kFileStem = "runoff";
  static constexpr float kStepFraction = 0.15F;
  static constexpr float kMinStepLps = 1;  // Adds to the fraction.
  int64_t time_ms = 0;
  float flow_lps = 0;
  SiteIndex site = 0;
  uint16_t reserved = 0;
};

// A change in what `site` has on offer to its branches. Rows with one time apply together.
struct OfferRow {
  static constexpr const char* kFileStem = "offers";
  int64_t time_ms = 0;
  uint32_t offer_mlps = 0;
  SiteIndex site = 0;
  uint16_t reserved = 0;
};

// A change in what `branch` may send to `site`, by lease or by share, expiries included.
struct AllocationRow {
  static constexpr const char* kFileStem = "holdings";
  int64_t time_ms = 0;
  uint32_t flow_mlps = 0;
  SiteIndex site = 0;
  SiteIndex branch = 0;
};

// A decision in which `site` added `flow_mlps` of its overflow share to its allocation.
struct OverflowDrawRow {
  static constexpr const char* kFileStem = "overflow_draws";
  int64_t time_ms = 0;
  uint32_t flow_mlps = 0;
  SiteIndex site = 0;
  uint16_t reserved = 0;
};

// The first decision of a minute in which the law of a mesh site left its actuators to the hardware.
struct HandoverRow {
  static constexpr const char* kFileStem = "handovers";
  int64_t time_ms = 0;
  // Since the last boot, gap of over 60 s between decisions, or decision without CycleResult::has_all_inputs.
  // It saturates. Up to format version 4 it also took the next two bytes.
  uint16_t uninterrupted_s = 0;
  PermitState permit = PermitState::kNotNeeded;  // The last of that minute that allowed no storage, if any.
  uint8_t reserved = 0;
  SiteIndex site = 0;
  uint16_t reboot_age_s = UINT16_MAX;  // It saturates, and the first boot does not count.
};

// The plant's ledger, at time 0, every minute and at the end. `storage_ml` is summed over the stores.
struct LedgerRow {
  static constexpr const char* kFileStem = "ledger";
  int64_t time_ms = 0;
  int64_t inflow_ml = 0;
  int64_t storage_ml = 0;
  int64_t treated_ml = 0;
  int64_t river_spill_ml = 0;
  int64_t flood_ml = 0;
  int64_t other_outflow_ml = 0;
  double continuity_error_percent = 0;  // EPA SWMM's own field; 0 on the native plant.
};

// An injected fault that may have destroyed records which had not left `site`: a lost or
// rolled-back disk, or a flipped bit.
struct DiskDamageRow {
  static constexpr const char* kFileStem = "disk_damage";
  int64_t time_ms = 0;
  SiteIndex site = 0;
  uint16_t reserved[3] = {};
};

// The highest key that the host found on the real disk of `site` before the boot of `epoch`.
struct DiskKeyRow {
  static constexpr const char* kFileStem = "disk_keys";
  int64_t time_ms = 0;
  RecordKey key;
  uint32_t epoch = 0;
  SiteIndex site = 0;
  uint16_t reserved = 0;
};

// Records of `site`, from `first_key` to `last_sequence` of the same epoch, that the historian has committed.
// The first row has no site, and marks the time from which the rows are complete.
struct AcknowledgementRow {
  static constexpr const char* kFileStem = "acknowledgements";
  int64_t time_ms = 0;
  RecordKey first_key;
  uint32_t last_sequence = 0;
  SiteIndex site = kNoSite;
  uint16_t reserved = 0;
};

// The offers and allocations of `site` from `time_ms` to `end_ms` are unknown, because its machine lost
// them. A site with neither offer nor allocation rows is unknown for the whole run without this row.
struct MissingLeasesRow {
  static constexpr const char* kFileStem = "missing_leases";
  int64_t time_ms = 0;
  int64_t end_ms = 0;
  SiteIndex site = 0;
  uint16_t reserved[3] = {};
};

}  // namespace stormmesh
