#include "analysis/report/deployment_report.h"

#include <array>
#include <future>
#include <map>
#include <set>

#include "analysis/report/deployment_history.h"
#include "analysis/report/revocations.h"
#include "analysis/report/spill_description.h"
#include "analysis/report/spill_return.h"
#include "analysis/report/verification_description.h"
#include "operations/deployment/storage_file.h"
#include "operations/page/site_mode.h"
#include "services/historian/store/status_rows.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

struct SiteCounts {
  std::array<int64_t, kMaxRecordKindCount> by_kind{};
  std::optional<int64_t> last_record_ms;
  std::set<std::string_view> modes;  // Those that it has entered.

  int64_t get_count(RecordKind kind) const { return by_kind.at(static_cast<size_t>(kind)); }
};

// As the mode and the alarms, it is the present one.
PageJson describe_last_permit(const HistorianReader& reader, SiteIndex site) {
  const std::vector<StoredRecord> permits =
      reader.read_newest_records(site, 1, std::array{RecordKind::kPermit});
  const char* name =
      permits.empty() ? nullptr : get_detail_name(RecordKind::kPermit, permits[0].record.detail);
  return name != nullptr ? PageJson(name) : PageJson();
}

// `DeployedSite` in web/src/data.ts.
PageJson describe_site(const CatalogueSite& site, SiteStatus status, const SiteCounts& counts,
                       TimeRange period) {
  // Only a site that is being removed closes its log.
  status.is_retired = site.is_retired || status.is_complete;
  PageJson actuators = PageJson::array();
  for (size_t index = 0; index < site.actuators.size(); ++index) {
    actuators.push_back({{"is_left_to_model", (status.left_to_model_bits >> index & 1) != 0}});
  }
  return {{"name", site.name},
          {"actuators", actuators},
          {"mode", get_displayed_mode(status)},
          {"period_modes", counts.modes},
          {"alarms", list_site_alarms(status)},
          {"last_record_s",
           counts.last_record_ms ? PageJson((*counts.last_record_ms - period.from_ms) / 1000) : PageJson()},
          {"boot_count", counts.get_count(RecordKind::kBoot)},
          {"shadow_count", counts.get_count(RecordKind::kShadow)},
          {"command_count", counts.get_count(RecordKind::kCommand)},
          {"order_count", counts.get_count(RecordKind::kOrder)},
          {"gap_count", counts.get_count(RecordKind::kGap)}};
}

// A retired site was in service up to its last status, or the last report of its outage.
std::vector<SiteIndex> list_gauges_in_service(std::span<const ControllerConfig> configs,
                                              const DeploymentHistory& history) {
  const Catalogue& catalogue = history.get_catalogue();
  const std::vector<StatusRow> rows = read_status_rows(history.get_reader().get_database());
  std::vector<SiteIndex> sites;
  for (const ControllerConfig& config : configs) {
    const SiteIndex site = config.site.site;
    // The file of a revoked site stays as it was.
    const bool is_retired =
        config.state == ServiceState::kRetired || (site < catalogue.size() && catalogue[site].is_retired);
    const bool was_in_service =
        site < rows.size() &&
        std::max(rows[site].sampled_ms.value_or(0), rows[site].reported_ms) >= history.get_period().to_ms;
    if (config.site.has_rain_gauge && (!is_retired || was_in_service)) {
      sites.push_back(site);
    }
  }
  return sites;
}

struct LogSummary {
  std::map<size_t, SiteCounts> counts;
  RevocationCounter revocations;
  LogVerification verification;
};

// It reads every record of `period`, which is half of a report's work, so it has a connection of its own.
LogSummary summarise_logs(const StoreLocation& location, TimeRange period) {
  Database database = open_input_store(location, StoreAccess::kReadOnly);
  database.get_connection().begin_snapshot();
  LogSummary summary;
  summary.verification = read_log_verification(database, period, [&](const RecordRow& row) {
    const StoredRecord& stored = row.stored;
    if (row.is_damaged()) {
      throw DamagedRecordError(database.get_connection().get_name(), stored.site, stored.record.key);
    }
    summary.revocations.add_record(stored);
    SiteCounts& site_counts = summary.counts[stored.site];
    ++site_counts.by_kind.at(static_cast<size_t>(stored.record.kind));
    site_counts.last_record_ms = stored.record.time_ms;
    if (const char* mode = stored.record.kind == RecordKind::kMode
                               ? get_mode_name(OperatingMode{stored.record.detail})
                               : nullptr) {
      site_counts.modes.insert(mode);
    }
  });
  return summary;
}

}  // namespace

std::vector<std::filesystem::path> write_deployment_report(const std::filesystem::path& directory,
                                                           const PeriodOptions& period_options,
                                                           const std::filesystem::path& output_directory) {
  const Deployment deployment(directory);
  std::future<std::vector<ControllerConfig>> configs =
      std::async(std::launch::async, &Deployment::load_sites, &deployment);
  const DeploymentHistory history(deployment, period_options);
  const HistorianReader& reader = history.get_reader();
  const Catalogue& catalogue = history.get_catalogue();
  const TimeRange period = history.get_period();
  std::future<LogSummary> pending_summary = std::async(
      std::launch::async, summarise_logs, reader.get_database().get_location(), history.get_record_period());
  std::vector<GaugeRain> gauges = history.read_rain(period);
  add_silent_gauges(reader.get_database(), period, list_gauges_in_service(configs.get(), history), gauges);
  const NodePredicate is_in_model = load_node_predicate(deployment);
  const SpillReturn spill_return{
      catalogue,
      deployment.get_record().calendar.start_unix_s,
      period,
      history.read_spills(list_renamed_meters(deployment, is_in_model), is_in_model),
      std::move(gauges),
      history.get_record_period().to_ms == INT64_MAX};
  auto [counts, revocations, verification] = pending_summary.get();

  const int64_t duration_ms = period.to_ms - period.from_ms;
  const int64_t start_unix_s = spill_return.start_unix_s + period.from_ms / 1000;
  const std::vector<OutfallSpills> rows = spill_return.list_rows();
  PageJson data = describe_spills(rows);
  data.erase("min_counted_flow_lps");
  data["start_unix_s"] = start_unix_s;
  data["duration_s"] = duration_ms / 1000;
  data["deployment"] = std::filesystem::weakly_canonical(directory).filename().string();
  data["issued_s"] = (history.get_now_ms() - period.from_ms) / 1000;
  data["completeness"] = spill_return.describe_completeness();
  data["rain"] = spill_return.describe_rain();
  data["revocations"] = revocations.describe_revocations(catalogue.size(), {});
  data["log_verification"] = describe_log_verification(verification, period.from_ms);
  data.update(describe_storage_file(directory));
  const std::vector<SiteStatus> statuses = reader.read_statuses();
  for (size_t site = 0; site < catalogue.size(); ++site) {
    data["sites"].push_back(describe_site(catalogue[site], statuses.at(site), counts[site], period));
    data["sites"].back()["permit"] =
        catalogue[site].actuators.empty() ? PageJson() : describe_last_permit(reader, site);
  }
  create_directories(output_directory);
  std::vector<std::filesystem::path> paths;
  for (const auto& [name, text] :
       {std::pair{kReportFileName, format_page("deployment", data)},
        {kSpillsFileName, format_spills_csv(rows, start_unix_s, duration_ms, true)},
        {kReturnFileName, spill_return.format_outfalls_csv()},
        {kDailyRainFileName, spill_return.format_rain_csv()}}) {
    write_text_file(paths.emplace_back(output_directory / name), text);
  }
  return paths;
}

}  // namespace stormmesh
