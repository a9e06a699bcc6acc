// The accounts that an AccountTable holds, and the changes to them.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "operations/accounts/login.h"
#include "services/historian/accounts/account_table.h"

namespace stormmesh {

struct AccountToken {
  std::string hash;
  int64_t expiry_unix_s = 0;  // 0 means never.
};

struct Account {
  Login login;
  std::string password_hash;  // Empty if it has no password.
  std::string proxy_user;     // Its name in single sign-on, or empty if that is the name of `login`.
  std::map<std::string, AccountToken> tokens;  // By label.
};

// Names match as the authors of orders do. Every change throws InputError for a bad or unknown name.
class Accounts {
 public:
  explicit Accounts(AccountTable table = {});

  const AccountTable& get_table() const { return table_; }
  // False until the first account is added. Removing every account does not turn logins off.
  bool are_logins_required() const { return !table_.is_empty(); }
  // By normalised name.
  const std::map<std::string, Account>& get_accounts() const { return accounts_; }

  // These three return null if there is none.
  const Account* find_account(const std::string& name) const;
  const Account* find_by_token(const std::string& token) const;
  // Compares exactly, since the identity provider may tell apart what normalise_author does not.
  const Account* find_by_proxy_user(const std::string& proxy_user) const;
  const Account& get_account(const std::string& name) const;
  // Whether an account had this name, and none has it now.
  bool is_removed(const std::string& name) const;

  void add_account(const std::string& name, Role role);
  void remove_account(const std::string& name);
  void set_role(const std::string& name, Role role);
  void set_password_hash(const std::string& name, const std::string& hash);
  void set_proxy_user(const std::string& name, const std::string& proxy_user);
  // Returns the token.
  std::string add_token(const std::string& name, const std::string& label, int64_t expiry_unix_s);
  void remove_token(const std::string& name, const std::string& label);

 private:
  using Values = std::map<std::string, std::string>;

  // Gives the fields of `name` these `values`, in one revision. With `clears_others`, deletes its other
  // fields.
  void set_fields(const std::string& name, Values values, bool clears_others = false);
  void refuse_used_proxy_user(const std::string& name, const std::string& proxy_user) const;
  void build_index();

  AccountTable table_;
  std::map<std::string, Account> accounts_;
};

}  // namespace stormmesh
