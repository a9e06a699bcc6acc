#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "simulation/audit/audit.h"

namespace stormmesh::audit {

struct Violation {
  ViolationKind kind;
  std::string site;  // Empty for the city as a whole.
  int64_t time_ms;
  double gauge_error_m = 0;  // As in ViolationGroup.
};

// The counts and the earliest violations of one checker. They do not depend on the order of the checks, and
// so not on the thread count.
class Findings {
 public:
  void count_checks(int64_t count = 1) { checked_count_ += count; }

  template <typename... Arguments>
  void add_violation(const Violation& violation, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
    const auto& [kind, site, time_ms, gauge_error_m] = violation;
    std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
    if (gauge_error_m > 0) {
      text += fmt::format(", after its gauge was wrong by {:.3f} m", gauge_error_m);
    }
    add_group({kind, site, 1, time_ms, time_ms, text, gauge_error_m});
    add_example({time_ms, text});
  }

  void merge(const Findings& other);
  PromiseReport make_report(std::vector<std::string> notes = {}) const;

 private:
  struct Example {
    int64_t time_ms = 0;
    std::string text;

    auto operator<=>(const Example&) const = default;
  };

  void add_example(Example example);
  void add_group(const ViolationGroup& group);

  int64_t checked_count_ = 0;
  std::map<std::tuple<ViolationKind, std::string, bool>, ViolationGroup> groups_;
  std::vector<Example> examples_;  // Ascending.
};

}  // namespace stormmesh::audit
