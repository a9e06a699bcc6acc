#include "operations/dashboard/access_control.h"

#include "operations/accounts/credentials.h"
#include "operations/dashboard/request_clock.h"
#include "operations/page/page.h"
#include "platform/drivers/monotonic_time.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

constexpr std::string_view kSessionPath = "/api/session";
constexpr std::string_view kSessionCookie = "session";
// Marks a browser that has had the account's password, which gets a queue of its own in the throttle.
constexpr std::string_view kDeviceCookie = "device";
constexpr int64_t kDeviceLifetimeS = 365 * 86'400;
constexpr size_t kMaxNameBytes = 1000;

struct Refusal : std::runtime_error {
  Refusal(unsigned http_status, const std::string& message) : runtime_error(message), status(http_status) {}
  unsigned status;
};

bool is_same_secret(const std::string& given, const std::string& expected) {
  return !expected.empty() && hash_token(given) == hash_token(expected);
}

// The same on every `watch`, until the password changes.
std::string make_device_token(const Account& account) {
  return hash_token("device " + account.password_hash);
}

// `Session` in web/src/watch/session.ts.
HttpResponse describe_session(const Login& login, std::string_view method) {
  return make_json_response(
      format_json({{"name", login.name}, {"role", get_role_name(login.role)}, {"method", method}}));
}

// A browser adds cookies and a proxy's login to any page's requests, but sends this type to another origin
// only after a preflight, which fails.
void require_json(const HttpRequest& request) {
  if (!equals_ignoring_case(request.content_type.substr(0, request.content_type.find(';')),
                            "application/json")) {
    throw Refusal(415, "refused: the Content-Type must be application/json");
  }
}

// The parser's own message would quote the body, and so a password.
std::string parse_text_field(const std::string& body, const char* key) {
  const auto document = nlohmann::json::parse(body, nullptr, false);
  if (!document.contains(key) || !document[key].is_string()) {
    throw Refusal(400, fmt::format("refused: the body must be a JSON object with the string {}", key));
  }
  return document[key];
}

HttpResponse make_refusal_response(const HttpRequest& request, const Refusal& refusal) {
  static const auto kLoginPage =
      std::make_shared<const std::string>(format_page("watch", PageJson::object()));
  HttpResponse response = make_text_response(refusal.status, refusal.what());
  if (refusal.status == 401 && request.method == "GET" && request.get_path() == "/") {
    response = {401, "text/html; charset=utf-8", kLoginPage};
  }
  if (refusal.status == 401) {
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
  } else if (refusal.status == 429) {
    response.headers.emplace_back("Retry-After", "5");
  }
  return response;
}

}  // namespace

AccessControl::AccessControl(AccountStore& store, AccessSettings settings,
                             Handler handle_authenticated_request)
    : store_(store),
      settings_(std::move(settings)),
      handle_authenticated_request_(std::move(handle_authenticated_request)),
      sessions_(settings_.session_lifetime_s * 1'000'000),
      throttle_(settings_.throttle) {}

HttpResponse AccessControl::handle_request(const HttpRequest& request) {
  if (request.method == "GET" && request.get_path() == kClockPath) {
    PageJson clock = describe_clock();
    if (!store_.get_contact().isolation_cause.empty()) {
      clock["is_isolated"] = true;
    }
    return make_json_response(format_json(clock));
  }
  // Before the accounts, so that they are no older than it.
  const AccountStore::Contact contact = store_.get_contact();
  std::shared_ptr<const Accounts> accounts;
  try {
    accounts = store_.read_accounts();
  } catch (const InputError&) {
    return make_text_response(503,
                              "the accounts cannot be read, so nobody can log in. `stormmesh lockout DIR` on "
                              "the server still works, and `stormmesh account list DIR` names the cause");
  }
  try {
    if (settings_.requires_logins || accounts->are_logins_required()) {
      return handle_with_accounts(request, *accounts);
    }
    // The directory may be a copy from before the first account.
    if (!contact.isolation_cause.empty()) {
      throw Refusal(503, std::string(contact.isolation_cause));
    }
    if (!contact.has_answered || contact.age >= settings_.unconfirmed_read_timeout) {
      throw Refusal(503,
                    fmt::format("no historian has answered for {} s, so this `watch` cannot tell whether "
                                "logins are required. Start a historian, and try again",
                                std::chrono::duration_cast<std::chrono::seconds>(contact.age).count()));
    }
    return handle_without_accounts(request);
  } catch (const Refusal& refusal) {
    return make_refusal_response(request, refusal);
  }
}

