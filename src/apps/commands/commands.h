#pragma once

#include <CLI/CLI.hpp>

// Each function adds subcommands to `app`. Their callbacks throw InputError for status 2, and
// CLI::RuntimeError(1) after reporting a broken promise.
namespace stormmesh {
void add_cluster_command(CLI::App& app);
void add_deployment_commands(CLI::App& app);
void add_backup_commands(CLI::App& app);
void add_rehearse_command(CLI::App& app);
void add_order_commands(CLI::App& app);
void add_account_commands(CLI::App& app);

void add_check_command(CLI::App& app);
void add_generate_command(CLI::App& app);
void add_run_command(CLI::App& app);
void add_audit_command(CLI::App& app);
void add_harm_command(CLI::App& app);
void add_compare_command(CLI::App& app);
void add_study_command(CLI::App& app);
void add_report_command(CLI::App& app);
void add_replay_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_watch_command(CLI::App& app);
void add_scada_command(CLI::App& app);

}  // namespace stormmesh
