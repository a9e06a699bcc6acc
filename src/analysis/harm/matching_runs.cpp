#include "analysis/harm/matching_runs.h"

#include <fmt/format.h>

#include <vector>

#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using nlohmann::json;

// Null if it is missing.
json find_value(const json& summary, const std::string& pointer) {
  const json::json_pointer path(pointer);
  return summary.contains(path) ? summary[path] : json();
}

std::vector<std::string> list_outfalls(const json& summary) {
  std::vector<std::string> names;
  const json volumes_ml = find_value(summary, "/water/outfalls_ml");
  for (const auto& item : volumes_ml.items()) {
    names.push_back(item.key());
  }
  return names;
}

}  // namespace

void require_matching_run(const std::string& name, const json& summary, const json& reference,
                          const std::string& policy, double extra_s) {
  const auto require_value = [&](const std::string& key, const json& expected) {
    if (const json value = find_value(summary, "/run/" + key); value != expected) {
      throw InputError(
          fmt::format("{}: run.{} is {}; expected {}", name, key, value.dump(), expected.dump()));
    }
  };
  const auto require_same = [&](bool is_same, const char* subject) {
    if (!is_same) {
      throw InputError(fmt::format(
          "{}: its {} differ from those of the other run; expected the same scenario", name, subject));
    }
  };
  require_value("policy", policy);
  require_value("plant", find_value(reference, "/run/plant"));
  const json duration_s = find_value(reference, "/run/simulated_s");
  require_value("simulated_s", duration_s.is_number() ? json(duration_s.get<double>() + extra_s) : json());
  require_same(list_outfalls(summary) == list_outfalls(reference), "outfalls");
  // The summaries of earlier releases have no checksum.
  const json checksum = find_value(summary, "/run/forcing_checksum");
  const json reference_checksum = find_value(reference, "/run/forcing_checksum");
  require_same(
      extra_s != 0 || checksum.is_null() || reference_checksum.is_null() || checksum == reference_checksum,
      "rain or time series");
}

}  // namespace stormmesh
