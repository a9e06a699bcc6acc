#include <memory>

#include "apps/commands/commands.h"
#include "apps/commands/run_source.h"
#include "operations/deployment/deployment.h"
#include "operations/scada/scada_bridge.h"

namespace stormmesh {
namespace {

struct ScadaArguments {
  std::filesystem::path directory;
  std::filesystem::path config_path;
};

void run_scada(const ScadaArguments& arguments) {
  const scada::ScadaConfig config = scada::load_scada_config(arguments.config_path);
  scada::NodeStateReader reader = Deployment::is_deployment(arguments.directory)
                                      ? scada::NodeStateReader(arguments.directory)
                                      : scada::NodeStateReader(open_run_source(arguments.directory));
  scada::run_bridge(config, reader);
}

}  // namespace

void add_scada_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("scada", "Publish a deployment or a cluster over MQTT, as Sparkplug B");
  const auto arguments = std::make_shared<ScadaArguments>();
  command.add_option("DIR", arguments->directory, "As for `stormmesh watch`")->required();
  command.add_option("--config", arguments->config_path, "The brokers, ids and certificates")->required();
  command.callback([arguments] { run_scada(*arguments); });
}

}  // namespace stormmesh
