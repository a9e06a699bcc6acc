// Says which sites store water always, under a rain permit or never, and why.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "model/commissioning/commissioning.h"

namespace stormmesh {

enum class StorageClass : uint8_t { kAlways, kUnderPermit, kNever };

struct SiteStorage {
  std::string site;
  StorageClass storage_class = StorageClass::kNever;
  std::string reason;               // One or more sentences.
  double volume_m3 = 0;             // What it holds, or at most could under a permit.
  bool lacks_permit = false;        // With kNever: it would store under one.
  double revoking_mm_per_h = 0;     // 0 if no rain stops it.
  std::vector<std::string> gauges;  // The sites of the gauges that cover it.
};

struct StoragePlan {
  std::vector<SiteStorage> sites;        // Those with actuators.
  std::vector<std::string> gauge_gains;  // A clause for each thing that more gauges would gain.
  std::vector<std::string> notes;        // Commissioning::notes, from plan_sites(). They are not stored.
};

StoragePlan make_storage_plan(const City& city, const Commissioning& commissioning);

// A line for each class, and then `plan.gauge_gains`.
std::vector<std::string> summarise_storage(const StoragePlan& plan);

// A line for each site that stores water: how much, and which rain at which gauges stops it.
std::vector<std::string> describe_permits(const StoragePlan& plan);

}  // namespace stormmesh
