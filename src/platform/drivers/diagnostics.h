// Messages of the field programs, on standard error, where systemd collects them.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string>
#include <utility>

#include "core/controller/invariant.h"

namespace stormmesh {

// Set by --quiet.
inline bool is_log_quiet = false;

// Ignores a failed write, since a full disk must not stop a controller.
template <typename... Arguments>
void log_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!is_log_quiet) {
    std::fputs((fmt::format(format, std::forward<Arguments>(arguments)...) + '\n').c_str(), stderr);
  }
}

inline std::string describe_failure(const InvariantFailure& failure) {
  if (failure.is_failed_read) {
    return fmt::format("cannot read {} bytes at offset {} of the log file, so the site serves only lockouts",
                       failure.values[1], failure.values[0]);
  }
  return fmt::format("the invariant at {}:{} failed with values {} and {}", failure.file_name, failure.line,
                     failure.values[0], failure.values[1]);
}

// Logs a fault that repeats in every cycle once, and then its end.
class FaultLog {
 public:
  explicit FaultLog(std::string subject, bool is_enabled = true)
      : subject_(std::move(subject)), is_enabled_(is_enabled) {}

  void report_fault(std::string_view message) {
    if (is_enabled_ && std::exchange(message_, message) != message) {
      log_line("warning: {}: {}", subject_, message);
    }
  }
  void clear_fault() {
    if (!std::exchange(message_, {}).empty()) {
      log_line("{}: recovered", subject_);
    }
  }

 private:
  std::string subject_;
  bool is_enabled_;
  std::string message_;
};

}  // namespace stormmesh
