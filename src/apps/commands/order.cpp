#include <fmt/format.h>

#include <memory>

#include "apps/commands/commands.h"
#include "operations/deployment/deployment.h"
#include "operations/order_client/order_client.h"
#include "simulation/cluster/operator_link.h"

namespace stormmesh {
namespace {

struct OrderArguments {
  std::filesystem::path run_directory;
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

void run_order(const OrderArguments& arguments) {
  const std::unique_ptr<OrderLink> link = Deployment::is_deployment(arguments.run_directory)
                                              ? open_deployment_order_link(arguments.run_directory)
                                              : cluster::open_operator_link(arguments.run_directory);
  const OrderReceipt receipt =
      send_order(*link, arguments.order, std::chrono::milliseconds(std::llround(arguments.wait_s * 1000)));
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
      .add_option("DIR", arguments->run_directory, "The --out directory of a running cluster or a deployment")
      ->required();
  command.add_option("ASSET", arguments->order.asset, "The gate or pump")->required();
  command.add_option("--by", arguments->order.author, "The operator's name, for the log")->required();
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
        "is logged as `remove`");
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
