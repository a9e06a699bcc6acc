// What a Dask worker runs for `stormmesh study --scheduler`. _core.pyi documents the functions.
#include "analysis/study/source_checksum.h"
#include "analysis/study/study_directory.h"
#include "platform/support/temporary_directory.h"
#include "python_city.h"

namespace stormmesh {
namespace {

namespace py = pybind11;

std::vector<std::byte> copy_bytes(const std::string& text) {
  const std::span<const std::byte> bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

py::tuple run_worker_segment(const PythonCity& city, const std::string& segment_json,
                             const std::string& hydrology_state, const std::string& water_state) {
  const SegmentOutputs outputs = [&] {
    const py::gil_scoped_release released_gil;
    const TemporaryDirectory directory;
    return run_segment(city.city, city.commissioning, nlohmann::json::parse(segment_json),
                       {copy_bytes(hydrology_state), copy_bytes(water_state)}, directory.get_path());
  }();
  return py::make_tuple(
      nlohmann::json(outputs.result).dump(),
      py::bytes(reinterpret_cast<const char*>(outputs.water_state.data()), outputs.water_state.size()));
}

}  // namespace

void bind_study(py::module_& module) {
  module.def("describe_study_inputs",
             [](const PythonCity& city) { return describe_study_inputs(city.city).dump(); });
  module.def("get_source_checksum", get_source_checksum);
  module.def("resolve_record_weather", [](PythonCity& city) { resolve_record_weather(city.city); });
  module.def("run_segment", run_worker_segment);
}

}  // namespace stormmesh
