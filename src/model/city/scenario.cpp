#include "model/city/scenario.h"

#include <algorithm>

#include "core/protocol/order.h"
#include "model/city/input_limits.h"
#include "model/city/text.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"
#include "platform/support/toml_reader.h"

namespace stormmesh {
namespace {

constexpr double kMaxMeterM3 = 1e7;
constexpr NumberRange kUnitRange{0, 1};
constexpr NumberRange kOutfallWeightRange{0, 1000};
constexpr NumberRange kTimeRange{0, kMaxDurationHours * 3600};

enum class FaultTarget : uint8_t { kSites, kService };

struct FaultSyntax {
  std::string_view name;
  FaultTarget target;
  bool needs_duration;  // False where a fault of no duration still has an effect.
  std::optional<NumberRange> value_range;
};

// In the order of FaultKind.
constexpr std::array<FaultSyntax, kFaultKindCount> kFaultSyntaxes = {{
    {"crash", FaultTarget::kSites, false},
    {"pause", FaultTarget::kSites, true},
    {"power_loss", FaultTarget::kSites, false},
    {"disk_loss", FaultTarget::kSites, false},
    {"disk_rollback", FaultTarget::kSites, false, kTimeRange},
    {"disk_full", FaultTarget::kSites, true},
    {"partition", FaultTarget::kSites, true},
    {"radio_loss", FaultTarget::kSites, true, kUnitRange},
    {"clock_jump", FaultTarget::kSites, false, NumberRange{-1e10, 1e10}},
    {"sensor_stuck", FaultTarget::kSites, true},
    {"actuator_stuck", FaultTarget::kSites, true},
    {"historian_outage", FaultTarget::kService, true},
    {"plant_crash", FaultTarget::kService, false},
    {"plant_pause", FaultTarget::kService, true},
    {"historian_disk_loss", FaultTarget::kService, false},
    {"historian_disk_rollback", FaultTarget::kService, false, kTimeRange},
    {"partition_one_way", FaultTarget::kSites, true},
    {"datagram_duplicate", FaultTarget::kSites, true, kUnitRange},
    {"datagram_reorder", FaultTarget::kSites, true, kUnitRange},
    {"datagram_corrupt", FaultTarget::kSites, true, kUnitRange},
    {"datagram_forge", FaultTarget::kSites, true, kUnitRange},
    {"datagram_replay", FaultTarget::kSites, true, kUnitRange},
    {"clock_drift", FaultTarget::kSites, true, NumberRange{-1e5, 1e5}},
    {"log_bit_flip", FaultTarget::kSites, false},
    {"sensor_drift", FaultTarget::kSites, true, NumberRange{-100, 100}},
    {"sensor_spike", FaultTarget::kSites, true, NumberRange{-100, 100}},
    {"sensor_zero", FaultTarget::kSites, true},
    {"historian_clock_jump", FaultTarget::kService, false, NumberRange{-1e8, 1e8}},
    {"historian_clock_drift", FaultTarget::kService, true, NumberRange{-1e5, 1e5}},
    {"crash_at_step", FaultTarget::kSites, false, NumberRange{0, 3}},
    {"plc_outage", FaultTarget::kSites, true},
    {"plc_bad_response", FaultTarget::kSites, true, kUnitRange},
    {"plc_invalid_level", FaultTarget::kSites, true, NumberRange{1, 1e6}},
    {"plc_lost_commands", FaultTarget::kSites, true},
    {"plc_restart", FaultTarget::kSites, false},
    {"meter_blip", FaultTarget::kSites, true, NumberRange{-kMaxMeterM3, kMaxMeterM3}},
    {"meter_zero", FaultTarget::kSites, true},
    {"meter_reset", FaultTarget::kSites, false},
    {"meter_jump", FaultTarget::kSites, false, NumberRange{-kMaxMeterM3, kMaxMeterM3}},
    {"rain_gauge_dead", FaultTarget::kSites, true},
    {"rain_gauge_blocked", FaultTarget::kSites, true},
    {"rain_gauge_miscount", FaultTarget::kSites, true, NumberRange{0, 10}},
    {"local_latch", FaultTarget::kSites, true},
    {"plc_replacement", FaultTarget::kSites, false},
}};

void read_seed(TomlTableReader& table, uint64_t& seed) {
  if (const toml::node* node = table.find_node("seed")) {
    const int64_t value = node->value_exact<int64_t>().value_or(-1);
    if (value < 0) {
      table.throw_error(*node, "seed must be an integer of 0 or more");
    }
    seed = value;
  }
}

void read_network(TomlTableReader& table, Scenario& scenario) {
  table.read_path("model", scenario.model_path);
  table.read_path("commissioning_model", scenario.commissioning_model_path);
  table.read_path("sites", scenario.sites_path);
  table.read_path("node_limits", scenario.node_limits_path);
  table.read_names("treatment", scenario.treatment);
  table.read_names("overflows", scenario.overflows);
  table.read_names("other_outfalls", scenario.other_outfalls);
  table.read_flag("orifice_storage", scenario.has_orifice_storage);
}

void read_storm(TomlTableReader& table, Scenario& scenario) {
  table.read_path("rain", scenario.rain_path);
  if (table.find_node("duration_h") != nullptr) {
    table.read_number("duration_h", {kMinDurationHours, kMaxDurationHours}, scenario.duration_h.emplace());
  }
  if (table.find_node("rain_hold_s") != nullptr) {
    table.read_number("rain_hold_s", {1, kMaxDurationHours * 3600}, scenario.rain.hold_s.emplace());
  }
  if (table.find_node("utc_offset_h") != nullptr) {
    table.read_number("utc_offset_h", {-14, 14}, scenario.utc_offset_h.emplace());
  }
  if (table.find_node("rain_unit") != nullptr) {
    table.read_choice("rain_unit", {"mm/h", "in/h", "mm", "in"}, scenario.rain.unit.emplace());
  }
  table.read_choice("missing_rain", {"refused", "dry", "none"}, scenario.rain.missing);
  table.read_number("warmup_h", {0, kMaxDurationHours}, scenario.warmup_h);
}

void read_radio(TomlTableReader& table, RadioSettings& radio) {
  table.read_number("bitrate_bps", {1000, 1e9}, radio.bitrate_bps);
  table.read_range("loss", kUnitRange, radio.loss);
  table.read_number("burst_s", {0, 3600}, radio.burst_s);
  table.read_range("hop_delay_s", {0, 600}, radio.hop_delay_s);
  table.read_choice("access", {"slots", "csma"}, radio.access);
  table.read_choice("sending", {"urgency", "periodic", "economy", "eager"}, radio.sending);
  table.read_choice("statuses", {"periodic", "on_change"}, radio.statuses);
}

void read_meters(TomlTableReader& table, MeterSettings& meters) {
  table.read_number("resolution_m3", {1e-6, 100}, meters.resolution_m3);
  table.read_number("refresh_s", {5, 900}, meters.refresh_s);
  table.read_number("range_m3", {0, kMaxMeterM3}, meters.range_m3);
  table.read_number("initial_m3", {0, kMaxMeterM3}, meters.initial_m3);
  table.read_number("max_flow_m3s", {0.001, 1000}, meters.max_flow_m3s);
}

void read_plc(TomlTableReader& table, PlcBehaviour& plc) {
  table.read_flag("closes_connection", plc.closes_connection);
  table.read_number("min_gap_ms", {0, 400}, plc.min_gap_ms);
  table.read_flag("shows_writes_late", plc.shows_writes_late);
}

void read_limits(TomlTableReader& table, AssetLimits& limits) {
  table.read_number("pump_starts_per_hour", {1, 360}, limits.pump_starts_per_hour);
  table.read_number("pump_min_run_s", {0, 3600}, limits.pump_min_run_s);
  table.read_number("pump_min_rest_s", {0, 3600}, limits.pump_min_rest_s);
  table.read_number("gate_stroke_s", {0, 3600}, limits.gate_stroke_s);
}

void read_all_limits(TomlTableReader& table, Scenario& scenario) {
  read_limits(table, scenario.limits);
  for (const auto& [key, node] : table.get_table()) {
    if (node.is_table()) {
      AssetLimitsOverride asset{{std::string(key.str()), node.source().begin.line}, scenario.limits};
      table.read_table(*table.find_node(key.str()), fmt::format("[limits.{}]", key.str()),
                       [&](TomlTableReader& own) {
                         read_limits(own, asset.limits);
                         asset.sets_gate_stroke = own.get_table().contains("gate_stroke_s");
                       });
      scenario.asset_limits.push_back(std::move(asset));
    }
  }
}

void read_control(TomlTableReader& table, Scenario& scenario) {
  for (const auto& [key, node] : table.get_table()) {
    if (key.str() == "rain_permits") {
      table.read_flag(key.str(), scenario.uses_rain_permits);
    } else {
      table.read_number(key.str(), {-kMaxNumberMagnitude, kMaxNumberMagnitude},
                        scenario.control[std::string(key.str())]);
    }
  }
}

void read_outfall_weights(TomlTableReader& table, std::vector<OutfallWeight>& weights) {
  for (const auto& [key, node] : table.get_table()) {
    weights.push_back({{std::string(key.str()), node.source().begin.line}});
    table.read_number(key.str(), kOutfallWeightRange, weights.back().weight);
  }
}

Fault read_fault(TomlTableReader& table) {
  Fault fault{.line_number = table.get_line_number()};
  std::vector<std::string_view> kind_names(kFaultKindCount);
  std::ranges::transform(kFaultSyntaxes, kind_names.begin(), &FaultSyntax::name);
  table.require_key("kind");
  table.read_choice("kind", kind_names, fault.kind);
  const FaultSyntax& syntax = kFaultSyntaxes[static_cast<size_t>(fault.kind)];
  table.require_key("start_s");
  table.read_number("start_s", kTimeRange, fault.start_s);
  if (syntax.needs_duration) {
    table.require_key("duration_s");
  }
  table.read_number("duration_s", kTimeRange, fault.duration_s);
  if (syntax.value_range) {
    table.require_key("value");
    table.read_number("value", *syntax.value_range, fault.value);
  }
  if (syntax.target == FaultTarget::kSites) {
    table.read_names("sites", fault.site_names);
    table.read_number("fraction", kUnitRange, fault.fraction);
    if (table.get_table().contains("sites") == table.get_table().contains("fraction")) {
      table.throw_error(table.get_table(), fmt::format("'{}' takes either sites or fraction", syntax.name));
    }
  }
  return fault;
}

OperatorEvent read_operator_event(TomlTableReader& table) {
  OperatorEvent event{.line_number = table.get_line_number()};
  for (const std::string_view key : {"action", "time_s", "asset", "by"}) {
    table.require_key(key);
  }
  table.read_choice("action", {"override", "lockout", "release"}, event.action);
  table.read_number("time_s", kTimeRange, event.time_s);
  table.read_text("asset", event.asset);
  table.read_text("by", event.by);
  if (event.by.size() > kMaxAuthorSize || event.by.find('\0') != std::string::npos) {
    table.throw_error(
        *table.get_table().get("by"),
        fmt::format("by has {} bytes; expected 1 to {} bytes of text", event.by.size(), kMaxAuthorSize));
  }
  if (event.action == OperatorAction::kOverride) {
    table.require_key("setting");
    table.require_key("for_s");
    table.read_number("setting", kUnitRange, event.setting);
    table.read_number("for_s", {1, kTimeRange.max}, event.for_s);
  } else if (event.action == OperatorAction::kRelease) {
    table.read_text("owner", event.owner);
  }
  return event;
}

}  // namespace

std::string_view get_fault_kind_name(FaultKind kind) {
  return kFaultSyntaxes[static_cast<size_t>(kind)].name;
}

bool takes_sites(FaultKind kind) {
  return kFaultSyntaxes[static_cast<size_t>(kind)].target == FaultTarget::kSites;
}

bool has_inexact_meters(const Scenario& scenario) {
  return scenario.meters.resolution_m3 > MeterSettings{}.resolution_m3 || scenario.meters.range_m3 > 0 ||
         std::ranges::any_of(scenario.faults, is_meter_fault, &Fault::kind);
}

bool models_field_devices(const Scenario& scenario) {
  return scenario.meters != MeterSettings{} || scenario.plc != PlcBehaviour{} ||
         std::ranges::any_of(scenario.faults, is_field_device_fault, &Fault::kind);
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& path) {
  const toml::table root = parse_toml(text, path);
  Scenario scenario{.path = path};
  TomlTableReader reader(root, "scenario", path);
  read_seed(reader, scenario.seed);
  reader.read_table("network", [&](TomlTableReader& table) { read_network(table, scenario); });
  reader.read_table("storm", [&](TomlTableReader& table) { read_storm(table, scenario); });
  reader.read_table("radio", [&](TomlTableReader& table) { read_radio(table, scenario.radio); });
  reader.read_table("sensors", [&](TomlTableReader& table) {
    table.read_number("noise_m", kUnitRange, scenario.sensors.noise_m);
    table.read_range("offset_m", {-1, 1}, scenario.sensors.offset_m);
    table.read_number("rain_tip_mm", {0.01, 1}, scenario.sensors.rain_tip_mm);
  });
  reader.read_table("meters", [&](TomlTableReader& table) { read_meters(table, scenario.meters); });
  reader.read_table("plc", [&](TomlTableReader& table) { read_plc(table, scenario.plc); });
  reader.read_table("limits", [&](TomlTableReader& table) { read_all_limits(table, scenario); });
  reader.read_table("control", [&](TomlTableReader& table) { read_control(table, scenario); });
  reader.read_table("outfall_weights",
                    [&](TomlTableReader& table) { read_outfall_weights(table, scenario.outfall_weights); });
  reader.read_tables("fault", [&](TomlTableReader& table) { scenario.faults.push_back(read_fault(table)); });
  reader.read_tables("operator", [&](TomlTableReader& table) {
    scenario.operator_events.push_back(read_operator_event(table));
  });
  reader.refuse_unknown_keys();
  return scenario;
}

std::optional<std::string> read_scenario_text(const std::filesystem::path& path) {
  return equals_ignoring_case(path.extension().native(), ".inp")
             ? std::nullopt
             : std::optional(read_text_file(path, kMaxScenarioFileBytes));
}

Scenario read_scenario(const std::filesystem::path& path) {
  return read_scenario(path, read_scenario_text(path));
}

Scenario read_scenario(const std::filesystem::path& path, const std::optional<std::string>& text) {
  if (!text) {
    return {.path = path, .model_path = path};
  }
  Scenario scenario = parse_scenario(*text, path);
  if (scenario.model_path.empty()) {
    throw InputError(path, 1, "[network]: the key 'model' is missing");
  }
  return scenario;
}

}  // namespace stormmesh
