// What a Dask worker runs for `stormmesh study --scheduler`. _core.pyi documents the functions.
#include "analysis/study/study_directory.h"
#include "platform/support/temporary_directory.h"
#include "python_city.h"

namespace stormmesh {

void bind_study(pybind11::module_& module) {
  module.def("describe_study_inputs",
             [](const PythonCity& city) { return describe_study_inputs(city.city).dump(); });
  module.def(
      "run_segment",
      [](const PythonCity& city, const std::string& segment_json, const std::string& hydrology_state) {
        const std::span<const std::byte> state = std::as_bytes(std::span(hydrology_state));
        const TemporaryDirectory directory;
        return nlohmann::json(run_segment(city.city, city.commissioning, nlohmann::json::parse(segment_json),
                                          {state.begin(), state.end()}, directory.get_path()))
            .dump();
      },
      pybind11::call_guard<pybind11::gil_scoped_release>());
}

}  // namespace stormmesh
