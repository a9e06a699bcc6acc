// A seed replays a run bit for bit, at any thread count.
#include <map>
#include <sstream>

#include "simulator/simulated_run.h"

namespace stormmesh::test {
namespace {

// Hashes of everything that the run produced but its wall time, by name.
std::map<std::string, size_t> hash_results(const RunSpecification& specification) {
  SimulatedRun run(specification);
  const std::hash<std::string> hash;
  std::map<std::string, size_t> hashes;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(run.directory.get_path())) {
    if (entry.path().extension() == ".bin") {
      std::ostringstream bytes;
      bytes << std::ifstream(entry.path(), std::ios::binary).rdbuf();
      hashes[entry.path().filename()] = hash(bytes.str());
    }
  }
  std::string records;
  for (const auto& [site, record, volume_ml] : run.read_records()) {
    records += fmt::format("{} {} {} {} {} {}\n", site, pack_key(record.key), record.time_ms, record.value,
                           record.amount, volume_ml);
  }
  hashes["records"] = hash(records);
  run.summary.wall_s = 0;
  hashes["summary"] = hash(format_summary_json(run.summary));
  return hashes;
}

std::string format_mixed_faults() {
  return format_fault("power_loss", 600.5, 100, "fraction = 0.2") +
         format_fault("pause", 900, 93, "fraction = 0.2") +
         format_fault("partition", 1001.2, 200, "fraction = 0.1") +
         format_fault("radio_loss", 1100, 600, "fraction = 0.3", "0.6") +
         format_fault("disk_rollback", 1500, 30, "fraction = 0.1", "600") +
         format_fault("datagram_reorder", 1600, 300, "fraction = 0.3", "0.3") +
         format_fault("crash_at_step", 1700, 200, "fraction = 0.3", "1") +
         format_fault("plant_crash", 2000, 20) + format_fault("historian_disk_loss", 2400, 100);
}

TEST(Determinism, ResultsUnderFaultsDoNotDependOnTheThreadCount) {
  RunSpecification specification{
      .scenario_tables = format_mixed_faults(), .site_count = 520, .duration_h = 1};
  const auto expected = hash_results(specification);
  EXPECT_GE(expected.size(), 8U);
  for (const size_t thread_count : {1, 2, 7, 16}) {
    specification.thread_count = thread_count;
    EXPECT_EQ(hash_results(specification), expected) << thread_count << " threads";
  }
}

TEST(Determinism, TheThreadCountMayChangeDuringARun) {
  RunSpecification specification{
      .scenario_tables = format_mixed_faults(), .site_count = 520, .duration_h = 1};
  const auto expected = hash_results(specification);
  specification.thread_counts_by_minute = {4, 1, 7, 2, 2};
  EXPECT_EQ(hash_results(specification), expected);
}

// With spare threads, the water moves while the sites exchange frames. A pause that starts with a decision
// holds its commands back, and they leave in the middle of a period.
TEST(Determinism, CommandsAfterAPauseReachAPlantOnThreadsOfItsOwn) {
  std::string pauses;
  for (int start_s = 1800; start_s < 7000; start_s += 60) {
    pauses += format_fault("pause", start_s, 4.5, "fraction = 0.5");
  }
  RunSpecification specification{.scenario_tables = pauses, .site_count = 300, .duration_h = 2};
  const auto expected = hash_results(specification);
  specification.thread_counts_by_minute = {8, 16, 8, 3};
  EXPECT_EQ(hash_results(specification), expected);
}

TEST(Determinism, ShortHopDelaysDoNotDependOnTheThreadCountEither) {
  for (const char* hop_delay_s : {"[0, 0]", "[0.3, 0.4]", "[6, 9]"}) {
    RunSpecification specification{
        .scenario_tables = fmt::format("\n[radio]\nhop_delay_s = {}\n", hop_delay_s),
        .site_count = 100,
        .duration_h = 0.5};
    const auto expected = hash_results(specification);
    specification.thread_count = 3;
    EXPECT_EQ(hash_results(specification), expected) << hop_delay_s;
  }
}

TEST(Determinism, P1SkippingIdleSamplesChangesNoResult) {
  const std::string faults = format_mixed_faults() +
                             format_fault("sensor_stuck", 7000, 900, "fraction = 0.2") +
                             format_fault("actuator_stuck", 8000, 900, "fraction = 0.2") +
                             format_fault("clock_jump", 9000, 60, "fraction = 0.2", "30");
  for (const Policy policy : {Policy::kMesh, Policy::kLocal}) {
    for (const std::string& tables : {std::string(), faults}) {
      RunSpecification specification{
          .scenario_tables = tables, .policy = policy, .site_count = 100, .duration_h = 12};
      const auto expected = hash_results(specification);
      specification.skips_idle_samples = false;
      EXPECT_EQ(hash_results(specification), expected) << get_policy_name(policy) << tables;
    }
  }
}

TEST(Determinism, AnotherSeedGivesAnotherRun) {
  EXPECT_NE(hash_results({.duration_h = 1, .seed = 1}).at("holdings.bin"),
            hash_results({.duration_h = 1, .seed = 2}).at("holdings.bin"));
}

}  // namespace
}  // namespace stormmesh::test
