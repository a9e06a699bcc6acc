// Promise P3: a killed plant resumes, and never shows a total that it could lose.
#include <gmock/gmock.h>

#include <array>
#include <bit>
#include <thread>

#include "common/files.h"
#include "common/plant_workload.h"
#include "model/city/generator.h"
#include "plant/plant_fixture.h"

namespace stormmesh::test {
namespace {

// Destroying it without a commit is what SIGKILL does to the process.
struct PlantProcess {
  PlantProcess(const City& city, const std::filesystem::path& file)
      : plant(make_native_plant(city)), journal(*plant, file) {}

  void run_until(int64_t time_s) {
    while (plant->get_time_ms() < time_s * 1000) {
      run_random_period(journal, *plant);
    }
  }

  std::unique_ptr<Plant> plant;
  JournaledPlant journal;
};

class JournaledPlantTest : public testing::Test {
 protected:
  // Commits at 600 s and 1200 s, and returns the size of the file after the first.
  size_t write_two_commits() {
    PlantProcess process(city, file);
    process.run_until(600);
    process.journal.commit();
    const size_t size = file_size(file);
    process.run_until(1200);
    process.journal.commit();
    return size;
  }

  void flip_bit(size_t offset) {
    std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = stream.seekg(offset).get();
    stream.seekp(offset).put(static_cast<char>(byte ^ 1));
  }

