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

// Under `passive`, controllers run only for orders.
bool has_passive_orders(const json& summary) {
  return find_value(summary, "/run/policy") == "passive" &&
         find_value(summary, "/control/decision_count") > 0;
}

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
      throw InputError(
          fmt::format("{}: its {} differ from those of the other run; expected the same scenario and release",
                      name, subject));
    }
  };
  require_value("policy", policy);
  require_value("plant", find_value(reference, "/run/plant"));
  const json duration_s = find_value(reference, "/run/simulated_s");
  require_value("simulated_s", duration_s.is_number() ? json(duration_s.get<double>() + extra_s) : json());
  require_same(list_outfalls(summary) == list_outfalls(reference), "outfalls");
  // The summaries of earlier releases lack these keys.
  const auto require_same_key = [&](const std::string& key, const std::string& reference_key,
                                    const char* subject) {
    const json value = find_value(summary, "/run/" + key);
    const json expected = find_value(reference, "/run/" + reference_key);
    require_same(value.is_null() || expected.is_null() || value == expected, subject);
  };
  require_same_key("treatment", "treatment", "treatment outfalls");
  require_same_key("other_outfalls", "other_outfalls", "other_outfalls");
  if (extra_s == 0) {
    require_same_key("forcing_checksum", "forcing_checksum", "hot start, rain or time series");
    require_same_key("checksums/forcing", "checksums/forcing", "inflows");
    require_same_key("checksums/stuck_actuators", "checksums/stuck_actuators", "actuator_stuck faults");
    if (has_passive_orders(summary) || has_passive_orders(reference)) {
      require_same_key("checksums/events", "checksums/events", "faults or orders");
    }
  } else {
    require_same_key("checksums_before_drain/forcing", "checksums/forcing", "rain or time series");
    require_same_key("checksums_before_drain/events", "checksums/events", "faults or orders");
  }
}

}  // namespace stormmesh
