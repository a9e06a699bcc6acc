#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/city/rain_settings.h"

// A scenario file as written; docs/input.md describes the keys. The fields marked "resolved" are filled
// in when a City is built.
namespace stormmesh {

// An asset's name, with the line that mentions it (0 for the command line).
struct NameReference {
  std::string name;
  uint32_t line_number = 0;
};

// kCsma needs no slot plan, but hidden terminals collide and real processes cannot sense the carrier.
// Choose it only to compare; see journal/radio-channel.md.
enum class RadioAccess : uint8_t { kSlots, kCsma };
// kPeriodic sends one frame for each sample and never forwards on receipt, which triples the age of
// downstream state at rain onset. Choose it only to compare; see journal/send-schedule.md. kEconomy keeps the
// dry weather rate of downstream state in storms, which saves a sixth of the frames. It is off because it
// adds 10 s to the p99 age of downstream state. Choose it for sites on batteries; see the same entry.
// kEager sends in every slot of a storm, which saturates the channel and gains no news. Choose it only to
// compare.
enum class RadioSending : uint8_t { kUrgency, kPeriodic, kEconomy, kEager };
// kOnChange leaves out a storm's statuses that repeat the last, which saves 6% of the frames and 4% of the
// simulator's time. It is off because it raises the p99 age of a level on the dashboard from 180 to 315 s.
// Choose it for sites on batteries, or for a study without a dashboard; see journal/status-on-change.md.
enum class RadioStatuses : uint8_t { kPeriodic, kOnChange };

struct RadioSettings {
  double bitrate_bps = 250000;
  std::array<double, 2> loss{0.15, 0.30};
  double burst_s = 2.0;
  std::array<double, 2> hop_delay_s{3.0, 5.0};
  RadioAccess access = RadioAccess::kSlots;
  RadioSending sending = RadioSending::kUrgency;
  RadioStatuses statuses = RadioStatuses::kPeriodic;
};

struct SensorSettings {
  double noise_m = 0.01;
  std::array<double, 2> offset_m{0, 0};  // Each gauge draws its constant error from this range.
  double rain_tip_mm = 0.2;

  int64_t get_rain_tip_um() const { return std::llround(1000 * rain_tip_mm); }
};

// The meters of `stormmesh run`. The defaults are ideal.
struct MeterSettings {
  double resolution_m3 = 1e-6;
  uint32_t refresh_s = 5;
  double range_m3 = 0;    // The count at which it wraps; 0 for none.
  double initial_m3 = 0;  // The count at the start.
  double max_flow_m3s = 1000;

  bool operator==(const MeterSettings&) const = default;
};

// The PLCs of `stormmesh run`. The defaults are ideal.
struct PlcBehaviour {
  bool closes_connection = false;  // After each response.
  uint32_t min_gap_ms = 0;         // It ignores a request that follows a response sooner.
  bool shows_writes_late = false;

