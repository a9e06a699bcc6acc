#include "audit/audit.h"

#include <future>
#include <iterator>
#include <optional>

#include "audit/checkers.h"
#include "audit/evidence_file.h"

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
                        const HistorianReader& historian, std::span<const ActuationRow> actuations,
                        audit::LoggedSpill& spill) {
  const Catalogue catalogue = historian.read_catalogue();
  const auto scan_records = [&](const RecordVisitor& check_record) {
    historian.scan_records([&](const StoredRecord& stored) {
      check_record(stored);
      if (stored.record.kind == RecordKind::kOverflow) {
        const bool is_river = catalogue.at(stored.site).totalisers.at(stored.record.asset).is_river;
        (is_river ? spill.river_ml : spill.flood_ml) += stored.volume_ml;
        spill.negative_count += stored.volume_ml < 0 ? 1 : 0;
        ++spill.record_count;
      }
    });
  };
  return audit::check_log(manifest,
                          {actuations, read_evidence<UnsyncedCommandRow>(directories),
                           read_evidence<DiskDamageRow>(directories), historian.read_conflicts()},
                          scan_records);
}

PromiseReport audit_grants(const AuditManifest& manifest, Directories directories) {
  return audit::check_grants(
      manifest, {read_evidence<OfferRow>(directories), read_evidence<HoldingRow>(directories),
                 read_evidence<ReleaseRow>(directories), read_evidence<MissingLeasesRow>(directories)});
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

  std::future<PromiseReport> grant_report =
      std::async(thread_count > 1 ? std::launch::async : std::launch::deferred,
                 [&] { return audit_grants(manifest, run_directories); });
  std::optional<audit::LoggedSpill> logged_spill;
  {
    const std::vector<ActuationRow> actuations = read_evidence<ActuationRow>(run_directories);
    safety = audit::check_safety(manifest, actuations, read_evidence<HoldingBackRow>(run_directories));
    if (const std::optional<std::filesystem::path> path = find_historian(run_directories)) {
      log = audit_log(manifest, run_directories, HistorianReader(*path), actuations, logged_spill.emplace());
    }
  }
  conservation = audit::check_conservation(manifest, ledger, logged_spill);
  grants = grant_report.get();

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
