#include "services/historian/orders/lockout_replacement.h"

#include <algorithm>

#include "services/historian/orders/author_name.h"

namespace stormmesh {

std::vector<const StoredOrder*> list_duplicate_lockouts(std::span<const StoredOrder* const> lockouts) {
  std::vector<const StoredOrder*> duplicates;
  for (size_t index = 0; index < lockouts.size(); ++index) {
    const StoredOrder& lockout = *lockouts[index];
    if (lockout.is_authentic &&
        std::ranges::any_of(lockouts.subspan(index + 1), [&](const StoredOrder* other) {
          return is_same_author(other->author, lockout.author);
        })) {
      duplicates.push_back(&lockout);
    }
  }
  return duplicates;
}

std::optional<Replacement> find_missing_replacement(const ActuatorOrders& entry,
                                                    const IsGivenAfter& is_given_after) {
  const std::vector<const StoredOrder*> lockouts = entry.list_lockouts();
  for (const StoredOrder* later : lockouts) {
    for (const StoredOrder* earlier : lockouts) {
      if (earlier != later && earlier->successor_id == 0 && is_same_author(earlier->author, later->author) &&
          is_given_after(*later, *earlier)) {
        return Replacement{later->id, earlier->id};
      }
    }
  }
  return std::nullopt;
}

}  // namespace stormmesh
