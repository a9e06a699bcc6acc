#include "simulation/audit/audit.h"

#include <algorithm>
#include <iterator>
#include <optional>

#include "platform/support/input_error.h"
#include "services/historian/meters/stored_volume.h"
#include "simulation/audit/checkers.h"
#include "simulation/audit/evidence_seal.h"

namespace stormmesh {
namespace {

using Directories = std::span<const std::filesystem::path>;

constexpr std::array kPromiseTitles{"P1 safety", "P2 log", "P3 conservation", "P4 exclusive grants"};

std::optional<std::filesystem::path> find_historian(Directories directories) {
  for (const std::filesystem::path& directory : directories) {
    if (std::filesystem::path path = directory / "historian.sqlite"; std::filesystem::exists(path)) {
      return path;
    }
  }
  return std::nullopt;
}

void collect_permit_change(const Record& record, std::vector<audit::PermitChange>& changes) {
  if (record.kind == RecordKind::kPermit || record.kind == RecordKind::kBoot) {
    const PermitState state{record.detail};
    changes.push_back({record.time_ms, record.kind == RecordKind::kPermit &&
                                           (state == PermitState::kDry || state == PermitState::kExpired)});
  }
}

// One scan of the historian serves P2, sums the overflow records for P3, and collects the permits for P4.
audit::LogReport audit_log(const audit::AuditInput& input, const std::filesystem::path& historian_path,
                           audit::LoggedSpill& total_spill,
                           std::vector<std::vector<audit::PermitChange>>& permit_changes) {
  const AuditManifest& manifest = input.manifest;
  const HistorianReader historian(historian_path);
  const Catalogue catalogue = historian.read_catalogue();
  if (catalogue.size() != manifest.sites.size()) {
    throw InputError(fmt::format("{} has {} sites, but the run has {}", historian_path.string(),
                                 catalogue.size(), manifest.sites.size()));
  }
  std::vector<audit::LoggedSpill> site_spills(catalogue.size());
  permit_changes.resize(catalogue.size());
  const auto scan_records = [&](audit::SiteRange range, const RecordVisitor& check_record) {
    HistorianReader(historian_path)
        .scan_records_by_arrival(range.begin, range.end - 1, [&](const StoredRecord& stored) {
          check_record(stored);
          collect_permit_change(stored.record, permit_changes[stored.site]);
          if (stored.record.kind == RecordKind::kOverflow) {
            audit::LoggedSpill& spill = site_spills[stored.site];
            const bool is_river = catalogue[stored.site].totalisers.at(stored.record.asset).is_river;
            (is_river ? spill.river_ml : spill.flood_ml) += get_booked_volume_ml(stored.volume_ml);
            spill.negative_count += is_lower_bound(stored.volume_ml) ? 1 : 0;
            ++spill.record_count;
          }
        });
  };
  audit::LogReport report = audit::check_log(input, historian.read_conflicts(), scan_records);
  for (const audit::LoggedSpill& spill : site_spills) {
    total_spill.river_ml += spill.river_ml;
    total_spill.flood_ml += spill.flood_ml;
    total_spill.record_count += spill.record_count;
    total_spill.negative_count += spill.negative_count;
  }
  for (size_t site = 0; site < permit_changes.size(); ++site) {
    // Such a log may lack a permit, or date it wrongly.
    const ClockSteps& steps = manifest.sites[site].clock_steps;
    if (std::ranges::binary_search(report.sites_with_losses, site) || steps.lead_ms + steps.lag_ms > 0) {
      permit_changes[site].clear();
    }
    std::ranges::stable_sort(permit_changes[site], {}, &audit::PermitChange::time_ms);
  }
  return report;
}

void audit_controllers(const audit::AuditInput& input, AuditReport& report) {
  auto& [safety, log, conservation, grants] = report.promises;
  safety = audit::check_safety(input);
  std::optional<audit::LoggedSpill> logged_spill;
  std::optional<audit::KnownOrders> orders;
  std::vector<std::vector<audit::PermitChange>> permit_changes;
  if (const std::optional<std::filesystem::path> path = find_historian(input.directories)) {
    audit::LogReport log_report = audit_log(input, *path, logged_spill.emplace(), permit_changes);
    log = std::move(log_report.promise);
    report.acknowledged_losses = std::move(log_report.acknowledged_losses);
    orders = {HistorianReader(*path).read_orders(), std::move(log_report.sites_with_losses)};
  }
  conservation = audit::check_conservation(input, logged_spill);
  grants = audit::check_grants(input, orders, permit_changes);
  if (!logged_spill) {
    for (PromiseReport* promise : {&log, &conservation, &grants}) {
      promise->missing_evidence.emplace_back("no directory holds historian.sqlite");
    }
  }
  if (EvidenceFile::list_paths(input.directories, LedgerRow::kFileStem).empty()) {
    for (PromiseReport* promise : {&safety, &log, &grants}) {
      promise->missing_evidence.emplace_back("no directory holds the plant's commands and releases");
    }
  }
  if (!input.manifest.has_true_state()) {
    log.notes.emplace_back(
        "evidence of format version 1 does not show whether a lost record was acknowledged");
    grants.notes.emplace_back(
        "evidence of format version 1 has no true depths, so only its outlet limits a release labelled "
        "safety");
  }
}

}  // namespace

const char* get_violation_kind_name(ViolationKind kind) {
  static constexpr std::array kNames{"unsafe_command",        "held_above_limit",    "incomplete_log",
                                     "lost_record",           "inconsistent_record", "ledger_imbalance",
                                     "logged_spill_mismatch", "excess_allocation",   "excess_offer",
                                     "excess_release",        "unknown_order"};
  return kNames.at(static_cast<size_t>(kind));
}

int64_t AuditReport::get_violation_count() const {
  int64_t count = 0;
  for (const PromiseReport& promise : promises) {
    count += promise.violation_count;
  }
  return count;
}

bool AuditReport::has_passed() const {
  return !is_unfinished && std::ranges::all_of(promises, [](const PromiseReport& promise) {
    return promise.violation_count == 0 && promise.missing_evidence.empty();
  });
}

const char* AuditReport::get_verdict(size_t promise_index) const {
  return get_verdict(promise_index, {.violation_count = promises.at(promise_index).violation_count});
}

const char* AuditReport::get_verdict(size_t promise_index, const PromisePart& part) const {
  const PromiseReport& promise = promises.at(promise_index);
  if (part.violation_count > 0) {
    return "BROKEN";
  }
  if (is_unfinished) {
    return "unfinished";
  }
  if (!promise.missing_evidence.empty()) {
    return "incomplete";
  }
  if (promise.is_partial) {
    return "partial";
  }
  return promise.checked_count > 0 ? "held" : "-";
}

AuditReport audit_run(Directories run_directories, size_t thread_count) {
  const AuditManifest manifest = read_audit_manifest(run_directories);
  const audit::AuditInput input{manifest, run_directories, thread_count};
  const EvidenceCondition condition = inspect_evidence(manifest, run_directories);
  AuditReport report{.is_unfinished = condition.is_unfinished};
  auto& [safety, log, conservation, grants] = report.promises;
  if (condition.is_unfinished) {
    // The plant's own rows are consistent wherever they end. The logs and the leases end at other times.
    safety = manifest.sites.empty() ? PromiseReport() : audit::check_safety(input);
    conservation = audit::check_conservation(input, std::nullopt);
    log.missing_evidence = grants.missing_evidence = {"the run was interrupted, or is still running"};
    return report;
  }
  if (!condition.defects.empty()) {
    // The checks would report the rows that are missing as violations.
    safety.missing_evidence = log.missing_evidence = conservation.missing_evidence = grants.missing_evidence =
        condition.defects;
  } else if (manifest.sites.empty()) {
    safety.notes = log.notes = grants.notes = {"not applicable to a policy without controllers"};
    conservation = audit::check_conservation(input, std::nullopt);
  } else {
    audit_controllers(input, report);
  }
  for (const std::string& directory : condition.unsealed_directories) {
    grants.missing_evidence.push_back(
        fmt::format("the machine of {} stopped before the end of the run", directory));
  }
  return report;
}

std::string format_audit_report(const AuditReport& report) {
  std::string text;
  for (size_t index = 0; index < report.promises.size(); ++index) {
    const PromiseReport& promise = report.promises[index];
    fmt::format_to(std::back_inserter(text), "{:<20} {:<6} {:>10} checked, {} violations\n",
                   kPromiseTitles[index], report.get_verdict(index), promise.checked_count,
                   promise.violation_count);
    for (const PromisePart& part : promise.parts) {
      if (promise.violation_count > 0) {
        fmt::format_to(std::back_inserter(text), "    {}: {}, {} violations\n", part.name,
                       report.get_verdict(index, part), part.violation_count);
      }
    }
    for (const std::string& line : promise.missing_evidence) {
      fmt::format_to(std::back_inserter(text), "    not checked: {}\n", line);
    }
    for (const auto* lines : {&promise.examples, &promise.notes}) {
      for (const std::string& line : *lines) {
        fmt::format_to(std::back_inserter(text), "    {}\n", line);
      }
    }
  }
  return text;
}

}  // namespace stormmesh
