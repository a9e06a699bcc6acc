#include "operations/dashboard/request_guard.h"

#include <gtest/gtest.h>

namespace stormmesh {
namespace {

bool is_accepted(const HttpRequest& request) {
  return !RequestGuard({"control-room.example"}).find_refusal(request);
}

TEST(RequestGuardTest, AcceptsOnlyAddressesAndKnownNamesAsTheHost) {
  for (const char* host : {"127.0.0.1:8080", "[::1]:8080", "localhost", "Control-Room.example:80"}) {
    EXPECT_TRUE(is_accepted({.method = "GET", .host = host})) << host;
  }
  for (const char* host :
       {"", "[", "other.example", "127.0.0.1.other.example:8080", "localhost.other.example"}) {
    EXPECT_FALSE(is_accepted({.method = "GET", .host = host})) << host;
  }
}

TEST(RequestGuardTest, RefusesOtherOriginsEvenWithAToken) {
  HttpRequest request{.method = "POST",
                      .host = "localhost:8080",
                      .origin = "http://localhost:8080",
                      .authorization = "Bearer 0123"};
  EXPECT_TRUE(is_accepted(request));
  for (const char* origin : {"null", "http://localhost:8081", "http://other.localhost:8080"}) {
    request.origin = origin;
    EXPECT_FALSE(is_accepted(request)) << origin;
  }
}

}  // namespace
}  // namespace stormmesh
