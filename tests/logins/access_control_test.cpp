#include "operations/dashboard/access_control.h"

#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <thread>

#include "operations/accounts/credentials.h"
#include "operations/dashboard/operator_requests.h"
#include "operations/dashboard/request_clock.h"
#include "platform/support/temporary_directory.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

using namespace std::chrono_literals;

constexpr const char* kPassword = "a long enough password";
constexpr const char* kProxyKey = "the key of the proxy";

class AccessControlTest : public testing::Test {
 protected:
  void add_account(const std::string& name) {
    static const std::string kHash = hash_password(kPassword);
    AccountStore(directory.get_path()).change_accounts([&](Accounts& accounts) {
      accounts.add_account(name, Role::kOperator);
      accounts.set_password_hash(name, kHash);
    });
  }

  static HttpRequest make_request(std::string method, std::string target, std::string cookie = "") {
    return {.method = std::move(method),
            .target = std::move(target),
            .host = "localhost:8080",
            .cookie = std::move(cookie),
            .content_type = "application/json",
            .peer_address = "127.0.0.1"};
  }

  static HttpRequest make_login(const std::string& password, std::string cookie = "") {
    HttpRequest request = make_request("POST", "/api/login", std::move(cookie));
    request.body = format_json({{"name", "alice"}, {"password", password}});
    return request;
  }

  // Returns the Cookie header that a browser would then send.
  std::string log_in() {
    std::vector<std::string> cookies;
    for (const auto& [name, value] : access.handle_request(make_login(kPassword)).headers) {
      cookies.push_back(value.substr(0, value.find(';')));
    }
    return fmt::to_string(fmt::join(cookies, "; "));
  }

  unsigned get_status(const HttpRequest& request) { return access.handle_request(request).status; }

  TemporaryDirectory directory;
  AccountStore store{directory.get_path()};
  // After two failures a queue refuses every check.
  AccessControl access{
      store,
      {.operator_key = "0123", .proxy_key = kProxyKey, .throttle = {2, 1h, 10min}},
      [](const HttpRequest&, const Login& login) { return make_text_response(200, login.name); }};
};

TEST_F(AccessControlTest, AnOrderNeedsTheWholeKeyWhichEndsWithTheFirstAccount) {
  HttpRequest request = make_request("POST", "/api/orders");
  for (const char* authorization : {"", "Bearer ", "Bearer 012", "Bearer 0124", "Bearer 01234", "0123"}) {
    request.authorization = authorization;
    EXPECT_EQ(get_status(request), 403) << authorization;
  }
  request.authorization = "Bearer 0123";
  EXPECT_EQ(get_status(request), 200);
  add_account("alice");
  EXPECT_EQ(get_status(request), 401);
  store.change_accounts([](Accounts& accounts) { accounts.remove_account("alice"); });
  EXPECT_EQ(get_status(request), 401);
}

TEST_F(AccessControlTest, AccountsThatNoHistorianConfirmsGiveOnlyLockoutsAndLaterReadNothing) {
  add_account("alice");
  std::string token;
  store.change_accounts([&](Accounts& accounts) { token = accounts.add_token("alice", "laptop", 0); });
  const auto send_request = [&](const AccessSettings& settings, const char* method, OrderAction action) {
    HttpRequest request = make_request(method, "/api/orders");
    request.authorization = "Bearer " + token;
    request.body = format_json(
        {{"action", get_order_action_name(action)}, {"asset", "G1"}, {"setting", 0.5}, {"duration_s", 60}});
    const auto handle_request = [&](const HttpRequest& given, const Login& login) {
      if (given.method == "POST") {
        parse_order_request(given.body, login);
      }
      return make_text_response(200, "");
    };
    return AccessControl(store, settings, handle_request).handle_request(request).status;
  };
  const AccessSettings unconfirmed{.unconfirmed_write_timeout = 0ms};
  const AccessSettings expired{.unconfirmed_write_timeout = 0ms, .unconfirmed_read_timeout = 0ms};
  for (const OrderAction action : {OrderAction::kRelease, OrderAction::kOverride}) {
    EXPECT_EQ(send_request({.unconfirmed_write_timeout = 1h}, "POST", action), 200);
    EXPECT_THROW(send_request(unconfirmed, "POST", action), UnconfirmedLoginError);
  }
  EXPECT_EQ(send_request(unconfirmed, "GET", OrderAction::kLockout), 200);
  EXPECT_EQ(send_request(expired, "GET", OrderAction::kLockout), 503);
  EXPECT_EQ(send_request(expired, "POST", OrderAction::kLockout), 200);
}

