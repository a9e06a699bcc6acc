#include "operations/deployment/alarm_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "platform/drivers/entropy.h"
#include "platform/drivers/monotonic_time.h"
#include "services/historian/store/alarm_submission.h"

namespace stormmesh {
namespace {

constexpr int64_t kRetryPeriodUs = 200'000;
constexpr int64_t kAnswerTimeoutUs = 10'000'000;

// Removes from `awaited_ids` each historian that does not answer, so that it delays only one submission.
void send_submission(LinkPort& port, std::span<const LinkPeer> historians, const AlarmSubmission& submission,
                     int64_t peer_timeout_us, std::set<EndpointId>& awaited_ids) {
  int64_t deadline_us = read_monotonic_us() + kAnswerTimeoutUs;
  std::set<EndpointId> answered_ids;
  for (int64_t retry_us = 0; answered_ids.empty() || !std::ranges::includes(answered_ids, awaited_ids);) {
    const int64_t now_us = read_monotonic_us();
    if (now_us >= deadline_us && answered_ids.empty()) {
      throw std::runtime_error(fmt::format(
          "no historian answered within {} s, so the alarm action may not be stored; send it again",
          kAnswerTimeoutUs / 1'000'000));
    }
    if (now_us >= deadline_us) {
      awaited_ids = answered_ids;
      return;
    }
    if (now_us >= retry_us) {
      retry_us = now_us + kRetryPeriodUs;
      for (const LinkPeer& historian : historians) {
        if (!answered_ids.contains(historian.id)) {
          port.send(historian.id, Channel::kAlarmActions, encode_message(submission));
        }
      }
    }
    port.exchange_datagrams(retry_us - read_monotonic_us(), [&](const LinkMessage& message) {
      const std::optional<AlarmAnswer> answer = decode_message<AlarmAnswer>(message.payload);
      if (message.channel == Channel::kAlarmActions && answer && answer->nonce == submission.nonce) {
        deadline_us = answered_ids.empty() ? read_monotonic_us() + peer_timeout_us : deadline_us;
        answered_ids.insert(message.peer);
      }
    });
  }
}

}  // namespace

void send_alarm_actions(LinkPort& port, std::span<const LinkPeer> historians,
                        std::span<const AlarmAction> actions, int64_t peer_timeout_us) {
  std::set<EndpointId> awaited_ids;
  std::ranges::transform(historians, std::inserter(awaited_ids, awaited_ids.end()), &LinkPeer::id);
  while (!actions.empty()) {
    const AlarmAction& first = actions.front();
    AlarmSubmission submission{draw_nonce(), first.kind, first.author, first.time_ms, first.until_ms};
    const size_t count = std::min(actions.size(), AlarmSubmission::kMaxOccurrenceCount);
    std::ranges::transform(actions.first(count), std::back_inserter(submission.occurrences),
                           &AlarmAction::occurrence);
    send_submission(port, historians, submission, peer_timeout_us, awaited_ids);
    actions = actions.subspan(count);
  }
}

}  // namespace stormmesh
