#include "model/plant/wet_record.h"

#include <utility>

#include "model/plant/swmm/rdii_file.h"
#include "model/plant/swmm/runoff_file.h"

namespace stormmesh {

std::optional<RainRecord> make_wet_record(const Model& model) {
  std::optional<RainRecord> rain = make_rain_record(model);
  if (model.unread_forcing_paths.empty()) {
    return rain;
  }
  std::vector<RainInterval> intervals;
  for (const std::filesystem::path& path : model.unread_forcing_paths) {
    auto steps = swmm::read_wet_runoff_steps(path, model.options.duration_s);
    if (!steps) {
      steps = swmm::read_wet_rdii_steps(path, model.options);
    } else if (model.rdii_inflows.empty()) {
      rain.reset();  // Otherwise unit hydrographs may still take it.
    }
    intervals.insert(intervals.end(), steps->begin(), steps->end());
  }
  if (rain) {
    intervals.insert(intervals.end(), rain->intervals.begin(), rain->intervals.end());
  }
  return unite_intervals(std::move(intervals));
}

}  // namespace stormmesh
