// P1: a pause of the site loop counts in the age of a frame, wherever it falls.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using FrameAgeTest = StationTest;

TEST_F(FrameAgeTest, APauseAfterTheRadioHasReadTheAgeCounts) {
  create_station();
  config.mesh.takes_leases = true;
  boot_controller();
  std::array<uint8_t, kMaxPayloadSize> payload;
  uint16_t sequence = 0;
  for (const Duration pause : {0s, 90s}) {
    ControlFrameWriter writer(payload, {.sequence = ++sequence, .epoch = 1});
    writer.write_downstream_state({.age_ms = 0});
    receive_next_frame = [&] {
      plc->advance_time(pause);
      return RadioFrame{config.parent_index, std::span(payload).first(writer.finish()), Duration(2)};
    };
    run_for(1s);
    EXPECT_EQ(get_mesh_view().has_downstream_state, pause == 0s);
  }
}

TEST_F(FrameAgeTest, TheLatencyOfThePlcsScanCounts) {
  create_station();
  const std::array<NeighbourConfig, 1> branches{{{.site = 9, .is_child = true, .takes_leases = true}}};
  config.neighbours = branches;
  config.parent_index = kNoNeighbour;
  max_latency_ms = 2000;
  boot_controller();
  run_for(120s);
  EXPECT_THAT(min_sent_age_ms, testing::AllOf(testing::Ge(2000), testing::Lt(3000)));
}

}  // namespace
}  // namespace stormmesh::test
