#include <fmt/format.h>

#include <memory>

#include "apps/commands/commands.h"
#include "apps/commands/password_prompt.h"
#include "operations/accounts/account_store.h"
#include "operations/accounts/credentials.h"
#include "operations/dashboard/http_credentials.h"
#include "operations/dashboard/watch_client.h"
#include "operations/deployment/deployment.h"
#include "operations/order_client/order_client.h"
#include "simulation/cluster/operator_link.h"

namespace stormmesh {
namespace {

constexpr const char* kTokenVariable = "STORMMESH_TOKEN";

struct OrderArguments {
  std::string destination;
  std::filesystem::path authority_path;
  OperatorOrder order;
  double wait_s = 3;
};

// What the asset is once an order with `action` is in force.
const char* describe_effect(OrderAction action) {
  if (action == OrderAction::kLockout) {
    return "locked";
  }
  return action == OrderAction::kOverride ? "overridden" : "released";
}

struct Credentials {
  std::string token;  // If it is empty, `password` is that of the order's author.
  std::string password;
};

Credentials read_credentials(OperatorOrder& order) {
  if (const char* token = std::getenv(kTokenVariable); token != nullptr && *token != '\0') {
    return {CLI::detail::trim_copy(token)};
  }
  if (order.author.empty()) {
    throw InputError(fmt::format("give your account's name with --by, or a token in {}", kTokenVariable));
  }
  Credentials credentials{.password = read_password(order.author)};
  // A release must not end a lockout that its account has given during the prompt.
  if (order.action != OrderAction::kRelease) {
    order.age_timer = {};
  }
  return credentials;
}

// Whoever can read `directory` has the deployment's keys and could add an account, so nothing is throttled.
Login find_local_login(const std::filesystem::path& directory, OperatorOrder& order) {
  Login free_author{.role = Role::kSupervisor};
  AccountStore store(directory);
  std::shared_ptr<const Accounts> accounts;
  try {
    accounts = store.read_accounts();
  } catch (const InputError&) {
    // A historian may have a copy.
  }
  if (accounts && !accounts->are_logins_required()) {
    return free_author;
  }
  try {
    store.synchronise_accounts();
  } catch (const std::runtime_error& error) {
    log_line("warning: accounts: {}", error.what());
  }
  try {
    accounts = store.read_accounts();
  } catch (const InputError& error) {
    if (order.action != OrderAction::kLockout) {
      throw InputError(fmt::format("only a lockout is possible without the accounts: {}", error.what()));
    }
    log_line("warning: the lockout is sent without a login: {}", error.what());
    return free_author;
  }
  const auto [token, password] = read_credentials(order);
  const Account* account =
      token.empty() ? accounts->find_account(order.author) : accounts->find_by_token(token);
  if (account == nullptr || (token.empty() && !is_password_valid(account->password_hash, password))) {
    throw InputError(token.empty() ? kWrongPasswordRefusal : kWrongTokenRefusal);
  }
  return account->login;
}

OrderReceipt send_through_directory(const std::filesystem::path& directory, OperatorOrder& order,
                                    std::chrono::milliseconds timeout) {
  authorise_order(find_local_login(directory, order), order);
  if (order.author.empty()) {
    throw InputError("--by is required");
  }
  const std::unique_ptr<OrderLink> link = Deployment::is_deployment(directory)
                                              ? open_deployment_order_link(directory)
                                              : cluster::open_operator_link(directory);
  return send_order(*link, order, timeout);
}

OrderReceipt send_through_watch(OrderArguments& arguments, std::chrono::milliseconds timeout) {
  const WatchClient client(arguments.destination, arguments.authority_path);
  const auto [token, password] = read_credentials(arguments.order);
  return client.send_order(
      token.empty() ? format_basic_credentials({arguments.order.author, password}) : "Bearer " + token,
      arguments.order, timeout);
}

void run_order(OrderArguments& arguments) {
  const std::chrono::milliseconds timeout(std::llround(arguments.wait_s * 1000));
  const OrderReceipt receipt = HttpClient::is_url(arguments.destination)
                                   ? send_through_watch(arguments, timeout)
                                   : send_through_directory(arguments.destination, arguments.order, timeout);
  fmt::print("order {}: {} {} by {}: {}\n", receipt.order_id, get_order_action_name(arguments.order.action),
             arguments.order.asset, arguments.order.author, get_order_state_name(receipt.state));
  if (receipt.state == OrderState::kPending) {
    fmt::print(stderr,
               "warning: {} is not {} yet. The historian sends the order until it arrives or ends; follow it "
               "in `stormmesh watch`, or raise --wait-s\n",
               arguments.order.asset, describe_effect(arguments.order.action));
  } else if (receipt.state != OrderState::kAcknowledged && receipt.state != OrderState::kUnknown) {
    fmt::print(stderr, "warning: {} is not {} by this order, which is no longer sent\n",
               arguments.order.asset, describe_effect(arguments.order.action));
  }
  if (!receipt.warning.empty()) {
    fmt::print(stderr, "warning: {}\n", receipt.warning);
  }
}

void add_order_command(CLI::App& app, OrderAction action, const char* description) {
  const auto arguments = std::make_shared<OrderArguments>();
  arguments->order.action = action;
  CLI::App& command = *app.add_subcommand(get_order_action_name(action), description);
  command
      .add_option("DIR", arguments->destination,
                  "The URL of `stormmesh watch`, or several with commas; or the directory of a running "
                  "cluster or a deployment")
      ->required();
  command.add_option("ASSET", arguments->order.asset, "The gate or pump")->required();
  command.add_option(
      "--by", arguments->order.author,
      "Your account, whose password is asked for unless STORMMESH_TOKEN is set. Without accounts, any name");
  command
      .add_option("--ca-file", arguments->authority_path,
                  "The certificates to trust, in place of the system's")
      ->envname("STORMMESH_CA_FILE");
  if (action == OrderAction::kOverride) {
    command
        .add_option("--setting", arguments->order.setting, "From 0 (shut or stopped) to 1 (open or running)")
        ->required()
        ->check(CLI::Range(0.0, 1.0));
    command
        .add_option("--for-s", arguments->order.duration_s,
                    "Seconds until it expires; simulated ones in a cluster")
        ->required();
  }
  if (action == OrderAction::kRelease) {
    command
        .add_option("--order", arguments->order.target_id,
                    "The id of the order to end; by default, what its owner holds on the asset")
        ->check(CLI::PositiveNumber);
    command.add_option(
        "--owner", arguments->order.owner,
        "The author of the order to end, if that is someone else. Ending another author's lockout "
        "needs a supervisor, and is logged as `remove`");
  }
  command.add_option("--wait-s", arguments->wait_s, "Real seconds to wait until the order is in force")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  command.callback([arguments] { run_order(*arguments); });
}

}  // namespace

void add_order_commands(CLI::App& app) {
  add_order_command(app, OrderAction::kOverride, "Hold a gate or pump at a setting for a limited time");
  add_order_command(app, OrderAction::kLockout, "Freeze a gate or pump until you release it");
  add_order_command(app, OrderAction::kRelease, "End your lockout or override");
}

}  // namespace stormmesh
