#include "operations/deployment/planner.h"

#include <algorithm>
#include <map>
#include <set>

#include "model/city/text.h"
#include "model/commissioning/commissioning.h"
#include "model/commissioning/log_plan.h"
#include "model/commissioning/rain_plan.h"
#include "model/plant/warnings.h"
#include "operations/deployment/mapped_gauges.h"
#include "operations/deployment/meter_limits.h"
#include "platform/support/input_error.h"
#include "platform/support/worker_pool.h"

namespace stormmesh {
namespace {

// P2: a ring holds a week cut off, however short the scenario's storm is.
constexpr double kLogDurationS = 7 * 86'400;

ProgramConfig make_program(const DeploymentRecord& record, EndpointId id, const SocketAddress& address) {
  return {record.version, record.deployment_id, id, address, record.calendar};
}

void add_historian_links(const FieldSettings& settings, EndpointId local, std::vector<LinkPeer>& links) {
  for (const auto& [index, historian] : settings.list_historians()) {
    if (get_historian_id(index) != local) {
      links.push_back({get_historian_id(index), historian.address});
    }
  }
}

bool has_points(const PlcSettings& plc) {
  return plc.level || !plc.actuators.empty() || !plc.totalisers.empty();
}

void use_standard_map(ControllerConfig& config) {
  const RegisterMap map = make_standard_map(config.actuator_names.size(), config.totaliser_names.size());
  PlcSettings& plc = config.modbus;
  plc.level = map.level;
  plc.control_block = plc.control_block ? plc.control_block : map.control_block;
  for (size_t index = 0; index < map.actuators.size(); ++index) {
    plc.actuators[config.actuator_names[index]] = map.actuators[index];
  }
  for (size_t index = 0; index < std::min(map.totalisers.size(), kMaxTotalisers); ++index) {
    const std::string& name = config.totaliser_names[index];
    // A change of a node's class does not move its register.
    const auto previous = find_totaliser_index(std::span(config.totaliser_names).first(index), name);
    if (!previous || config.river_totalisers[*previous] == config.river_totalisers[index]) {
      plc.totalisers[name] = map.totalisers[index].value_or(RegisterPoint{});
    }
  }
}

// A guess, since no file has a netmask: the PLC's address is in the site's /16, or in its /24 for 192.x.
bool may_be_in_network_of_plc(const ControllerConfig& config) {
  const uint32_t plc_ipv4 = config.modbus.tcp.value_or(SocketAddress{}).ipv4;
  const int host_bit_count = plc_ipv4 >> 24 == 192 ? 8 : 16;
  return (plc_ipv4 ^ config.program.address.ipv4) >> host_bit_count == 0;
}

// A new size reboots the site, and one added sensor must not reboot every gate on its route.
void grow_spool(ControllerConfig& config, uint32_t required_capacity) {
  const uint32_t capacity = config.make_site_config().log.spool_capacity;
  if (required_capacity > capacity + capacity / 4) {
    config.added_spool_capacity = required_capacity - config.site.log.spool_capacity;
  }
}

class SitePlanner {
 public:
  SitePlanner(const City& city, const FieldSettings& settings, const std::filesystem::path& settings_path,
              std::span<const ControllerConfig> installed, DeploymentRecord& record)
      : city_(city),
        settings_(settings),
        settings_path_(settings_path),
        installed_(installed),
        record_(record),
        node_index_(city.model.nodes),
        link_index_(city.model.links) {}

  std::vector<ControllerConfig> plan(const Commissioning& commissioning) {
    assign_indices();
    for (size_t site = 0; site < city_.sites.size(); ++site) {
      describe_site(city_.sites[site], commissioning.sites[site]);
    }
    read_settings();
    refuse_wrong_defaults();
    assign_totalisers();
    for (const SiteIndex index : indices_) {
      finish_site(configs_[index]);
      grow_ring(configs_[index]);
    }
    link_sites();
    check_addresses();
    check_plc_addresses();
    return std::move(configs_);
  }