HttpResponse AccessControl::handle_without_accounts(const HttpRequest& request) const {
  const bool has_key = !settings_.operator_key.empty();
  const Login key_holder{.role = has_key ? Role::kSupervisor : Role::kViewer};
  if (request.method == "GET") {
    return request.get_path() == kSessionPath ? describe_session(key_holder, has_key ? "key" : "none")
                                              : handle_authenticated_request_(request, {});
  }
  if (!has_key) {
    throw Refusal(403,
                  "refused: this needs a login, and there are no accounts yet; see `stormmesh account add`");
  }
  if (!is_same_secret(parse_bearer_token(request.authorization).value_or(""), settings_.operator_key)) {
    throw Refusal(
        403,
        "refused: the operator key is missing or wrong; enter the one that stormmesh watch printed at "
        "its last start");
  }
  return handle_authenticated_request_(request, key_holder);
}

HttpResponse AccessControl::handle_with_accounts(const HttpRequest& request, const Accounts& accounts) {
  if (!request.is_tls && !is_loopback_address(request.peer_address)) {
    throw Refusal(403,
                  "refused: a login from another machine needs TLS; start `stormmesh watch` with --tls-cert");
  }
  const std::string_view path = request.get_path();
  const bool is_post = request.method == "POST";
  if (is_post && (path == "/api/login" || path == "/api/logout")) {
    require_json(request);
    return path == "/api/login" ? log_in(request, accounts) : log_out(request);
  }
  const Authentication caller = authenticate_request(request, accounts);
  if (is_post && caller.method != "token") {
    require_json(request);
  }
  const AccountStore::Contact contact = store_.get_contact();
  Login login = caller.account.login;
  login.is_confirmed = contact.isolation_cause.empty() && contact.age < settings_.unconfirmed_write_timeout;
  if (!contact.isolation_cause.empty() && !is_post) {
    throw Refusal(503, std::string(contact.isolation_cause));
  }
  if (is_post ? path == "/api/password" && !login.is_confirmed
              : contact.age >= settings_.unconfirmed_read_timeout) {
    throw Refusal(503, fmt::format("no historian has confirmed the accounts for {} s, so they can give only "
                                   "lockouts, with `stormmesh lockout`",
                                   std::chrono::duration_cast<std::chrono::seconds>(contact.age).count()));
  }
  if (is_post && path == "/api/password") {
    return change_password(request, accounts, caller);
  }
  if (request.method == "GET" && path == kSessionPath) {
    return describe_session(caller.account.login, caller.method);
  }
  return handle_authenticated_request_(request, login);
}

AccessControl::Authentication AccessControl::authenticate_request(const HttpRequest& request,
                                                                  const Accounts& accounts) {
  if (!request.proxy_key.empty() && !is_from_proxy(request)) {
    throw Refusal(403, "refused: X-Proxy-Key is not the key in the --proxy-key-file of `stormmesh watch`");
  }
  if (is_from_proxy(request) && !request.forwarded_user.empty()) {
    if (const Account* account = accounts.find_by_proxy_user(request.forwarded_user)) {
      return {*account, "proxy"};
    }
    throw Refusal(
        403, fmt::format("refused: '{}' has signed on, but has no account here", request.forwarded_user));
  }
  if (const std::optional<std::string> token = parse_bearer_token(request.authorization)) {
    if (const Account* account = accounts.find_by_token(*token)) {
      return {*account, "token"};
    }
    throw Refusal(401, kWrongTokenRefusal);
  }
  if (const Account* account =
          sessions_.find_account(read_monotonic_us(), find_cookie(request, kSessionCookie), accounts)) {
    return {*account, "session"};
  }
  // Only a POST has a thread of its own, which may wait in the throttle.
  if (const auto credentials = parse_basic_credentials(request.authorization);
      credentials && request.method == "POST") {
    return {check_password(request, accounts, *credentials), "password"};
  }
  throw Refusal(401, "refused: you are not logged in, or your session has ended");
}

