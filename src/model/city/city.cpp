#include "model/city/city.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/city/conduit_gates.h"
#include "model/city/input_limits.h"
#include "model/city/model_reader.h"
#include "model/city/node_limits.h"
#include "model/city/rain_file.h"
#include "model/city/rain_gauge_sites.h"
#include "model/city/site_defaults.h"
#include "model/city/site_graph.h"
#include "model/city/sites_file.h"
#include "model/city/text.h"
#include "platform/support/input_error.h"
#include "platform/support/random.h"
#include "platform/support/sort_unique.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

// Separates the draws of fault sites from other uses of the scenario's seed.
constexpr uint64_t kFaultSiteStream = 0xFA017'5173;

[[noreturn]] void throw_reference_error(const Scenario& scenario, const NameReference& reference,
                                        std::string_view key, std::string_view problem) {
  const std::string message = fmt::format("{} '{}' {}", key, reference.name, problem);
  throw reference.line_number == 0 ? InputError(message)
                                   : InputError(scenario.path, reference.line_number, message);
}

// Lists the outfalls that could count as treatment.
std::string format_outfall_names(const City& city) {
  std::vector<std::string_view> names;
  for (size_t node = 0; node < city.model.nodes.size(); ++node) {
    if (city.discharge_classes[node] == DischargeClass::kRiver) {
      names.push_back(city.model.nodes[node].name);
    }
  }
  return names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "));
}

void apply_overrides(const CityOverrides& overrides, Scenario& scenario) {
  scenario.seed = overrides.seed.value_or(scenario.seed);
  if (overrides.duration_h) {
    scenario.duration_h = overrides.duration_h;
  }
  if (!overrides.treatment.empty()) {
    scenario.treatment.clear();
  }
  for (const std::string& name : overrides.treatment) {
    scenario.treatment.push_back({name});
  }
}

void set_duration(City& city) {
  const double duration_h = city.scenario.duration_h.value_or(city.model.options.duration_s / 3600);
  if (!(duration_h >= kMinDurationHours && duration_h <= kMaxDurationHours)) {
    throw InputError(fmt::format("{} is {:g} h; expected {} to {} h",
                                 city.scenario.duration_h
                                     ? "--duration-h"
                                     : city.model.path.string() + ": the time from START_DATE to END_DATE",
                                 duration_h, kMinDurationHours, kMaxDurationHours));
  }
  if (city.scenario.duration_h) {
    city.model.options.duration_s = std::round(duration_h * 3600);
  } else {
    city.default_notes.push_back(fmt::format("The run lasts the model's own {:g} h.", duration_h));
  }
}

void classify_discharges(City& city) {
  const Model& model = city.model;
  std::vector<DischargeClass>& classes = city.discharge_classes;
  for (const Node& node : model.nodes) {
    classes.push_back(node.kind == NodeKind::kOutfall ? DischargeClass::kRiver : DischargeClass::kFlood);
  }
  const NameIndex node_names(model.nodes);
  const auto reclassify = [&](const std::vector<NameReference>& names, std::string_view key,
                              DischargeClass to) {
    const DischargeClass from =
        to == DischargeClass::kOverflow ? DischargeClass::kFlood : DischargeClass::kRiver;
    for (const NameReference& reference : names) {
      const std::optional<uint32_t> node = node_names.find_index(reference.name);
      if (!node || (classes[*node] != from && classes[*node] != to)) {
        throw_reference_error(
            city.scenario, reference, key,
            from == DischargeClass::kFlood
                ? "is not a junction, divider or storage node of the model"
                : "is not one of the model's remaining outfalls: " + format_outfall_names(city));
      }
      classes[*node] = to;
    }
  };
  reclassify(city.scenario.overflows, "overflow", DischargeClass::kOverflow);
  reclassify(city.scenario.other_outfalls, "other outfall", DischargeClass::kOther);
  reclassify(city.scenario.treatment, "treatment", DischargeClass::kTreatment);
  if (city.scenario.treatment.empty() && city.scenario.other_outfalls.empty() &&
      std::ranges::count(classes, DischargeClass::kRiver) == 1) {
    const auto only = std::ranges::find(classes, DischargeClass::kRiver);
    *only = DischargeClass::kTreatment;
    city.default_notes.push_back(fmt::format("The only outfall, '{}', counts as treatment.",
                                             model.nodes[only - classes.begin()].name));
  }
  for (uint32_t node = 0; node < classes.size(); ++node) {
    if (classes[node] == DischargeClass::kTreatment) {
      city.treatment_nodes.push_back(node);
    }
  }
}

