// Tells a historian with peers whether the city has gone on without it. After a pause or in a partition its
// store looks current, while its peers may have taken orders.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <utility>

#include "core/protocol/status_frame.h"
#include "services/historian/historian.h"

namespace stormmesh {

class GatewayContact {
 public:
  GatewayContact(const Catalogue& catalogue, const HistorianOptions& options,
                 std::function<void(int64_t now_ms)> poll_gateways)
      : catalogue_(catalogue), options_(options), poll_gateways_(std::move(poll_gateways)) {}

  // For an upload or a report. One that has not been asked for may have waited in the socket through a pause.
  void handle_message(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> message) {
    detect_pause(now_ms);
    int64_t& confirmed_ms = gateways_.try_emplace(gateway, kNeverMs).first->second;
    if (message.empty() || message[0] != kReportFrameTag || now_ms > poll_ms_ + kValidityMs ||
        poll_ms_ < resume_ms_ + kSamplePeriod.count() ||
        WireReader(message).read<ReportHeader>().is_receiver_behind()) {
      return;
    }
    contact_start_ms_ = get_contact_start_ms(now_ms);
    first_answer_ms_ = has_contact(now_ms) ? first_answer_ms_ : now_ms;
    confirmed_ms = confirmed_ms_ = now_ms;
  }

  // Call it in each tick. After a pause the socket holds old reports, which would pass for answers to the
  // first poll. So only the polls from one sample period later count.
  void detect_pause(int64_t now_ms) {
    if (activity_ms_ != kNeverMs && now_ms > activity_ms_ + kValidityMs + kSamplePeriod.count()) {
      resume_ms_ = now_ms;
    }
    activity_ms_ = now_ms;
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

  // Whether a gateway has just answered a poll, and had given no other historian more than this one.
  bool has_contact(int64_t now_ms) const {
    return options_.peer_indices.empty() || (now_ms <= confirmed_ms_ + kValidityMs && !is_dropped_);
  }

  // Whether three sample periods have passed without contact. It needs renew_contact in each.
  bool is_cut_off(int64_t now_ms) const {
    return !options_.peer_indices.empty() &&
           (now_ms > confirmed_ms_ + kValidityMs + kSamplePeriod.count() || is_dropped_);
  }

  // Since when no interruption of the contact has lasted long enough for an order and its release.
  int64_t get_contact_start_ms(int64_t now_ms) const {
    if (options_.peer_indices.empty()) {
      return kNeverMs;
    }
    return now_ms <= confirmed_ms_ + kMaxInterruptionMs ? contact_start_ms_ : now_ms;
  }

  // Call it in each sample period in which has_contact is to hold.
  void renew_contact(int64_t now_ms) {
    detect_pause(now_ms);
    if (!options_.peer_indices.empty() && now_ms >= poll_ms_ + kPollPeriodMs) {
      poll_ms_ = now_ms;
      poll_gateways_(now_ms);
    }
  }

  // As has_contact, for every gateway that answers in time, since one may have the only copy of an order.
  bool confirm_contact(int64_t now_ms) {
    renew_contact(now_ms);
    const auto is_confirmed = [&](const auto& gateway) { return now_ms <= gateway.second + kValidityMs; };
    const auto is_in_service = [](const CatalogueSite& site) { return site.is_gateway && !site.is_retired; };
    return has_contact(now_ms) &&
           (options_.peer_indices.empty() || now_ms >= first_answer_ms_ + kSamplePeriod.count() ||
            std::ranges::count_if(gateways_, is_confirmed) >=
                std::ranges::count_if(catalogue_, is_in_service));
  }

 private:
  // An order that goes past this historian to a peer takes longer than this to be confirmed.
  static constexpr int64_t kValidityMs = 2 * kSamplePeriod.count();
  // A gateway keeps its uploads for a silent historian for at least this long.
  static constexpr int64_t kMaxInterruptionMs = 30'000;
  static constexpr int64_t kPollPeriodMs = 1000;

  const Catalogue& catalogue_;
  const HistorianOptions& options_;
  std::function<void(int64_t now_ms)> poll_gateways_;
  // Those from which this boot has had an upload or a report, each with the time of its last confirmation.
  std::map<SiteIndex, int64_t> gateways_;
  int64_t activity_ms_ = kNeverMs;
  int64_t resume_ms_ = kNeverMs;  // The end of the last pause.
  int64_t poll_ms_ = kNeverMs;
  int64_t confirmed_ms_ = kNeverMs;     // By any gateway.
  int64_t first_answer_ms_ = kNeverMs;  // Since has_contact was last false.
  int64_t contact_start_ms_ = kNeverMs;
  bool is_dropped_ = false;
};

}  // namespace stormmesh
