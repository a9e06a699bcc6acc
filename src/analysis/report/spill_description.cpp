#include "analysis/report/spill_description.h"

#include <algorithm>

#include "analysis/report/spill_summary.h"
#include "core/protocol/spill_counter.h"

namespace stormmesh {
namespace {

constexpr size_t kMaxListedSpillCount = 500;

PageJson describe_logged_spills(const OutfallSpills& outfall) {
  const SpillSummary summary = summarise_spills(outfall);
  const bool is_weather_unknown = summary.unknown_weather_count > 0 && summary.dry_weather_count == 0;
  return {{"name", outfall.name},
          {"is_provisional", summary.is_provisional},
          {"volume_ml", summary.volume_ml},
          {"suspect_ml", summary.suspect_ml},
          {"has_every_volume", summary.has_every_volume},
          {"spill_count", summary.spill_count},
          {"duration_s", summary.duration_ms / 1000},
          {"count_12_24", summary.count_12_24},
          {"dry_weather_count", is_weather_unknown ? PageJson() : PageJson(summary.dry_weather_count)},
          {"unknown_weather_count", summary.unknown_weather_count},
          {"coverage_fraction", outfall.coverage_fraction},
          {"is_complete", summary.is_complete}};
}

PageJson describe_largest_spills(std::span<const OutfallSpills> outfalls) {
  using Entry = std::pair<size_t, const Spill*>;
  std::vector<Entry> entries;
  for (size_t index = 0; index < outfalls.size(); ++index) {
    for (const Spill& spill : outfalls[index].spills) {
      entries.emplace_back(index, &spill);
    }
  }
  std::ranges::stable_sort(entries, std::greater(), [](const Entry& entry) {
    return std::pair(entry.second->is_dry_weather == true, entry.second->volume_ml);
  });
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