TEST_F(AccessControlTest, EveryPathNeedsALoginEvenOnceTheFileIsDamagedOrDeleted) {
  add_account("alice");
  const std::string cookie = log_in();
  const std::filesystem::path path = directory.get_path() / "accounts.json";
  for (const auto& damage_file :
       std::vector<std::function<void()>>{[] {}, [&] { write_text_file(path, ""); }, [&] { remove(path); }}) {
    damage_file();
    for (const char* target :
         {"/", "/api/state", "/metrics", "/api/events/0", "/api/session", "/api/login"}) {
      EXPECT_EQ(get_status(make_request("GET", target)), 401) << target;
      EXPECT_EQ(get_status(make_request("GET", target, cookie)), 200) << target;
    }
  }
}

TEST_F(AccessControlTest, ALogoutEndsOnlyItsOwnSession) {
  add_account("alice");
  const std::string cookie = log_in();
  const std::string other_cookie = log_in();
  EXPECT_EQ(get_status(make_request("POST", "/api/logout", cookie)), 200);
  EXPECT_EQ(get_status(make_request("GET", "/", cookie)), 401);
  EXPECT_EQ(get_status(make_request("GET", "/", other_cookie)), 200);
}

TEST_F(AccessControlTest, AFormOfAnotherSiteCanNeitherUseNorStartNorEndASession) {
  add_account("alice");
  HttpRequest request = make_login(kPassword, log_in());
  for (const char* target : {"/api/orders", "/api/login", "/api/logout", "/api/password"}) {
    for (const char* type : {"", "text/plain", "text/plain; application/json", "multipart/form-data"}) {
      request.target = target;
      request.content_type = type;
      EXPECT_EQ(get_status(request), 415) << target << " " << type;
    }
  }
}

TEST_F(AccessControlTest, ALoginFromAnotherMachineNeedsTls) {
  add_account("alice");
  HttpRequest request = make_login(kPassword);
  request.peer_address = "192.0.2.1";
  EXPECT_EQ(get_status(request), 403);
  request.is_tls = true;
  EXPECT_EQ(get_status(request), 200);
}

TEST_F(AccessControlTest, GuessingStopsNoSessionTokenKnownBrowserOtherAddressOrOtherName) {
  add_account("alice");
  add_account("bob");
  const std::string cookie = log_in();
  HttpRequest order = make_request("POST", "/api/orders");
  order.authorization = format_basic_credentials({"alice", "a guess"});
  EXPECT_EQ(get_status(order), 401);
  EXPECT_EQ(get_status(make_login("another guess")), 401);
  EXPECT_EQ(get_status(order), 429);
  HttpRequest login = make_login(kPassword);
  login.real_ip = "192.0.2.1";
  EXPECT_EQ(get_status(login), 429) << "only the proxy may name the address";

  login.proxy_key = kProxyKey;
  EXPECT_EQ(get_status(login), 200);
  EXPECT_EQ(get_status(make_request("POST", "/api/orders", cookie)), 200);
  EXPECT_EQ(get_status(make_login(kPassword, cookie.substr(cookie.find("stormmesh_device")))), 200);
  order.authorization = format_basic_credentials({"bob", kPassword});
  EXPECT_EQ(get_status(order), 200);
  store.change_accounts([&](Accounts& accounts) {
    order.authorization = "Bearer " + accounts.add_token("alice", "script", 0);
  });
  EXPECT_EQ(get_status(order), 200);
}