 private:
  [[noreturn]] void throw_settings_error(std::string_view site_name, std::string_view message) const {
    throw InputError(fmt::format("{}: sites.{}{}", settings_path_.string(), site_name, message));
  }

  void assign_indices() {
    configs_.assign(installed_.begin(), installed_.end());
    for (ControllerConfig& config : configs_) {
      config.state = ServiceState::kRetired;
    }
    const NameIndex known_sites(installed_);
    for (const Site& site : city_.sites) {
      indices_.push_back(known_sites.find_index(site.name).value_or(configs_.size()));
      if (indices_.back() == configs_.size()) {
        configs_.push_back({.name = site.name});
        record_.sites.push_back({site.name});
      }
    }
  }

  void describe_site(const Site& site, const SiteConfig& commissioned) {
    const SiteIndex index = indices_[commissioned.site];
    ControllerConfig& config = configs_[index];
    config.state = ServiceState::kActive;
    config.program = make_program(record_, index, {INADDR_LOOPBACK, kDefaultHistorianPort + 1U + index});
    config.modbus = {.tcp = SocketAddress{INADDR_LOOPBACK, uint32_t{kFirstDefaultPlcPort} + index}};
    config.set_site_config(commissioned);
    config.site.site = index;
    for (NeighbourConfig& neighbour : config.neighbours) {
      neighbour.site = indices_[neighbour.site];
    }
    if (index < installed_.size()) {
      config.site.log = installed_[index].site.log;
      config.site.log.reports_on_change = commissioned.log.reports_on_change;
      grow_spool(config, commissioned.log.spool_capacity);
    }
    // Records and orders name an actuator by its index.
    const std::vector<std::string> known_names = config.actuator_names;
    for (size_t actuator = 0; actuator < std::max(known_names.size(), site.actuators.size()); ++actuator) {
      const std::string name =
          actuator < site.actuators.size() ? city_.model.links[site.actuators[actuator].link].name : "";
      if (actuator >= known_names.size()) {
        config.actuator_names.push_back(name);
      } else if (!equals_ignoring_case(name, known_names[actuator])) {
        throw InputError(city_.scenario.sites_path.empty() ? city_.scenario.path : city_.scenario.sites_path,
                         site.line_number,
                         fmt::format("the actuators of site '{}' must still start with {}; to stop control "
                                     "there, set its mode to shadow",
                                     site.name, fmt::join(known_names, " ")));
      }
    }
  }

  // Returns `points` under the model's spelling of each name.
  template <typename Point>
  std::map<std::string, Point> resolve_names(const std::map<std::string, Point>& points,
                                             const NameIndex& index, const auto& assets,
                                             std::string_view site_name, std::string_view table) const {
    std::map<std::string, Point> resolved;
    for (const auto& [name, point] : points) {
      const std::optional<uint32_t> asset = index.find_index(name);
      if (!asset || !resolved.emplace(assets[*asset].name, point).second) {
        throw_settings_error(site_name, fmt::format(".modbus.{}.{} {}", table, name,
                                                    asset ? "is given twice" : "is not in the model"));
      }
    }
    return resolved;
  }

  // An entry for a node without a controller is allowed, for a site that is planned or has been removed.
  void read_settings() {
    std::set<uint32_t> seen_nodes;
    for (const auto& [name, settings] : settings_.sites) {
      const std::optional<uint32_t> node = node_index_.find_index(name);
      if (!node || !seen_nodes.insert(*node).second) {
        throw_settings_error(name, node ? " is given twice" : " is not a node of the model");
      }
      if (city_.site_by_node[*node] == kNoSiteIndex) {
        continue;
      }
      ControllerConfig& config = configs_[indices_[city_.site_by_node[*node]]];
      if (settings.address && settings.modbus) {
        described_sites_.insert(config.site.site);
      }
      config.program.address = settings.address.value_or(config.program.address);
      PlcSettings& plc = config.modbus = settings.modbus.value_or(config.modbus);
      plc.actuators = resolve_names(plc.actuators, link_index_, city_.model.links, name, "actuators");
      plc.totalisers = resolve_names(plc.totalisers, node_index_, city_.model.nodes, name, "totalisers");
    }
  }