  TemporaryDirectory directory;
  std::filesystem::path file = directory.get_path() / "plant.journal";
  City city = parse_city(make_small_city_texts(
      format_fault("sensor_stuck", "WELL", 900, 2000) + format_fault("actuator_stuck", "TANK", 1500, 700),
      kSmallStorm));
};

template <typename Row>
void merge_batch(const RowBatch<Row>& batch, std::vector<Row>& rows) {
  ASSERT_LE(batch.first_index, rows.size());
  for (size_t index = 0; index < batch.rows.size(); ++index) {
    if (batch.first_index + index == rows.size()) {
      rows.push_back(batch.rows[index]);
    }
    using Bytes = std::array<uint8_t, sizeof(Row)>;
    ASSERT_EQ(std::bit_cast<Bytes>(batch.rows[index]), std::bit_cast<Bytes>(rows[batch.first_index + index]));
  }
}

TEST_F(JournaledPlantTest, ARiseOfTheBootCountToAClockEpochIsOneInput) {
  {
    PlantProcess process(city, file);
    process.journal.raise_boot_count(kJoinSite, 157'000'000);
    process.journal.raise_boot_count(kJoinSite, 3);
    process.journal.commit();
  }
  EXPECT_LT(file_size(file), 1000);
  EXPECT_EQ(PlantProcess(city, file).plant->get_boot_count(kJoinSite), 157'000'000U);
}

TEST_F(JournaledPlantTest, P3APlantKilledManyTimesEndsExactlyLikeOneNeverKilled) {
  PlantProcess reference(city, directory.get_path() / "reference");
  std::vector<ActuationRow> actuations;
  std::vector<ReleaseRow> releases;
  for (int64_t time_s = 235; time_s < 5000; time_s += 235) {
    reference.run_until(time_s);
    {
      PlantProcess process(city, file);
      process.run_until(time_s);
      process.journal.commit();
      const PlantEvidence evidence = process.plant->take_evidence();
      merge_batch(evidence.actuations, actuations);
      merge_batch(evidence.releases, releases);
      if (time_s % 3 == 0) {
        process.journal.write_checkpoint();
      }
      process.run_until(time_s + 50);
    }
    ASSERT_EQ(list_observations(*PlantProcess(city, file).plant), list_observations(*reference.plant))
        << time_s;
  }
  const PlantEvidence evidence = reference.plant->take_evidence();
  ASSERT_EQ(actuations.size(), evidence.actuations.rows.size());
  merge_batch(evidence.actuations, actuations);
  merge_batch(evidence.releases, releases);
  PlantProcess resumed(city, file);
  EXPECT_EQ(resumed.plant->compute_statistics(), reference.plant->compute_statistics());
  EXPECT_EQ(resumed.journal.increment_boot_count(kJoinSite),
            reference.journal.increment_boot_count(kJoinSite));
  EXPECT_GT(resumed.plant->compute_statistics().hardware_trip_count, 0);
  EXPECT_GT(resumed.plant->get_hydraulics().compute_ledger().river_spill_ml, 0);
}

TEST_F(JournaledPlantTest, ACheckpointKeepsCommandsThatHaveNotActedYet) {
  {
    PlantProcess process(city, file);
    process.journal.apply_command(kTankSite, make_command(*process.plant, 0), 0);
    process.journal.write_checkpoint();
  }
  PlantProcess process(city, file);
  process.journal.advance();
  EXPECT_LT(process.plant->read_sample(kTankSite).actuators[0].position, 1);
  EXPECT_EQ(process.plant->take_evidence().actuations.rows.size(), 1U);
}

// Release 839d36b wrote it for the small city at 40 s: lockouts 41 and 42 of the tank's gate, and from 30 s
// an override 43 of the well's pump for 600 s.
TEST_F(JournaledPlantTest, ACheckpointWithControlBlockVersion1KeepsItsOrders) {
  city = parse_city(make_small_city_texts());
  copy_file(get_source_directory() / "tests/released/839d36b-plant.journal", file);
  PlantProcess(city, file).journal.write_checkpoint();
  PlantProcess process(city, file);
  const auto read_orders_at = [&](int64_t time_s, SiteIndex site) {
    while (process.plant->get_time_ms() < time_s * 1000) {
      process.journal.advance();
    }
    return process.plant->read_sample(site).actuators[0].orders;
  };
  EXPECT_THAT(read_orders_at(40, kTankSite).lockout_ids, testing::UnorderedElementsAre(41, 42, 0, 0));
  EXPECT_EQ(read_orders_at(625, kWellSite).get_running_override_id(), 43);
  EXPECT_EQ(read_orders_at(630, kWellSite).override_state, OverrideState::kExpired);
  for (const uint32_t id : {41, 42}) {
    const uint32_t version = read_orders_at(600 + id * 5, kTankSite).version;
    EXPECT_TRUE(process.plant->read_sample(kTankSite).actuators[0].is_locked_out);
    Command release = make_command(*process.plant, 0, CommandKind::kRelease);
    release.order = {version, version + 1, 100 + id, id};
    EXPECT_EQ(process.journal.apply_command(kTankSite, release, release.sample_time_ms),
              CommandResult::kApplied);
  }
  EXPECT_FALSE(read_orders_at(900, kTankSite).is_locked_out());
}

TEST_F(JournaledPlantTest, OrdersAfterACheckpointWithControlBlockVersion1AreReplayed) {
  city = parse_city(make_small_city_texts());
  copy_file(get_source_directory() / "tests/released/839d36b-plant.journal", file);
  Command command = make_command(*PlantProcess(city, file).plant, 0, CommandKind::kLockout);
  BinaryWriter inputs;
  const auto append_command = [&](SiteIndex site, CommandKind kind, Version1OrderWords words) {
    constexpr uint8_t kCommandInputKind = 1;
    ++command.key.sequence;
    command.kind = kind;
    command.order = std::bit_cast<OrderArguments>(words);
    inputs.transfer(kCommandInputKind);
    inputs.transfer(site);
    inputs.transfer(command);
    inputs.transfer(command.sample_time_ms);
  };
  append_command(kTankSite, CommandKind::kLockout, {42, 0, 0, 0});
  append_command(kTankSite, CommandKind::kRelease, {40'000, 0, 0, kVersion1UnlatchedFlag});
  append_command(kTankSite, CommandKind::kOverride, {40'000, 44, 0, kVersion1UnlatchedFlag + 60'000});
  append_command(kWellSite, CommandKind::kLockout, {45, 46, 0, 0});
  JournalFile journal_file(file);
  journal_file.recover_frames();
  journal_file.append_frame(inputs.take_bytes());

  PlantProcess process(city, file);
  process.journal.advance();
  const ActuatorReading gate = process.plant->read_sample(kTankSite).actuators[0];
  EXPECT_FALSE(gate.is_locked_out);
  EXPECT_EQ(gate.orders.get_running_override_id(), 44);
  EXPECT_EQ(gate.orders.override_end_ms, 100'000);
  const ActuatorReading pump = process.plant->read_sample(kWellSite).actuators[0];
  EXPECT_TRUE(pump.is_locked_out);
  EXPECT_THAT(pump.orders.lockout_ids, testing::UnorderedElementsAre(45, 46, 0, 0));
}

TEST_F(JournaledPlantTest, DropsATornLastCommitAndCarriesOn) {
  const size_t first_size = write_two_commits();
  for (const size_t size : {file_size(file) - 1, first_size + 20, first_size + 3}) {
    std::filesystem::resize_file(file, size);
    PlantProcess process(city, file);
    ASSERT_EQ(process.plant->get_time_ms(), 600'000);
    process.run_until(900);
    process.journal.commit();
    ASSERT_EQ(PlantProcess(city, file).plant->get_time_ms(), 900'000);
  }
}

TEST_F(JournaledPlantTest, P3RefusesDamageBeforeTheLastCommit) {
  const size_t first_size = write_two_commits();
  for (const size_t offset : {size_t{0}, size_t{9}, size_t{26}, first_size - 1}) {
    flip_bit(offset);
    EXPECT_THAT([&] { PlantProcess(city, file); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("plant.journal")));
    flip_bit(offset);
  }
  EXPECT_EQ(PlantProcess(city, file).plant->get_time_ms(), 1'200'000);
}

TEST_F(JournaledPlantTest, RefusesTheCheckpointOfAnotherCity) {
  PlantProcess(city, file).journal.write_checkpoint();
  const City other = parse_city(generate_city({.site_count = 20}).texts);
  EXPECT_THROW(PlantProcess(other, file), std::runtime_error);
}

TEST_F(JournaledPlantTest, SitesMayBeServedConcurrentlyWithTheSameResult) {
  const City large_city = parse_city(generate_city({.site_count = 60}).texts);
  const auto run_with_threads = [&](size_t thread_count) {
    const std::filesystem::path path = directory.get_path() / std::to_string(thread_count);
    PlantProcess process(large_city, path);
    for (int period = 0; period < 40; ++period, process.journal.advance()) {
      std::vector<std::jthread> threads;
      threads.reserve(thread_count);
      for (size_t thread = 0; thread < thread_count; ++thread) {
        threads.emplace_back([&, thread] {
          for (size_t site = thread; site < large_city.sites.size(); site += thread_count) {
            const float value = std::min(10 * process.plant->read_sample(site).depth_m, 1.0F);
            process.journal.apply_command(site, make_command(*process.plant, value),
                                          process.plant->get_time_ms());
          }
        });
      }
    }
    process.journal.commit();
    EXPECT_EQ(list_observations(*PlantProcess(large_city, path).plant), list_observations(*process.plant));
    return list_observations(*process.plant);
  };
  EXPECT_EQ(run_with_threads(1), run_with_threads(3));
}

}  // namespace
}  // namespace stormmesh::test
