// P2: joins a gateway's controller, which talks to one historian, to all those of a deployment.
//
// Every historian gets every upload and status, and any of them can send an order. An item is sent until all
// that answer have received it, and freed once one of them has committed it. Gateways need not agree on
// which. A historian that stops answering is dropped, and is told so before it gets anything else.
//
// Fault model: a historian may stop, pause, restart or be cut off at any time, and messages may be lost.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "core/protocol/endpoint.h"
#include "core/protocol/status_frame.h"

namespace stormmesh {

// Every `now_ms` is from one monotonic clock, and every `historian_index` is below kMaxHistorianCount. With
// only one historian a host does not use this class.
class BackhaulMultiplexer {
 public:
  // These two adapt a copy of the controller's message to one historian, and a historian's message to the
  // controller. The result is empty if nothing is to be passed on, and is valid until the next call.
  std::span<const uint8_t> adapt_outgoing_message(int64_t now_ms, size_t historian_index,
                                                  std::span<uint8_t> message);
  std::span<const uint8_t> adapt_incoming_message(int64_t now_ms, size_t historian_index,
                                                  std::span<uint8_t> message);

 private:
  struct HistorianState {
    std::optional<int64_t> received_ms;
    bool is_addressed = false;    // It has been sent an upload.
    bool has_new_upload = false;  // No historian has answered since the last one.
    // The uploads in a row that only others have answered, and the time of the first.
    uint32_t missed_count = 0;
    int64_t first_missed_ms = 0;
    bool is_dropped = false;  // See kDropNoticeTag.
    // Of its last answer to an upload. The header is empty before the first, and once it is dropped.
    std::optional<LinkHeader> header;
    LinkAcknowledgement acknowledgement;
    std::optional<uint32_t> stamp_offset;  // Its clock less this one, as a stamp.
    // Of its last read, and of its last write that had another session. The controller keeps only one.
    uint32_t read_session = 0;
    uint32_t late_session = 0;
    ReportingMode mode;
  };

  struct ForwardedDownlink {
    int64_t time_ms = INT64_MIN;
    uint32_t checksum = 0;
    uint8_t historian_index = 0;
  };

  void adapt_replica_request(size_t historian_index, std::span<uint8_t> request);
  bool adapt_replica_reply(size_t historian_index, std::span<uint8_t> reply) const;
  ReportingMode merge_modes(int64_t now_ms) const;
  void adapt_report(int64_t now_ms, const HistorianState& historian, std::span<uint8_t> report) const;
  bool adapt_poll(int64_t now_ms, HistorianState& historian, std::span<uint8_t> poll);
  std::span<const uint8_t> adapt_acknowledgement(int64_t now_ms, size_t historian_index,
                                                 LinkFrameReader frame);
  void drop_silent_historians(int64_t now_ms);
  LinkAcknowledgement intersect_acknowledgements(LinkAcknowledgement common) const;
  bool accept_downlink(int64_t now_ms, size_t historian_index, std::span<const uint8_t> message);

  std::array<HistorianState, kMaxHistorianCount> historians_;
  size_t committer_index_ = 0;  // The historian whose commits free the spool.
  uint32_t resend_count_ = 0;   // Of the whole spool.
  std::array<uint8_t, kMaxPayloadSize> frame_{};
  uint16_t round_hash_ = 0;            // The newest ReportingMode::historian_boot of any historian.
  bool is_long_replica_read_ = false;  // The first historian has read beyond its own blocks.
  std::array<ForwardedDownlink, 64> downlinks_;
  size_t downlink_count_ = 0;
};

}  // namespace stormmesh
