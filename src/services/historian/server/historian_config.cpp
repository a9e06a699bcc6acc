#include "services/historian/server/historian_config.h"

#include "platform/configuration/toml_fields.h"
#include "services/historian/ingest/moved_actuators.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {

STORMMESH_FIELDS(CatalogueTotaliser, node, is_river, meter, revision, generation)
STORMMESH_FIELDS(CatalogueSite, name, actuators, totalisers, is_gateway, is_retired, is_log_open,
                 is_former_gateway)
STORMMESH_FIELDS(HistorianSite, catalogue, is_shadow, keys)
STORMMESH_FIELDS(HistorianConfig, format_version, store, previous_store, copy_key, program, sites, links,
                 revocations)

std::string find_config_error(const HistorianConfig& config) {
  if (!find_historian_index(config.program.id)) {
    return fmt::format("program.id is {}; expected {}, {} or {}", config.program.id, get_historian_id(0),
                       get_historian_id(1), get_historian_id(2));
  }
  return config.sites.empty() || config.sites.size() > kNoSite
             ? fmt::format("sites has {} entries; expected 1 to {}", config.sites.size(), kNoSite)
             : "";
}

HistorianConfig HistorianConfig::parse_text(std::string_view text, const std::filesystem::path& path) {
  return parse_toml_fields<HistorianConfig>(text, path);
}

std::vector<ConfigEntry> HistorianConfig::list_entries() const { return list_toml_entries(*this); }

std::string HistorianConfig::find_successor_error(const HistorianConfig& next,
                                                  const std::filesystem::path& directory) const {
  const auto get_name = [](const HistorianSite& site) { return site.catalogue.name; };
  if (std::ranges::mismatch(sites, next.sites, {}, get_name, get_name).in1 != sites.end()) {
    return "sites can only be added at the end";
  }
  bool has_new_catalogue = false;
  for (size_t site = 0; site < sites.size(); ++site) {
    if (has_older_keys(next.sites[site].keys, sites[site].keys)) {
      return kOlderKeysError;
    }
    has_new_catalogue |= next.sites[site].catalogue.actuators != sites[site].catalogue.actuators ||
                         next.sites[site].catalogue.totalisers != sites[site].catalogue.totalisers;
  }
  try {
    const ServerSettings installed = make_settings(directory);
    const ServerSettings settings = next.make_settings(directory);
    if (const std::vector moved_actuators = list_moved_actuators(installed.catalogue, settings.catalogue);
        !moved_actuators.empty()) {
      Database database(installed.store, StoreAccess::kReadOnly);
      check_moved_actuators(database, settings.catalogue, moved_actuators);
    }
    if (next.store != store || has_new_catalogue) {
      Database database(settings.store,
                        next.store == store ? StoreAccess::kReadOnly : StoreAccess::kReadWrite);
      check_catalogue(database, settings.catalogue);
      check_deployment_id(database, program.deployment_id);
      // Last, because the end of this transaction closes a connection to PostgreSQL.
      if (next.store != store) {
        const Transaction trial(database);
        database.execute("UPDATE sites SET is_gateway = is_gateway");
      }
    }
  } catch (const std::runtime_error& error) {
    return fmt::format("{}{}",
                       next.store == store ? "" : "store must already hold the history: ", error.what());
  }
  return {};
}

ServerSettings HistorianConfig::make_settings(const std::filesystem::path& directory) const {
  ServerSettings settings{.store = parse_store_location(store, directory),
                          .keys = {.copy_key = copy_key, .deployment_id = program.deployment_id},
                          .historian_index = find_historian_index(program.id).value_or(0),
                          .peer_indices = list_historian_indices(links)};
  for (const HistorianSite& site : sites) {
    if (site.is_shadow) {
      settings.shadow_sites.push_back(settings.catalogue.size());
    }
    settings.catalogue.push_back(site.catalogue);
    settings.keys.sites.push_back(site.keys);
  }
  return settings;
}

}  // namespace stormmesh
