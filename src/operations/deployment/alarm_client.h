// Sends an operator's alarm actions to the historians, since only a historian writes to its store.
#pragma once

#include <span>

#include "platform/link/link_port.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {

// `actions` differ only in their occurrences. Returns once any of `historians` has stored each; the others
// copy what they lack. Throws std::runtime_error if none answers.
void send_alarm_actions(LinkPort& port, std::span<const LinkPeer> historians,
                        std::span<const AlarmAction> actions);

}  // namespace stormmesh
