#include "model/commissioning/storage_classes.h"

#include <fmt/format.h>

#include "model/commissioning/tuning_reader.h"

#include "model/commissioning/rain_plan.h"

namespace stormmesh {
namespace {

struct StorageTotal {
  size_t site_count = 0;
  double volume_m3 = 0;
};

StorageTotal sum_storage(const StoragePlan& plan, const auto& is_included) {
  StorageTotal total;
  for (const SiteStorage& site : plan.sites) {
    if (is_included(site)) {
      ++total.site_count;
      total.volume_m3 += site.volume_m3;
    }
  }
  return total;
}

StorageTotal sum_class(const StoragePlan& plan, StorageClass storage_class) {
  return sum_storage(plan, [=](const SiteStorage& site) { return site.storage_class == storage_class; });
}

StorageTotal sum_unpermitted(const StoragePlan& plan) {
  return sum_storage(plan, [](const SiteStorage& site) { return site.lacks_permit; });
}

// Without its gauges. `notes` are those of its actuators that are left to the model.
SiteStorage classify_site(const City& city, const Commissioning& commissioning, const SiteConfig& config,
                          std::vector<std::string> notes) {
  SiteStorage storage{city.sites[config.site].name};
  if (config.mode == SiteMode::kLocal) {
    storage.reason = "Its mode is local.";
    return storage;
  }
  const uint32_t harmed_node = commissioning.harmed_nodes[config.site];
  const float design_mm_per_h = read_control_tuning(city.scenario).design_storm_mm_per_h;
  if (config.can_store()) {
    storage.storage_class = config.rain.needs_permit ? StorageClass::kUnderPermit : StorageClass::kAlways;
    storage.volume_m3 = config.reach.volumes_m3.interpolate(config.reach.full_depth_m);
    storage.revoking_mm_per_h = kRainLevelsMmPerH[config.rain.revoking_level];
    notes.insert(
        notes.begin(),
        config.rain.needs_permit
            ? fmt::format(
                  "At its greatest depth it would add flooding at '{}' in a storm of up to {:g} mm/h.",
                  city.model.nodes[harmed_node].name, design_mm_per_h)
        : design_mm_per_h > 0
            ? fmt::format("Stored water adds no flooding in a storm of up to {:g} mm/h.", design_mm_per_h)
            : "design_storm_mm_per_h is 0, so its storage is untried.");
    notes.insert(notes.begin() + 1, fmt::format("It stores {:.0f} m3, to a depth of {:.2f} m.",
                                                storage.volume_m3, config.reach.full_depth_m));
    if (config.mode == SiteMode::kShadow) {
      notes.emplace_back("In shadow mode it only logs what it would do.");
    }
  }
  storage.lacks_permit = !config.can_store() && harmed_node != kNoIndex;
  if (storage.lacks_permit) {
    storage.volume_m3 = commissioning.tried_volumes_m3[config.site];
  }
  storage.reason = fmt::to_string(fmt::join(notes, " "));
  return storage;
}

std::vector<std::string> list_gauge_gains(const StoragePlan& plan, bool uses_rain_permits) {
  std::vector<std::string> gains;
  if (const StorageTotal total = sum_unpermitted(plan); total.site_count > 0) {
    gains.push_back(fmt::format(
        "{} would let {} more sites store up to {:.0f} m3, less what their safe depths exclude",
        uses_rain_permits ? "a rain gauge in each of their networks" : "rain_permits = true, with gauges,",
        total.site_count, total.volume_m3));
  }
  const StorageTotal total = sum_storage(plan, [](const SiteStorage& site) {
    return site.storage_class == StorageClass::kUnderPermit && site.gauges.size() == 1;
  });
  if (total.site_count > 0) {
    gains.push_back(
        fmt::format("a second gauge would let {} sites keep storing {:.0f} m3 when their only one fails",
                    total.site_count, total.volume_m3));
  }
  return gains;
}

}  // namespace

StoragePlan make_storage_plan(const City& city, const Commissioning& commissioning) {
  std::vector<std::vector<std::string>> notes(commissioning.sites.size());
  for (size_t index = 0; const SiteIndex site : commissioning.noted_sites) {
    notes[site].push_back(commissioning.notes[index++]);
  }
  const std::vector<std::vector<SiteIndex>> covering_gauges = list_covering_gauges(city, commissioning);
  StoragePlan plan;
  for (const SiteConfig& config : commissioning.sites) {
    if (config.actuators.empty()) {
      continue;
    }
    SiteStorage& storage =
        plan.sites.emplace_back(classify_site(city, commissioning, config, std::move(notes[config.site])));
    for (const SiteIndex site : covering_gauges[config.site]) {
      storage.gauges.push_back(city.sites[site].name);
    }
  }
  plan.gauge_gains = list_gauge_gains(plan, city.scenario.uses_rain_permits);
  return plan;
}

std::vector<std::string> summarise_storage(const StoragePlan& plan) {
  const StorageTotal always = sum_class(plan, StorageClass::kAlways);
  const StorageTotal permitted = sum_class(plan, StorageClass::kUnderPermit);
  const size_t unpermitted_count = sum_unpermitted(plan).site_count;
  std::vector<std::string> lines{
      fmt::format("always: {} sites with {:.0f} m3, which need no rain permit", always.site_count,
                  always.volume_m3),
      fmt::format(
          "under a rain permit: {} sites with {:.0f} m3, whose stored water would add flooding in the "
          "design storm",
          permitted.site_count, permitted.volume_m3),
      fmt::format(
          "never: {} sites that would need a permit, and {} that are local or where control cannot help",
          unpermitted_count, sum_class(plan, StorageClass::kNever).site_count - unpermitted_count)};
  lines.insert(lines.end(), plan.gauge_gains.begin(), plan.gauge_gains.end());
  return lines;
}

std::vector<std::string> describe_permits(const StoragePlan& plan) {
  std::vector<std::string> lines;
  for (const SiteStorage& site : plan.sites) {
    if (site.revoking_mm_per_h > 0) {
      lines.push_back(fmt::format("'{}' needs {} permit, and hands over from {:g} mm/h at {}. {}", site.site,
                                  site.storage_class == StorageClass::kUnderPermit ? "a" : "no",
                                  site.revoking_mm_per_h, fmt::join(site.gauges, ", "), site.reason));
    } else if (site.storage_class == StorageClass::kAlways) {
      lines.push_back(fmt::format("'{}' needs no permit. {}", site.site, site.reason));
    }
  }
  return lines;
}

}  // namespace stormmesh
