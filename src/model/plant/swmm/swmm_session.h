// One running simulation inside EPA SWMM's shared library, which is loaded at run time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

namespace stormmesh::swmm {

inline constexpr const char* kLibraryVariable = "STORMMESH_SWMM_LIBRARY";

// The values are those of swmm5.h in SWMM 5.2.
enum class ObjectType : int { kNode = 2, kLink = 3 };
enum class Property : int {
  kRoutingStep = 3,
  kGaugeRainfall = 100,
  kNodeDepth = 303,
  kNodeVolume = 305,
  kNodeLateralInflow = 306,
  kNodeOverflow = 308,
  kLinkSetting = 407,
  kLinkFlow = 410,
  kLinkDepth = 411,
  kLinkVelocity = 412,
};

// The system's flows in the last routing step, in ft3/s: the leading fields of TRoutingTotals in objects.h.
struct StepFlows {
  double dry_weather;
  double wet_weather;
  double groundwater;
  double rdii;
  double external;  // Includes backflow from outfalls.
  double flooding;
  double outflow;  // Outfalls, and negative external inflows.
  double evaporation;
  double seepage;
};

// SWMM keeps its model in global variables, so a process has at most one session at a time.
class Session {
 public:
  // Opens and starts `input_file`; SWMM's report and output files go beside it. Throws InputError
  // if the library is missing or SWMM rejects the file, which the message calls `original_file`.
  Session(const std::filesystem::path& input_file, const std::filesystem::path& original_file);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // Takes one routing step and returns the elapsed time in days, or 0 after the model's last step.
  double take_step();
  // The dynamic wave steps that ended at MAX_TRIALS with a node's head outside HEAD_TOLERANCE.
  int64_t get_unconverged_step_count() const;
  // Replaces ROUTING_STEP, lowers MINIMUM_STEP to at most `step_s`, and keeps VARIABLE_STEP.
  void set_max_step_s(double step_s);

  // Skips the rest of the RDII file, which SWMM computes for the whole run before its first step.
  void stop_rdii();

  // Throws std::runtime_error if the model has no such object.
  int find_index(ObjectType type, const std::string& name) const;
  // In the model's own units.
  double get_value(Property property, int index = 0) const;
  void set_value(Property property, int index, double value);

  const StepFlows& get_step_flows_cfs() const;
  // The water in nodes and conduits.
  double compute_storage_m3() const;
  // The flow routing continuity error that SWMM's report would print now, as a fraction.
  double compute_continuity_error() const;

 private:
  struct Library;

  std::string describe_error() const;
  void close();

  std::unique_ptr<Library> library_;
};

}  // namespace stormmesh::swmm
