#include "simulation/audit/findings.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace stormmesh::audit {

void Findings::merge(const Findings& other) {
  checked_count_ += other.checked_count_;
  for (const auto& [key, group] : other.groups_) {
    add_group(group);
  }
  for (const Example& example : other.examples_) {
    add_example(example);
  }
}

PromiseReport Findings::make_report(std::vector<std::string> notes) const {
  PromiseReport report{.checked_count = checked_count_, .notes = std::move(notes)};
  for (const auto& [key, group] : groups_) {
    report.violation_count += group.count;
    report.groups.push_back(group);
  }
  for (const Example& example : examples_) {
    report.examples.push_back(
        fmt::format("at {:.3f} s, {}", static_cast<double>(example.time_ms) / 1000, example.text));
  }
  return report;
}

void Findings::add_group(const ViolationGroup& group) {
  const auto [entry, is_new] = groups_.try_emplace({group.kind, group.site, group.gauge_error_m > 0}, group);
  if (is_new) {
    return;
  }
  ViolationGroup& sum = entry->second;
  sum.count += group.count;
  sum.gauge_error_m = std::max(sum.gauge_error_m, group.gauge_error_m);
  sum.last_ms = std::max(sum.last_ms, group.last_ms);
  if (std::tie(group.first_ms, group.first_example) < std::tie(sum.first_ms, sum.first_example)) {
    sum.first_ms = group.first_ms;
    sum.first_example = group.first_example;
  }
}

void Findings::add_example(Example example) {
  const auto position = std::ranges::upper_bound(examples_, example);
  examples_.insert(position, std::move(example));
  if (examples_.size() > PromiseReport::kMaxExampleCount) {
    examples_.pop_back();
  }
}

}  // namespace stormmesh::audit