  // Defaults suit a trial on one machine. Settings that were lost must not redirect a site that is in
  // service.
  void refuse_wrong_defaults() const {
    for (const SiteIndex index : indices_) {
      const ControllerConfig& config = configs_[index];
      const bool is_moved =
          index < installed_.size() && (installed_[index].program.address != config.program.address ||
                                        installed_[index].modbus.tcp != config.modbus.tcp);
      if (!described_sites_.contains(index) && (is_moved || !settings_.historian.address.is_loopback())) {
        throw_settings_error(config.name, " needs both address and modbus");
      }
    }
  }

  // A meter stays with the PLC that it is wired to, whichever site has since become the nearest.
  void assign_totalisers() {
    const auto is_in_model = [&](const std::string& name) {
      return node_index_.find_index(name).has_value();
    };
    assign_meters(installed_, is_in_model, record_.version, configs_, record_.former_meters);
    std::set<std::string> assigned_nodes;
    for (const ControllerConfig& config : configs_) {
      for (const auto& [name, point] : config.modbus.totalisers) {
        if (config.state == ServiceState::kActive) {
          add_meter(config, name);
        }
      }
      assigned_nodes.insert(config.totaliser_names.begin(), config.totaliser_names.end());
    }
    for (size_t site = 0; site < city_.sites.size(); ++site) {
      for (const uint32_t node : city_.sites[site].totaliser_nodes) {
        if (const std::string& name = city_.model.nodes[node].name; !assigned_nodes.contains(name)) {
          configs_[indices_[site]].totaliser_names.push_back(name);
        }
      }
      add_unmetered_overflow(city_.sites[site], configs_[indices_[site]]);
      classify_totalisers(configs_[indices_[site]]);
      reindex_crest(city_.sites[site], configs_[indices_[site]]);
      set_flood_depth(city_.sites[site], configs_[indices_[site]]);
    }
  }

  // Without a meter, only the site that has the crest can detect a spill, whichever site has listed the node.
  void add_unmetered_overflow(const Site& site, ControllerConfig& config) const {
    const std::optional<OverflowCrest>& crest = config.site.overflow_crest;
    if (!crest) {
      return;
    }
    const std::string& name = city_.model.nodes[site.totaliser_nodes[crest->totaliser_index]].name;
    // The standard map meters each node that its site lists.
    const auto has_standard_meter = [&](const ControllerConfig& other) {
      return other.state == ServiceState::kActive && !has_points(other.modbus) &&
             find_totaliser_index(other.totaliser_names, name);
    };
    if (!metered_nodes_.contains(name) && !find_totaliser_index(config.totaliser_names, name) &&
        std::ranges::none_of(configs_, has_standard_meter)) {
      config.totaliser_names.push_back(name);
    }
  }

  // The past stays as it was booked, so a totaliser never changes its class. A node that does gets another
  // totaliser for the same meter.
  void classify_totalisers(ControllerConfig& config) const {
    std::vector<std::string>& names = config.totaliser_names;
    const SiteIndex site = config.site.site;
    const size_t installed_count = site < installed_.size() ? installed_[site].totaliser_names.size() : 0;
    for (size_t index = 0; index < std::min(names.size(), kMaxTotalisers); ++index) {
      const std::string name = names[index];
      const bool is_river_node = is_river(get_discharge_class(name));
      if (index >= installed_count) {
        config.river_totalisers[index] = is_river_node;
      } else if (config.river_totalisers[index] != is_river_node && node_index_.find_index(name) &&
                 find_totaliser_index(names, name) == index) {
        if (const TotaliserMeter meter = config.get_meter(index);
            meter.name != name || meter.revision != 0 || meter.generation) {
          config.totaliser_meters.push_back(
              {static_cast<uint16_t>(names.size()), meter.name, meter.revision, meter.generation});
        }
        names.push_back(name);
      }
    }
  }

