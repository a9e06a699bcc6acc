#include <fmt/format.h>
#include <sys/resource.h>

#include <cstdio>
#include <memory>

#include "apps/commands/commands.h"
#include "apps/commands/run_source.h"
#include "operations/dashboard/deployment_dashboard.h"
#include "operations/dashboard/request_guard.h"
#include "operations/deployment/deployment.h"
#include "simulation/cluster/secret.h"

namespace stormmesh {
namespace {

// The controllers on this machine have deadlines, and the dashboard has none.
constexpr int kNiceValue = 10;
constexpr size_t kOperatorKeySize = 16;

struct WatchArguments {
  std::filesystem::path run_directory;
  std::string address = "127.0.0.1";
  uint16_t port = 8080;
  std::vector<std::string> host_names;
};

void serve_dashboard(const WatchArguments& arguments, auto& dashboard) {
  // Not the cluster's secret, which must never pass through a browser or over plain HTTP.
  const SecretKey random_bytes = cluster::draw_secret();
  const std::string operator_key =
      fmt::format("{:02x}", fmt::join(std::span(random_bytes).first(kOperatorKeySize), ""));
  const RequestGuard guard(arguments.host_names, operator_key);
  const auto handle_request = [&](const HttpRequest& request) {
    const std::optional<HttpResponse> refusal = guard.find_refusal(request);
    return refusal ? *refusal : dashboard.handle_request(request);
  };
  serve_http(arguments.address, arguments.port, handle_request, [&](uint16_t port) {
    const bool is_ipv6 = arguments.address.find(':') != std::string::npos;
    fmt::print("Dashboard: http://{}:{}/\nOperator key: {}\n",
               is_ipv6 ? "[" + arguments.address + "]" : arguments.address, port, operator_key);
    std::fflush(stdout);
  });
}

void run_watch(const WatchArguments& arguments) {
  setpriority(PRIO_PROCESS, 0, kNiceValue);
  if (Deployment::is_deployment(arguments.run_directory)) {
    DeploymentDashboard dashboard(arguments.run_directory);
    serve_dashboard(arguments, dashboard);
  } else {
    Dashboard dashboard(open_run_source(arguments.run_directory));
    serve_dashboard(arguments, dashboard);
  }
}

}  // namespace

void add_watch_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("watch", "Serve the live dashboard of a cluster or a deployment");
  const auto arguments = std::make_shared<WatchArguments>();
  command
      .add_option("DIR", arguments->run_directory,
                  "A deployment, or a cluster's directory on the historian's machine")
      ->required();
  command.add_option("--bind", arguments->address, "The IP address to listen on")->capture_default_str();
  command.add_option("--port", arguments->port, "The TCP port; 0 takes a free one")->capture_default_str();
  command.add_option("--host-name", arguments->host_names, "A DNS name that viewers may use; repeatable")
      ->allow_extra_args(false);
  command.callback([arguments] { run_watch(*arguments); });
}

}  // namespace stormmesh
