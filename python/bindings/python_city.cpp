// `_core.City`: a loaded scenario, and what the siting search asks of it. _core.pyi documents the members.
#include "python_city.h"

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "analysis/harm/baseline_runs.h"
#include "analysis/siting/gate_candidates.h"
#include "analysis/siting/time_window.h"
#include "model/city/input_limits.h"
#include "model/city/sites_file.h"
#include "model/plant/storm_periods.h"
#include "operations/page/node_layout.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

namespace py = pybind11;

py::list list_names(const auto& assets) {
  py::list names;
  for (const auto& asset : assets) {
    names.append(asset.name);
  }
  return names;
}

py::list list_rain(const PythonCity& self) {
  py::list rows;
  for (const RainInterval& interval : make_rain_record(self.city.model).value_or(RainRecord()).intervals) {
    rows.append(py::make_tuple(interval.start_ms / 1e3, interval.end_ms / 1e3, interval.intensity_mm_per_h));
  }
  return rows;
}

py::list list_storms(const PythonCity& self) {
  py::list rows;
  for (const RainInterval& storm : split_storms(make_rain_record(self.city.model).value_or(RainRecord()))) {
    rows.append(py::make_tuple(storm.start_ms / 1e3, storm.end_ms / 1e3,
                               storm.compute_depth_mm(storm.start_ms, storm.end_ms)));
  }
  return rows;
}

double find_rain_end_s(const PythonCity& self) {
  double end_s = 0;
  for (const RainGauge& gauge : self.city.model.gauges) {
    end_s = gauge.intensities.empty() ? end_s : std::max(end_s, gauge.intensities.back().x);
  }
  return std::min(end_s, kMaxDurationHours * 3600);
}

py::list list_gate_candidates(const PythonCity& self, const std::vector<double>& depths_m, size_t max_count) {
  const Model& model = self.city.model;
  if (depths_m.size() != model.nodes.size()) {
    throw py::value_error("depths_m must have one value for each node");
  }
  py::list rows;
  for (const GateCandidate& candidate : rank_gate_candidates(self.city, depths_m, max_count)) {
    rows.append(py::make_tuple(model.links[candidate.link].name, model.nodes[candidate.node].name,
                               candidate.free_volume_m3));
  }
  return rows;
}

py::tuple lay_out_network(const PythonCity& self) {
  py::list positions;
  for (const MapPoint& position : lay_out_nodes(self.city).positions) {
    positions.append(py::make_tuple(position.x, position.y));
  }
  py::list ends;
  for (const Link& link : self.city.model.links) {
    ends.append(py::make_tuple(link.from_node, link.to_node));
  }
  return py::make_tuple(positions, ends);
}

}  // namespace

std::vector<std::string> list_actuator_names(const City& city) {
  std::vector<std::string> names;
  for (const Site& site : city.sites) {
    for (const DrivenLink& actuator : site.actuators) {
      names.push_back(city.model.links[actuator.link].name);
    }
  }
  return names;
}

void bind_city(py::module_& module) {
  using namespace py::literals;
  const auto load = [](const std::filesystem::path& path, std::optional<uint64_t> seed,
                       std::optional<double> duration_h, std::vector<std::string> treatment,
                       std::optional<std::string> sites_csv) {
    return PythonCity{load_city(path, {seed, duration_h, std::move(treatment), std::move(sites_csv)})};
  };
  py::class_<PythonCity, std::shared_ptr<PythonCity>>(module, "City")
      .def(py::init(load), "path"_a, "seed"_a, "duration_h"_a, "treatment"_a, "sites_csv"_a = py::none())
      .def_property_readonly("sites", [](const PythonCity& self) { return list_names(self.city.sites); })
      .def_property_readonly("actuators",
                             [](const PythonCity& self) { return list_actuator_names(self.city); })
      .def_property_readonly("nodes",
                             [](const PythonCity& self) { return list_names(self.city.model.nodes); })
      .def_property_readonly("links",
                             [](const PythonCity& self) { return list_names(self.city.model.links); })
      .def_property_readonly("start_unix_s",
                             [](const PythonCity& self) { return compute_utc_start_s(self.city); })
      .def_property_readonly("duration_s",
                             [](const PythonCity& self) { return self.city.model.options.duration_s; })
      .def("list_input_paths", [](const PythonCity& self) { return list_input_paths(self.city.scenario); })
      .def("compute_input_checksum",
           [](const PythonCity& self) {
             return uint64_t{compute_forcing_checksum(self.city.model)} << 32 |
                    compute_input_checksum(self.city.scenario);
           })
      .def("format_sites_csv", [](const PythonCity& self) { return format_sites_csv(self.city); })
      .def("require_treatment", [](const PythonCity& self) { require_treatment(self.city); })
      .def("list_rain", list_rain)
      .def("list_storms", list_storms)
      .def("find_rain_end_s", find_rain_end_s)
      .def("rank_gate_candidates", list_gate_candidates, "depths_m"_a, "max_count"_a)
      .def("lay_out_network", lay_out_network)
      .def(
          "commission",
          [](PythonCity& self, size_t thread_count) {
            self.commissioning =
                std::make_shared<Commissioning>(commission_city(self.city, SiteMode::kMesh, thread_count));
          },
          "thread_count"_a = 1, py::call_guard<py::gil_scoped_release>())
      .def(
          "cut_time_window",
          [](const PythonCity& self, int64_t start_s, int64_t duration_s, double warmup_h) {
            return PythonCity{cut_time_window(self.city, start_s, duration_s, warmup_h), self.commissioning};
          },
          "start_s"_a, "duration_s"_a, "warmup_h"_a)
      .def(
          "extend_without_rain",
          [](const PythonCity& self, double extra_s) {
            return PythonCity{extend_without_rain(self.city, extra_s), self.commissioning};
          },
          "extra_s"_a);
}

}  // namespace stormmesh
