#include "analysis/report/spill_description.h"

#include <algorithm>

#include "core/protocol/spill_counter.h"

namespace stormmesh {
namespace {

constexpr size_t kMaxListedSpillCount = 500;

PageJson describe_logged_spills(const OutfallSpills& outfall) {
  int64_t volume_ml = 0;
  int64_t duration_ms = 0;
  int count_12_24 = 0;
  int dry_weather_count = 0;
  bool is_weather_known = true;
  int64_t suspect_ml = 0;
  for (const UnknownInterval& interval : outfall.unknown_intervals) {
    suspect_ml += interval.suspect_ml;
  }
  for (const Spill& spill : outfall.spills) {
    volume_ml += spill.volume_ml;
    duration_ms += spill.get_duration_ms();
    count_12_24 += spill.count_12_24;
    dry_weather_count += spill.is_dry_weather.value_or(false) ? 1 : 0;
    is_weather_known &= spill.is_dry_weather.has_value();
  }
  const auto is_provisional = [&](const auto& row) { return row.end_ms >= outfall.provisional_from_ms; };
  return {{"name", outfall.name},
          {"is_provisional", std::ranges::any_of(outfall.spills, is_provisional) ||
                                 std::ranges::any_of(outfall.unknown_intervals, is_provisional)},
          {"volume_ml", volume_ml},
          {"suspect_ml", suspect_ml},
          {"has_every_volume", std::ranges::all_of(outfall.spills, &Spill::has_volume)},
          {"duration_s", duration_ms / 1000},
          {"count_12_24", count_12_24},
          {"dry_weather_count", is_weather_known ? PageJson(dry_weather_count) : PageJson()},
          {"coverage_fraction", outfall.coverage_fraction},
          {"is_complete", !outfall.unknown_from_ms && outfall.unknown_intervals.empty()}};
}

PageJson describe_largest_spills(std::span<const OutfallSpills> outfalls) {
  using Entry = std::pair<size_t, const Spill*>;
  std::vector<Entry> entries;
  for (size_t index = 0; index < outfalls.size(); ++index) {
    for (const Spill& spill : outfalls[index].spills) {
      entries.emplace_back(index, &spill);
    }
  }
  std::ranges::stable_sort(entries, std::greater(),
                           [](const Entry& entry) { return entry.second->volume_ml; });
  const std::span largest = std::span(entries).first(std::min(entries.size(), kMaxListedSpillCount));
  std::ranges::stable_sort(largest, {}, [](const Entry& entry) { return entry.second->start_ms; });
  const auto describe_entry = [](const Entry& entry) -> PageJson {
    const Spill& spill = *entry.second;
    return {{"outfall", entry.first},
            {"start_s", spill.start_ms / 1000},
            {"end_s", spill.end_ms / 1000},
            {"duration_s", spill.get_duration_ms() / 1000},
            {"volume_ml", spill.has_volume ? PageJson(spill.volume_ml) : PageJson()},
            {"is_dry_weather", spill.is_dry_weather ? PageJson(*spill.is_dry_weather) : PageJson()}};
  };
  return {{"spills", describe_each(largest, describe_entry)}, {"spill_count", entries.size()}};
}

}  // namespace

PageJson describe_spills(std::span<const OutfallSpills> outfalls) {
  PageJson data = describe_largest_spills(outfalls);
  data["min_counted_flow_lps"] = kMinCountedFlowLps;
  data["logged_spills"] = describe_each(outfalls, describe_logged_spills);
  return data;
}

}  // namespace stormmesh
