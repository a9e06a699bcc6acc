#include <algorithm>

#include "model/plant/warnings.h"
#include "operations/deployment/control_changes.h"
#include "operations/deployment/deployment_editor.h"
#include "operations/deployment/historian_removal.h"
#include "operations/deployment/mapped_gauges.h"
#include "operations/deployment/network_file.h"
#include "operations/deployment/operations.h"
#include "operations/deployment/planner.h"
#include "operations/deployment/scenario_file.h"
#include "operations/deployment/storage_file.h"
#include "operations/deployment/store_check.h"
#include "operations/deployment/store_selector.h"
#include "operations/deployment/upload_routes.h"
#include "platform/support/file.h"
#include "platform/support/input_error.h"
#include "services/historian/ingest/moved_actuators.h"
#include "services/historian/store/catalogue_table.h"

namespace stormmesh {
namespace {

class ScenarioChange {
 public:
  ScenarioChange(const std::filesystem::path& directory, const City& city, const ApplyOptions& apply,
                 const RolloutOptions& options)
      : editor_(directory, options),
        record_(editor_.deployment.get_record()),
        city_(city),
        apply_(apply),
        options_(options),
        settings_(load_config<FieldSettings>(editor_.deployment.get_field_settings_path())),
        historians_(settings_.list_historians()) {}

  std::vector<std::string> run() {
    if (!apply_.is_dry_run) {
      complete_interrupted_deliveries();
    }
    plan();
    refuse_revoked_additions();
    plan_deliveries();
    plan_order();
    refuse_lost_orders();
    if (options_.is_offline) {
      check_offline_catalogue();
    }
    const bool has_changes = show_changes();
    options_.report_progress(describe_mapped_rain_gauges(city_, settings_));
    print_warnings(describe_control_changes(keep_mapped_rain_gauges(city_, settings_), installed_, targets_));
    if (apply_.is_dry_run) {
      return {};
    }
    if (std::vector<std::string> problems = check_historian_removals(RemovalStage::kBeforeChange);
        !problems.empty()) {
      return problems;
    }
    record_.version -= has_changes ? 0 : 1;
    for (const SiteIndex site : joining_sites_) {
      write_private_file(editor_.deployment.get_site_path(site),
                         format_entries(installed_[site].list_entries()));
      remove(get_pending_path(editor_.deployment.get_site_path(site)));
    }
    update_delivered_files();
    save_network(editor_.deployment.get_network_path(), city_);
    save_scenario_files(editor_.deployment, city_);
    const std::string storage_text = format_storage_plan(storage_plan_);
    replace_file_durably(editor_.deployment.get_directory() / kStorageFileName,
                         std::as_bytes(std::span(storage_text)));
    editor_.deployment.save_record();
    add_historians();

    // The historians must know a new site or asset before its records arrive.
    std::vector<std::string> problems = update_historians(list_served_configs());
    if (problems.empty()) {
      problems = update_sites();
    }
    if (problems.empty() && keeps_removed_peers()) {
      problems = check_historian_removals(RemovalStage::kAfterSites);
      has_checked_removals_ = true;
    }
    if (problems.empty()) {
      problems = move_replicas();
    }
    if (problems.empty()) {
      problems = update_historians(targets_);
    }
    if (problems.empty()) {
      remove_historians();
    }
    if (problems.empty() && !options_.is_offline) {
      problems = wait_for_shadow_sites();
    }
    return problems.empty() && !options_.is_offline ? check_plcs() : problems;
  }

 private:
  bool is_in_service(const ControllerConfig& target) const {
    return target.state == ServiceState::kActive && !editor_.is_revoked(target.site.site);
  }

  RolloutTask make_status_task(const ControllerConfig& target) const {
    return make_rollout_task(target.name, editor_.deployment.get_site_path(target.site.site), target, target);
  }

  // P1: a restart before a pump's return would leave it to the watchdog, which knows no minimum run.
  std::vector<std::string> wait_for_shadow_sites() const {
    std::vector<RolloutTask> tasks;
    std::set<SiteIndex> changed_sites;
    for (const ControllerConfig& target : targets_) {
      if (is_in_service(target) && target.site.mode == SiteMode::kShadow && !target.actuators.empty()) {
        tasks.push_back(make_status_task(target));
        if (installed_[target.site.site].site.mode != SiteMode::kShadow) {
          changed_sites.insert(target.site.site);
        }
      }
    }
    return wait_for_returns(tasks, changed_sites, record_.calendar, options_);
  }

