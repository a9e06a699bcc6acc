#include "simulation/cluster/launcher/run_plan.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "operations/deployment/planner.h"
#include "platform/support/input_error.h"
#include "simulation/cluster/plc/modelled_plc.h"
#include "simulation/cluster/secret.h"
#include "simulation/cluster/site_record.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh::cluster {
namespace {

Layout make_layout(const City& city, const ClusterOptions& options) {
  std::vector<Host> hosts =
      options.hosts_path.empty() ? std::vector{make_loopback_host()} : read_hosts_file(options.hosts_path);
  if (options.host_index >= hosts.size()) {
    throw InputError(
        fmt::format("--host-index {} must be below the host count, {}", options.host_index, hosts.size()));
  }
  return {std::move(hosts), options.hosts_path, city.sites, options.layout};
}

Commissioning commission_for_policy(const City& city, Policy policy) {
  if (!has_controllers(policy)) {
    throw InputError(fmt::format("--policy {} has no controllers to run as processes; use `stormmesh run`",
                                 get_policy_name(policy)));
  }
  return commission_city(city, policy == Policy::kLocal ? SiteMode::kLocal : SiteMode::kMesh);
}

// Covers the contents of the input files, not their paths, which may differ between machines.
uint64_t compute_plan_fingerprint(const RunPlan& plan) {
  const Scenario& scenario = plan.city.scenario;
  const LayoutOptions& layout = plan.options.layout;
  const size_t host_count = plan.layout.get_host_count();
  const size_t shard_count = plan.layout.get_shard_count();
  const size_t config_size = sizeof(SiteConfig);
  BinaryWriter writer;
  transfer_values(writer, scenario.seed, plan.city.model.options.duration_s, plan.city.treatment_nodes,
                  plan.run_options.policy, plan.run_options.plant, plan.options.speed, layout.placement,
                  layout.plant_host, layout.historian_host, layout.is_dedicated, plan.options.uses_modbus,
                  host_count, shard_count, config_size);
  writer.transfer(compute_input_checksum(scenario));
  return compute_fingerprint(view_as_octets(writer.take_bytes()));
}

// A launcher writes these anew at each start, so they need no sync.
void write_key_file(const std::filesystem::path& path, std::span<const std::byte> bytes) {
  const std::filesystem::path temporary_path = path.native() + ".new";
  write_all(open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, 0600), bytes, path);
  rename(temporary_path, path);
}

void write_record(const std::filesystem::path& path, const auto& record) {
  write_key_file(path, serialise_value(record));
}

void write_config(const std::filesystem::path& path, const auto& config) {
  const std::string text = format_entries(config.list_entries());
  write_key_file(path, std::as_bytes(std::span(text)));
}

// Only the launcher sees every event, so it alone changes disks. To a process such a fault is a power loss.
// A pause is the launcher's SIGSTOP alone.
std::vector<SiteFaultEvent> collect_process_events(const FaultSchedule& schedule, SiteIndex site) {
  std::vector<SiteFaultEvent> events = schedule.collect_site_events(site);
  std::erase_if(events, [](const SiteFaultEvent& event) {
    return event.phase == FaultPhase::kSnapshot || event.kind == FaultKind::kLogBitFlip;
  });
  for (SiteFaultEvent& event : events) {
    event.faults_after.is_paused = false;
    if (event.kind == FaultKind::kDiskLoss || event.kind == FaultKind::kDiskRollback) {
      event.kind = FaultKind::kPowerLoss;
    }
  }
  return events;
}

// The run as a deployment. Its links run on real time, since the device modules have the run's clock.
void write_program_configs(const RunPlan& plan, uint64_t run_id, std::span<const SiteRadioPlan> radios) {
  const Layout& layout = plan.layout;
  FieldSettings settings{
      {layout.get_historian_address(), plan.paths.get_run_directory() / kHistorianFileName}};
  std::vector<SocketAddress> shard_addresses(radios.size());
  for (const SampleGroup& group : plan.sample_groups) {
    for (const SiteIndex site : group.sites) {
      shard_addresses[site] = layout.get_shard_address(group.shard_index);
      settings.sites[plan.city.sites[site].name] = {
          layout.get_io_address(site), PlcSettings{.tcp = get_plc_address(layout.get_shard_address(0), site),
                                                   .unit = get_plc_unit(site),
                                                   .rain_gauge = plan.commissioning.sites[site].has_rain_gauge
                                                                     ? std::optional(kStandardRainGauge)
                                                                     : std::nullopt}};
    }
  }
  DeploymentRecord record{.deployment_id = static_cast<uint32_t>(run_id)};
  std::vector<ControllerConfig> configs =
      plan_new_sites(plan.city, plan.commissioning, settings, plan.options.hosts_path, record);
  const KeyIssuer issuer({plan.secret, run_id}, record);
  if (plan.has_historian()) {
    HistorianConfig config = plan_historian(record, settings, 0, configs, configs);
    issuer.issue_keys(config);
    write_config(plan.paths.get_historian_config(), config);
  }
  for (const SiteIndex site : plan.get_local_sites()) {
    ControllerConfig& config = configs[site];
    // The plant's meters are exact at every sample.
    config.site.has_exact_meters = true;
    for (auto& [name, point] : config.modbus.totalisers) {
      point.refresh_s = kSamplePeriod.count() / 1000;
    }
    config.links = {{kHistorianId, layout.get_historian_address()}};
    if (!plan.options.uses_modbus) {
      config.links.push_back({kPlantId, shard_addresses[site]});
    }
    // These include the sites whose frames only interfere.
    for (const RadioLink& link : radios[site].links) {
      config.links.push_back({link.neighbour, layout.get_io_address(link.neighbour)});
    }
    issuer.issue_keys(config);
    write_config(plan.paths.get_site_config(site), config);
  }
}

