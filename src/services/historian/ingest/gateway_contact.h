// Tells a historian with peers whether the city has gone on without it. After a pause or in a partition its
// store looks current, while its peers may have taken orders.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <utility>

#include "services/historian/historian.h"

namespace stormmesh {

class GatewayContact {
 public:
  GatewayContact(const HistorianOptions& options, std::function<void(int64_t now_ms)> poll_gateways)
      : options_(options), poll_gateways_(std::move(poll_gateways)) {}

  // For an upload or a report.
  void handle_message(int64_t now_ms, SiteIndex gateway) {
    gateways_.insert(gateway);
    if (poll_ms_ && now_ms <= *std::exchange(poll_ms_, std::nullopt) + kValidityMs) {
      confirmed_ms_ = now_ms;
    }
  }

  // See kDropNoticeTag.
  void handle_drop_notice(SiteIndex gateway) {
    if (gateways_.contains(gateway)) {
      is_dropped_ = true;
    } else {
      options_.send_to_gateway(gateway, std::array{kDropNoticeTag});
    }
  }

  bool is_dropped() const { return is_dropped_; }

  // Whether a gateway has just answered a poll without a drop notice. If not, it polls them. A message that
  // has not been asked for may have waited in the socket through a pause.
  bool confirm_contact(int64_t now_ms) {
    if (options_.peer_indices.empty()) {
      return true;
    }
    const bool is_confirmed = confirmed_ms_ && now_ms <= *confirmed_ms_ + kValidityMs;
    if (!is_confirmed && (!poll_ms_ || now_ms >= *poll_ms_ + kPollPeriodMs)) {
      poll_ms_ = now_ms;
      poll_gateways_(now_ms);
    }
    return is_confirmed && !is_dropped_;
  }

 private:
  // An order that goes past this historian to a peer takes longer than this to be confirmed.
  static constexpr int64_t kValidityMs = 2 * kSamplePeriod.count();
  static constexpr int64_t kPollPeriodMs = 1000;

  const HistorianOptions& options_;
  std::function<void(int64_t now_ms)> poll_gateways_;
  std::set<SiteIndex> gateways_;    // Those from which this boot has had an upload or a report.
  std::optional<int64_t> poll_ms_;  // Of the unanswered poll.
  std::optional<int64_t> confirmed_ms_;
  bool is_dropped_ = false;
};

}  // namespace stormmesh