  // A site whose PLC may not be driven, or whose file is withdrawn, does not follow its mode.
  std::vector<std::string> check_plcs() const {
    std::vector<RolloutTask> tasks;
    std::set<SiteIndex> changed_sites;
    std::set<SiteIndex> driving_sites;
    for (const ControllerConfig& target : targets_) {
      const SiteIndex site = target.site.site;
      if (!is_in_service(target)) {
        continue;
      }
      tasks.push_back(make_status_task(target));
      const bool is_driving = target.site.mode != SiteMode::kShadow && !target.actuators.empty();
      if (is_driving) {
        driving_sites.insert(site);
      }
      if ((is_driving && target.needs_reboot_from(installed_[site])) ||
          editor_.withdrawn_sites.contains(site)) {
        changed_sites.insert(site);
      }
    }
    return list_plc_defects(tasks, changed_sites, driving_sites, record_.calendar, options_);
  }

  // The order of a rollout rests on knowing what each site runs.
  void complete_interrupted_deliveries() const {
    std::vector<RolloutTask> tasks = editor_.make_key_tasks();
    std::erase_if(tasks, [&](const RolloutTask& task) {
      const std::optional<size_t> index = find_historian_index(task.link.id);
      return !exists(get_pending_path(task.path)) || (index && !historians_.contains(*index));
    });
    run_rollout(tasks, record_.calendar, options_);
  }

  void plan() {
    installed_ = editor_.deployment.load_sites();
    const std::vector<bool> was_served = editor_.list_served_sites();
    for (const std::string& name : apply_.reinstated_sites) {
      const SiteIndex site = editor_.get_site_index(name);
      if (std::exchange(record_.sites[site].is_revoked, false)) {
        installed_[site].state = ServiceState::kRetired;
      }
    }
    ++record_.version;
    record_.set_scenario(city_);
    targets_ = plan_sites(city_, settings_, editor_.deployment.get_field_settings_path(), installed_, record_,
                          &storage_plan_);
    for (const std::string& name : apply_.reinstated_sites) {
      if (targets_[editor_.get_site_index(name)].state == ServiceState::kRetired) {
        throw InputError(
            fmt::format("--reinstate {0}: the scenario has no site '{0}'; add its row first", name));
      }
    }
    installed_.resize(targets_.size(), {.state = ServiceState::kRetired});
    for (ControllerConfig& target : targets_) {
      ControllerConfig& installed = installed_[target.site.site];
      if (editor_.is_revoked(target.site.site) ||
          (installed.state == ServiceState::kRetired && target.state == installed.state)) {
        continue;
      }
      finish_target(editor_.issuer, installed, record_.version, target);
      // Only an installed version replaces the one that the site's PLC and the historians retain.
      if (editor_.withdrawn_sites.contains(target.site.site)) {
        target.program.version = record_.version;
      }
      // A site whose removal is reverted still has its log, unlike one on standby.
      const SiteIndex site = target.site.site;
      const bool has_log = site < was_served.size() && was_served[site] && !editor_.has_delivered_log(site);
      if (installed.state == ServiceState::kRetired && !has_log) {
        installed = target;
        installed.state = ServiceState::kStandby;
        joining_sites_.push_back(target.site.site);
      }
    }
  }

  // The new neighbours of such a site would have no keys for it, and lose their route.
  void refuse_revoked_additions() const {
    const auto has_neighbour = [&](std::span<const ControllerConfig> configs, SiteIndex site) {
      return std::ranges::any_of(configs, [&](const ControllerConfig& config) {
        return config.state == ServiceState::kActive && !editor_.is_revoked(config.site.site) &&
               std::ranges::count(config.neighbours, site, &NeighbourConfig::site) > 0;
      });
    };
    for (const ControllerConfig& target : targets_) {
      const SiteIndex site = target.site.site;
      if (editor_.is_revoked(site) && has_neighbour(targets_, site) && !has_neighbour(installed_, site)) {
        throw InputError(fmt::format(
            "site '{0}' is revoked; delete its row, or give it a new controller with --reinstate {0}",
            target.name));
      }
    }
  }

