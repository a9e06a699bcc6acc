#include "operations/accounts/accounts.h"

#include <utf8proc.h>

#include <algorithm>
#include <ctime>
#include <sstream>

#include "operations/accounts/credentials.h"
#include "platform/drivers/monotonic_time.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/stored_order.h"

namespace stormmesh {
namespace {

// Only adding and removing write the name. So no concurrent change on another machine undoes a removal.
constexpr const char* kNameField = "name";
constexpr const char* kRoleField = "role";
constexpr const char* kPasswordField = "password_hash";
constexpr const char* kProxyUserField = "proxy_user";
constexpr std::string_view kTokenPrefix = "token ";  // Then the label. The value is the hash and the expiry.

constexpr size_t kMaxLabelBytes = 64;
constexpr size_t kMaxProxyUserBytes = 254;  // Of an email address; RFC 5321.

// The dashboard shows bytes that are not UTF-8 as U+FFFD, and the historian takes that for the same owner.
bool is_printable(std::string_view text) {
  while (!text.empty()) {
    utf8proc_int32_t character = 0;
    const utf8proc_ssize_t size = utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                                   std::ssize(text), &character);
    if (size < 0 || character == 0xFFFD || utf8proc_category(character) == UTF8PROC_CATEGORY_CC) {
      return false;
    }
    text.remove_prefix(size);
  }
  return true;
}

void validate_text(std::string_view subject, const std::string& text, size_t max_bytes) {
  if (text.size() > max_bytes || !is_printable(text) || normalise_author(text).empty()) {
    throw InputError(
        fmt::format("the {} is '{}'; expected 1 to {} bytes of printable UTF-8", subject, text, max_bytes));
  }
}

const std::string& get_proxy_user(const Account& account) {
  return account.proxy_user.empty() ? account.login.name : account.proxy_user;
}

}  // namespace

Accounts::Accounts(AccountTable table) : table_(std::move(table)) { build_index(); }

void Accounts::build_index() {
  accounts_.clear();
  for (const auto& [key, field] : table_.get_fields()) {
    // An earlier account of this name got the field on a machine that its removal did not know of.
    if (const auto name = table_.get_fields().find({field.account, kNameField});
        name != table_.get_fields().end() && field.revision < name->second.revision) {
      continue;
    }
    Account& account = accounts_[field.account];
    if (field.name == kNameField) {
      account.login.name = field.value;
    } else if (field.name == kRoleField && std::ranges::count(kRoleNames, field.value) > 0) {
      account.login.role = parse_role(field.value);
    } else if (field.name == kPasswordField) {
      account.password_hash = field.value;
    } else if (field.name == kProxyUserField) {
      account.proxy_user = field.value;
    } else if (field.name.starts_with(kTokenPrefix) && !field.value.empty()) {
      AccountToken& token = account.tokens[field.name.substr(kTokenPrefix.size())];
      std::istringstream(field.value) >> token.hash >> token.expiry_unix_s;
    }
  }
  std::erase_if(accounts_, [](const auto& entry) { return entry.second.login.name.empty(); });
}

const Account* Accounts::find_account(const std::string& name) const {
  const auto entry = accounts_.find(normalise_author(name));
  return entry == accounts_.end() ? nullptr : &entry->second;
}

const Account* Accounts::find_by_token(const std::string& token) const {
  const std::string hash = hash_token(token);
  for (const auto& [key, account] : accounts_) {
    for (const auto& [label, known] : account.tokens) {
      if (known.hash == hash && (known.expiry_unix_s == 0 || std::time(nullptr) < known.expiry_unix_s)) {
        return &account;
      }
    }
  }
  return nullptr;
}

const Account* Accounts::find_by_proxy_user(const std::string& proxy_user) const {
  const auto entry = std::ranges::find_if(
      accounts_, [&](const auto& candidate) { return get_proxy_user(candidate.second) == proxy_user; });
  return entry == accounts_.end() ? nullptr : &entry->second;
}