const Account& AccessControl::check_password(const HttpRequest& request, const Accounts& accounts,
                                             const PasswordCredentials& credentials) {
  const std::string name = credentials.name.substr(0, kMaxNameBytes);
  const Account* account = accounts.find_account(name);
  const std::string hash = account != nullptr ? account->password_hash : "";
  const bool is_known_device =
      !hash.empty() && is_same_secret(find_cookie(request, kDeviceCookie), make_device_token(*account));
  const std::string& address = get_client_address(request);
  const ThrottleKey key =
      is_known_device ? ThrottleKey{"device of " + account->login.name} : make_throttle_key(address, name);
  const std::optional<bool> is_valid =
      throttle_.run_check(key, [&] { return is_password_valid(hash, credentials.password); });
  if (!is_valid) {
    throw Refusal(429,
                  "too many wrong passwords are coming from your address, so this one was not checked. Try "
                  "again, or use a token, another address, or a browser in which you have logged in before");
  }
  // The account may have changed during the wait.
  const std::shared_ptr<const Accounts> current_accounts = store_.read_accounts();
  const Account* current = current_accounts->find_account(name);
  if (!*is_valid || account == nullptr || current == nullptr || current->password_hash != hash ||
      current->login.role != account->login.role) {
    // An unknown name may be a password that was typed into the wrong field.
    log_line("warning: wrong password for {} from {}",
             account != nullptr ? "'" + account->login.name + "'" : "an unknown name", address);
    throw Refusal(401, kWrongPasswordRefusal);
  }
  return *account;
}

HttpResponse AccessControl::log_in(const HttpRequest& request, const Accounts& accounts) {
  const Account& account =
      check_password(request, accounts,
                     {parse_text_field(request.body, "name"), parse_text_field(request.body, "password")});
  log_line("'{}' has logged in from {}", account.login.name, get_client_address(request));
  HttpResponse response = describe_session(account.login, "session");
  open_session(request, account, response);
  return response;
}

void AccessControl::open_session(const HttpRequest& request, const Account& account, HttpResponse& response) {
  sessions_.close_session(find_cookie(request, kSessionCookie));
  set_cookie(request, kSessionCookie, sessions_.open_session(read_monotonic_us(), account),
             settings_.session_lifetime_s, response);
  set_cookie(request, kDeviceCookie, make_device_token(account), kDeviceLifetimeS, response);
}

HttpResponse AccessControl::log_out(const HttpRequest& request) {
  sessions_.close_session(find_cookie(request, kSessionCookie));
  HttpResponse response = make_json_response("{}");
  set_cookie(request, kSessionCookie, "", 0, response);
  return response;
}

HttpResponse AccessControl::change_password(const HttpRequest& request, const Accounts& accounts,
                                            const Authentication& caller) {
  Account account = caller.account;
  const std::string& name = account.login.name;
  const std::string new_password = parse_text_field(request.body, "new_password");
  check_password(request, accounts, {name, parse_text_field(request.body, "password")});
  try {
    account.password_hash = hash_password(new_password);
    store_.change_accounts([&](Accounts& stored) {
      if (stored.get_account(name).password_hash != caller.account.password_hash) {
        throw InputError("the password has changed meanwhile");
      }
      stored.set_password_hash(name, account.password_hash);
    });
  } catch (const InputError& error) {
    throw Refusal(400, fmt::format("refused: {}", error.what()));
  }
  log_line("'{}' has changed their password from {}", name, get_client_address(request));
  HttpResponse response = make_json_response("{}");
  if (caller.method == "session") {
    open_session(request, account, response);
  }
  return response;
}

bool AccessControl::is_from_proxy(const HttpRequest& request) const {
  return is_same_secret(request.proxy_key, settings_.proxy_key);
}

const std::string& AccessControl::get_client_address(const HttpRequest& request) const {
  return is_from_proxy(request) && !request.real_ip.empty() ? request.real_ip : request.peer_address;
}

}  // namespace stormmesh