  // Empty if no historian has run, or its file is on another machine.
  std::optional<Database> open_store() const {
    const StoreLocation location = StoreSelector(editor_.deployment).select_location();
    const auto* path = std::get_if<std::filesystem::path>(&location);
    return path != nullptr && !exists(*path) ? std::nullopt
                                             : std::make_optional<Database>(location, StoreAccess::kReadOnly);
  }

  // A running historian does this too, but only after the deployment's directory has changed.
  void refuse_lost_orders() const {
    const HistorianConfig installed = editor_.deployment.load_historian();
    const Catalogue catalogue = make_historian(installed, targets_).make_settings({}).catalogue;
    const std::vector moved_actuators =
        list_moved_actuators(installed.make_settings({}).catalogue, catalogue);
    std::optional<Database> store;
    try {
      if (!moved_actuators.empty() && !options_.is_offline) {
        load_checked_store_location(
            editor_.deployment);  // Throws for a file that the historian does not use.
      }
      store = moved_actuators.empty() ? std::nullopt : open_store();
    } catch (const std::runtime_error&) {
      if (options_.is_offline) {
        throw;
      }
    }
    if (store) {
      check_moved_actuators(*store, catalogue, moved_actuators);
    } else if (options_.is_offline) {
      for (const auto [site, index] : moved_actuators) {
        print_warnings(std::vector{
            fmt::format("if {} has a lockout or an override, it is lost", catalogue[site].actuators[index])});
      }
    }
  }

  // A running historian does this itself.
  void check_offline_catalogue() const {
    const HistorianConfig installed = editor_.deployment.load_historian();
    const Catalogue catalogue = make_historian(installed, targets_).make_settings({}).catalogue;
    const bool keeps_assets = std::ranges::equal(
        installed.sites, std::span(catalogue).first(installed.sites.size()),
        [](const HistorianSite& site, const CatalogueSite& entry) {
          return site.catalogue.actuators == entry.actuators && site.catalogue.totalisers == entry.totalisers;
        });
    if (std::optional<Database> store = keeps_assets ? std::nullopt : open_store()) {
      check_catalogue(*store, catalogue);
    }
  }

  // A site that has never run has nothing to lose.
  void check_offline_removal(const ControllerConfig& site) const {
    if (std::optional<Database> store = open_store(); !store) {
      print_warnings(std::vector{
          fmt::format("if {} has run, the records that it has not sent yet are lost", site.name)});
    } else if (!store->get_records().read_rows_after(site.site.site, {}, 1).empty()) {
      throw InputError(fmt::format(
          "site '{}' must deliver the end of its log, so remove it without --offline, or `revoke` it first",
          site.name));
    }
  }

  // P2: a site is removed only once the historian has its whole log.
  void plan_deliveries() {
    const std::vector<bool> is_served = editor_.list_served_sites();
    std::vector<std::vector<SiteIndex>> routes = find_upload_routes(installed_, is_served);
    for (const ControllerConfig& target : targets_) {
      const SiteIndex site = target.site.site;
      if (target.state != ServiceState::kRetired || installed_[site].state == ServiceState::kStandby ||
          !is_served[site] || editor_.has_delivered_log(site)) {
        continue;
      }
      if (options_.is_offline) {
        check_offline_removal(target);
      } else if (routes[site].empty()) {
        throw InputError(
            fmt::format("site '{}' has no route to a gateway, so it cannot deliver its log. Keep its row for "
                        "one `apply` that gives it a route, or `revoke` it to give up the rest of that log",
                        target.name));
      } else {
        delivery_routes_[site] = std::move(routes[site]);
      }
    }
  }

  // Offline, no program runs while the files change.
  void plan_order() {
    prerequisites_ = list_prerequisites(installed_, targets_);
    add_delivery_prerequisites(installed_, targets_, delivery_routes_, prerequisites_);
    if (!options_.is_offline) {
      add_gateway_prerequisites(installed_, targets_, prerequisites_);
    }
  }

  // A site on standby has nothing to deliver.
  void update_delivered_files() const {
    for (size_t site = 0; site < targets_.size(); ++site) {
      const std::filesystem::path path = get_delivered_path(editor_.deployment.get_site_path(site));
      if (targets_[site].state != ServiceState::kRetired) {
        remove(path);
      } else if (installed_[site].state == ServiceState::kStandby && !has_pending_text(site)) {
        write_private_file(path, "");
      }
    }
  }

  bool has_pending_text(SiteIndex site) const {
    return exists(get_pending_path(editor_.deployment.get_site_path(site)));
  }