  bool operator==(const PlcBehaviour&) const = default;
};

struct AssetLimits {
  uint32_t pump_starts_per_hour = 6;
  double pump_min_run_s = 120;
  double pump_min_rest_s = 60;
  double gate_stroke_s = 120;
};

// [limits.ASSET], with the keys that it omits taken from [limits].
struct AssetLimitsOverride {
  NameReference asset;
  AssetLimits limits;
  bool sets_gate_stroke = false;  // Then it replaces the model's time to open or close.
};

enum class FaultKind : uint8_t {
  kCrash,
  kPause,
  kPowerLoss,
  kDiskLoss,
  kDiskRollback,  // value: the disk's age in s
  kDiskFull,
  kPartition,
  kRadioLoss,  // value: frame loss, 0 to 1
  kClockJump,  // value: s
  kSensorStuck,
  kActuatorStuck,
  kHistorianOutage,
  kPlantCrash,
  kPlantPause,
  kHistorianDiskLoss,
  kHistorianDiskRollback,  // value: the disk's age in s
  kPartitionOneWay,        // The listed sites receive the others, and are not received.
  kDatagramDuplicate,      // The five datagram kinds take value: probability for each datagram
  kDatagramReorder,
  kDatagramCorrupt,
  kDatagramForge,
  kDatagramReplay,
  kClockDrift,  // value: parts per million
  kLogBitFlip,
  kSensorDrift,  // value: m per hour
  kSensorSpike,  // value: m
  kSensorZero,
  kHistorianClockJump,   // value: s
  kHistorianClockDrift,  // value: parts per million
  kCrashAtStep,          // value: 0 before the write, 1 before the sync, 2 before sending, 3 after sending
  kPlcOutage,            // The kinds from here to kMeterJump are those of a site's PLC and meters.
  kPlcBadResponse,       // value: probability for each response
  kPlcInvalidLevel,      // value: the samples from one invalid level to the next
  kPlcLostCommands,
  kPlcRestart,
  kMeterBlip,  // value: m3, added to the reading while the fault lasts
  kMeterZero,
  kMeterReset,
  kMeterJump,  // value: m3, added to the count for good
  kRainGaugeDead,
  kRainGaugeBlocked,
  kRainGaugeMiscount,  // value: the factor on the tips
  kLocalLatch,
  kPlcReplacement,
};
inline constexpr size_t kFaultKindCount = static_cast<size_t>(FaultKind::kPlcReplacement) + 1;

constexpr bool is_field_device_fault(FaultKind kind) {
  return kind >= FaultKind::kPlcOutage && kind <= FaultKind::kMeterJump;
}
// Under any policy.
constexpr bool holds_actuators(FaultKind kind) {
  return kind == FaultKind::kActuatorStuck || kind == FaultKind::kLocalLatch;
}
constexpr bool is_meter_fault(FaultKind kind) {
  return kind >= FaultKind::kMeterBlip && kind <= FaultKind::kMeterJump;
}
constexpr bool is_rain_gauge_fault(FaultKind kind) {
  return kind >= FaultKind::kRainGaugeDead && kind <= FaultKind::kRainGaugeMiscount;
}

// The name in scenario files, such as "power_loss".
std::string_view get_fault_kind_name(FaultKind kind);
// False for the faults of the historian and the plant.
bool takes_sites(FaultKind kind);

struct Fault {
  uint32_t line_number = 0;
  FaultKind kind = FaultKind::kCrash;
  double start_s = 0;
  double duration_s = 0;
  double value = 0;
  std::vector<NameReference> site_names;
  double fraction = 0;          // Of the sites that can have it, drawn from the seed; or else site_names.
  std::vector<uint16_t> sites;  // Resolved, ascending.
};

enum class OperatorAction : uint8_t { kOverride, kLockout, kRelease };

struct OperatorEvent {
  uint32_t line_number = 0;
  OperatorAction action = OperatorAction::kOverride;
  double time_s = 0;
  std::string asset;
  std::string by;
  std::string owner;   // Releases only: the author of the order to end, if that is not `by`.
  double setting = 0;  // Overrides only, as is for_s.
  double for_s = 0;
  uint16_t site = 0;           // Resolved: the site that drives `asset`,
  uint8_t actuator_index = 0;  // and the asset's index in that site's actuators.
};

// How much a cubic metre spilled at one outfall counts.
struct OutfallWeight {
  NameReference outfall;
  double weight = 1;
};

struct Scenario {
  std::filesystem::path path;
  uint64_t seed = 1;

  std::filesystem::path model_path;                // These paths include the scenario's directory.
  std::filesystem::path sites_path;                // Empty for the default sites.
  std::filesystem::path rain_path;                 // Empty for the model's own rain.
  std::filesystem::path node_limits_path;          // Empty for none.
  std::filesystem::path commissioning_model_path;  // Empty if that is the model itself.
  std::vector<NameReference> treatment;
  std::vector<NameReference> overflows;
  std::vector<NameReference> other_outfalls;
  std::vector<OutfallWeight> outfall_weights;
  // The surface that SWMM adds at each side orifice. It lowers controlled spill by about 6% with storage that
  // is not drawn, so it is off. Turn it on only to match SWMM's figures; see journal/plant-storage.md.
  bool has_orifice_storage = false;

  std::optional<double> duration_h;
  double warmup_h = 0;
  RainSettings rain;
  std::optional<double> utc_offset_h;  // Of the model clock, for the times in rain.csv that state an offset.

  RadioSettings radio;
  SensorSettings sensors;
  MeterSettings meters;
  PlcBehaviour plc;
  AssetLimits limits;
  std::vector<AssetLimitsOverride> asset_limits;
  std::map<std::string, double> control;  // Commissioning validates the names.
  bool uses_rain_permits = true;
  std::vector<Fault> faults;
  std::vector<OperatorEvent> operator_events;
};

// Whether the scenario has meters that cannot account for every millilitre.
bool has_inexact_meters(const Scenario& scenario);
// Whether it has settings or faults of PLCs or meters, which only the simulator models.
bool models_field_devices(const Scenario& scenario);

// Reads a TOML scenario. For a `.inp` file, returns the defaults with that model.
Scenario read_scenario(const std::filesystem::path& path);
// The same in two steps. A `.inp` file has no `text`.
std::optional<std::string> read_scenario_text(const std::filesystem::path& path);
Scenario read_scenario(const std::filesystem::path& path, const std::optional<std::string>& text);

// As read_scenario, from TOML `text`. `path` appears in messages and locates the files that it names.
Scenario parse_scenario(std::string_view text, const std::filesystem::path& path = "scenario.toml");

}  // namespace stormmesh