void resolve_outfall_weights(City& city) {
  city.outfall_weights.assign(city.model.nodes.size(), 1);
  const NameIndex node_names =
      city.scenario.outfall_weights.empty() ? NameIndex() : NameIndex(city.model.nodes);
  std::vector<bool> is_weighted(city.model.nodes.size());
  for (const auto& [outfall, weight] : city.scenario.outfall_weights) {
    const std::optional<uint32_t> node = node_names.find_index(outfall.name);
    if (!node || !is_river(city.discharge_classes[*node])) {
      throw_reference_error(city.scenario, outfall, "[outfall_weights]:",
                            "is neither a permitted overflow nor a river outfall; the river outfalls are: " +
                                format_outfall_names(city));
    }
    if (is_weighted[*node]) {
      throw_reference_error(city.scenario, outfall, "[outfall_weights]:", "has more than one weight");
    }
    is_weighted[*node] = true;
    city.outfall_weights[*node] = weight;
  }
}

void set_depth_limits(City& city) {
  for (const Node& node : city.model.nodes) {
    city.depth_limits_m.push_back(node.kind == NodeKind::kOutfall
                                      ? std::numeric_limits<double>::infinity()
                                      : node.max_depth_m + node.surcharge_depth_m);
  }
  std::ranges::transform(city.depth_limits_m, city.node_limits_m, city.depth_limits_m.begin(),
                         [](double rim_m, double limit_m) { return std::min(rim_m, limit_m); });
  for (const Site& site : city.sites) {
    constexpr double kRoundingM = 0.01;
    if (const double rim_m = city.depth_limits_m[site.node];
        site.line_number != 0 && site.max_depth_m > std::max(rim_m, 0.1) + kRoundingM) {
      throw InputError(city.scenario.sites_path, site.line_number,
                       fmt::format("site '{}': max_depth_m is {:g}, above the rim at {:g} m where the street "
                                   "floods; expected a depth above the invert in metres",
                                   site.name, site.max_depth_m, rim_m));
    }
    city.depth_limits_m[site.node] = site.max_depth_m;
  }
}

void index_sites(City& city) {
  city.site_by_node.assign(city.model.nodes.size(), kNoSiteIndex);
  city.driver_by_link.assign(city.model.links.size(), kNoSiteIndex);
  for (size_t site = 0; site < city.sites.size(); ++site) {
    city.site_by_node[city.sites[site].node] = site;
    for (const DrivenLink& actuator : city.sites[site].actuators) {
      city.driver_by_link[actuator.link] = site;
    }
  }
}

void build_sites(const std::optional<std::string>& sites_csv, City& city) {
  SiteDefaults defaults(city);
  bool has_gateways = false;
  bool has_rain_gauge_column = false;
  if (sites_csv) {
    SiteList list = parse_sites_csv(*sites_csv, city.scenario.sites_path, city.model);
    city.sites = std::move(list.sites);
    has_gateways = list.has_gateways;
    has_rain_gauge_column = list.has_rain_gauge_column;
  } else {
    defaults.choose_sites();
  }
  index_sites(city);
  connect_radio_neighbours(city);
  assign_loggers(city);
  defaults.choose_max_depths();
  if (!has_gateways) {
    defaults.choose_gateways();
  }
  if (!has_rain_gauge_column) {
    place_rain_gauges(city);
  }
}

