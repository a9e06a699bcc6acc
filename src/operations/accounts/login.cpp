#include "operations/accounts/login.h"

#include <algorithm>

#include "operations/order_client/order_client.h"
#include "services/historian/orders/author_name.h"

namespace stormmesh {

Role parse_role(std::string_view name) {
  const auto* const entry = std::ranges::find(kRoleNames, name);
  if (entry == kRoleNames.end()) {
    throw InputError(fmt::format("role is '{}'; expected one of {}", name, fmt::join(kRoleNames, ", ")));
  }
  return static_cast<Role>(entry - kRoleNames.begin());
}

std::string authorise_author(const Login& login, const std::string& claimed_author) {
  if (login.role == Role::kViewer) {
    throw PermissionError(fmt::format("refused: '{}' is a viewer, and this needs an operator", login.name));
  }
  if (!login.is_confirmed) {
    throw UnconfirmedLoginError(fmt::format(
        "no historian has confirmed the account '{}' lately, so it can give only lockouts here", login.name));
  }
  if (login.name.empty()) {
    return claimed_author;
  }
  if (!claimed_author.empty() && !is_same_author(claimed_author, login.name)) {
    throw PermissionError(
        fmt::format("refused: the author is '{}', but the login is '{}'", claimed_author, login.name));
  }
  return login.name;
}

void authorise_order(const Login& login, OperatorOrder& order) {
  order.author = authorise_author(
      {login.name, login.role, login.is_confirmed || order.action == OrderAction::kLockout}, order.author);
  if (login.role != Role::kSupervisor && !order.owner.empty() && !is_same_author(order.owner, order.author)) {
    throw PermissionError(
        fmt::format("refused: '{}' is an operator, and only a supervisor removes a lockout of '{}'. To end "
                    "another author's override, name the order and no owner",
                    login.name, order.owner));
  }
  order.has_login = !login.name.empty();
}

}  // namespace stormmesh
