#include <sys/prctl.h>

#include <csignal>

#include "analysis/harm/matching_runs.h"
#include "analysis/harm/verdict.h"
#include "platform/support/input_error.h"
#include "python_city.h"

PYBIND11_MODULE(_core, module) {
  pybind11::register_exception<stormmesh::InputError>(module, "InputError", PyExc_ValueError);
  module.attr("VERSION") = STORMMESH_VERSION;
  module.def("exit_with_parent", [] { prctl(PR_SET_PDEATHSIG, SIGKILL); });
  module.def("judge_harm", [](const std::string& summaries_json) {
    const nlohmann::json summaries = nlohmann::json::parse(summaries_json);
    return nlohmann::ordered_json(
               stormmesh::judge_harm({summaries.at(0), summaries.at(1), summaries.at(2), summaries.at(3)}))
        .dump();
  });
  module.def("require_matching_run", [](const std::string& name, const std::string& summaries_json,
                                        const std::string& policy, double extra_s) {
    const nlohmann::json summaries = nlohmann::json::parse(summaries_json);
    stormmesh::require_matching_run(name, summaries.at(0), summaries.at(1), policy, extra_s);
  });
  module.attr("EXTRA_DRAIN_H") = stormmesh::kExtraDrainHours;
  stormmesh::bind_city(module);
  stormmesh::bind_simulation(module);
  stormmesh::bind_study(module);
}
