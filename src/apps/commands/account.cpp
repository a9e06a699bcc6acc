#include <fmt/chrono.h>

#include <memory>

#include "apps/commands/commands.h"
#include "apps/commands/password_prompt.h"
#include "operations/accounts/account_store.h"
#include "operations/accounts/credentials.h"
#include "operations/accounts/reused_name.h"
#include "operations/dashboard/watch_client.h"
#include "operations/deployment/deployment.h"
#include "platform/support/csv_field.h"

namespace stormmesh {
namespace {

struct AccountArguments {
  std::filesystem::path directory;
  std::string urls;
  std::filesystem::path authority_path;
  std::string name;
  std::string role;
  bool sets_password = false;
  bool has_no_password = false;
  std::optional<std::string> proxy_user;
  std::string label;
  int64_t lifetime_days = 0;
};

using AccountChange = std::function<void(Accounts&)>;

void require_watchable_directory(const std::filesystem::path& directory) {
  if (std::error_code ignored;
      !Deployment::is_deployment(directory) && !exists(directory / "run.json", ignored)) {
    throw InputError(fmt::format("{} holds no deployment and no run", directory.string()));
  }
}

void warn_of_unconfirmed_historians(const ExchangeResult& result, std::string_view consequence) {
  if (!result.unconfirmed_addresses.empty()) {
    log_line("warning: the historian at {} has not confirmed its copy of the accounts. {}",
             fmt::join(result.unconfirmed_addresses, " and at "), consequence);
  }
}

void apply_change(const AccountArguments& arguments, const AccountChange& change) {
  require_watchable_directory(arguments.directory);
  AccountStore store(arguments.directory);
  ExchangeResult result = store.synchronise_accounts();
  store.change_accounts(change);
  if (result.confirmed_count > 0) {
    result = store.synchronise_accounts();
  }
  store.update_replica_files(result);
  warn_of_unconfirmed_historians(
      result, "The change is in force on this directory. `watch` and `account list` pass it on");
}

// Before apply_change, so that no lock is held while someone types.
AccountChange prepare_settings(const AccountArguments& arguments) {
  require_watchable_directory(arguments.directory);
  const std::string hash = arguments.sets_password ? hash_password(read_new_password(arguments.name)) : "";
  return [&arguments, hash](Accounts& accounts) {
    if (!arguments.role.empty()) {
      accounts.set_role(arguments.name, parse_role(arguments.role));
    }
    if (arguments.sets_password || arguments.has_no_password) {
      accounts.set_password_hash(arguments.name, hash);
    }
    if (arguments.proxy_user) {
      accounts.set_proxy_user(arguments.name, *arguments.proxy_user);
    }
  };
}

void add_account(AccountArguments& arguments) {
  arguments.sets_password = !arguments.has_no_password;
  const AccountChange apply_settings = prepare_settings(arguments);
  apply_change(arguments, [&](Accounts& accounts) {
    if (accounts.is_removed(arguments.name) && Deployment::is_deployment(arguments.directory)) {
      refuse_inherited_lockouts(Deployment(arguments.directory), arguments.name);
    }
    accounts.add_account(arguments.name, parse_role(arguments.role));
    apply_settings(accounts);
  });
  fmt::print("added the {} '{}'\n", arguments.role, arguments.name);
}

void change_account(AccountArguments& arguments) {
  if (arguments.role.empty() && !arguments.sets_password && !arguments.has_no_password &&
      !arguments.proxy_user) {
    throw InputError("give --role, --password, --no-password or --proxy-user");
  }
  apply_change(arguments, prepare_settings(arguments));
  fmt::print("changed the account '{}'\n", arguments.name);
}

void remove_account(AccountArguments& arguments) {
  apply_change(arguments, [&](Accounts& accounts) { accounts.remove_account(arguments.name); });
  fmt::print("removed the account '{}'. Its lockouts stay in force until a supervisor removes them\n",
             arguments.name);
}

std::shared_ptr<const Accounts> read_current_accounts(const AccountArguments& arguments) {
  require_watchable_directory(arguments.directory);
  AccountStore store(arguments.directory);
  warn_of_unconfirmed_historians(store.synchronise_accounts(), "Changes on other machines may be missing");
  return store.read_accounts();
}

void list_accounts(AccountArguments& arguments) {
  const std::shared_ptr<const Accounts> accounts = read_current_accounts(arguments);
  fmt::print("name,role,has_password,proxy_user,token_count\n");
  for (const auto& [key, account] : accounts->get_accounts()) {
    fmt::print("{},{},{},{},{}\n", escape_csv_field(account.login.name), get_role_name(account.login.role),
               !account.password_hash.empty(), escape_csv_field(account.proxy_user), account.tokens.size());
  }
}

void change_own_password(AccountArguments& arguments) {
  const WatchClient client(arguments.urls, arguments.authority_path);
  const std::string password = read_password(arguments.name);
  client.change_password(arguments.name, password, read_new_password(arguments.name));
  fmt::print("changed the password of '{}', and ended its sessions\n", arguments.name);
}

void add_token(AccountArguments& arguments) {
  const int64_t expiry_unix_s =
      arguments.lifetime_days == 0 ? 0 : std::time(nullptr) + 86'400 * arguments.lifetime_days;
  std::string token;
  apply_change(arguments, [&](Accounts& accounts) {
    token = accounts.add_token(arguments.name, arguments.label, expiry_unix_s);
  });
  fmt::print("{}\n", token);
}

void remove_token(AccountArguments& arguments) {
  apply_change(arguments,
               [&](Accounts& accounts) { accounts.remove_token(arguments.name, arguments.label); });
  fmt::print("removed the token '{}' of '{}'\n", arguments.label, arguments.name);
}

void list_tokens(AccountArguments& arguments) {
  const std::shared_ptr<const Accounts> accounts = read_current_accounts(arguments);
  fmt::print("name,label,expiry_utc\n");
  for (const auto& [key, account] : accounts->get_accounts()) {
    for (const auto& [label, token] : account.tokens) {
      fmt::print("{},{},{}\n", escape_csv_field(account.login.name), escape_csv_field(label),
                 token.expiry_unix_s == 0 ? "" : fmt::format("{:%FT%TZ}", fmt::gmtime(token.expiry_unix_s)));
    }
  }
}

// Builds subcommands that share one AccountArguments, since only one of them runs.
class CommandBuilder {
 public:
  CommandBuilder(CLI::App& app, const char* name, const char* description)
      : group_(*app.add_subcommand(name, description)->require_subcommand(1)) {}

