#include "operations/dashboard/session_table.h"

#include <algorithm>

#include "operations/accounts/credentials.h"

namespace stormmesh {

std::string SessionTable::open_session(int64_t now_us, const Account& account) {
  std::string token = generate_token();
  const std::lock_guard lock(mutex_);
  sessions_.remove_if([&](const Session& session) { return now_us >= session.expiry_us; });
  if (std::cmp_greater_equal(std::ranges::count(sessions_, account.login.name, &Session::name),
                             kMaxSessionsPerAccount)) {
    sessions_.erase(std::ranges::find(sessions_, account.login.name, &Session::name));
  }
  sessions_.push_back({hash_token(token), account.login.name, account.password_hash, now_us + lifetime_us_});
  return token;
}

void SessionTable::close_session(const std::string& token) {
  const std::string hash = hash_token(token);
  const std::lock_guard lock(mutex_);
  sessions_.remove_if([&](const Session& session) { return session.token_hash == hash; });
}

const Account* SessionTable::find_account(int64_t now_us, const std::string& token,
                                          const Accounts& accounts) {
  const std::string hash = hash_token(token);
  const std::lock_guard lock(mutex_);
  const auto session = std::ranges::find(sessions_, hash, &Session::token_hash);
  if (session == sessions_.end() || now_us >= session->expiry_us) {
    return nullptr;
  }
  // Each hash has a new salt, so an account that is added again does not match either.
  const Account* account = accounts.find_account(session->name);
  return account != nullptr && account->password_hash == session->password_hash ? account : nullptr;
}

}  // namespace stormmesh
