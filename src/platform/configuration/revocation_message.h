// A historian's question to a gateway or another historian on Channel::kManagement, and its answer. Release
// c804446 does not answer.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "platform/link/link_endpoint.h"
#include "platform/support/serialiser.h"

namespace stormmesh {

struct RevocationMessage {
  // Both fit in a datagram.
  static constexpr size_t kMaxKnownSiteCount = 512;
  static constexpr size_t kMaxNoticeCount = 32;

  bool is_answer = false;
  // In a question: those that the historian knows as revoked. In an answer: others.
  std::vector<SiteIndex> sites;
  std::vector<SecretKey> notices;  // In an answer: one for each of `sites`.

  // The latest of `revocations` go first.
  RevocationMessage make_answer(std::span<const Revocation> revocations) const {
    RevocationMessage answer{.is_answer = true};
    for (auto entry = revocations.rbegin();
         entry != revocations.rend() && answer.sites.size() < kMaxNoticeCount; ++entry) {
      if (std::ranges::count(sites, entry->id) == 0) {
        answer.sites.push_back(static_cast<SiteIndex>(entry->id));
        answer.notices.push_back(entry->notice);
      }
    }
    return answer;
  }

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.is_answer, self.sites, self.notices);
  }
};

}  // namespace stormmesh
