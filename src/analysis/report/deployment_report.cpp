#include "analysis/report/deployment_report.h"

#include <algorithm>
#include <map>

#include "analysis/report/revocations.h"
#include "analysis/report/spill_description.h"
#include "analysis/report/verification_description.h"
#include "core/controller/event_log/spill_readings.h"
#include "operations/deployment/deployment.h"
#include "operations/deployment/storage_file.h"
#include "operations/deployment/store_check.h"
#include "operations/page/site_mode.h"
#include "platform/support/input_error.h"
#include "services/historian/historian_reader.h"
#include "services/historian/meters/spill_totals.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

// A historian commits every few seconds of real time.
constexpr double kMaxRealHeartbeatAgeMs = 10'000;

struct SiteCounts {
  std::map<RecordKind, int64_t> by_kind;
  std::optional<int64_t> last_record_ms;
  const char* last_permit = nullptr;
};

struct Period {
  int64_t start_ms = 0;  // A multiple of the readings' periods, so that SpillFinder can count from it.
  int64_t end_ms = 0;
};

Period find_period(const HistorianReader& reader, const Deployment& deployment) {
  int64_t first_ms = INT64_MAX;
  reader.scan_records_of_kind(RecordKind::kBoot, [&](const StoredRecord& stored) {
    first_ms = std::min(first_ms, stored.record.time_ms);
  });
  if (first_ms == INT64_MAX) {
    throw InputError(
        fmt::format("{}: the historian has no records yet", deployment.get_directory().string()));
  }
  // This machine's clock may be behind the historian's.
  return {first_ms - first_ms % kIdleReadingPeriodMs,
          std::max({first_ms + 1, deployment.get_record().calendar.read_wall_ms(),
                    reader.read_completeness().heartbeat_ms})};
}

bool is_historian_running(const HistorianReader& reader, const Deployment& deployment, int64_t now_ms) {
  const int64_t age_ms = now_ms - reader.read_completeness().heartbeat_ms;
  return age_ms <= kReportingDelayMs ||
         static_cast<double>(age_ms) <= kMaxRealHeartbeatAgeMs * deployment.get_record().calendar.clock_speed;
}

// `DeployedSite` in web/src/data.ts.
PageJson describe_site(const CatalogueSite& site, SiteStatus status, SiteCounts counts,
                       const Period& period) {
  // Only a site that is being removed closes its log.
  status.is_retired = site.is_retired || status.is_complete;
  PageJson actuators = PageJson::array();
  for (size_t index = 0; index < site.actuators.size(); ++index) {
    actuators.push_back({{"is_left_to_model", (status.left_to_model_bits >> index & 1) != 0}});
  }
  return {{"name", site.name},
          {"actuators", actuators},
          {"mode", get_displayed_mode(status)},
          {"alarms", list_site_alarms(status)},
          {"last_record_s",
           counts.last_record_ms ? PageJson((*counts.last_record_ms - period.start_ms) / 1000) : PageJson()},
          {"boot_count", counts.by_kind[RecordKind::kBoot]},
          {"shadow_count", counts.by_kind[RecordKind::kShadow]},
          {"command_count", counts.by_kind[RecordKind::kCommand]},
          {"order_count", counts.by_kind[RecordKind::kOrder]},
          {"permit", counts.last_permit != nullptr ? PageJson(counts.last_permit) : PageJson()},
          {"gap_count", counts.by_kind[RecordKind::kGap]}};
}

}  // namespace

void write_deployment_report(const std::filesystem::path& directory) {
  const Deployment deployment(directory);
  HistorianReader reader(load_checked_store_location(deployment));
  reader.begin_snapshot();
  const Catalogue catalogue = reader.read_catalogue();
  const Period period = find_period(reader, deployment);
  const int64_t duration_ms = period.end_ms - period.start_ms;
  const int64_t start_unix_s = deployment.get_record().calendar.start_unix_s + period.start_ms / 1000;

  const std::vector<SiteStatus> statuses = reader.read_statuses();
  const std::vector<std::vector<MeterLedger>> ledgers = reader.read_ledgers();
  const std::vector<SpillTotal> totals =
      list_spill_totals(catalogue, ledgers, statuses, period.end_ms, read_latest_boots(reader, ledgers));
  std::map<const SpillTotal*, SpillFinder> river_finders;
  std::map<TotaliserId, SpillFinder*> finders;
  for (const SpillTotal& total : totals) {
    for (const TotaliserId id : total.totalisers) {
      if (total.is_river) {
        const std::string& name = catalogue[id.site].totalisers[id.index].node;
        finders[id] = &river_finders.try_emplace(&total, name, duration_ms).first->second;
      }
    }
  }
  const auto visit_finders = [&](SiteIndex site, const auto& visit) {
    for (auto entry = finders.lower_bound({site, 0}); entry != finders.end() && entry->first.site == site;
         ++entry) {
      visit(*entry->second);
    }
  };
  std::map<size_t, SiteCounts> counts;
  RevocationCounter revocations;
  reader.scan_records([&](StoredRecord stored) {
    revocations.add_record(stored);
    if (stored.record.kind == RecordKind::kPermit) {
      counts[stored.site].last_permit = get_detail_name(RecordKind::kPermit, stored.record.detail);
    }
    ++counts[stored.site].by_kind[stored.record.kind];
    counts[stored.site].last_record_ms = stored.record.time_ms;
    if (const auto finder = finders.find({stored.site, stored.record.asset});
        stored.record.kind == RecordKind::kOverflow && finder != finders.end()) {
      stored.record.time_ms -= period.start_ms;
      finder->second->add_reading(stored, stored.record.key > statuses.at(stored.site).replicated_key);
    } else if (stored.record.kind == RecordKind::kShutdown) {
      visit_finders(stored.site, [&](SpillFinder& site_finder) { site_finder.add_shutdown(stored); });
    }
  });
  for (const ClockStep& step : read_clock_steps(reader.get_database())) {
    visit_finders(step.site, [&](SpillFinder& finder) { finder.add_clock_step(step); });
  }
  const bool is_running = is_historian_running(reader, deployment, period.end_ms);
  std::vector<OutfallSpills> outfalls;
  outfalls.reserve(river_finders.size());
  for (const auto& [total, finder] : river_finders) {
    const int64_t age_ms = period.end_ms - ledgers[total->newest.site][total->newest.index].state.time_ms;
    outfalls.push_back(finder.finish_deployment((is_running && total->is_current()) || total->has_ended ||
                                                (total->has_reading && age_ms <= kReportingDelayMs)));
  }
  std::ranges::stable_sort(outfalls, {}, &OutfallSpills::name);

  PageJson data = describe_spills(outfalls);
  data["start_unix_s"] = start_unix_s;
  data["duration_s"] = duration_ms / 1000;
  data["revocations"] = revocations.describe_revocations(catalogue.size(), {});
  data["log_verification"] = describe_log_verification(reader, period.start_ms);
  data.update(describe_storage_file(directory));
  for (size_t site = 0; site < catalogue.size(); ++site) {
    data["sites"].push_back(describe_site(catalogue[site], statuses.at(site), counts[site], period));
  }
  write_text_file(directory / kSpillsFileName, format_spills_csv(outfalls, start_unix_s, duration_ms, true));
  write_text_file(directory / kReportFileName, format_page("deployment", data));
}

}  // namespace stormmesh
