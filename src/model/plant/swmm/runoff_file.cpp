#include "model/plant/swmm/runoff_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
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

}  // namespace

void copy_runoff_until(const std::filesystem::path& source_path, const std::filesystem::path& target_path,
                       double end_s, double duration_s) {
  std::ifstream source(source_path, std::ios::binary);
  Header header{};
  source.read(reinterpret_cast<char*>(&header), sizeof header);
  const uint64_t value_count = header.subcatchment_count * (kSubcatchmentValueCount + header.pollutant_count);
  if (!source || value_count > file_size(source_path) / sizeof(float)) {
    throw InputError(fmt::format("{}: not a runoff interface file", source_path.string()));
  }
  std::vector<float> step(1 + value_count);
  char* const bytes = reinterpret_cast<char*>(step.data());
  const auto byte_count = static_cast<std::streamsize>(step.size() * sizeof(float));
  std::ofstream target(target_path, std::ios::binary);
  target.seekp(sizeof header);
  header.step_count = 0;
  double time_s = 0;
  const auto write_step = [&] {
    target.write(bytes, byte_count);
    ++header.step_count;
    time_s += step[0];
  };
  while (time_s < end_s && source.read(bytes, byte_count)) {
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
