#include "simulator/simulator.h"

#include "simulator/simulation.h"
#include "support/progress_bar.h"

namespace stormmesh {

RunSummary simulate(const City& city, const RunOptions& options) {
  Simulation simulation(city, options);
  ProgressBar progress(convert_to_ms(city.model.options.duration_s), options.shows_progress);
  while (!simulation.is_finished()) {
    simulation.step();
    progress.update(simulation.get_plant().get_time_ms());
  }
  return simulation.finish();
}

}  // namespace stormmesh