// Finds driven links by name.
class ActuatorIndex {
 public:
  explicit ActuatorIndex(const City& city) : city_(city) {
    for (size_t site = 0; site < city.sites.size(); ++site) {
      for (size_t index = 0; index < city.sites[site].actuators.size(); ++index) {
        names_.insert_name(city.model.links[city.sites[site].actuators[index].link].name, actuators_.size());
        actuators_.emplace_back(site, index);
      }
    }
  }

  // Returns the site, and the index in its actuators.
  std::pair<uint16_t, uint8_t> get_actuator(const NameReference& asset) const {
    const std::optional<uint32_t> index = names_.find_index(asset.name);
    if (!index) {
      throw_reference_error(city_.scenario, asset, "asset", "is not a link that a site drives");
    }
    return actuators_[*index];
  }

 private:
  const City& city_;
  NameIndex names_;
  std::vector<std::pair<uint16_t, uint8_t>> actuators_;
};

void resolve_actuators(City& city) {
  const auto set_limits = [&](DrivenLink& actuator, const AssetLimits& limits, bool replaces_stroke) {
    actuator.limits = limits;
    if (const double stroke_s = city.model.links[actuator.link].orifice.stroke_s;
        stroke_s > 0 && !replaces_stroke) {
      actuator.limits.gate_stroke_s = stroke_s;
    }
  };
  for (Site& site : city.sites) {
    for (DrivenLink& actuator : site.actuators) {
      set_limits(actuator, city.scenario.limits, false);
    }
  }
  const ActuatorIndex actuators(city);
  for (const AssetLimitsOverride& asset : city.scenario.asset_limits) {
    const auto [site, index] = actuators.get_actuator(asset.asset);
    set_limits(city.sites[site].actuators[index], asset.limits, asset.sets_gate_stroke);
  }
  for (OperatorEvent& event : city.scenario.operator_events) {
    std::tie(event.site, event.actuator_index) = actuators.get_actuator({event.asset, event.line_number});
  }
}

// Any fraction above 0 selects at least one of `sites`, unless it is empty.
std::vector<uint16_t> draw_sites(std::vector<uint16_t> sites, double fraction, Random random) {
  const size_t drawn_count =
      std::min(sites.size(), std::max<size_t>(1, std::lround(fraction * sites.size())));
  for (size_t index = 0; index < drawn_count; ++index) {
    std::swap(sites[index], sites[index + random.draw_index(sites.size() - index)]);
  }
  sites.resize(drawn_count);
  return sites;
}

bool can_have_fault(const Site& site, FaultKind kind) {
  return !is_rain_gauge_fault(kind) || site.rain_gauge != kNoIndex;
}

std::vector<uint16_t> list_fault_candidates(const City& city, FaultKind kind) {
  std::vector<uint16_t> sites(city.sites.size());
  std::iota(sites.begin(), sites.end(), 0);
  std::erase_if(sites, [&](uint16_t site) { return !can_have_fault(city.sites[site], kind); });
  return sites;
}

// Reads a model, with a gate on each conduit that `sites_csv` lists as an actuator.
Model parse_gated_model(std::string model_inp, const std::optional<std::string>& sites_csv,
                        const Scenario& scenario, const ModelRain& rain) {
  Model model = parse_model(std::move(model_inp), scenario.model_path, rain);
  if (sites_csv) {
    if (auto text =
            insert_conduit_gates(model, parse_sites_csv(*sites_csv, scenario.sites_path, model).sites)) {
      return parse_model(std::move(*text), scenario.model_path, rain);
    }
  }
  return model;
}

