#include "apps/commands/commands.h"
#include "apps/program_main.h"

int main(int argc, char** argv) {
  using namespace stormmesh;
  CLI::App app("Decentralised real-time control of combined sewers", "stormmesh");
  app.set_version_flag("--version", STORMMESH_VERSION);
  app.require_subcommand(1);
  add_check_command(app);
  add_generate_command(app);
  add_run_command(app);
  add_cluster_command(app);
  add_order_commands(app);
  add_audit_command(app);
  add_harm_command(app);
  add_compare_command(app);
  add_study_command(app);
  add_report_command(app);
  add_replay_command(app);
  add_export_command(app);
  add_watch_command(app);
  add_account_commands(app);
  add_scada_command(app);
  add_deployment_commands(app);
  add_backup_commands(app);
  add_rehearse_command(app);
  return run_program(app, argc, argv);
}
