#include <fmt/format.h>
#include <sys/resource.h>

#include <cstdio>
#include <memory>

#include "apps/commands/commands.h"
#include "apps/commands/run_source.h"
#include "operations/accounts/credentials.h"
#include "operations/dashboard/access_control.h"
#include "operations/dashboard/account_synchroniser.h"
#include "operations/dashboard/deployment_dashboard.h"
#include "operations/dashboard/request_guard.h"
#include "operations/deployment/deployment.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

// The controllers on this machine have deadlines, and the dashboard has none.
constexpr int kNiceValue = 10;
constexpr size_t kOperatorKeyLength = 32;
constexpr size_t kMinProxyKeyLength = 32;
constexpr size_t kMaxProxyKeyBytes = 1000;

struct WatchArguments {
  std::filesystem::path run_directory;
  HttpListener listener;
  std::vector<std::string> host_names;
  std::filesystem::path proxy_key_path;
  int64_t session_lifetime_s = AccessSettings().session_lifetime_s;
};

std::string read_proxy_key(const std::filesystem::path& path) {
  const std::string text = read_text_file(path, kMaxProxyKeyBytes);
  std::string key = CLI::detail::trim_copy(std::string(get_text_body(text, path)));
  if (key.size() < kMinProxyKeyLength) {
    throw InputError(
        fmt::format("{}: the key has {} characters; expected at least {}, as from `openssl rand -hex 32`",
                    path.string(), key.size(), kMinProxyKeyLength));
  }
  return key;
}

// Whether any login is needed, which is also so if the accounts cannot be read.
bool are_logins_required(AccountStore& store) {
  try {
    return store.read_accounts()->are_logins_required();
  } catch (const InputError& error) {
    log_line("warning: nobody can log in: {}", error.what());
    return true;
  }
}

AccessSettings make_access_settings(const WatchArguments& arguments, AccountStore& store) {
  AccessSettings settings{.session_lifetime_s = arguments.session_lifetime_s};
  if (!arguments.proxy_key_path.empty()) {
    settings.proxy_key = read_proxy_key(arguments.proxy_key_path);
  }
  const bool is_loopback = is_loopback_address(arguments.listener.address);
  // These two options outlast the loss of the deployment's directory, and of every trace of its accounts.
  settings.requires_logins = Deployment::is_deployment(arguments.run_directory) &&
                             (arguments.listener.is_tls() || !settings.proxy_key.empty());
  const bool has_accounts = are_logins_required(store);
  if (settings.requires_logins && !has_accounts) {
    log_line("warning: there are no accounts, so nobody can log in; see `stormmesh account add`");
  }
  if (has_accounts || settings.requires_logins) {
    if (!is_loopback && !arguments.listener.is_tls()) {
      throw InputError(
          fmt::format("--bind {} needs --tls-cert and --tls-key, since logins would cross the network",
                      arguments.listener.address));
    }
  } else if (is_loopback && arguments.host_names.empty() && settings.proxy_key.empty() &&
             !Deployment::is_deployment(arguments.run_directory)) {
    // One person's study. Not the cluster's secret, which must never pass through a browser.
    settings.operator_key = generate_token().substr(0, kOperatorKeyLength);
  } else {
    log_line(
        "warning: there are no accounts, so anyone may view and nobody may give orders here; see "
        "`stormmesh account add`");
  }
  return settings;
}

void serve_dashboard(const WatchArguments& arguments, auto& dashboard) {
  AccountStore store(arguments.run_directory);
  const std::jthread synchroniser = start_account_synchroniser(store);
  const AccessSettings settings = make_access_settings(arguments, store);
  AccessControl access(store, settings, [&](const HttpRequest& request, const Login& login) {
    return dashboard.handle_request(request, login);
  });
  const RequestGuard guard(arguments.host_names);
  const auto handle_request = [&](const HttpRequest& request) {
    const std::optional<HttpResponse> refusal = guard.find_refusal(request);
    return refusal ? *refusal : access.handle_request(request);
  };
  HttpListener listener = arguments.listener;
  listener.reads_store = Dashboard::reads_store;
  serve_http(listener, handle_request, [&](uint16_t port) {
    const std::string& address = arguments.listener.address;
    fmt::print("Dashboard: {}://{}:{}/\n", arguments.listener.is_tls() ? "https" : "http",
               address.find(':') != std::string::npos ? "[" + address + "]" : address, port);
    if (!settings.operator_key.empty()) {
      fmt::print("Operator key: {}\n", settings.operator_key);
    }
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
  command.add_option("--bind", arguments->listener.address, "The IP address to listen on")
      ->capture_default_str();
  command.add_option("--port", arguments->listener.port, "The TCP port; 0 takes a free one")
      ->capture_default_str();
  command.add_option("--host-name", arguments->host_names, "A DNS name that viewers may use; repeatable")
      ->allow_extra_args(false);
  CLI::Option* certificate = command
                                 .add_option("--tls-cert", arguments->listener.certificate_path,
                                             "Serve HTTPS with this PEM certificate chain")
                                 ->check(CLI::ExistingFile);
  certificate->needs(
      command.add_option("--tls-key", arguments->listener.private_key_path, "Its PEM private key")
          ->needs(certificate));
  command.add_option("--proxy-key-file", arguments->proxy_key_path,
                     "For single sign-on: trust X-Forwarded-User in requests with this X-Proxy-Key");
  command
      .add_option("--session-s", arguments->session_lifetime_s, "Seconds from a login until its session ends")
      ->check(CLI::Range(1, 365 * 86'400))
      ->capture_default_str();
  command.callback([arguments] { run_watch(*arguments); });
}

}  // namespace stormmesh