  // Returns whether there are any.
  bool show_changes() const {
    std::vector<std::string> lines;
    const auto add_changes = [&](const std::string& name, const auto& installed, const auto& target) {
      const std::vector<std::string> changes =
          describe_changes(installed.list_entries(), target.list_entries());
      const bool is_withdrawn = editor_.withdrawn_sites.contains(target.program.id);
      lines.push_back(changes.empty() ? name + (is_withdrawn ? ": a new version of its file" : ": keys")
                                      : fmt::format("{}:\n  {}", name, fmt::join(changes, "\n  ")));
    };
    for (const ControllerConfig& target : targets_) {
      const ControllerConfig& installed = installed_[target.site.site];
      if (editor_.is_revoked(target.site.site)) {
        continue;
      }
      if (installed.state == ServiceState::kStandby && target.state == ServiceState::kActive) {
        lines.push_back(fmt::format("{}: new site; start its controller with {}", target.name,
                                    editor_.deployment.get_site_path(target.site.site).string()));
      } else if (target.program.version != installed.program.version) {
        add_changes(target.name, installed, target);
      }
    }
    for (size_t index = 0; index < kMaxHistorianCount; ++index) {
      if (std::string line = describe_historian_change(index); !line.empty()) {
        lines.push_back(fmt::format("{}:{}", get_historian_name(index), line));
      }
    }
    options_.report_progress(
        lines.empty() ? "No changes."
                      : fmt::format("Version {} changes:\n{}", record_.version, fmt::join(lines, "\n")));
    return !lines.empty();
  }

  // From a site's return until its next removal has delivered its log.
  bool is_log_open(SiteIndex site, const CatalogueSite& installed_entry) const {
    if (targets_[site].state != ServiceState::kActive) {
      return installed_entry.is_log_open && !editor_.has_delivered_log(site);
    }
    return installed_entry.is_log_open || installed_[site].state == ServiceState::kRetired ||
           (installed_[site].state == ServiceState::kStandby &&
            (installed_entry.is_retired || std::ranges::count(joining_sites_, site) > 0));
  }

  HistorianConfig make_historian(const HistorianConfig& installed,
                                 std::span<const ControllerConfig> running_sites) const {
    return make_historian(installed, running_sites, targets_);
  }

  HistorianConfig make_historian(const HistorianConfig& installed,
                                 std::span<const ControllerConfig> running_sites,
                                 std::span<const ControllerConfig> next_sites,
                                 bool needs_removed_peers = false) const {
    HistorianConfig target =
        plan_historian(record_, settings_, find_historian_index(installed.program.id).value_or(0),
                       running_sites, next_sites);
    target.revocations = installed.revocations;
    for (const LinkPeer& link : installed.links) {
      if (const std::optional<size_t> index = find_historian_index(link.id);
          needs_removed_peers && index && !historians_.contains(*index)) {
        target.links.insert(std::ranges::find_if(target.links,
                                                 [&](const LinkPeer& other) {
                                                   return other.id < kHistorianId ||
                                                          (find_historian_index(other.id) > index);
                                                 }),
                            link);
      }
    }
    // A site that may run its pending text may have the assets of that text.
    for (size_t site = 0; site < std::min(installed.sites.size(), target.sites.size()); ++site) {
      if (!options_.is_offline && has_pending_text(site)) {
        target.sites[site].catalogue.actuators = installed.sites[site].catalogue.actuators;
        target.sites[site].catalogue.totalisers = installed.sites[site].catalogue.totalisers;
      }
    }
    for (size_t site = 0; site < std::min(installed.sites.size(), target.sites.size()); ++site) {
      const CatalogueSite& installed_entry = installed.sites[site].catalogue;
      CatalogueSite& entry = target.sites[site].catalogue;
      if (is_log_open(site, installed_entry)) {
        entry.is_log_open = true;
      }
      if (!entry.is_gateway && (installed_entry.is_gateway || installed_entry.is_former_gateway)) {
        entry.is_former_gateway = true;
        if (const auto link = std::ranges::find(target.links, site, &LinkPeer::id);
            link != target.links.end()) {
          link->address = running_sites[site].program.address;
        }
      }
    }
    target.previous_store = options_.is_offline && target.store != installed.store
                                ? installed.previous_store.value_or(installed.store)
                                : installed.previous_store;
    finish_target(editor_.issuer, installed, record_.version, target);
    // A running historian has recorded it.
    if (!options_.is_offline && target.program.version != installed.program.version) {
      target.previous_store.reset();
    }
    return target;
  }

