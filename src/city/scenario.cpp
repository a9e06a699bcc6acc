#include "city/scenario.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "city/input_limits.h"
#include "city/text.h"
#include "support/input_error.h"
#include "support/text_file.h"

namespace stormmesh {
namespace {

struct Range {
  double min;
  double max;
};

constexpr Range kUnitRange{0, 1};
constexpr Range kTimeRange{0, kMaxDurationHours * 3600};

enum class FaultTarget : uint8_t { kSites, kService };

struct FaultSyntax {
  std::string_view name;
  FaultTarget target;
  bool needs_duration;  // False where a fault of no duration still has an effect.
  std::optional<Range> value_range;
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
    {"clock_jump", FaultTarget::kSites, false, Range{-1e10, 1e10}},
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
    {"clock_drift", FaultTarget::kSites, true, Range{-1e5, 1e5}},
    {"log_bit_flip", FaultTarget::kSites, false},
    {"sensor_drift", FaultTarget::kSites, true, Range{-100, 100}},
    {"sensor_spike", FaultTarget::kSites, true, Range{-100, 100}},
    {"sensor_zero", FaultTarget::kSites, true},
    {"crash_at_step", FaultTarget::kSites, false, Range{0, 3}},
}};

// Reads the keys of one table, and remembers them so that it can refuse the others.
class TableReader {
 public:
  TableReader(const toml::node& node, std::string name, const std::filesystem::path& path)
      : table_(node.as_table()), name_(std::move(name)), path_(path) {
    if (table_ == nullptr) {
      throw_error(node, "expected a table");
    }
  }

  const toml::table& get_table() const { return *table_; }
  uint32_t get_line_number() const { return std::max(1U, table_->source().begin.line); }

  const toml::node* find_node(std::string_view key) {
    known_keys_.insert(key);
    return table_->get(key);
  }

  void require_key(std::string_view key) const {
    if (!table_->contains(key)) {
      throw_error(*table_, fmt::format("the key '{}' is missing", key));
    }
  }

  // Calls `read` with the reader of a nested table, and then refuses the keys that it did not read.
  template <typename Function>
  void read_table(const toml::node& node, std::string name, Function read) const {
    TableReader reader(node, std::move(name), path_);
    read(reader);
    reader.refuse_unknown_keys();
  }

  template <typename Function>
  void read_table(std::string_view key, Function read) {
    if (const toml::node* node = find_node(key)) {
      read_table(*node, fmt::format("[{}]", key), read);
    }
  }

  template <typename Function>
  void read_tables(std::string_view key, Function read) {
    for (const toml::node& node : get_array(key, fmt::format("tables written as [[{}]]", key))) {
      read_table(node, fmt::format("[[{}]]", key), read);
    }
  }

  // Each of these leaves `value` unchanged if `key` is absent.
  template <typename Number>
  void read_number(std::string_view key, Range range, Number& value) {
    if (const toml::node* node = find_node(key)) {
      value = static_cast<Number>(convert_number(*node, key, range, std::is_integral_v<Number>));
    }
  }

  void read_range(std::string_view key, Range range, std::array<double, 2>& value) {
    const toml::node* node = find_node(key);
    if (node == nullptr) {
      return;
    }
    const toml::array* array = node->as_array();
    if (array == nullptr || array->size() != 2) {
      throw_error(*node, fmt::format("{} must be [lowest, highest]", key));
    }
    value[0] = convert_number((*array)[0], key, range, false);
    value[1] = convert_number((*array)[1], key, {value[0], range.max}, false);
  }

  void read_text(std::string_view key, std::string& value) {
    if (const toml::node* node = find_node(key)) {
      value = convert_text(*node, key);
    }
  }

  void read_path(std::string_view key, std::filesystem::path& value) {
    if (const toml::node* node = find_node(key)) {
      std::string name = convert_text(*node, key);
      std::ranges::replace(name, '\\', '/');
      value = path_.parent_path() / name;
    }
  }

  // `names` are in the order of the enumerators of `Choice`.
  template <typename Choice>
  void read_choice(std::string_view key, const std::vector<std::string_view>& names, Choice& value) {
    if (const toml::node* node = find_node(key)) {
      const std::string text = convert_text(*node, key);
      const auto name = std::ranges::find_if(
          names, [&](std::string_view candidate) { return equals_ignoring_case(candidate, text); });
      if (name == names.end()) {
        throw_error(*node, fmt::format("{} is '{}'; expected one of {}", key, text, fmt::join(names, ", ")));
      }
      value = static_cast<Choice>(name - names.begin());
    }
  }

