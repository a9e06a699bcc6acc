// A control frame as one value, for tests of the codec.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/protocol/control_frame.h"

namespace stormmesh {

struct WholeFrame {
  FrameHeader header;
  std::optional<FrameSensorCheck> sensor_check;
  std::optional<RainMap> subtree_rain;
  std::optional<FrameReport> report;
  std::optional<FrameDownstreamState> downstream_state;

  std::vector<FrameGrant> grants;

  bool operator==(const WholeFrame&) const = default;
};

inline std::vector<uint8_t> encode_frame(const WholeFrame& frame) {
  std::array<uint8_t, kMaxPayloadSize> payload{};
  ControlFrameWriter writer(payload, frame.header);
  if (frame.sensor_check) {
    writer.write_sensor_check(*frame.sensor_check);
  }
  if (frame.subtree_rain) {
    writer.write_subtree_rain(*frame.subtree_rain);
  }
  if (frame.report) {
    writer.write_report(*frame.report);
  }
  if (frame.downstream_state) {
    writer.write_downstream_state(*frame.downstream_state);
  }
  for (const FrameGrant& grant : frame.grants) {
    writer.write_grant(grant);
  }
  return {payload.begin(), payload.begin() + writer.finish()};
}

// The result has the grants to `branches`, in that order.
inline std::optional<WholeFrame> decode_frame(std::span<const uint8_t> payload,
                                              const std::vector<SiteIndex>& branches = {}) {
  const std::optional<ControlFrameReader> reader = ControlFrameReader::parse(payload);
  if (!reader) {
    return std::nullopt;
  }
  WholeFrame frame{.header = reader->read_header(),
                   .sensor_check = reader->find_sensor_check(),
                   .subtree_rain = reader->find_subtree_rain()};
  if (reader->has_report()) {
    frame.report = reader->read_report();
  }
  if (reader->has_downstream_state()) {
    frame.downstream_state = reader->read_downstream_state();

    for (const SiteIndex branch : branches) {
      if (const std::optional<FrameGrant> grant = reader->find_grant(branch)) {
        frame.grants.push_back(*grant);
      }
    }
  }
  return frame;
}

}  // namespace stormmesh