const Account& Accounts::get_account(const std::string& name) const {
  const Account* account = find_account(name);
  if (account == nullptr) {
    throw InputError(fmt::format("no account is named '{}'", name));
  }
  return *account;
}

bool Accounts::is_removed(const std::string& name) const {
  return find_account(name) == nullptr && table_.get_fields().contains({normalise_author(name), kNameField});
}

void Accounts::add_account(const std::string& name, Role role) {
  validate_text("name", name, kMaxAuthorSize);
  if (name.find(':') != std::string::npos) {
    throw InputError(fmt::format("the name '{}' has a colon, which HTTP's Basic scheme forbids", name));
  }
  if (is_same_author(name, kUnknownOwner)) {
    throw InputError(fmt::format("the name '{}' is reserved for lockouts whose author is lost", name));
  }
  if (const Account* account = find_account(name)) {
    throw InputError(fmt::format("the account '{}' exists already", account->login.name));
  }
  refuse_used_proxy_user(name, name);
  set_fields(name,
             {{kNameField, name},
              {kRoleField, std::string(get_role_name(role))},
              {kPasswordField, ""},
              {kProxyUserField, ""}},
             true);
}

void Accounts::remove_account(const std::string& name) { set_fields(get_account(name).login.name, {}, true); }

void Accounts::set_role(const std::string& name, Role role) {
  set_fields(get_account(name).login.name, {{kRoleField, std::string(get_role_name(role))}});
}

void Accounts::set_password_hash(const std::string& name, const std::string& hash) {
  set_fields(get_account(name).login.name, {{kPasswordField, hash}});
}

void Accounts::set_proxy_user(const std::string& name, const std::string& proxy_user) {
  const std::string& account_name = get_account(name).login.name;
  if (!proxy_user.empty()) {
    validate_text("proxy user", proxy_user, kMaxProxyUserBytes);
  }
  refuse_used_proxy_user(name, proxy_user.empty() ? account_name : proxy_user);
  set_fields(name, {{kProxyUserField, proxy_user}});
}

void Accounts::refuse_used_proxy_user(const std::string& name, const std::string& proxy_user) const {
  if (const Account* other = find_by_proxy_user(proxy_user);
      other != nullptr && other != find_account(name)) {
    throw InputError(
        fmt::format("'{}' is the proxy user of the account '{}'", proxy_user, other->login.name));
  }
}

std::string Accounts::add_token(const std::string& name, const std::string& label, int64_t expiry_unix_s) {
  validate_text("label", label, kMaxLabelBytes);
  if (get_account(name).tokens.contains(label)) {
    throw InputError(fmt::format("the account '{}' has a token '{}' already", name, label));
  }
  std::string token = generate_token();
  set_fields(name,
             {{std::string(kTokenPrefix) + label, fmt::format("{} {}", hash_token(token), expiry_unix_s)}});
  return token;
}

void Accounts::remove_token(const std::string& name, const std::string& label) {
  if (!get_account(name).tokens.contains(label)) {
    throw InputError(fmt::format("the account '{}' has no token '{}'", name, label));
  }
  set_fields(name, {{std::string(kTokenPrefix) + label, ""}});
}

// The wall clock orders only concurrent changes: a change outranks all that its machine knows.
void Accounts::set_fields(const std::string& name, Values values, bool clears_others) {
  const std::string account = normalise_author(name);
  int64_t revision = read_clock_us(CLOCK_REALTIME) / 1000;
  for (const auto& [key, field] : table_.get_fields()) {
    if (field.account == account) {
      revision = std::max(revision, field.revision + 1);
      if (clears_others) {
        values.emplace(field.name, "");
      }
    }
  }
  for (const auto& [field_name, value] : values) {
    table_.merge_field({account, field_name, revision, value});
  }
  build_index();
}

}  // namespace stormmesh
