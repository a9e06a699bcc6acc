#include "audit/audit.h"

#include <iterator>
#include <optional>

#include "audit/checkers.h"
#include "audit/evidence_file.h"
#include "support/input_error.h"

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

// One scan of the historian serves P2 and sums the overflow records for P3.
PromiseReport audit_log(const AuditManifest& manifest, Directories directories,
                        const std::filesystem::path& historian_path, std::span<const ActuationRow> actuations,
                        size_t thread_count, audit::LoggedSpill& total_spill) {
  const HistorianReader historian(historian_path);
  const Catalogue catalogue = historian.read_catalogue();
  if (catalogue.size() != manifest.sites.size()) {
    throw InputError(fmt::format("{} has {} sites, but the run has {}", historian_path.string(),
                                 catalogue.size(), manifest.sites.size()));
  }
  std::vector<audit::LoggedSpill> site_spills(catalogue.size());
  const auto scan_records = [&](audit::SiteRange range, const RecordVisitor& check_record) {
    HistorianReader(historian_path)
        .scan_site_records(range.begin, range.end - 1, [&](const StoredRecord& stored) {
          check_record(stored);
          if (stored.record.kind == RecordKind::kOverflow) {
            audit::LoggedSpill& spill = site_spills[stored.site];
            const bool is_river = catalogue[stored.site].totalisers.at(stored.record.asset).is_river;
            (is_river ? spill.river_ml : spill.flood_ml) += stored.volume_ml;
            spill.negative_count += stored.volume_ml < 0 ? 1 : 0;
            ++spill.record_count;
          }
        });
  };
  PromiseReport report =
      audit::check_log(manifest,
                       {actuations, read_evidence<UnsyncedCommandRow>(directories),
                        read_evidence<DiskDamageRow>(directories), historian.read_conflicts()},
                       scan_records, thread_count);
  for (const audit::LoggedSpill& spill : site_spills) {
    total_spill.river_ml += spill.river_ml;
    total_spill.flood_ml += spill.flood_ml;
    total_spill.record_count += spill.record_count;
    total_spill.negative_count += spill.negative_count;
  }
  return report;
}

PromiseReport audit_grants(const AuditManifest& manifest, Directories directories, size_t thread_count) {
  return audit::check_grants(
      manifest,
      {StoredRows<OfferRow>(directories).get_rows(), StoredRows<AllocationRow>(directories).get_rows(),
       StoredRows<ReleaseRow>(directories).get_rows(), StoredRows<MissingLeasesRow>(directories).get_rows(),
       StoredRows<DepthRow>(directories).get_rows()},
      thread_count);
}

}  // namespace

int64_t AuditReport::get_violation_count() const {
  int64_t count = 0;
  for (const PromiseReport& promise : promises) {
    count += promise.violation_count;
  }
  return count;
}

AuditReport audit_run(Directories run_directories, size_t thread_count) {
  const AuditManifest manifest = read_audit_manifest(run_directories);
  const std::vector<LedgerRow> ledger = read_evidence<LedgerRow>(run_directories);
  AuditReport report;
  auto& [safety, log, conservation, grants] = report.promises;
  if (manifest.sites.empty()) {
    safety.notes = log.notes = grants.notes = {"not applicable to a policy without controllers"};
    conservation = audit::check_conservation(manifest, ledger, std::nullopt);
    return report;
  }

  const StoredRows<ActuationRow> actuations(run_directories);
  safety = audit::check_safety(manifest, actuations.get_rows(),
                               StoredRows<HoldingBackRow>(run_directories).get_rows(), thread_count);
  std::optional<audit::LoggedSpill> logged_spill;
  if (const std::optional<std::filesystem::path> path = find_historian(run_directories)) {
    log = audit_log(manifest, run_directories, *path, actuations.get_rows(), thread_count,
                    logged_spill.emplace());
  }
  conservation = audit::check_conservation(manifest, ledger, logged_spill);
  grants = audit_grants(manifest, run_directories, thread_count);

  if (!logged_spill) {
    log.notes.emplace_back("not checked: no directory holds historian.sqlite");
    conservation.notes.emplace_back(
        "not checked: the logged spills, since no directory holds historian.sqlite");
  }
  if (ledger.empty()) {
    for (PromiseReport* promise : {&safety, &log, &grants}) {
      promise->notes.emplace_back(
          "not checked: commands and releases, since the plant's directory is missing");
    }
  }
  return report;
}

std::string format_audit_report(const AuditReport& report) {
  std::string text;
  for (size_t index = 0; index < report.promises.size(); ++index) {
    const PromiseReport& promise = report.promises[index];
    const char* verdict = promise.checked_count == 0 ? "-" : "held";
    fmt::format_to(std::back_inserter(text), "{:<20} {:<6} {:>10} checked, {} violations\n",
                   kPromiseTitles[index], promise.violation_count > 0 ? "BROKEN" : verdict,
                   promise.checked_count, promise.violation_count);
    for (const auto* lines : {&promise.examples, &promise.notes}) {
      for (const std::string& line : *lines) {
        fmt::format_to(std::back_inserter(text), "    {}\n", line);
      }
    }
  }
  return text;
}

}  // namespace stormmesh