  // A retired site is served until the rollout is complete, since it may deliver or relay a log.
  std::vector<ControllerConfig> list_served_configs() const {
    const std::vector<bool> is_served = editor_.list_served_sites();
    std::vector<ControllerConfig> configs = installed_;
    for (ControllerConfig& config : configs) {
      config.state = is_served[config.site.site] ? ServiceState::kActive : config.state;
    }
    return configs;
  }

  // Empty if there is none.
  std::string describe_historian_change(size_t index) const {
    const std::filesystem::path path = editor_.deployment.get_historian_path(index);
    if (!exists(path)) {
      return historians_.contains(index) ? fmt::format(" new historian; start it with {}", path.string())
                                         : "";
    }
    if (!historians_.contains(index)) {
      return " removed; stop it afterwards";
    }
    const HistorianConfig installed = editor_.deployment.load_historian(index);
    const HistorianConfig target = make_historian(installed, targets_);
    const auto summarise = [](const HistorianConfig& config) {
      return FieldSettings{{config.program.address, config.store}}.list_entries();
    };
    if (summarise(installed) != summarise(target)) {
      return fmt::format("\n  {}",
                         fmt::join(describe_changes(summarise(installed), summarise(target)), "\n  "));
    }
    if (list_historian_indices(installed.links) != list_historian_indices(target.links)) {
      return " its list of historians";
    }
    return target.program.version == installed.program.version ? "" : " its list of sites";
  }

  // A new historian's file is the first one's with its own settings, and counts as installed.
  void add_historians() const {
    for (const auto& [index, settings] : historians_) {
      if (const std::filesystem::path path = editor_.deployment.get_historian_path(index); !exists(path)) {
        HistorianConfig first = editor_.deployment.load_historian();
        first.program.id = get_historian_id(index);
        HistorianConfig config = make_historian(first, list_served_configs());
        config.previous_store.reset();
        config.program.version = record_.version;
        write_private_file(path, format_entries(config.list_entries()));
      }
    }
  }

  // Whether the historians still need their links to a removed one, to copy its store.
  bool keeps_removed_peers() const {
    return !has_checked_removals_ && !options_.is_offline && !apply_.abandons_history;
  }

  std::vector<std::string> check_historian_removals(RemovalStage stage) const {
    std::vector<size_t> kept_indices;
    std::vector<size_t> removed_indices;
    for (const size_t index : editor_.deployment.list_historian_indices()) {
      (historians_.contains(index) ? kept_indices : removed_indices).push_back(index);
    }
    std::vector<std::string> problems;
    for (const size_t index : apply_.abandons_history ? std::vector<size_t>() : removed_indices) {
      const auto serves_replica = [&](const ControllerConfig& site) {
        return stage == RemovalStage::kBeforeChange && site.site.is_gateway &&
               site.state == ServiceState::kActive && !editor_.is_revoked(site.site.site) &&
               std::ranges::count(site.links, get_historian_id(index), &LinkPeer::id) > 0;
      };
      std::ranges::move(check_historian_removal(editor_.deployment, index, kept_indices, stage,
                                                std::ranges::any_of(installed_, serves_replica), options_),
                        std::back_inserter(problems));
    }
    return problems;
  }

  // No other program has its keys any more.
  void remove_historians() const {
    for (const size_t index : editor_.deployment.list_historian_indices()) {
      if (!historians_.contains(index)) {
        remove(get_pending_path(editor_.deployment.get_historian_path(index)));
        remove(editor_.deployment.get_historian_path(index));
      }
    }
  }

  std::vector<RolloutTask> make_historian_tasks(std::span<const ControllerConfig> running_sites,
                                                std::span<const ControllerConfig> next_sites) const {
    std::vector<RolloutTask> tasks;
    for (const auto& [index, settings] : historians_) {
      const HistorianConfig installed = editor_.deployment.load_historian(index);
      tasks.push_back(make_rollout_task(
          get_historian_name(index), editor_.deployment.get_historian_path(index), installed,
          make_historian(installed, running_sites, next_sites, keeps_removed_peers())));
    }
    return tasks;
  }

