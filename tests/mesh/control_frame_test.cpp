#include "protocol/control_frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "support/random.h"

namespace stormmesh {
namespace {

template <typename... Fields>
void randomise(Random& random, Fields&... fields) {
  ((fields =
        static_cast<Fields>(random.draw_bool(0.2) ? UINT64_MAX * random.draw_index(2) : random.draw_bits())),
   ...);
}

void draw_news(Random& random, FrameNews& news) {
  for (FramePressure& figure : news.pressures) {
    randomise(random, figure.age_ms, figure.tag, figure.pressure);
  }
  randomise(random, news.lease_age_ms, news.lease_tag);
  news.is_urgent = random.draw_bool(0.5);
  news.requests_acknowledgement = random.draw_bool(0.5);
  news.grant_count = random.draw_index(kMaxFrameGrants + 1);
  for (FrameGrant& grant : std::span(news.grants).first(news.grant_count)) {
    randomise(random, grant.flow_mlps, grant.branch, grant.branch_epoch);
  }
}

void draw_report(Random& random, FrameReport& report) {
  randomise(random, report.age_ms, report.demand_mlps);
  report.sums = unpack_branch_sums(random.draw_bits());
  report.is_urgent = random.draw_bool(0.5);
  report.has_acknowledgement = random.draw_bool(0.5);
  if (FrameAcknowledgement& fields = report.acknowledgement; report.has_acknowledgement) {
    randomise(random, fields.ceiling_mlps, fields.promise_s, fields.sequence, fields.grantor_epoch);
  }
}

ControlFrame draw_frame(Random& random) {
  ControlFrame frame{};
  frame.has_news = random.draw_bool(0.7);
  frame.has_report = random.draw_bool(0.7);
  randomise(random, frame.sequence, frame.epoch);
  if (frame.has_news) {
    draw_news(random, frame.news);
  }
  if (frame.has_report) {
    draw_report(random, frame.report);
  }
  return frame;
}

std::vector<uint8_t> encode(const ControlFrame& frame) {
  std::array<uint8_t, kMaxPayloadSize> payload{};
  return {payload.begin(), payload.begin() + encode_control_frame(frame, payload)};
}

TEST(ControlFrame, EveryFrameSurvivesARoundTrip) {
  Random random(1);
  size_t max_size = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    const ControlFrame frame = draw_frame(random);
    const std::vector<uint8_t> payload = encode(frame);
    ControlFrame decoded{};
    ASSERT_TRUE(decode_control_frame(payload, decoded)) << "trial " << trial;
    ASSERT_EQ(decoded, frame) << "trial " << trial;
    ASSERT_EQ(payload[0] & kUplinkFrameBit, 0);
    max_size = std::max(max_size, payload.size());
  }
  EXPECT_EQ(max_size + kMacOverheadSize, kMaxFrameSize - 1);
}

TEST(ControlFrame, AnyBytesAreRejectedOrEncodeToTheSameLength) {
  Random random(2);
  size_t accepted_count = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    std::vector<uint8_t> payload(random.draw_index(kMaxFrameSize + 10));
    std::ranges::generate(payload, [&] { return random.draw_bits(); });
    if (ControlFrame frame; decode_control_frame(payload, frame)) {
      ++accepted_count;
      ASSERT_EQ(encode(frame).size(), payload.size());
      ASSERT_EQ(encode(frame)[0], payload[0]);
    }
  }
  EXPECT_GT(accepted_count, 100);
}

TEST(ControlFrame, RejectsAMissingByteAnExtraByteAndAnotherVersion) {
  Random random(3);
  for (int trial = 0; trial < 1'000; ++trial) {
    std::vector<uint8_t> payload = encode(draw_frame(random));
    ControlFrame frame;
    ASSERT_FALSE(decode_control_frame(std::span(payload).first(payload.size() - 1), frame));
    payload.push_back(0);
    ASSERT_FALSE(decode_control_frame(payload, frame));
    payload.pop_back();
    payload[0] |= 0x40;
    ASSERT_FALSE(decode_control_frame(payload, frame));
  }
}

TEST(ControlFrame, ReportHasTheDocumentedLayout) {
  const ControlFrame frame{
      .sequence = 0x0302,
      .epoch = 0x01,
      .has_report = true,
      .report = {
          .age_ms = 0x0504,
          .has_acknowledgement = true,
          .demand_mlps = 0x09080706,
          .sums = {.room_m3 = 0x0C0B0A, .fill_rate_lps = 1},
          .acknowledgement = {
              .ceiling_mlps = 0x13121110, .promise_s = 0x1514, .sequence = 0x0F0E, .grantor_epoch = 0x0D}}};
  EXPECT_THAT(encode(frame), testing::ElementsAre(0x22, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 0, 0, 0x80, 13,
                                                  14, 15, 16, 17, 18, 19, 20, 21));
}

}  // namespace
}  // namespace stormmesh