City build_city(Scenario scenario, const CityOverrides& overrides, std::string model_inp,
                const std::optional<std::string>& sites_csv, const std::optional<std::string>& rain_csv,
                const std::optional<std::string>& node_limits_csv) {
  const std::optional<double> planned_duration_h = scenario.duration_h;
  apply_overrides(overrides, scenario);
  City city{.scenario = std::move(scenario), .has_replacement_rain = rain_csv.has_value()};
  ModelRain rain{.is_skipped = rain_csv.has_value() || overrides.skips_rain, .settings = city.scenario.rain};
  if (city.scenario.duration_h) {
    rain.duration_s = std::clamp(*city.scenario.duration_h, kMinDurationHours, kMaxDurationHours) * 3600;
  }
  city.model = parse_gated_model(std::move(model_inp), sites_csv, city.scenario, rain);
  city.node_limits_m =
      node_limits_csv ? parse_node_limits_csv(*node_limits_csv, city.scenario.node_limits_path, city.model)
                      : std::vector(city.model.nodes.size(), std::numeric_limits<double>::infinity());
  const double planned_duration_s =
      planned_duration_h ? *planned_duration_h * 3600 : city.model.options.duration_s;
  set_duration(city);
  if (rain_csv && !overrides.skips_rain) {
    apply_rain_csv(*rain_csv, std::max(planned_duration_s, city.model.options.duration_s), city);
  }
  city.adjacency = NodeAdjacency(city.model);
  classify_discharges(city);
  resolve_outfall_weights(city);
  build_sites(sites_csv, city);
  set_depth_limits(city);
  resolve_actuators(city);
  resolve_fault_sites(city);
  return city;
}

// The plant and the controllers exchange assets by index.
void check_same_assets(const City& city, const City& other) {
  const auto check_assets = [&](std::string_view kind, const auto& assets, const auto& others, auto is_same) {
    const auto [asset, other_asset] =
        std::ranges::mismatch(assets, others, [&](const auto& left, const auto& right) {
          return equals_ignoring_case(left.name, right.name) && is_same(left, right);
        });
    if (asset != assets.end() || other_asset != others.end()) {
      throw InputError(fmt::format(
          "{}: {} '{}' differs from {}; commissioning_model must have the same nodes and "
          "links as model, in the same order and with the same connections",
          other.scenario.model_path.string(), kind, asset != assets.end() ? asset->name : other_asset->name,
          city.scenario.model_path.string()));
    }
  };
  check_assets("node", city.model.nodes, other.model.nodes, [](const Node&, const Node&) { return true; });
  check_assets("link", city.model.links, other.model.links, [](const Link& left, const Link& right) {
    return left.kind == right.kind && left.from_node == right.from_node && left.to_node == right.to_node;
  });
  check_assets("site", city.sites, other.sites, [](const Site& left, const Site& right) {
    return left.totaliser_nodes == right.totaliser_nodes &&
           std::ranges::equal(left.actuators, right.actuators, {}, &DrivenLink::link, &DrivenLink::link);
  });
}

ScenarioFiles read_scenario_files(const std::filesystem::path& path, bool skips_rain) {
  ScenarioFiles files{.scenario_toml = read_scenario_text(path)};
  const Scenario scenario = read_scenario(path, files.scenario_toml);
  const auto read_optional = [](const std::filesystem::path& file) {
    return file.empty() ? std::nullopt : std::optional(read_text_file(file, kMaxDataFileBytes));
  };
  files.model_inp = read_text_file(scenario.model_path, kMaxDataFileBytes);
  files.sites_csv = read_optional(scenario.sites_path);
  files.rain_csv = skips_rain && !scenario.rain_path.empty() ? "" : read_optional(scenario.rain_path);
  files.node_limits_csv = read_optional(scenario.node_limits_path);
  files.commissioning_model_inp = read_optional(scenario.commissioning_model_path);
  return files;
}

template <typename Asset>
std::optional<uint32_t> find_asset(const std::vector<Asset>& assets, std::string_view name) {
  const auto asset = std::ranges::find_if(
      assets, [&](const Asset& candidate) { return equals_ignoring_case(candidate.name, name); });
  return asset == assets.end() ? std::nullopt : std::optional<uint32_t>(asset - assets.begin());
}

}  // namespace

