#include "services/historian/backup/backup.h"

#include <fmt/format.h>

#include <memory>

#include "apps/commands/commands.h"
#include "model/plant/warnings.h"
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

void run_backup(const BackupArguments& arguments) {
  const BackupResult result =
      back_up_store(load_checked_store_location(Deployment(arguments.directory)), arguments.backup_path);
  print_warnings(result.warnings);
  fmt::print("Wrote {}, and verified its {} records.\n", arguments.backup_path.string(), result.record_count);
}

void run_restore(const BackupArguments& arguments) {
  const Deployment deployment(arguments.directory);
  const FileDescriptor lock = lock_deployment(arguments.directory);
  ServerSettings settings =
      deployment.load_historian(arguments.historian_number - 1).make_settings(arguments.directory);
  if (!arguments.store.empty()) {
    settings.store = parse_store_location(arguments.store, arguments.directory);
  }
  const RestoreResult result =
      restore_store({settings.store, settings.catalogue, settings.keys, arguments.backup_path,
                     arguments.directory, arguments.skips_damaged_records});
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
                     "Another store than the deployment's, written as in field.toml");
}

}  // namespace stormmesh