  AccountArguments& get_arguments() const { return *arguments_; }

  CLI::App& add_command(const char* name, const char* description,
                        void (*run_command)(AccountArguments&)) const {
    return *group_.add_subcommand(name, description)->callback([arguments = arguments_, run_command] {
      run_command(*arguments);
    });
  }

  CLI::App& add_directory_command(const char* name, const char* description,
                                  void (*run_command)(AccountArguments&)) const {
    CLI::App& command = add_command(name, description, run_command);
    command.add_option("DIR", arguments_->directory, "A deployment, or a cluster's directory")->required();
    return command;
  }

  CLI::App& add_name(CLI::App& command) const {
    command.add_option("NAME", arguments_->name, "The account, which is the author of its orders")
        ->required();
    return command;
  }

 private:
  CLI::App& group_;
  std::shared_ptr<AccountArguments> arguments_ = std::make_shared<AccountArguments>();
};

void add_setting_options(CLI::App& command, AccountArguments& arguments) {
  command.add_option("--role", arguments.role, "What the account may do")
      ->transform(
          CLI::IsMember(std::vector<std::string>(kRoleNames.begin(), kRoleNames.end()), CLI::ignore_case));
  command.add_flag("--no-password", arguments.has_no_password, "Only tokens and single sign-on can use it");
  command.add_option_function<std::string>(
      "--proxy-user", [&arguments](const std::string& user) { arguments.proxy_user = user; },
      "Its name in single sign-on, if that is not NAME");
}

void add_account_group(CLI::App& app) {
  const CommandBuilder builder(app, "account", "Manage the logins of viewers, operators and supervisors");
  AccountArguments& arguments = builder.get_arguments();
  CLI::App& add = builder.add_name(builder.add_directory_command(
      "add", "Add an account, with a password from the terminal or standard input", add_account));
  add_setting_options(add, arguments);
  add.get_option("--role")->required();
  builder.add_directory_command("list", "List the accounts, as CSV", list_accounts);
  CLI::App& change =
      builder.add_name(builder.add_directory_command("change", "Change an account", change_account));
  add_setting_options(change, arguments);
  change.add_flag("--password", arguments.sets_password, "Set a new password")->excludes("--no-password");
  builder.add_name(builder.add_directory_command(
      "remove", "Remove an account with its sessions and tokens, but not its lockouts", remove_account));
  CLI::App& password = builder.add_command("password", "Change your own password", change_own_password);
  password.add_option("URL", arguments.urls, "The address of `stormmesh watch`")->required();
  builder.add_name(password)
      .add_option("--ca-file", arguments.authority_path,
                  "The certificates to trust, in place of the system's")
      ->envname("STORMMESH_CA_FILE");
}

void add_token_group(CLI::App& app) {
  const CommandBuilder builder(app, "token", "Manage the tokens with which scripts and Prometheus log in");
  AccountArguments& arguments = builder.get_arguments();
  CLI::App& add =
      builder.add_directory_command("add", "Print a new token, which is shown only once", add_token);
  add.add_option("--days", arguments.lifetime_days, "Until it expires; by default it never does")
      ->check(CLI::Range(1, 36'500));
  builder.add_directory_command("list", "List the tokens, as CSV", list_tokens);
  for (CLI::App* command : {&add, &builder.add_directory_command("remove", "Remove a token", remove_token)}) {
    builder.add_name(*command).add_option("LABEL", arguments.label, "What the token is for")->required();
  }
}

}  // namespace

void add_account_commands(CLI::App& app) {
  add_account_group(app);
  add_token_group(app);
}

}  // namespace stormmesh
