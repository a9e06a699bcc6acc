#include <array>
#include <numeric>

#include "model/city/generator.h"
#include "plant/plant_fixture.h"
#include "platform/support/random.h"

namespace stormmesh::test {
namespace {

constexpr std::array<SiteIndex, 3> kSiteOrder{kJoinSite, kWellSite, kTankSite};

std::unique_ptr<Plant> make_ordered_plant(const City& city, std::span<const SiteIndex> site_order) {
  return std::make_unique<Plant>(city, make_hydraulics(city, PlantBackend::kNative, PlantUse::kControlled),
                                 site_order);
}

std::vector<double> list_fields(const Sample& sample) {
  std::vector<double> fields{sample.depth_m};
  const auto append = [&](auto... values) { (fields.push_back(static_cast<double>(values)), ...); };
  append(sample.time_ms, sample.wall_time_ms);
  fields.insert(fields.end(), sample.totalisers_ml.begin(), sample.totalisers_ml.end());
  for (const ActuatorReading& reading : sample.actuators) {
    append(reading.downstream_depth_m, reading.position, reading.target, reading.last_key.sequence,
           reading.last_change_ms, reading.run_state_since_ms, reading.orders.version,
           reading.starts_in_last_hour, reading.is_driven, reading.is_locked_out);
  }
  return fields;
}

class SiteOrderTest : public PlantFixture {
 protected:
  // `plant` is read site by site, which rebuilds each reading.
  void expect_equal_samples(Plant& ordered_plant) {
    ordered_plant.sample_sites(0, kSiteOrder.size());
    for (uint32_t position = 0; position < kSiteOrder.size(); ++position) {
      const Sample expected = plant->read_sample(kSiteOrder[position]);
      ASSERT_EQ(list_fields(ordered_plant.get_sample_at(position)), list_fields(expected))
          << expected.time_ms;
      ASSERT_EQ(ordered_plant.get_totaliser_sums_ml()[position],
                std::reduce(expected.totalisers_ml.begin(), expected.totalisers_ml.end()));
    }
  }

  // Heartbeats pause for long enough to trip the fail-safes.
  void send_random_inputs(Plant& ordered_plant) {
    const int64_t time_ms = plant->get_time_ms();
    Random random(time_ms);
    for (uint32_t position = 1; position < kSiteOrder.size() && time_ms / 200'000 % 5 != 4; ++position) {
      plant->record_heartbeat(kSiteOrder[position]);
      ordered_plant.record_heartbeat_at(position);
      if (random.draw_bool(0.05)) {
        const CommandKind kind = random.draw_bool(0.1)   ? CommandKind::kLockout
                                 : random.draw_bool(0.4) ? CommandKind::kRelease
                                                         : CommandKind::kSet;
        const Command command = make_command(*plant, random.draw_index(2), kind);
        plant->apply_command(kSiteOrder[position], command, time_ms);
        ordered_plant.apply_command(kSiteOrder[position], command, time_ms);
      }
    }
  }
};

TEST_F(SiteOrderTest, BatchesInAnotherOrderEqualSingleSamples) {
  start_plant(format_fault("sensor_stuck", "WELL", 100, 500) +
                  format_fault("sensor_spike", "TANK", 400, 900, "value = 2") +
                  format_fault("actuator_stuck", "TANK", 2000, 600),
              kSmallStorm);
  const std::unique_ptr<Plant> ordered_plant = make_ordered_plant(city, kSiteOrder);
  ordered_plant->warm_up();
  while (!plant->is_finished()) {
    ASSERT_NO_FATAL_FAILURE(expect_equal_samples(*ordered_plant));
    send_random_inputs(*ordered_plant);
    plant->advance();
    ordered_plant->advance();
  }
  EXPECT_GT(plant->compute_statistics().hardware_trip_count, 0);
  EXPECT_GT(plant->compute_statistics().max_pump_starts_per_hour, 0);
  EXPECT_GT(ordered_plant->get_totaliser_sums_ml().back(), 0);
}

TEST_F(SiteOrderTest, TheVectorLoopsOfABatchEqualTheScalarOnesOfASingleSample) {
  city = parse_city(generate_city({.site_count = 60, .seed = 5}).texts);
  plant = make_native_plant(city);
  plant->warm_up();
  advance_until(*plant, 600);
  plant->sample_sites(0, plant->get_site_count());
  std::vector<std::vector<double>> batch_fields;
  batch_fields.reserve(plant->get_site_count());
  for (size_t site = 0; site < plant->get_site_count(); ++site) {
    batch_fields.push_back(list_fields(plant->get_sample_at(site)));
  }
  for (size_t site = 0; site < plant->get_site_count(); ++site) {
    EXPECT_EQ(list_fields(plant->read_sample(site)), batch_fields[site]) << "site " << site;
  }
}

TEST_F(SiteOrderTest, RefusesAnOrderThatIsNotAPermutation) {
  start_plant();
  EXPECT_THROW(make_ordered_plant(city, std::array{kTankSite, kWellSite}), std::invalid_argument);
  EXPECT_THROW(make_ordered_plant(city, std::array{kTankSite, kWellSite, kWellSite}), std::invalid_argument);
}

TEST_F(SiteOrderTest, RefusesAStateSavedInAnotherOrder) {
  start_plant();
  EXPECT_THROW(make_ordered_plant(city, kSiteOrder)->restore_state(plant->save_state()), std::runtime_error);
}

}  // namespace
}  // namespace stormmesh::test
