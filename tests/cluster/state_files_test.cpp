#include "simulation/cluster/state_files.h"

#include <gtest/gtest.h>

namespace stormmesh::cluster {
namespace {

TEST(PlantResultTest, ReadsTheLayoutOfRelease8a19843AndThePresentOne) {
  const RunSummary summary{.seed = 7, .forcing_checksum = 11, .years = {{.year = 2026, .spill_ml = 5}}};
  const uint8_t version = 4;
  BinaryWriter writer;
  transfer_values(writer, version, summary.policy, summary.plant, summary.seed, summary.ledger,
                  summary.continuity_error, summary.plant_statistics, summary.simulated_s,
                  summary.pump_starts_per_hour_limit, summary.outfalls, summary.floods, summary.ponds,
                  summary.years);
  for (const auto& [bytes, expected_checksum] :
       {std::pair(writer.take_bytes(), 0U), {serialise_value(PlantResult{summary}), 11U}}) {
    const RunSummary result = deserialise_value<PlantResult>(bytes).summary;
    EXPECT_EQ(result.seed, 7U);
    EXPECT_EQ(result.years.at(0).spill_ml, 5);
    EXPECT_EQ(result.forcing_checksum, expected_checksum);
  }
}

}  // namespace
}  // namespace stormmesh::cluster
