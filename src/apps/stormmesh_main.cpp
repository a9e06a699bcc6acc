#include <fmt/format.h>

#include <exception>

#include "apps/commands/commands.h"
#include "support/input_error.h"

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
  add_compare_command(app);
  add_report_command(app);
  add_watch_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const InputError& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
  return 0;
}
