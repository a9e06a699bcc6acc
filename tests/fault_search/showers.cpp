#include "fault_search/showers.h"

#include <fmt/format.h>

#include <algorithm>

#include "fault_search/fault_scenario.h"
#include "platform/support/random.h"
#include "simulation/audit/evidence_rows.h"

namespace stormmesh::test {
namespace {

constexpr auto kDurationMinutes = static_cast<uint32_t>(60 * kFaultRunDurationH);
constexpr uint32_t kFinalRainMinutes = 40;
constexpr double kFinalRainMmPerH = 6;
// The last fault ends 20 minutes before the run, which leaves 5 for a wake. A site at rest has a row in the
// rest.
constexpr int64_t kAwakeMs = 15 * 60'000;

}  // namespace

CityTexts replace_storm_by_showers(CityTexts texts, uint64_t seed) {
  Random random(derive_seed(seed, 1));
  // With the shortest delay a run has the most rests.
  texts.scenario_toml.insert(0, random.draw_bool(0.7) ? "control.rest_delay_s = 600\n" : "");
  texts.rain_csv.erase(texts.rain_csv.find('\n') + 1);
  std::vector<double> rates_mm_per_h(std::ranges::count(texts.rain_csv, ','));
  uint32_t next_minute = 0;
  // The rain up to `minute` stays as it was.
  const auto set_rain = [&](uint32_t minute, double mm_per_h, double wet_fraction) {
    for (; next_minute < minute; ++next_minute) {
      texts.rain_csv += fmt::format("{},{:.1f}\n", next_minute, fmt::join(rates_mm_per_h, ","));
    }
    std::ranges::generate(rates_mm_per_h, [&] { return random.draw_bool(wet_fraction) ? mm_per_h : 0; });
  };
  // A shower may come just as the mesh begins to rest. Most are light, since a heavy one takes hours to
  // drain.
  for (uint32_t minute = 10 + random.draw_index(40); minute + 10 < kDurationMinutes - kFinalRainMinutes;
       minute += 12 + random.draw_index(50)) {
    set_rain(minute, random.draw_bool(0.15) ? random.draw_between(20, 95) : random.draw_between(1, 8),
             random.draw_between(0.2, 1.2));
    minute += 1 + random.draw_index(9);
    set_rain(minute, 0, 0);
  }
  set_rain(kDurationMinutes - kFinalRainMinutes, kFinalRainMmPerH, 1);
  set_rain(kDurationMinutes, 0, 0);
  set_rain(kDurationMinutes + 1, 0, 0);
  return texts;
}

std::vector<std::string> list_sites_left_at_rest(const City& city, const std::filesystem::path& directory) {
  std::vector<std::string> names;
  for (const HandoverRow& row : read_evidence<HandoverRow>(directory)) {
    if (row.permit == PermitState::kResting && row.time_ms > int64_t{60'000} * kDurationMinutes - kAwakeMs) {
      names.push_back(city.sites[row.site].name);
    }
  }
  return names;
}

}  // namespace stormmesh::test