  std::vector<std::string> update_historians(std::span<const ControllerConfig> running_sites) const {
    std::vector<RolloutTask> tasks = make_historian_tasks(running_sites, targets_);
    return run_rollout(tasks, record_.calendar, options_);
  }

  // P2: a removed site that may hold a replica stays with the historian, as a former gateway, until the other
  // gateways' replicas are complete.
  std::vector<std::string> move_replicas() const {
    const HistorianConfig installed = editor_.deployment.load_historian();
    std::vector<ControllerConfig> configs = targets_;
    std::vector<std::string> names;
    for (ControllerConfig& config : configs) {
      const CatalogueSite& entry = installed.sites[config.site.site].catalogue;
      if (config.state == ServiceState::kRetired && !entry.is_retired &&
          !editor_.is_revoked(config.site.site) &&
          installed_[config.site.site].state != ServiceState::kStandby &&
          (entry.is_gateway || entry.is_former_gateway)) {
        config.state = ServiceState::kActive;
        config.site.is_gateway = false;
        names.push_back(config.name);
      }
    }
    if (names.empty() || options_.is_offline) {
      return {};
    }
    std::vector<RolloutTask> tasks = make_historian_tasks(configs, configs);
    std::vector<std::string> problems = run_rollout(tasks, record_.calendar, options_);
    if (problems.empty()) {
      options_.report_progress(
          fmt::format("the other gateways copy the replica of {}", fmt::join(names, ", ")));
      if (!std::ranges::all_of(tasks, [&](const RolloutTask& task) {
            return wait_until_settled(task, record_.calendar, options_);
          })) {
        problems.push_back(fmt::format(
            "the other gateways' replicas are not complete, so keep {} running; `revoke` gives up a replica",
            fmt::join(names, ", ")));
      }
    }
    return problems;
  }

  std::vector<std::string> update_sites() const {
    std::vector<std::vector<Prerequisite>> prerequisites = prerequisites_;
    for (const ControllerConfig& installed : installed_) {
      hold_neighbours_if_unknown(installed, prerequisites);
    }
    std::vector<RolloutTask> tasks;
    for (size_t site = 0; site < targets_.size(); ++site) {
      if (!editor_.is_revoked(site)) {
        tasks.push_back(make_rollout_task(targets_[site].name, editor_.deployment.get_site_path(site),
                                          installed_[site], targets_[site]));
        tasks.back().prerequisites = std::move(prerequisites[site]);
        tasks.back().awaits_log = delivery_routes_.contains(site);
        tasks.back().delay = compute_activation_delay(installed_, targets_, site);
      }
    }
    return run_rollout(tasks, record_.calendar, options_);
  }

  // A site that fell silent during a delivery may run either version. Neither it nor a neighbour in either
  // may change until a later command has completed that delivery.
  void hold_neighbours_if_unknown(const ControllerConfig& installed,
                                  std::vector<std::vector<Prerequisite>>& prerequisites) const {
    const SiteIndex site = installed.site.site;
    if (const auto path = get_pending_path(editor_.deployment.get_site_path(site)); exists(path)) {
      prerequisites[site].push_back({site, Milestone::kSettled});
      for (const ControllerConfig& config : {installed, load_config<ControllerConfig>(path)}) {
        for (const NeighbourConfig& neighbour : config.neighbours) {
          prerequisites.at(neighbour.site).push_back({site, Milestone::kSettled});
        }
      }
    }
  }

  DeploymentEditor editor_;
  DeploymentRecord& record_;
  const City& city_;
  const ApplyOptions& apply_;
  const RolloutOptions& options_;
  FieldSettings settings_;
  std::map<size_t, HistorianSettings> historians_;  // By index: those that `settings_` names.
  std::vector<ControllerConfig> installed_;
  StoragePlan storage_plan_;
  std::vector<ControllerConfig> targets_;
  DeliveryRoutes delivery_routes_;
  std::vector<std::vector<Prerequisite>> prerequisites_;
  bool has_checked_removals_ = false;     // At RemovalStage::kAfterSites.
  std::vector<SiteIndex> joining_sites_;  // They get a file on standby before anything else changes.
};

}  // namespace

std::vector<std::string> apply_scenario(const std::filesystem::path& directory, const City& city,
                                        const ApplyOptions& apply, const RolloutOptions& options) {
  return ScenarioChange(directory, city, apply, options).run();
}

}  // namespace stormmesh
