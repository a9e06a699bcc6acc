#include "model/plant/swmm/runoff_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string_view>
#include <utility>
#include <vector>

#include "platform/support/input_error.h"

namespace stormmesh::swmm {
namespace {

// Each step is its length in seconds, and for each subcatchment this many floats and one for each pollutant.
constexpr uint64_t kSubcatchmentValueCount = 8;

struct Header {
  char stamp[12];
  uint32_t subcatchment_count;
  uint32_t pollutant_count;
  uint32_t flow_units;
  uint32_t step_count;
};

constexpr std::string_view kStamp = "SWMM5-RUNOFF";
constexpr size_t kRainfallIndex = 0;  // Among a subcatchment's values.
constexpr size_t kRunoffIndex = 4;

// Returns a buffer for one step, which is empty if the file is no runoff file.
std::vector<float> read_header(std::ifstream& file, const std::filesystem::path& path, Header& header) {
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  const uint64_t value_count = header.subcatchment_count * (kSubcatchmentValueCount + header.pollutant_count);
  const bool is_valid = file && std::string_view(header.stamp, sizeof header.stamp) == kStamp &&
                        value_count <= file_size(path) / sizeof(float);
  return std::vector<float>(is_valid ? 1 + value_count : 0);
}

bool read_step(std::ifstream& file, std::vector<float>& step) {
  return file.read(reinterpret_cast<char*>(step.data()), std::ssize(step) * sizeof(float)).good();
}

}  // namespace

std::optional<std::vector<RainInterval>> read_wet_runoff_steps(const std::filesystem::path& path,
                                                               double duration_s) {
  std::ifstream file(path, std::ios::binary);
  Header header{};
  std::vector<float> step = read_header(file, path, header);
  if (step.empty()) {
    return std::nullopt;
  }
  std::vector<RainInterval> intervals;
  double previous_runoff = 0;
  for (double time_s = 0; time_s < duration_s && read_step(file, step) && step[0] >= 0; time_s += step[0]) {
    bool has_rain = false;
    double runoff = 0;
    for (size_t first = 1; first < step.size(); first += kSubcatchmentValueCount + header.pollutant_count) {
      has_rain = has_rain || step[first + kRainfallIndex] > 0;
      runoff += step[first + kRunoffIndex];
    }
    if (runoff > std::exchange(previous_runoff, runoff) || has_rain) {
      intervals.push_back(make_wet_interval(time_s, time_s + step[0], duration_s));
    }
  }
  return intervals;
}

void copy_runoff_until(const std::filesystem::path& source_path, const std::filesystem::path& target_path,
                       double end_s, double duration_s) {
  std::ifstream source(source_path, std::ios::binary);
  Header header{};
  std::vector<float> step = read_header(source, source_path, header);
  if (step.empty()) {
    throw InputError(fmt::format("{}: not a runoff interface file", source_path.string()));
  }
  std::ofstream target(target_path, std::ios::binary);
  target.seekp(sizeof header);
  header.step_count = 0;
  double time_s = 0;
  const auto write_step = [&] {
    target.write(reinterpret_cast<const char*>(step.data()), std::ssize(step) * sizeof(float));
    ++header.step_count;
    time_s += step[0];
  };
  while (time_s < end_s && read_step(source, step)) {
    write_step();
  }
  // SWMM interpolates within a step, so a short one ends the flow.
  std::ranges::fill(step, 0);
  for (const double step_s : {1.0, 2 * duration_s}) {
    step[0] = static_cast<float>(step_s);
    write_step();
  }
  if (!target.seekp(0).write(reinterpret_cast<const char*>(&header), sizeof header).flush()) {
    throw std::runtime_error(fmt::format("{}: write failed", target_path.string()));
  }
}

}  // namespace stormmesh::swmm
