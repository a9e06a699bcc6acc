#include "audit/findings.h"

#include <algorithm>
#include <utility>

namespace stormmesh::audit {

void Findings::merge(const Findings& later_sites) {
  checked_count_ += later_sites.checked_count_;
  violation_count_ += later_sites.violation_count_;
  for (const Example& example : later_sites.examples_) {
    add_example(example);
  }
}

PromiseReport Findings::make_report(std::vector<std::string> notes) const {
  PromiseReport report{
      .checked_count = checked_count_, .violation_count = violation_count_, .notes = std::move(notes)};
  for (const Example& example : examples_) {
    report.examples.push_back(
        fmt::format("at {:.3f} s, {}", static_cast<double>(example.time_ms) / 1000, example.text));
  }
  return report;
}

void Findings::add_example(Example example) {
  const auto position = std::ranges::upper_bound(examples_, example.time_ms, {}, &Example::time_ms);
  examples_.insert(position, std::move(example));
  if (examples_.size() > PromiseReport::kMaxExampleCount) {
    examples_.pop_back();
  }
}

}  // namespace stormmesh::audit
