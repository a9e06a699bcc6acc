#include "model/plant/swmm/swmm_session.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <fstream>

#include "platform/support/input_error.h"

#ifdef STORMMESH_SANITIZE
#include <sanitizer/lsan_interface.h>
#endif

namespace stormmesh::swmm {
namespace {

// SWMM computes in feet, and converts volumes with this rounded factor.
constexpr double kCubicMetresPerCubicFoot = 0.02832;
constexpr int kMaxReportedErrorCount = 5;

// TFile in objects.h.
struct InterfaceFile {
  char name[260];
  char mode;
  char state;
  std::FILE* stream;
};

std::atomic<bool> is_session_open{false};

void* open_library() {
  const char* path = std::getenv(kLibraryVariable);
  if (path == nullptr || *path == '\0') {
    throw InputError(
        fmt::format("--plant swmm needs {} to name libswmm5.so (EPA SWMM 5.2)", kLibraryVariable));
  }
  // The library is never unloaded, because its OpenMP threads outlive a simulation.
  void* handle = dlopen(path, RTLD_NOW | RTLD_LOCAL | RTLD_NODELETE);
  if (handle == nullptr) {
    throw InputError(fmt::format("{}: {}", kLibraryVariable, dlerror()));
  }
  return handle;
}

template <typename Symbol>
Symbol* load_symbol(void* handle, const char* name) {
  void* address = dlsym(handle, name);
  if (address == nullptr) {
    throw InputError(
        fmt::format("{}: the library does not export {}; EPA SWMM 5.2 is required", kLibraryVariable, name));
  }
  return reinterpret_cast<Symbol*>(address);
}

// The API returns only a general code for bad input. The report names each error and quotes its line.
std::string read_report_errors(const std::filesystem::path& report_file) {
  std::ifstream report(report_file);
  std::string errors;
  int error_count = 0;
  bool is_after_error = false;
  for (std::string line; std::getline(report, line);) {
    const bool is_error = line.find("ERROR") != std::string::npos;
    if (is_error && ++error_count > kMaxReportedErrorCount) {
      break;
    }
    if ((is_error || is_after_error) && line.find_first_not_of(" \r") != std::string::npos) {
      errors += '\n' + line;
    }
    is_after_error = is_error;
  }
  return errors;
}

}  // namespace

struct Session::Library {
  std::unique_ptr<void, int (*)(void*)> handle{open_library(), dlclose};

  template <typename Symbol>
  Symbol* load(const char* name) {
    return load_symbol<Symbol>(handle.get(), name);
  }

  using OpenFunction = int(const char*, const char*, const char*);
  OpenFunction* open = load<OpenFunction>("swmm_open");
  int (*start)(int) = load<int(int)>("swmm_start");
  int (*step)(double*) = load<int(double*)>("swmm_step");
  int (*end)() = load<int()>("swmm_end");
  int (*close)() = load<int()>("swmm_close");
  int (*get_error)(char*, int) = load<int(char*, int)>("swmm_getError");
  int (*get_index)(int, const char*) = load<int(int, const char*)>("swmm_getIndex");
  double (*get_value)(int, int) = load<double(int, int)>("swmm_getValue");
  void (*set_value)(int, int, double) = load<void(int, int, double)>("swmm_setValue");
  // swmm5.h has no conduit volume, and no continuity error before the run has ended. These two
  // functions of massbal.c compute the metrics of SWMM's own report. The second also distorts the report's
  // continuity errors by node, which nothing reads.
  double (*get_storage_ft3)(char) = load<double(char)>("massbal_getStorage");
  double (*get_flow_error_percent)() = load<double()>("massbal_getFlowError");
  // A node's lateral inflow in the API is the net of inflows, withdrawals and transfers through street
  // inlets.
  const StepFlows* step_flows_cfs = load<StepFlows>("StepFlowTotals");
  const int64_t* unconverged_step_count = load<int64_t>("NonConvergeCount");
  // Setting the step through the API would turn VARIABLE_STEP off.
  double* max_step_s = load<double>("RouteStep");
  double* min_step_s = load<double>("MinRouteStep");
  const InterfaceFile* rdii_file = load<InterfaceFile>("Frdii");
};

Session::Session(const std::filesystem::path& input_file, const std::filesystem::path& original_file)
    : library_(std::make_unique<Library>()) {
  if (is_session_open.exchange(true)) {
    throw std::runtime_error("EPA SWMM holds one model for each process, and another is open");
  }
  const std::filesystem::path report_file = std::filesystem::path(input_file).replace_extension("rpt");
  const std::filesystem::path output_file = std::filesystem::path(input_file).replace_extension("out");
#ifdef STORMMESH_SANITIZE
  const __lsan::ScopedDisabler disabler;  // SWMM 5.2.4 never frees a few arrays of project_readInput().
#endif
  if (library_->open(input_file.c_str(), report_file.c_str(), output_file.c_str()) != 0 ||
      library_->start(/*saveResults=*/0) != 0) {
    const std::string summary = describe_error();
    close();  // Flushes the report.
    const std::string details = read_report_errors(report_file);
    throw InputError(fmt::format("{}: EPA SWMM rejects the model:{}", original_file.string(),
                                 details.empty() ? summary : details));
  }
}

Session::~Session() { close(); }

void Session::close() {
  library_->end();
  library_->close();
  is_session_open = false;
}

std::string Session::describe_error() const {
  std::array<char, 256> message{};
  library_->get_error(message.data(), message.size() - 1);  // SWMM adds a terminator beyond the length.
  return message.data();
}

double Session::take_step() {
  double elapsed_days = 0;
  if (library_->step(&elapsed_days) != 0) {
    throw std::runtime_error(fmt::format("EPA SWMM failed:{}", describe_error()));
  }
  return elapsed_days;
}

int64_t Session::get_unconverged_step_count() const { return *library_->unconverged_step_count; }

void Session::set_max_step_s(double step_s) {
  *library_->max_step_s = step_s;
  *library_->min_step_s = std::min(*library_->min_step_s, step_s);
}

void Session::stop_rdii() {
  if (std::FILE* stream = library_->rdii_file->stream;
      stream != nullptr && std::fseek(stream, 0, SEEK_END) != 0) {
    throw std::runtime_error("EPA SWMM's RDII file: seek failed");
  }
}

int Session::find_index(ObjectType type, const std::string& name) const {
  const int index = library_->get_index(static_cast<int>(type), name.c_str());
  if (index < 0) {
    throw std::runtime_error(fmt::format("EPA SWMM's model has no object named '{}'", name));
  }
  return index;
}

double Session::get_value(Property property, int index) const {
  return library_->get_value(static_cast<int>(property), index);
}

void Session::set_value(Property property, int index, double value) {
  library_->set_value(static_cast<int>(property), index, value);
}

const StepFlows& Session::get_step_flows_cfs() const { return *library_->step_flows_cfs; }

double Session::compute_storage_m3() const {
  return library_->get_storage_ft3(/*isFinalStorage=*/0) * kCubicMetresPerCubicFoot;
}

double Session::compute_continuity_error() const { return library_->get_flow_error_percent() / 100; }

}  // namespace stormmesh::swmm
