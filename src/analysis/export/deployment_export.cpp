#include <optional>
#include <utility>

#include "analysis/export/export.h"
#include "analysis/export/network_geojson.h"
#include "analysis/export/series_table.h"
#include "operations/deployment/deployed_city.h"
#include "operations/deployment/store_check.h"
#include "platform/support/csv_field.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/level_table.h"

namespace stormmesh {

namespace fs = std::filesystem;

std::vector<fs::path> export_deployment_csv(const Deployment& deployment, TimeRange period) {
  Database store = open_input_store(load_checked_store_location(deployment), StoreAccess::kReadOnly);
  const Catalogue catalogue = read_stored_catalogue(store);
  create_directory(deployment.get_directory() / kExportDirectoryName);
  SeriesTable nodes(deployment.get_directory(), "node_series.csv", "time,node,depth_m");
  SeriesTable links(deployment.get_directory(), "link_series.csv", "time,link,capacity");
  std::optional<int64_t> time_ms;
  std::string time;  // Many rows in turn have the same.
  scan_levels(
      store,
      [&](const LevelRow& row) {
        const CatalogueSite& site = catalogue.at(row.site);
        if (std::exchange(time_ms, row.time_ms) != row.time_ms) {
          time = format_series_time(deployment.get_record().calendar.start_unix_s + row.time_ms / 1000);
        }
        const auto index = static_cast<size_t>(row.actuator_index.value_or(0));
        if (index == 0) {
          nodes.append_row("{},{},{}", time, escape_csv_field(site.name),
                           row.depth_mm ? fmt::to_string(*row.depth_mm / 1e3) : "");
        }
        // A status is authentic, but a faulty site may report more actuators than it has.
        if (row.actuator_index && index < site.actuators.size()) {
          links.append_row("{},{},{}", time, escape_csv_field(site.actuators[index]),
                           row.position_percent ? fmt::to_string(*row.position_percent / 1e2) : "");
        }
      },
      period);
  std::vector<fs::path> paths = export_log_verification(
      deployment.get_directory(), store, deployment.get_record().calendar.start_unix_s, period);
  paths.insert(paths.begin(), {nodes.finish(), links.finish()});
  return paths;
}

std::vector<fs::path> export_deployment_geojson(const Deployment& deployment, const std::string& crs,
                                                TimeRange period) {
  const City city = load_deployed_city(deployment);
  Database store = open_input_store(load_checked_store_location(deployment), StoreAccess::kReadOnly);
  std::vector<std::optional<double>> peak_depths_m(city.model.nodes.size());
  scan_levels(
      store,
      [&](const LevelRow& row) {
        if (row.depth_mm) {
          std::optional<double>& peak_m = peak_depths_m[city.sites.at(row.site).node];
          peak_m = std::max(peak_m.value_or(0), *row.depth_mm / 1e3);
        }
      },
      period);
  std::vector<FeatureProperties> node_results;
  for (size_t node = 0; node < city.model.nodes.size(); ++node) {
    const SiteIndex site = city.site_by_node[node];
    node_results.push_back(
        {{"peak_depth_m", peak_depths_m[node] ? FeatureProperties(*peak_depths_m[node]) : nullptr},
         {"limit_depth_m",
          site != kNoSiteIndex ? FeatureProperties(city.sites[site].max_depth_m) : nullptr}});
  }
  return {write_network_geojson(deployment.get_directory(), city, crs, node_results,
                                std::vector(city.model.links.size(), FeatureProperties::object()))};
}

}  // namespace stormmesh
