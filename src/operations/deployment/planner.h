// From a city to the configuration that each program of a deployment should run, without its keys.
#pragma once

#include <span>
#include <vector>

#include "model/city/city.h"
#include "model/commissioning/storage_classes.h"
#include "operations/deployment/deployment.h"
#include "operations/deployment/field_settings.h"

namespace stormmesh {

// Appends the city's new sites to `record`, and returns a configuration for each site of it. `installed` has
// one for each earlier site. A site keeps its index, those of its assets and the size of its spool; one that
// the city lacks is retired. Throws InputError, which names `settings_path` if the settings are the cause.
// Also sets `*storage_plan`, unless that is null.
std::vector<ControllerConfig> plan_sites(City city, const FieldSettings& settings,
                                         const std::filesystem::path& settings_path,
                                         std::span<const ControllerConfig> installed,
                                         DeploymentRecord& record, StoragePlan* storage_plan = nullptr);

// The same for a deployment without earlier sites, whose logs need only last for the city's own duration.
std::vector<ControllerConfig> plan_new_sites(const City& city, const Commissioning& commissioning,
                                             const FieldSettings& settings,
                                             const std::filesystem::path& settings_path,
                                             DeploymentRecord& record);

// The historian that serves both versions of each site. The two spans have one size.
HistorianConfig plan_historian(const DeploymentRecord& record, const FieldSettings& settings,
                               size_t historian_index, std::span<const ControllerConfig> installed,
                               std::span<const ControllerConfig> targets);

}  // namespace stormmesh
