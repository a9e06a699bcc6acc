// Finds the login of each request to `watch`, and serves the paths with which one logs in and out.
// docs/logins.md describes them.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "operations/accounts/account_store.h"
#include "operations/dashboard/http_credentials.h"
#include "operations/dashboard/login_throttle.h"
#include "operations/dashboard/session_table.h"

namespace stormmesh {

struct AccessSettings {
  int64_t session_lifetime_s = 12 * 3600;
  // While there are no accounts, its bearer may give any order in any name. Empty if nobody may.
  std::string operator_key;
  // Proves that a request's X-Forwarded-User and X-Real-IP come from the proxy. Empty without one.
  std::string proxy_key;
  ThrottleSettings throttle;
  bool requires_logins = false;  // Also while there are no accounts.
  // Once no historian has answered for this long, the accounts change nothing and give only lockouts.
  std::chrono::milliseconds unconfirmed_write_timeout = std::chrono::minutes(1);
  // After this long they read nothing either. Until then a crew sees the last state of a dead historian.
  std::chrono::milliseconds unconfirmed_read_timeout = std::chrono::hours(12);
};

// Thread-safe.
class AccessControl {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&, const Login&)>;

  AccessControl(AccountStore& store, AccessSettings settings, Handler handle_authenticated_request);

  // `request` has passed RequestGuard.
  HttpResponse handle_request(const HttpRequest& request);

 private:
  struct Authentication {
    const Account& account;
    std::string_view method;  // As in /api/session.
  };

  HttpResponse handle_without_accounts(const HttpRequest& request) const;
  HttpResponse handle_with_accounts(const HttpRequest& request, const Accounts& accounts);
  HttpResponse log_in(const HttpRequest& request, const Accounts& accounts);
  HttpResponse log_out(const HttpRequest& request);
  HttpResponse change_password(const HttpRequest& request, const Accounts& accounts,
                               const Authentication& caller);
  void open_session(const HttpRequest& request, const Account& account, HttpResponse& response);

  // These throw a refusal.
  Authentication authenticate_request(const HttpRequest& request, const Accounts& accounts);
  const Account& check_password(const HttpRequest& request, const Accounts& accounts,
                                const PasswordCredentials& credentials);

  bool is_from_proxy(const HttpRequest& request) const;
  const std::string& get_client_address(const HttpRequest& request) const;

  AccountStore& store_;
  AccessSettings settings_;
  Handler handle_authenticated_request_;
  SessionTable sessions_;
  LoginThrottle throttle_;
};

}  // namespace stormmesh