  // A simulation meters every manhole, and a deployment few.
  void set_flood_depth(const Site& site, ControllerConfig& config) const {
    const Node& node = city_.model.nodes[site.node];
    if (city_.discharge_classes[site.node] == DischargeClass::kFlood && node.max_depth_m > 0) {
      config.site.flood_depth_m = static_cast<float>(node.max_depth_m + node.surcharge_depth_m);
    }
  }

  // Commissioning counts the city's totalisers, of which the deployment's may be another list.
  void reindex_crest(const Site& site, ControllerConfig& config) const {
    if (std::optional<OverflowCrest>& crest = config.site.overflow_crest) {
      const std::optional<size_t> index = find_totaliser_index(
          config.totaliser_names, city_.model.nodes[site.totaliser_nodes[crest->totaliser_index]].name);
      crest->totaliser_index = index.value_or(0);
      if (!index) {
        crest.reset();
      }
    }
  }

  void add_meter(const ControllerConfig& config, const std::string& name) {
    if (!is_spill(get_discharge_class(name)) || !metered_nodes_.insert(name).second) {
      throw_settings_error(config.name,
                           fmt::format(".modbus.totalisers.{} {}", name,
                                       is_spill(get_discharge_class(name)) ? "is metered at another site too"
                                                                           : "is not a node that spills"));
    }
  }

  DischargeClass get_discharge_class(const std::string& node_name) const {
    const std::optional<uint32_t> node = node_index_.find_index(node_name);
    return node ? city_.discharge_classes[*node] : DischargeClass::kFlood;
  }

  // The site may not have logged a reading under that name yet.
  bool starts_at_first_reading(SiteIndex site, const std::string& name) const {
    return site < installed_.size() && installed_[site].modbus.totalisers.contains(name) &&
           installed_[site].modbus.totalisers.at(name).starts_at_first_reading.value_or(false);
  }

  void finish_site(ControllerConfig& config) const {
    if (!has_points(config.modbus)) {
      use_standard_map(config);
      std::erase_if(config.modbus.totalisers, [&](const auto& entry) {
        return metered_nodes_.contains(entry.first) || !is_spill(get_discharge_class(entry.first));
      });
    }
    if (const std::string error = find_map_error(config.modbus, config.actuator_names, config.totaliser_names,
                                                 config.site.mode != SiteMode::kShadow);
        !error.empty()) {
      throw_settings_error(config.name, ".modbus." + error);
    }
    for (auto& [name, point] : config.modbus.totalisers) {
      if (const std::optional<uint32_t> node = node_index_.find_index(name); node && !point.max_flow_m3s) {
        point.max_flow_m3s = estimate_max_spill_m3s(city_, *node);
      }
      if (starts_at_first_reading(config.site.site, name)) {
        point.starts_at_first_reading = true;
      }
    }
    config.site.has_rain_gauge = config.modbus.rain_gauge.has_value();
    config.site.totaliser_count = config.totaliser_names.size();
    if (std::optional<OverflowCrest>& crest = config.site.overflow_crest) {
      const std::string& name = config.totaliser_names[crest->totaliser_index];
      crest->has_meter = metered_nodes_.contains(name) || config.modbus.totalisers.contains(name);
    }
    for (size_t index = 0; index < std::min(config.totaliser_names.size(), kMaxTotalisers); ++index) {
      const std::string& name = config.totaliser_names[index];
      // Dry readings are evidence that an overflow was monitored, so there are none without a meter.
      config.site.log.is_river_totaliser[index] = config.river_totalisers[index] &&
                                                  config.modbus.totalisers.contains(name) &&
                                                  find_totaliser_index(config.totaliser_names, name) == index;
    }
  }

  void grow_ring(ControllerConfig& config) const {
    config.site.log.record_capacity =
        std::max(config.site.log.record_capacity,
                 compute_record_capacity(city_, config.actuators.size(), config.totaliser_names.size(),
                                         config.river_totalisers.count(), config.site.has_rain_gauge));
  }

