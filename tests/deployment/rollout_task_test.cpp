#include <gtest/gtest.h>

#include "operations/deployment/rollout.h"

namespace stormmesh {
namespace {

TEST(ConfigDigest, MatchesAProgramOfThisReleaseOrOfTheOneThatWroteTheText) {
  const std::vector<ConfigEntry> released{{.key = "version", .value = "2"}};
  const std::vector<ConfigEntry> current{released[0], {.key = "added_field", .value = "false"}};
  const std::vector<ConfigEntry> older{{.key = "version", .value = "1"}};
  const ConfigDigest digest(current, format_entries(released));
  EXPECT_TRUE(digest.is_running({.running_digest = compute_digest(released)}));
  EXPECT_TRUE(digest.is_running({.running_digest = compute_digest(current)}));
  EXPECT_FALSE(digest.is_running({.running_digest = compute_digest(older)}));
}

}  // namespace
}  // namespace stormmesh
