// Who has given a request, and what that login may do. docs/logins.md has the roles.
#pragma once

#include <array>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "platform/support/input_error.h"

namespace stormmesh {

struct OperatorOrder;

// Each role may do all that the earlier ones may.
enum class Role : uint8_t { kViewer, kOperator, kSupervisor };
inline constexpr std::array<std::string_view, 3> kRoleNames{"viewer", "operator", "supervisor"};

inline std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }
// Throws InputError unless `name` is in kRoleNames.
Role parse_role(std::string_view name);

struct Login {
  std::string name;  // Empty where there are no accounts. The request then names its own author.
  Role role = Role::kViewer;
  bool is_confirmed = true;  // False if the account may have been removed without this machine's knowledge.
};

inline constexpr const char* kWrongPasswordRefusal = "refused: the name or the password is wrong";
inline constexpr const char* kWrongTokenRefusal =
    "refused: the token is wrong, has expired or has been removed";

// The login is valid, and may not do this.
class PermissionError : public InputError {
 public:
  using InputError::InputError;
};

// Not a refusal: another `watch`, or this one after its next exchange of the accounts, may take the request.
class UnconfirmedLoginError : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

// Returns the author of an order or an alarm action. `claimed_author` may be empty. Throws PermissionError
// for a viewer and for another author than the login, and UnconfirmedLoginError unless `login.is_confirmed`.
std::string authorise_author(const Login& login, const std::string& claimed_author);

// Sets the author of `order`. A lockout needs no confirmed login. Also throws PermissionError if it names
// another owner and `login` is no supervisor. The historian lets a release end only the lockouts of that
// owner, or else of its author.
void authorise_order(const Login& login, OperatorOrder& order);

}  // namespace stormmesh