NodeAdjacency::NodeAdjacency(const Model& model)
    : offsets_(2 * model.nodes.size() + 1), links_(2 * model.links.size()) {
  for (const Link& link : model.links) {
    ++offsets_[2 * link.from_node];
    ++offsets_[2 * link.to_node + 1];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  for (size_t link = model.links.size(); link-- > 0;) {
    links_[--offsets_[2 * model.links[link].from_node]] = link;
    links_[--offsets_[2 * model.links[link].to_node + 1]] = link;
  }
}

City load_city(const std::filesystem::path& path, const CityOverrides& overrides) {
  return load_city(path, read_scenario_files(path, overrides.skips_rain), overrides);
}

City load_city(const std::filesystem::path& path, ScenarioFiles files, const CityOverrides& overrides) {
  const Scenario scenario = read_scenario(path, files.scenario_toml);
  const auto kept_files = overrides.skips_rain ? std::make_shared<const ScenarioFiles>(files) : nullptr;
  const auto load_model = [&](const std::filesystem::path& model_path, std::string model_inp) {
    Scenario variant = scenario;
    variant.model_path = model_path;
    if (model_path != scenario.model_path) {
      variant.faults.clear();  // Its rain gauges may stand elsewhere, and commissioning reads no fault.
    }
    return build_city(std::move(variant), overrides, std::move(model_inp),
                      overrides.sites_csv ? overrides.sites_csv : files.sites_csv, files.rain_csv,
                      files.node_limits_csv);
  };
  City city = load_model(scenario.model_path, std::move(files.model_inp));
  city.files = kept_files;
  if (files.commissioning_model_inp) {
    City commissioning_city =
        load_model(scenario.commissioning_model_path, std::move(*files.commissioning_model_inp));
    check_same_assets(city, commissioning_city);
    copy_rain_gauges(city, commissioning_city);
    city.commissioning_city = std::make_shared<City>(std::move(commissioning_city));
  }
  return city;
}

City parse_city(const CityTexts& texts, const CityOverrides& overrides) {
  Scenario scenario = parse_scenario(texts.scenario_toml);
  scenario.model_path = "model.inp";
  scenario.sites_path = texts.sites_csv.empty() ? "" : "sites.csv";
  scenario.rain_path = texts.rain_csv.empty() ? "" : "rain.csv";
  scenario.node_limits_path = texts.node_limits_csv.empty() ? "" : "limits.csv";
  const auto get_optional = [](const std::string& text) {
    return text.empty() ? std::nullopt : std::optional(text);
  };
  return build_city(std::move(scenario), overrides, texts.model_inp, get_optional(texts.sites_csv),
                    get_optional(texts.rain_csv), get_optional(texts.node_limits_csv));
}

void resolve_fault_sites(City& city) {
  Scenario& scenario = city.scenario;
  const NameIndex site_names = scenario.faults.empty() ? NameIndex() : NameIndex(city.sites);
  for (size_t index = 0; index < scenario.faults.size(); ++index) {
    Fault& fault = scenario.faults[index];
    fault.sites.clear();
    if (fault.fraction > 0) {
      fault.sites = draw_sites(list_fault_candidates(city, fault.kind), fault.fraction,
                               Random(derive_seed(derive_seed(scenario.seed, kFaultSiteStream), index)));
    }
    for (const NameReference& reference : fault.site_names) {
      const std::optional<uint32_t> site = site_names.find_index(reference.name);
      if (!site || !can_have_fault(city.sites[*site], fault.kind)) {
        throw_reference_error(scenario, reference, "fault site",
                              site ? "has no rain gauge" : "is not a site");
      }
      fault.sites.push_back(*site);
    }
    sort_unique(fault.sites);
  }
}

void require_treatment(const City& city) {
  if (city.treatment_nodes.empty()) {
    throw InputError(
        fmt::format("{}: no outfall is named as treatment, so only the passive policy can run; pass "
                    "--treatment NAME or set "
                    "treatment under [network]. Candidates: {}",
                    city.scenario.path.string(), format_outfall_names(city)));
  }
}

std::optional<uint32_t> find_node(const Model& model, std::string_view name) {
  return find_asset(model.nodes, name);
}

std::optional<uint32_t> find_link(const Model& model, std::string_view name) {
  return find_asset(model.links, name);
}

}  // namespace stormmesh