  // Two sites are linked if either lists the other; see kUnlistedNeighbour.
  void link_sites() {
    std::vector<std::set<SiteIndex>> peers(configs_.size());
    for (const SiteIndex index : indices_) {
      for (const NeighbourConfig& neighbour : configs_[index].neighbours) {
        peers[index].insert(neighbour.site);
        peers[neighbour.site].insert(index);
      }
    }
    for (const SiteIndex index : indices_) {
      configs_[index].links = {{kCommissionerId}};
      add_historian_links(settings_, index, configs_[index].links);
      for (const SiteIndex peer : peers[index]) {
        configs_[index].links.push_back({peer, configs_[peer].program.address});
      }
    }
  }

  void check_addresses() const {
    const SocketAddress& historian = settings_.historian.address;
    std::set<std::string> addresses;
    for (const auto& [index, settings] : settings_.list_historians()) {
      addresses.insert(format_address(settings.address));
    }
    for (const SiteIndex index : indices_) {
      const ControllerConfig& config = configs_[index];
      const std::string address = format_address(config.program.address);
      if (!addresses.insert(address).second) {
        throw_settings_error(config.name,
                             fmt::format(".address is {}, which another program has too", address));
      }
      if (config.program.address.is_loopback() != historian.is_loopback()) {
        throw_settings_error(
            config.name,
            fmt::format(
                ".address is {} and historian.address is {}; either all addresses or none are loopback",
                address, format_address(historian)));
      }
    }
  }

  // Sites on different machines may each have a network of their own, in which one address is another device.
  void check_plc_addresses() const {
    std::map<std::pair<std::string, uint32_t>, std::vector<const ControllerConfig*>> sites_by_block;
    for (const SiteIndex index : indices_) {
      const ControllerConfig& config = configs_[index];
      if (!config.modbus.control_block) {
        continue;
      }
      const std::string plc_name = config.modbus.get_connection().format_name();
      const uint32_t control_block = *config.modbus.control_block;
      std::vector<const ControllerConfig*>& others = sites_by_block[{plc_name, control_block}];
      const auto describe_conflict = [&](const ControllerConfig& other) {
        return fmt::format(".modbus is {} with control_block {}, which site {} has too", plc_name,
                           control_block, other.name);
      };
      for (const ControllerConfig* other : others) {
        if (other->program.address.ipv4 == config.program.address.ipv4) {
          throw_settings_error(config.name, describe_conflict(*other));
        }
      }
      if (!others.empty() &&
          (may_be_in_network_of_plc(config) || may_be_in_network_of_plc(*others.front()))) {
        print_warnings({fmt::format("sites.{}{}; these must be two PLCs on separate networks", config.name,
                                    describe_conflict(*others.front()))});
      }
      others.push_back(&config);
    }
  }

