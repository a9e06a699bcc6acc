// Checks the promises P1 to P4 from what a run left on disk.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace stormmesh {

struct PromiseReport {
  static constexpr size_t kMaxExampleCount = 10;

  int64_t checked_count = 0;
  int64_t violation_count = 0;
  std::vector<std::string> examples;  // The earliest violations.
  std::vector<std::string> notes;     // What could not be checked or does not apply, and labelled totals.
};

struct AuditReport {
  std::array<PromiseReport, 4> promises;  // P1 to P4.

  int64_t get_violation_count() const;
};

// Takes one directory for each machine; those of destroyed machines may be absent. Throws
// InputError if none holds a run, or if they hold different runs. The report does not depend on
// `thread_count`.
AuditReport audit_run(std::span<const std::filesystem::path> run_directories, size_t thread_count = 1);

// A line for each promise, followed by its examples and notes.
std::string format_audit_report(const AuditReport& report);

}  // namespace stormmesh
