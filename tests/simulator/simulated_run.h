// Runs a small generated city in a temporary directory, and reads back what the run wrote.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <string>
#include <vector>

#include "common/all_storage.h"
#include "common/files.h"
#include "model/city/generator.h"
#include "services/historian/historian_reader.h"
#include "simulation/audit/evidence_rows.h"
#include "simulation/harness/run_directory.h"
#include "simulation/simulator/simulation.h"
#include "simulation/simulator/simulator.h"

namespace stormmesh::test {

struct RunSpecification {
  std::string scenario_tables;  // Appended to the generated scenario.
  Policy policy = Policy::kMesh;
  uint32_t site_count = 40;
  double duration_h = 4;
  uint64_t seed = 1;
  size_t thread_count = 1;
  bool skips_idle_samples = true;
  // In place of the generated storm: minutes, and the rain at every gauge from then on in mm/h.
  std::vector<std::pair<int, double>> rain_steps;
  bool may_rest = true;
  std::vector<size_t> thread_counts_by_minute;  // If not empty, these repeat in place of `thread_count`.
};

// `sites` is the TOML that selects them, such as "fraction = 0.5".
inline std::string format_fault(std::string_view kind, double start_s, double duration_s,
                                std::string_view sites = "", std::string_view value = "") {
  return fmt::format("\n[[fault]]\nkind = \"{}\"\nstart_s = {}\nduration_s = {}\n{}\n{}\n", kind, start_s,
                     duration_s, sites, value.empty() ? "" : fmt::format("value = {}", value));
}

inline City make_city(const RunSpecification& specification) {
  CityTexts texts = disable_storage_trial(generate_city({.site_count = specification.site_count}).texts);
  texts.scenario_toml += specification.scenario_tables;
  texts.scenario_toml.insert(0, specification.may_rest ? "" : "control.rest_delay_s = 0\n");
  if (!specification.rain_steps.empty()) {
    texts.rain_csv.erase(texts.rain_csv.find('\n') + 1);
    const size_t gauge_count = std::ranges::count(texts.rain_csv, ',');
    for (const auto& [minute, mm_per_h] : specification.rain_steps) {
      texts.rain_csv += fmt::format("{},{}\n", minute, fmt::join(std::vector(gauge_count, mm_per_h), ","));
    }
  }
  return parse_city(texts, {.seed = specification.seed, .duration_h = specification.duration_h});
}

inline RunSummary run_simulation(const City& city, const std::filesystem::path& output_directory,
                                 const RunSpecification& specification) {
  const RunOptions options{.output_directory = output_directory,
                           .policy = specification.policy,
                           .thread_count = specification.thread_count,
                           .skips_idle_samples = specification.skips_idle_samples};
  const std::vector<size_t>& thread_counts = specification.thread_counts_by_minute;
  if (thread_counts.empty()) {
    return simulate(city, options);
  }
  Simulation simulation(city, options);
  while (!simulation.is_finished()) {
    const size_t minute = simulation.get_plant().get_time_ms() / 60'000;
    simulation.set_thread_count(thread_counts[minute % thread_counts.size()]);
    simulation.step();
  }
  return simulation.finish();
}

class SimulatedRun {
 public:
  explicit SimulatedRun(const RunSpecification& specification)
      : city(make_city(specification)), summary(run_simulation(city, directory.get_path(), specification)) {}

  template <typename Row>
  std::vector<Row> read_rows() const {
    return read_evidence<Row>(directory.get_path());
  }

  HistorianReader open_historian() const {
    return HistorianReader(directory.get_path() / kHistorianFileName);
  }

  std::vector<StoredRecord> read_records() const {
    std::vector<StoredRecord> records;
    open_historian().scan_records([&](const StoredRecord& record) { records.push_back(record); });
    return records;
  }

  ptrdiff_t count_alarms(AlarmCode code) const {
    return std::ranges::count_if(read_records(), [&](const StoredRecord& stored) {
      return stored.record.kind == RecordKind::kAlarm && stored.record.detail == static_cast<uint8_t>(code);
    });
  }

  ptrdiff_t count_actuations(int64_t start_s, int64_t end_s) const {
    return std::ranges::count_if(read_rows<ActuationRow>(), [&](const ActuationRow& row) {
      return 1000 * start_s <= row.time_ms && row.time_ms < 1000 * end_s;
    });
  }

  int64_t get_spill_ml() const { return summary.ledger.river_spill_ml + summary.ledger.flood_ml; }

  // P1 to P4 hold, the logs have drained and every site is back on the mesh.
  void expect_recovery() const {
    EXPECT_EQ(summary.audit.get_violation_count(), 0) << format_audit_report(summary.audit);
    for (const PromiseReport& promise : summary.audit.promises) {
      EXPECT_GT(promise.checked_count, 0);
    }
    EXPECT_EQ(summary.ledger.get_imbalance_ml(), 0);
    EXPECT_THAT(summary.undrained_sites, testing::IsEmpty());
    EXPECT_THAT(summary.fallback_sites, testing::IsEmpty());
  }

  TemporaryDirectory directory;
  City city;
  RunSummary summary;
};

}  // namespace stormmesh::test
