#include "services/historian/backup/backup.h"

#include <fmt/format.h>

#include <memory>

#include "apps/commands/commands.h"
#include "model/plant/warnings.h"
#include "operations/accounts/account_store.h"
#include "operations/deployment/backup_client.h"
#include "operations/deployment/deployment.h"
#include "operations/deployment/store_check.h"
#include "services/historian/backup/restore.h"

namespace stormmesh {
namespace {

struct BackupArguments {
  std::filesystem::path directory;
  std::filesystem::path backup_path;
  std::string store;  // Empty for the deployment's own.
  size_t historian_number = 1;
  bool skips_damaged_records = false;
};

// The history is saved also without them.
AccountTable collect_accounts(const std::filesystem::path& directory) {
  AccountStore store(directory);
  try {
    store.synchronise_accounts();
  } catch (const std::runtime_error& error) {
    log_line("warning: accounts: {}", error.what());
  }
  try {
    return store.read_accounts()->get_table();
  } catch (const InputError& error) {
    log_line("warning: the present accounts are not saved: {}", error.what());
    return {};
  }
}

void run_backup(const BackupArguments& arguments) {
  const Deployment deployment(arguments.directory);
  const StoreLocation store = load_checked_store_location(deployment);
  const BackupResult result =
      back_up_store(store, arguments.backup_path,
                    {[&](const BackupReport& report) { send_backup_report(deployment, store, report); },
                     collect_accounts(arguments.directory), deployment.load_historian().copy_key});
  print_warnings(result.warnings);
  fmt::print("Wrote {}, and verified its {} records.\n", arguments.backup_path.string(), result.record_count);
}

// A relative `store` is relative to whichever copy of its file the historian is started with.
StoreLocation choose_restored_store(const BackupArguments& arguments, const HistorianConfig& config) {
  if (!arguments.store.empty()) {
    return parse_store_location(arguments.store, arguments.directory);
  }
  StoreLocation store = parse_store_location(config.store, arguments.directory);
  if (std::holds_alternative<std::filesystem::path>(store) &&
      std::filesystem::path(config.store).is_relative()) {
    throw InputError(fmt::format(
        "`store` is the relative path '{0}', which depends on where the historian's configuration file is. "
        "Give `--store {0}` if the historian runs from {1}, or else the absolute path, such as `--store "
        "/var/lib/stormmesh-historian/{0}` for the installed service",
        config.store, arguments.directory.string()));
  }
  return store;
}

void restore_accounts(const std::filesystem::path& directory, const std::optional<AccountTable>& table) {
  write_login_marker(directory);
  if (!table) {
    log_line("warning: the backup's accounts are damaged, and were left out");
    return;
  }
  try {
    AccountStore(directory).restore_accounts(*table);
    fmt::print(
        "Merged the backup's accounts. Check `stormmesh account list` for changes since the backup.\n");
  } catch (const InputError& error) {
    log_line("warning: the backup's accounts were not restored: {}", error.what());
  }
}

void run_restore(const BackupArguments& arguments) {
  const Deployment deployment(arguments.directory);
  const FileDescriptor lock = lock_deployment(arguments.directory);
  const HistorianConfig config = deployment.load_historian(arguments.historian_number - 1);
  ServerSettings settings = config.make_settings(arguments.directory);
  settings.store = choose_restored_store(arguments, config);
  const RestoreResult result = restore_store(
      {settings.store, settings.catalogue, settings.keys, arguments.backup_path, arguments.directory,
       arguments.skips_damaged_records, std::bind_front(restore_accounts, arguments.directory)});
  print_warnings(result.warnings);
  fmt::print("Restored {} records from {}.\n", result.backup_record_count, arguments.backup_path.string());
  if (const auto* path = std::get_if<std::filesystem::path>(&settings.store)) {
    fmt::print("The store is {}.\n", canonical(*path).string());
  }
  if (!result.replaced_path.empty()) {
    fmt::print("Kept {} more from the replaced store, which is now {}.\n", result.newer_record_count,
               result.replaced_path.string());
  }
  fmt::print("Start the historian. It fetches the rest from the gateways and the sites.\n");
}

CLI::App& add_store_command(CLI::App& app, const char* name, const char* description,
                            const std::shared_ptr<BackupArguments>& arguments,
                            void (*run)(const BackupArguments&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("DEPLOYMENT", arguments->directory, "The --out directory of `stormmesh commission`")
      ->required();
  command.add_option("FILE", arguments->backup_path, "The backup: one SQLite file, for either store")
      ->required();
  command.callback([arguments, run] { run(*arguments); });
  return command;
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  add_store_command(app, "backup", "Save and verify a deployment's history, while its historian runs",
                    arguments, run_backup);
  CLI::App& restore =
      add_store_command(app, "restore", "Restore a deployment's history, while its historian is stopped",
                        arguments, run_restore);
  restore.add_flag("--skip-damaged", arguments->skips_damaged_records,
                   "Leave out the backup's damaged records");
  restore.add_option("--historian", arguments->historian_number, "Whose store: 2 for historian_2, and so on")
      ->check(CLI::Range(size_t{1}, kMaxHistorianCount));
  restore.add_option("--store", arguments->store,
                     "The store, written as in field.toml. Required if the deployment's has a relative path");
}

}  // namespace stormmesh