  void read_names(std::string_view key, std::vector<NameReference>& names) {
    for (const toml::node& node : get_array(key, "a list of names, such as [\"A\", \"B\"]")) {
      // SWMM's names are often numbers, which people type without quotes.
      names.push_back({node.is_integer() ? std::to_string(*node.value<int64_t>()) : convert_text(node, key),
                       node.source().begin.line});
    }
  }

  void refuse_unknown_keys() const {
    for (const auto& [key, node] : *table_) {
      if (!known_keys_.contains(key.str())) {
        throw_error(node, fmt::format("unknown key '{}'; expected one of {}", key.str(),
                                      fmt::join(known_keys_, ", ")));
      }
    }
  }

  [[noreturn]] void throw_error(const toml::node& node, std::string_view message) const {
    throw InputError(path_, std::max(1U, node.source().begin.line), fmt::format("{}: {}", name_, message));
  }

 private:
  const toml::array& get_array(std::string_view key, std::string_view expected) {
    static const toml::array kEmpty;
    const toml::node* node = find_node(key);
    if (node != nullptr && !node->is_array()) {
      throw_error(*node, fmt::format("{} must be {}", key, expected));
    }
    return node == nullptr ? kEmpty : *node->as_array();
  }

  double convert_number(const toml::node& node, std::string_view key, Range range, bool is_integer) const {
    const std::optional<double> value = node.value<double>();
    if (!value || !(*value >= range.min && *value <= range.max) ||
        (is_integer && *value != std::floor(*value))) {
      throw_error(node, fmt::format("{} is {}; expected {} from {} to {}", key,
                                    value ? fmt::to_string(*value) : "not a number",
                                    is_integer ? "an integer" : "a number", range.min, range.max));
    }
    return *value;
  }

  std::string convert_text(const toml::node& node, std::string_view key) const {
    std::string text = node.value_or(std::string());
    if (text.empty()) {
      throw_error(node, fmt::format("{} must be text in quotes, and not empty", key));
    }
    return text;
  }

