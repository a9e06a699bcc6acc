// A historian that was down, paused or cut off during `stormmesh revoke` learns of it from its witnesses: the
// other historians and the gateways. A notice proves itself, so a stolen gateway can only withhold one.
//
// After a start, or a silence of all gateways as in a pause or a partition, what the sites send is deferred
// until every witness has answered, or for about a second. A gateway stays unconfirmed until a witness other
// than itself has answered. After a silence that lasts at most 10 s, so that lockouts are still confirmed.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "services/historian/server/historian_config.h"

namespace stormmesh {

// Every `now_us` is real time on one monotonic clock.
class RevocationSurvey {
 public:
  static constexpr int64_t kRoundPeriodUs = 50'000;

  // Sends the questions that are due. Call it in each turn, and each kRoundPeriodUs while is_deferring().
  void advance(int64_t now_us, const HistorianConfig& config, LinkEndpoint& endpoint);
  // Call it for every message, before is_deferring() decides on that one.
  void record_message(int64_t now_us, EndpointId sender, const HistorianConfig& config);
  // Returns `config` with the revocations that `answer` proves, or nullopt if it proves none.
  std::optional<HistorianConfig> handle_answer(const LinkMessage& answer, const HistorianConfig& config);

  bool is_deferring() const { return round_count_ < kDeferringRoundCount; }
  void defer_message(const LinkMessage& message);
  // Once is_deferring() is false. Drops the messages of sites that `config` has no link to.
  void release_messages(const HistorianConfig& config, const LinkEndpoint::Handler& handle_message);

  // Those whose own records must wait. Only with a second historian and a second witness, because a single
  // failure would otherwise hide the gateway's site.
  std::vector<SiteIndex> list_unconfirmed_gateways(const HistorianConfig& config) const;

 private:
  // Rounds and no time, so that a slow opening of the store uses none up.
  static constexpr int kDeferringRoundCount = 20;

  struct DeferredMessage {
    LinkMessage message;
    std::vector<uint8_t> payload;
  };

  int round_count_ = 0;          // Since the start or the last silence.
  int64_t last_gateway_us_ = 0;  // Of the last message from any gateway.
  int64_t next_round_us_ = 0;
  std::set<EndpointId> recent_witnesses_;  // Those that have answered since then.
  std::set<EndpointId> witnesses_;         // And since the start.
  std::optional<int64_t> silence_end_us_;  // While only `recent_witnesses_` confirm a gateway.
  std::vector<DeferredMessage> deferred_messages_;
};

}  // namespace stormmesh
