#include "analysis/report/run_city.h"

#include "platform/support/input_error.h"

namespace stormmesh {

City load_run_city(const RunDescription& run) {
  const auto require_unchanged = [&](uint32_t checksum, std::optional<uint32_t> expected_checksum) {
    if (checksum != expected_checksum.value_or(checksum)) {
      throw InputError(fmt::format("{}: this file, or one that it names, has changed or gone since the run",
                                   run.scenario_path.string()));
    }
  };
  require_unchanged(compute_input_checksum(read_scenario(run.scenario_path)), run.input_checksum);
  City city = load_city(run.scenario_path, run.overrides);
  // The checksum of earlier releases does not cover the files that only SWMM reads.
  if (run.forcing_checksum != compute_points_checksum(city.model)) {
    require_unchanged(compute_forcing_checksum(city.model), run.forcing_checksum);
  }
  return city;
}

PageJson describe_run_heading(const RunDescription& run) {
  return {{"scenario", (run.scenario_path.parent_path().filename() / run.scenario_path.filename()).string()},
          {"policy", run.policy},
          {"plant", run.plant},
          {"seed", std::to_string(run.overrides.seed.value())},
          {"start_unix_s", run.start_unix_s},
          {"duration_s", run.overrides.duration_h.value() * 3600}};
}

}  // namespace stormmesh