  const toml::table* table_;
  std::string name_;
  const std::filesystem::path& path_;
  std::set<std::string_view> known_keys_;
};

void read_seed(TableReader& table, uint64_t& seed) {
  if (const toml::node* node = table.find_node("seed")) {
    const int64_t value = node->value_exact<int64_t>().value_or(-1);
    if (value < 0) {
      table.throw_error(*node, "seed must be an integer of 0 or more");
    }
    seed = value;
  }
}

void read_network(TableReader& table, Scenario& scenario) {
  table.read_path("model", scenario.model_path);
  table.read_path("sites", scenario.sites_path);
  table.read_names("treatment", scenario.treatment);
  table.read_names("overflows", scenario.overflows);
  table.read_names("other_outfalls", scenario.other_outfalls);
}

void read_storm(TableReader& table, Scenario& scenario) {
  table.read_path("rain", scenario.rain_path);
  if (table.find_node("duration_h") != nullptr) {
    table.read_number("duration_h", {kMinDurationHours, kMaxDurationHours}, scenario.duration_h.emplace());
  }
  table.read_number("warmup_h", {0, kMaxDurationHours}, scenario.warmup_h);
}

void read_radio(TableReader& table, RadioSettings& radio) {
  table.read_number("bitrate_bps", {1000, 1e9}, radio.bitrate_bps);
  table.read_range("loss", kUnitRange, radio.loss);
  table.read_number("burst_s", {0, 3600}, radio.burst_s);
  table.read_range("hop_delay_s", {0, 600}, radio.hop_delay_s);
  table.read_choice("access", {"slots", "csma"}, radio.access);
  table.read_choice("sending", {"urgency", "periodic"}, radio.sending);
}

void read_limits(TableReader& table, AssetLimits& limits) {
  table.read_number("pump_starts_per_hour", {1, 360}, limits.pump_starts_per_hour);
  table.read_number("pump_min_run_s", {0, 3600}, limits.pump_min_run_s);
  table.read_number("pump_min_rest_s", {0, 3600}, limits.pump_min_rest_s);
  table.read_number("gate_stroke_s", {0, 3600}, limits.gate_stroke_s);
}

void read_all_limits(TableReader& table, Scenario& scenario) {
  read_limits(table, scenario.limits);
  for (const auto& [key, node] : table.get_table()) {
    if (node.is_table()) {
      AssetLimitsOverride asset{{std::string(key.str()), node.source().begin.line}, scenario.limits};
      table.read_table(*table.find_node(key.str()), fmt::format("[limits.{}]", key.str()),
                       [&](TableReader& own) {
                         read_limits(own, asset.limits);
                         asset.sets_gate_stroke = own.get_table().contains("gate_stroke_s");
                       });
      scenario.asset_limits.push_back(std::move(asset));
    }
  }
}

void read_control(TableReader& table, std::map<std::string, double>& control) {
  for (const auto& [key, node] : table.get_table()) {
    table.read_number(key.str(), {-kMaxNumberMagnitude, kMaxNumberMagnitude},
                      control[std::string(key.str())]);
  }
}

Fault read_fault(TableReader& table) {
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

OperatorEvent read_operator_event(TableReader& table) {
  OperatorEvent event{.line_number = table.get_line_number()};
  for (const std::string_view key : {"action", "time_s", "asset", "by"}) {
    table.require_key(key);
  }
  table.read_choice("action", {"override", "lockout", "release"}, event.action);
  table.read_number("time_s", kTimeRange, event.time_s);
  table.read_text("asset", event.asset);
  table.read_text("by", event.by);
  if (event.action == OperatorAction::kOverride) {
    table.require_key("setting");
    table.require_key("for_s");
    table.read_number("setting", kUnitRange, event.setting);
    table.read_number("for_s", {1, kTimeRange.max}, event.for_s);
  }
  return event;
}

// toml++ recurses once for each part of a dotted key and does not limit their number.
void refuse_deep_keys(std::string_view text, const std::filesystem::path& path) {
  constexpr size_t kMaxDotCount = 200;
  size_t line_number = 1;
  size_t dot_count = 0;
  for (const char character : text) {
    line_number += character == '\n';
    dot_count = character == '\n' || character == ',' ? 0 : dot_count + (character == '.');
    if (dot_count > kMaxDotCount) {
      throw InputError(path, line_number, fmt::format("a key or value has more than {} dots", kMaxDotCount));
    }
  }
}

toml::table parse_toml(std::string_view text, const std::filesystem::path& path) {
  text = get_text_body(text, path);
  refuse_deep_keys(text, path);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError(path, error.source().begin.line, error.description());
  }
}

}  // namespace

std::string_view get_fault_kind_name(FaultKind kind) {
  return kFaultSyntaxes[static_cast<size_t>(kind)].name;
}

bool takes_sites(FaultKind kind) {
  return kFaultSyntaxes[static_cast<size_t>(kind)].target == FaultTarget::kSites;
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& path) {
  const toml::table root = parse_toml(text, path);
  Scenario scenario{.path = path};
  TableReader reader(root, "scenario", path);
  read_seed(reader, scenario.seed);
  reader.read_table("network", [&](TableReader& table) { read_network(table, scenario); });
  reader.read_table("storm", [&](TableReader& table) { read_storm(table, scenario); });
  reader.read_table("radio", [&](TableReader& table) { read_radio(table, scenario.radio); });
  reader.read_table("sensors", [&](TableReader& table) {
    table.read_number("noise_m", kUnitRange, scenario.sensors.noise_m);
  });
  reader.read_table("limits", [&](TableReader& table) { read_all_limits(table, scenario); });
  reader.read_table("control", [&](TableReader& table) { read_control(table, scenario.control); });
  reader.read_tables("fault", [&](TableReader& table) { scenario.faults.push_back(read_fault(table)); });
  reader.read_tables("operator", [&](TableReader& table) {
    scenario.operator_events.push_back(read_operator_event(table));
  });
  reader.refuse_unknown_keys();
  return scenario;
}

Scenario read_scenario(const std::filesystem::path& path) {
  if (equals_ignoring_case(path.extension().native(), ".inp")) {
    return {.path = path, .model_path = path};
  }
  Scenario scenario = parse_scenario(read_text_file(path, kMaxScenarioFileBytes), path);
  if (scenario.model_path.empty()) {
    throw InputError(path, 1, "[network]: the key 'model' is missing");
  }
  return scenario;
}

}  // namespace stormmesh