TEST(LoginThrottleTest, TheRightPasswordIsDelayedButNotRefusedAfterAnyNumberOfFailures) {
  LoginThrottle throttle({3, 10ms, 10min});
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::future<std::optional<bool>>> guesses(20);
  for (auto& guess : guesses) {
    guess =
        std::async(std::launch::async, [&] { return throttle.run_check({"address"}, [] { return false; }); });
  }
  for (auto& guess : guesses) {
    EXPECT_EQ(guess.get(), false);
  }
  EXPECT_EQ(throttle.run_check({"address"}, [] { return true; }), true);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, (20 - 2) * 10ms);
}

TEST(LoginThrottleTest, RightPasswordsUseUpNothingAndRestoreNothing) {
  LoginThrottle throttle({2, 1h, 10min});
  EXPECT_EQ(throttle.run_check({"address"}, [] { return false; }), false);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(throttle.run_check({"address"}, [] { return true; }), true);
  }
  EXPECT_EQ(throttle.run_check({"address"}, [] { return false; }), false);
  EXPECT_EQ(throttle.run_check({"address"}, [] { return true; }), std::nullopt);
}

TEST(LoginThrottleTest, AnAddressHasOneCheckAtATimeWhateverNamesItTries) {
  LoginThrottle throttle;
  std::atomic<int> running_count = 0;
  std::vector<std::jthread> guessers(8);
  for (size_t index = 0; index < guessers.size(); ++index) {
    guessers[index] = std::jthread([&, index] {
      throttle.run_check({"address", index}, [&] {
        EXPECT_EQ(++running_count, 1);
        std::this_thread::sleep_for(5ms);
        --running_count;
        return false;
      });
    });
  }
}

TEST(LoginThrottleTest, AnotherSpellingOrAddressInOneIpv6NetworkSharesTheQueue) {
  EXPECT_EQ(make_throttle_key("2001:db8::1", "Crew  7"), make_throttle_key("2001:db8::2", "crew 7"));
  EXPECT_NE(make_throttle_key("::ffff:192.0.2.1", "a"), make_throttle_key("::ffff:192.0.2.2", "a"));
}

TEST(SessionTableTest, ASessionEndsWithItsLifetimeOrAsTheOldestOfTooMany) {
  Accounts accounts;
  accounts.add_account("alice", Role::kOperator);
  const Account& account = accounts.get_account("alice");
  SessionTable sessions(100);
  const std::string token = sessions.open_session(0, account);
  EXPECT_EQ(sessions.find_account(100, token, accounts), nullptr);
  for (size_t count = 0; count < SessionTable::kMaxSessionsPerAccount; ++count) {
    EXPECT_EQ(sessions.find_account(99, token, accounts), &account);
    sessions.open_session(0, account);
  }
  EXPECT_EQ(sessions.find_account(99, token, accounts), nullptr);
}

TEST(RequestClockTest, AReleaseByNameIsNeverYoungerThanItsClientSays) {
  const auto parse_release = [](const PageJson& given) {
    return parse_order_request(format_json({{"action", "release"}, {"asset", "G"}, {"given", given}}),
                               {"alice", Role::kOperator})
        .order;
  };
  PageJson given = describe_given_time(describe_clock(), 60'000'000);
  EXPECT_TRUE(parse_release(given).is_age_known);
  EXPECT_GE(parse_release(given).prior_age_us, 60'000'000);
  given["clock_id"] = "that of an earlier process";
  EXPECT_FALSE(parse_release(given).is_age_known);
}

TEST(RequestClockTest, ADeeplyNestedGivenTimeIsRefused) {
  const std::string nested = std::string(200'000, '[') + std::string(200'000, ']');
  for (const std::string& given : {nested, R"({"time_us": 0, "clock_id": )" + nested + "}"}) {
    EXPECT_THROW(parse_order_request(R"({"action": "release", "asset": "G", "given": )" + given + "}",
                                     {"alice", Role::kOperator}),
                 InputError);
  }
}

}  // namespace
}  // namespace stormmesh
