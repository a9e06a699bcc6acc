// The directory that `stormmesh commission` writes. docs/deployment.md describes its files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "operations/deployment/meter_identity.h"
#include "platform/configuration/controller_config.h"
#include "platform/support/file.h"
#include "services/historian/server/historian_config.h"
#include "services/historian/store/store_location.h"

namespace stormmesh {

struct DeployedSite {
  std::string name;
  uint16_t revocation_count = 0;  // Each gives the site unrelated keys.
  bool is_revoked = false;
};

// deployment.toml, which holds no secret.
struct DeploymentRecord {
  uint32_t format_version = kConfigFormatVersion;
  uint32_t version = 1;
  uint32_t deployment_id = 0;
  std::string scenario;                // The absolute path of the last one applied.
  std::vector<std::string> treatment;  // Its treatment outfalls, which the command line may have given.
  // See SiteKeyRing.
  uint16_t key_generation = kFirstKeyGeneration;
  uint16_t alternate_key_generation = kFirstKeyGeneration;
  Calendar calendar;
  std::vector<DeployedSite> sites;          // Indexed by SiteIndex. A site keeps its entry for ever.
  std::vector<MeterBinding> former_meters;  // See assign_meters.
  // Set with the first account, so that the loss of the accounts does not turn logins off.
  std::optional<bool> requires_logins;

  void set_scenario(const City& city);
};

class Deployment {
 public:
  static bool is_deployment(const std::filesystem::path& directory);
  // Throws InputError unless `directory` holds a deployment.
  explicit Deployment(std::filesystem::path directory);
  // Writes nothing.
  Deployment(std::filesystem::path directory, DeploymentRecord record)
      : directory_(std::move(directory)), record_(std::move(record)) {}

  DeploymentRecord& get_record() { return record_; }
  const DeploymentRecord& get_record() const { return record_; }
  void save_record() const;
  // In any letter case.
  std::optional<SiteIndex> find_site(std::string_view name) const;

  const std::filesystem::path& get_directory() const { return directory_; }
  static std::filesystem::path get_record_path(const std::filesystem::path& directory);
  std::filesystem::path get_field_settings_path() const { return directory_ / "field.toml"; }
  std::filesystem::path get_historian_path(size_t historian_index = 0) const;
  std::filesystem::path get_network_path() const { return directory_ / "network.bin"; }
  std::filesystem::path get_site_path(SiteIndex site) const;

  // What each program has confirmed that it runs.
  HistorianConfig load_historian(size_t historian_index = 0) const;
  std::vector<ControllerConfig> load_sites() const;

  // Of the historians that have a file, ascending. The first is 0.
  std::vector<size_t> list_historian_indices() const;
  // A reader takes its store from StoreSelector instead.
  StoreLocation load_store_location(size_t historian_index) const;

  void create_root_secret() const;
  RootSecret load_root_secret() const;

 private:
  std::filesystem::path directory_;
  DeploymentRecord record_;
};

// Excludes other commands that change the deployment, until destruction. Throws InputError if one is running.
FileDescriptor lock_deployment(const std::filesystem::path& directory);

}  // namespace stormmesh
