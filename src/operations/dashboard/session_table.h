// The sessions of one `watch` process.
#pragma once

#include <cstdint>
#include <list>
#include <mutex>
#include <string>

#include "operations/accounts/accounts.h"

namespace stormmesh {

// Thread-safe. Every `now_us` is monotonic.
class SessionTable {
 public:
  // A further one ends the account's oldest.
  static constexpr size_t kMaxSessionsPerAccount = 32;

  explicit SessionTable(int64_t lifetime_us) : lifetime_us_(lifetime_us) {}

  // Returns the session's token.
  std::string open_session(int64_t now_us, const Account& account);
  void close_session(const std::string& token);
  // Null once the session has expired or is closed, or its account is removed or has another password.
  const Account* find_account(int64_t now_us, const std::string& token, const Accounts& accounts);

 private:
  struct Session {
    std::string token_hash;
    std::string name;
    std::string password_hash;
    int64_t expiry_us = 0;
  };

  int64_t lifetime_us_;
  std::mutex mutex_;
  std::list<Session> sessions_;  // Oldest first.
};

}  // namespace stormmesh
