// Asks a site's parent and children whether their sensors show dry weather, and answers such requests.
#pragma once

#include <cstdint>

#include "core/protocol/control_frame.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

class SensorCheck {
 public:
  explicit SensorCheck(const SiteConfig& config) : parent_index_(config.parent_index) {
    for (size_t index = 0; index < config.neighbours.size(); ++index) {
      const bool is_peer = index == parent_index_ || config.neighbours[index].is_child;
      peer_mask_ |= static_cast<uint32_t>(is_peer) << index;
    }
  }

  // Answers accumulate while consecutive calls are requests, so a lost frame only delays the verdict.
  void update(FrameSensorCheck own) {
    own_ = own;
    is_request_due_ = own.is_request;
    is_answer_due_ |= own.is_flow_cut;
    cut_check_count_ -= cut_check_count_ > 0 ? 1 : 0;
    dry_mask_ = own.is_request ? dry_mask_ : 0;
  }

  // Until the next update, the site confirms no dry weather.
  void forget_dryness() { own_.dryness = {}; }

  bool are_all_peers_dry() const { return peer_mask_ != 0 && dry_mask_ == peer_mask_; }
  // Whether a child has lately said that an order cuts its flow.
  bool is_inflow_cut() const { return cut_check_count_ > 0; }

  void handle_frame(uint8_t neighbour_index, FrameSensorCheck check) {
    const uint32_t bit = peer_mask_ & 1U << neighbour_index;
    if (bit != 0) {
      const bool is_dry =
          neighbour_index == parent_index_ ? check.dryness.is_inlet_dry : check.dryness.is_outlet_dry;
      dry_mask_ = is_dry ? dry_mask_ | bit : 0;
      is_answer_due_ |= check.is_request;
      cut_check_count_ =
          check.is_flow_cut && neighbour_index != parent_index_ ? kCutCheckCount : cut_check_count_;
    }
  }

  bool is_due() const { return is_request_due_ || is_answer_due_; }

  FrameSensorCheck take_frame_part() {
    const FrameSensorCheck check{own_.dryness, is_request_due_, own_.is_flow_cut};
    is_request_due_ = is_answer_due_ = false;
    return check;
  }

 private:
  // A child repeats a cut with each check. This outlasts two lost frames, and the pipe's refill at its end.
  static constexpr uint8_t kCutCheckCount = 4;

  uint32_t peer_mask_ = 0;  // A bit for each neighbour, as is `dry_mask_`.
  uint32_t dry_mask_ = 0;
  FrameSensorCheck own_;
  uint8_t parent_index_;
  uint8_t cut_check_count_ = 0;
  bool is_request_due_ = false;
  bool is_answer_due_ = false;
};

}  // namespace stormmesh
