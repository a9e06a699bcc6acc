// Sends an operator's alarm actions to the historians, since only a historian writes to its store.
#pragma once

#include <span>

#include "platform/link/link_port.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {

// `actions` differ only in their occurrences. Returns once all `historians` have stored each, since `watch`
// may read any of their stores. One that answers `peer_timeout_us` after the first is not awaited, and copies
// what it lacks. Throws std::runtime_error if none answers.
void send_alarm_actions(LinkPort& port, std::span<const LinkPeer> historians,
                        std::span<const AlarmAction> actions, int64_t peer_timeout_us = 1'000'000);

}  // namespace stormmesh