void write_site_records(const RunPlan& plan, std::span<const SiteRadioPlan> radios) {
  const std::vector<TimeInterval> wet_intervals = find_wet_intervals(plan.city.model);
  for (const SiteIndex site : plan.get_local_sites()) {
    write_record(plan.paths.get_site_record(site),
                 SiteRecord{.radio = radios[site].config,
                            .links = radios[site].links,
                            .fault_events = collect_process_events(plan.schedule, site),
                            .link_faults = plan.schedule.collect_link_faults(site, radios[site].links),
                            .wet_intervals = wet_intervals,
                            .seed = plan.city.scenario.seed,
                            .duration_ms = plan.get_duration_ms(),
                            .uses_modbus = plan.options.uses_modbus});
  }
}

PlantRecord make_plant_record(const RunPlan& plan, uint64_t run_id) {
  PlantRecord record{.policy = plan.run_options.policy, .plant = plan.run_options.plant};
  if (plan.options.uses_modbus) {
    record.first_plc_address = plan.layout.get_bind_address(plan.layout.get_shard_address(0));
  }
  for (size_t shard = 0; shard < plan.layout.get_shard_count(); ++shard) {
    record.bind_addresses.push_back(plan.layout.get_bind_address(plan.layout.get_shard_address(shard)));
  }
  for (const SampleGroup& group : plan.sample_groups) {
    const bool is_bundled = group.host_index != plan.options.host_index && group.sites.size() > 1;
    record.sample_groups.push_back(
        {static_cast<uint32_t>(group.shard_index), static_cast<uint32_t>(group.sites.size()),
         is_bundled ? plan.layout.get_forwarder_address(group.host_index) : SocketAddress{}});
    for (const SiteIndex site : group.sites) {
      record.peers.push_back(plan.make_peer(run_id, kPlantId, site, plan.layout.get_io_address(site)));
    }
  }
  return record;
}

OperatorRecord make_operator_record(const RunPlan& plan, uint64_t run_id) {
  return {run_id, compute_fingerprint(plan.make_peer(run_id, kOperatorId, kHistorianId, {}).key),
          plan.layout.get_historian_address()};
}

}  // namespace

RunPlan::RunPlan(const City& planned_city, const RunOptions& run, const ClusterOptions& cluster)
    : city(planned_city),
      run_options(run),
      options(cluster),
      paths(absolute(run.output_directory)),
      layout(make_layout(city, options)),
      commissioning(commission_for_policy(city, run.policy)),
      sample_groups(plan_sample_groups(layout, commissioning.sites)),
      schedule(city.scenario.faults) {
  const std::optional<SecretKey> shared_secret = read_environment_secret();
  if (!shared_secret && !options.hosts_path.empty()) {
    throw InputError(
        fmt::format("--hosts needs the same secret in {} on every machine: 64 hex digits", kSecretVariable));
  }
  is_secret_generated = !shared_secret;
  secret = shared_secret ? *shared_secret : draw_secret();
  fingerprint = compute_plan_fingerprint(*this);
}

void write_records(const RunPlan& plan, uint64_t run_id) {
  const std::vector<SiteRadioPlan> radios = plan_radios(plan.city, plan.commissioning.sites);
  write_program_configs(plan, run_id, radios);
  write_site_records(plan, radios);
  if (plan.has_plant()) {
    write_record(plan.paths.get_plant_record(), make_plant_record(plan, run_id));
  }
  if (plan.is_secret_generated) {
    write_record(plan.paths.get_generated_secret(), plan.secret);
  }
  write_record(plan.paths.get_operator_record(), make_operator_record(plan, run_id));
}

void remove_records(const RunPlan& plan) {
  const StatePaths& paths = plan.paths;
  for (const auto& path : {paths.get_operator_record(), paths.get_generated_secret(),
                           paths.get_plant_record(), paths.get_historian_config()}) {
    remove(path);
  }
  for (const SiteIndex site : plan.get_local_sites()) {
    remove(paths.get_site_record(site));
    remove(paths.get_site_config(site));
  }
}

}  // namespace stormmesh::cluster
