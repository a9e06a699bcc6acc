#include "core/protocol/control_frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "mesh/whole_frame.h"
#include "platform/support/random.h"

namespace stormmesh {
namespace {

template <typename... Fields>
void randomise(Random& random, Fields&... fields) {
  ((fields =
        static_cast<Fields>(random.draw_bool(0.2) ? UINT64_MAX * random.draw_index(2) : random.draw_bits())),
   ...);
}

RainMap draw_rain_map(Random& random) {
  RainMap map;
  for (size_t zone = 0; zone < kRainZoneCount; ++zone) {
    map.raise_level(zone, random.draw_index(kMaxRainLevel + 1));
  }
  return map;
}

FrameDownstreamState draw_downstream_state(Random& random) {
  FrameDownstreamState state{.urgency = static_cast<Urgency>(random.draw_index(3)),
                             .requests_acknowledgement = random.draw_bool(0.5)};
  randomise(random, state.age_ms, state.tag, state.loan_s, state.pressure);
  if (random.draw_bool(0.5)) {
    randomise(random, state.inlet_tag.emplace());
  }
  state.rain = random.draw_bool(0.5) ? draw_rain_map(random) : RainMap{};
  return state;
}

FrameReport draw_report(Random& random) {
  FrameReport report{.has_alert = random.draw_bool(0.5),
                     .storm_site_count = static_cast<uint8_t>(random.draw_index(kMaxStormSiteCount + 1)),
                     .has_acknowledgement = random.draw_bool(0.5),
                     .age = (1 + random.draw_index(kMaxReportAge / kSamplePeriod)) * kSamplePeriod};
  const auto draw_flow = [&] {
    return decode_flow(static_cast<FlowCode>(random.draw_index(encode_flow(kMaxCodedFlowM3s))));
  };
  std::ranges::generate(report.flows.demand.flows_m3s, draw_flow);
  report.flows.release_m3s = draw_flow();
  report.flows.mean_release_m3s = draw_flow();
  report.flows.runoff_m3s = draw_flow();
  if (FrameAcknowledgement& fields = report.acknowledgement; report.has_acknowledgement) {
    randomise(random, fields.ceiling_mlps, fields.waiver_s, fields.sequence, fields.grantor_epoch);
  }
  return report;
}

const std::vector<SiteIndex> kBranches{7, 0, 65'534, 256, 1, 2, 3, 40'000};

WholeFrame draw_frame(Random& random) {
  WholeFrame frame;
  randomise(random, frame.header.sequence, frame.header.epoch);
  if (random.draw_bool(0.5)) {
    frame.sensor_check = {
        {random.draw_bool(0.5), random.draw_bool(0.5)}, random.draw_bool(0.5), random.draw_bool(0.5)};
  }
  if (random.draw_bool(0.5)) {
    frame.subtree_rain = draw_rain_map(random);
  }
  if (random.draw_bool(0.7)) {
    frame.report = draw_report(random);
  }
  if (random.draw_bool(0.7)) {
    frame.downstream_state = draw_downstream_state(random);
    const size_t free_count = (kMaxPayloadSize - encode_frame(frame).size()) / control_frame::kGrantSize;
    const size_t count = random.draw_index(std::min(free_count, kBranches.size()) + 1);
    for (const SiteIndex branch : std::span(kBranches).first(count)) {
      FrameGrant& grant = frame.grants.emplace_back(FrameGrant{.branch = branch});
      randomise(random, grant.flow_mlps, grant.branch_epoch);
    }
  }
  return frame;
}

TEST(ControlFrame, EveryFrameSurvivesARoundTrip) {
  Random random(1);
  size_t max_size = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    const WholeFrame frame = draw_frame(random);
    const std::vector<uint8_t> payload = encode_frame(frame);
    ASSERT_EQ(decode_frame(payload, kBranches), frame) << "trial " << trial;
    ASSERT_EQ(payload[0] & kUplinkFrameBit, 0);
    max_size = std::max(max_size, payload.size());
  }
  EXPECT_LE(max_size + kMacOverheadSize, kMaxFrameSize);
}

TEST(ControlFrame, AnyFlagsAndSizeAreRejectedOrEncodeToTheSameFlagsAndSize) {
  Random random(2);
  size_t accepted_count = 0;
  for (int trial = 0; trial < 200'000; ++trial) {
    std::vector<uint8_t> payload = encode_frame(draw_frame(random));
    const uint8_t original_flags = payload[0];
    payload[random.draw_index(2)] ^= 1U << random.draw_index(8);
    payload.resize(random.draw_index(kMaxFrameSize + 10), 1);  // A map of zeros would be left out.
    if (std::optional<WholeFrame> frame = decode_frame(payload)) {
      // A reader drops an unknown extension, so such a frame is not encoded again.
      if (((payload[0] ^ original_flags) & kHasExtensionsBit) != 0) {
        continue;
      }
      ++accepted_count;
      frame->grants.resize((payload.size() - encode_frame(*frame).size()) / control_frame::kGrantSize);
      ASSERT_TRUE(frame->grants.empty() || frame->downstream_state);
      const std::vector<uint8_t> encoded = encode_frame(*frame);
      ASSERT_EQ(encoded.size(), payload.size());
      ASSERT_EQ(encoded[0], payload[0]);
      ASSERT_EQ(encoded[1], payload[1]);
    }
  }
  EXPECT_GT(accepted_count, 100);
}

TEST(ControlFrame, RejectsAMissingByteAnExtraByteAndAnotherVersion) {
  Random random(3);
  for (int trial = 0; trial < 1'000; ++trial) {
    std::vector<uint8_t> payload = encode_frame(draw_frame(random));
    ASSERT_FALSE(decode_frame(std::span(payload).first(payload.size() - 1)));
    payload.push_back(0);
    ASSERT_FALSE(decode_frame(payload));
    payload.pop_back();
    payload[0] ^= 0x10U << random.draw_index(3);
    ASSERT_FALSE(decode_frame(payload));
  }
}

TEST(ControlFrame, SkipsAnUnknownExtensionAndTheFieldsThatALaterVersionAppends) {
  Random random(4);
  const WholeFrame frame{.sensor_check = FrameSensorCheck{.is_request = true}, .report = draw_report(random)};
  std::vector<uint8_t> payload = encode_frame(frame);
  ASSERT_THAT(std::span(payload).subspan(4, 4), testing::ElementsAre(3, 0, 1, 4));
  payload.erase(payload.begin() + 4, payload.begin() + 8);
  payload.insert(payload.begin() + 4, {9, 200, 3, 0, 1, 1, 0, 2, 4, 77});
  EXPECT_EQ(decode_frame(payload), frame);
  payload[11] = 3;  // The sensor check now ends past the extensions.
  EXPECT_EQ(decode_frame(payload), (WholeFrame{.report = frame.report}));
}

TEST(ControlFrame, ReportHasTheDocumentedLayout) {
  const WholeFrame frame{
      .header = {.sequence = 0x0302, .epoch = 0x01},
      .report = FrameReport{

          .has_alert = true,
          .storm_site_count = 2,
          .has_acknowledgement = true,
          .flows = {{{decode_flow(0x0504)}}, decode_flow(0x0706), decode_flow(0x0908), decode_flow(0x0B0A)},
          .acknowledgement = {
              .ceiling_mlps = 0x13121110, .waiver_s = 0x1514, .sequence = 0x0F0E, .grantor_epoch = 0x0D}}};
  EXPECT_THAT(
      encode_frame(frame),
      testing::ElementsAreArray({0x5A, 1, 2, 3, 0x82, 4, 5, 0,  0,  0,  0,  0,  0,  0,  0,  0,  0,  0,
                                 0,    0, 0, 6, 7,    8, 9, 10, 11, 13, 14, 15, 16, 17, 18, 19, 20, 21}));
}

}  // namespace
}  // namespace stormmesh
