// Checks the promises P1 to P4 from what a run left on disk.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/units.h"

namespace stormmesh {

// What went wrong, as far as it changes which results can be trusted. web/src/violations.ts explains each.
enum class ViolationKind : uint8_t {
  kUnsafeCommand,
  kHeldAboveLimit,
  kIncompleteLog,
  kLostRecord,
  kInconsistentRecord,
  kLedgerImbalance,
  kLoggedSpillMismatch,
  kExcessAllocation,
  kExcessOffer,
  kExcessRelease,
  kUnknownOrder,
};

// The name in summary.json.
const char* get_violation_kind_name(ViolationKind kind);

// The violations of one kind at one site, either all with a wrong gauge there or all without.
struct ViolationGroup {
  ViolationKind kind{};
  std::string site;  // Empty for the city as a whole.
  int64_t count = 0;
  int64_t first_ms = 0;
  int64_t last_ms = 0;
  std::string first_example;
  // The largest GaugeErrorRow::error_m of the site in the time that these violations cover. It is 0 if its
  // gauges were within their tolerance, or if the check does not depend on them.
  double gauge_error_m = 0;
};

// Checks of a promise that have a verdict of their own.
struct PromisePart {
  std::string name;
  int64_t violation_count = 0;
};

struct PromiseReport {
  static constexpr size_t kMaxExampleCount = 10;

  int64_t checked_count = 0;
  int64_t violation_count = 0;
  std::vector<std::string> examples;          // The earliest violations.
  std::vector<std::string> missing_evidence;  // Unless it is empty, the promise is not known to have held.
  std::vector<std::string> notes;      // What a fault kept from being checked or does not apply, and totals.
  std::vector<ViolationGroup> groups;  // Every violation, by kind and then by site.
  std::vector<PromisePart> parts;      // Empty, or each violation is in one of them.
  bool is_partial =
      false;  // A machine has declared the evidence of some spans lost, and `notes` counts them.
};

struct AuditReport {
  std::array<PromiseReport, 4> promises;  // P1 to P4.
  bool is_unfinished = false;             // The run was interrupted, or is still running.
  std::vector<SiteIndex>
      acknowledged_losses;  // The site of each violation that is a lost acknowledged record.

  int64_t get_violation_count() const;
  // The run has finished, with no violation and no missing evidence.
  bool has_passed() const;
  // "held", "BROKEN", "unfinished", "incomplete", "partial", or "-" for a promise that does not apply.
  const char* get_verdict(size_t promise_index) const;
  // The same, as if the promise had only the violations of `part`.
  const char* get_verdict(size_t promise_index, const PromisePart& part) const;
};

// Takes one directory for each machine. Throws
// InputError if none holds a run, or if they hold different runs. The report does not depend on
// `thread_count`.
AuditReport audit_run(std::span<const std::filesystem::path> run_directories, size_t thread_count = 1);

// A line for each promise, followed by its examples and notes.
std::string format_audit_report(const AuditReport& report);

}  // namespace stormmesh