  const City& city_;
  const FieldSettings& settings_;
  const std::filesystem::path& settings_path_;
  std::span<const ControllerConfig> installed_;
  DeploymentRecord& record_;
  NameIndex node_index_;
  NameIndex link_index_;
  std::vector<SiteIndex> indices_;  // In the deployment, of each site of the city.
  std::vector<ControllerConfig> configs_;
  std::set<SiteIndex> described_sites_;
  std::set<std::string> metered_nodes_;  // Those that the settings give a point.
};

// By site of `city`, and then for the other sites that are still in service.
std::vector<RainConfig> list_installed_rain(const City& city, std::span<const ControllerConfig> installed) {
  std::vector<RainConfig> rain(city.sites.size());
  const NameIndex sites(city.sites);
  for (const ControllerConfig& config : installed) {
    if (config.state != ServiceState::kRetired) {
      const std::optional<uint32_t> site = sites.find_index(config.name);
      (site ? rain[*site] : rain.emplace_back()) = config.site.rain;
    }
  }
  return rain;
}

// A model ignores letter case, so an asset keeps the spelling under which it has records.
void keep_installed_spellings(std::span<const ControllerConfig> installed, Model& model) {
  const auto respell_asset = [](auto& assets, const NameIndex& index, const std::string& name) {
    if (const std::optional<uint32_t> asset = index.find_index(name)) {
      std::ranges::copy(name, assets[*asset].name.begin());  // In place, because `index` refers to it.
    }
  };
  const NameIndex nodes(model.nodes);
  const NameIndex links(model.links);
  for (const ControllerConfig& config : installed) {
    for (const std::string& name : config.totaliser_names) {
      respell_asset(model.nodes, nodes, name);
    }
    for (const std::string& name : config.actuator_names) {
      respell_asset(model.links, links, name);
    }
  }
}

}  // namespace

std::vector<ControllerConfig> plan_sites(City city, const FieldSettings& settings,
                                         const std::filesystem::path& settings_path,
                                         std::span<const ControllerConfig> installed,
                                         DeploymentRecord& record, StoragePlan* storage_plan) {
  city = keep_mapped_rain_gauges(std::move(city), settings);
  city.model.options.duration_s = kLogDurationS;
  keep_installed_spellings(installed, city.model);
  Commissioning commissioning = commission_city(city, SiteMode::kMesh, get_default_thread_count());
  keep_installed_zones(city, list_installed_rain(city, installed), commissioning);
  if (storage_plan != nullptr) {
    *storage_plan = make_storage_plan(city, commissioning);
    storage_plan->notes = commissioning.notes;
  }
  std::vector<ControllerConfig> configs =
      SitePlanner(city, settings, settings_path, installed, record).plan(commissioning);
  // Nothing is written or sent that a controller would refuse.
  for (const ControllerConfig& config : configs) {
    ControllerConfig::parse_text(format_entries(config.list_entries()),
                                 "the configuration of site " + config.name);
  }
  return configs;
}

std::vector<ControllerConfig> plan_new_sites(const City& city, const Commissioning& commissioning,
                                             const FieldSettings& settings,
                                             const std::filesystem::path& settings_path,
                                             DeploymentRecord& record) {
  return SitePlanner(city, settings, settings_path, {}, record).plan(commissioning);
}

HistorianConfig plan_historian(const DeploymentRecord& record, const FieldSettings& settings,
                               size_t historian_index, std::span<const ControllerConfig> installed,
                               std::span<const ControllerConfig> targets) {
  const HistorianSettings own = settings.list_historians().at(historian_index);
  HistorianConfig config{.store = own.store,
                         .program = make_program(record, get_historian_id(historian_index), own.address),
                         .links = {{kCommissionerId}, {kOperatorId}}};
  add_historian_links(settings, config.program.id, config.links);
  for (const ControllerConfig& target : targets) {
    const ControllerConfig& previous = installed[target.site.site];
    HistorianSite& site = config.sites.emplace_back();
    site.catalogue = {
        .name = target.name,
        .actuators = target.actuator_names,
        .is_gateway = target.site.is_gateway || previous.site.is_gateway,
        .is_retired = target.state == ServiceState::kRetired && previous.state == ServiceState::kRetired};
    site.is_shadow = target.site.mode == SiteMode::kShadow && previous.site.mode == SiteMode::kShadow;
    for (size_t index = 0; index < target.totaliser_names.size(); ++index) {
      const std::string& node = target.totaliser_names[index];
      const TotaliserMeter meter = target.get_meter(index);
      site.catalogue.totalisers.push_back({node, target.river_totalisers[index],
                                           meter.name == node ? std::nullopt : std::optional(meter.name),
                                           meter.revision == 0 ? std::nullopt : std::optional(meter.revision),
                                           meter.generation});
    }
    if (!site.catalogue.is_retired) {
      // Other sites only ask for their last epoch, so they need no address. A gateway that moves is found by
      // its own datagrams.
      config.links.push_back({target.site.site, site.catalogue.is_gateway
                                                    ? std::optional(previous.program.address)
                                                    : std::nullopt});
    }
  }
  return config;
}

}  // namespace stormmesh
