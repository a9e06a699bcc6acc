#include "apps/field_options.h"
#include "apps/program_main.h"
#include "services/controller/plc_acceptance.h"
#include "services/controller/site_service.h"
#include "services/controller/system_devices.h"

int main(int argc, char** argv) {
  using namespace stormmesh;
  CLI::App app("The controller of one site", "stormmesh-controller");
  app.set_version_flag("--version", get_software_version());
  SiteServiceOptions options;
  bool is_check = false;
  bool is_plc_test = false;
  app.add_option("--config", options.config_path, "The site's file from `stormmesh commission`")->required();
  app.add_flag("--check", is_check, "Validate the file, print one reading of the PLC and exit");
  app.add_flag("--test-plc", is_plc_test,
               "Move the actuators to prove the PLC's protections, with a technician at the site, and exit")
      ->excludes("--check");
  app.add_option("--lease-trace", options.lease_trace_path,
                 "For developers: append every change of the leases to a file");
  app.add_option("--last-epoch", options.last_epoch,
                 "For a new disk at a site with no control block and no path to the historian: the highest "
                 "epoch in the site's records, or 0");
  add_field_options(app, options.devices);
  app.callback([&] {
    if (is_check) {
      fmt::print("{}", check_site(options.config_path));
    } else {
      ProcessControl process(argv);
      is_plc_test ? test_plc(options.config_path) : run_site_service(options, process);
    }
  });
  return run_program(app, argc, argv);
}
