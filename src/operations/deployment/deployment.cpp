#include "operations/deployment/deployment.h"

#include <fcntl.h>
#include <sys/file.h>

#include "operations/deployment/field_settings.h"
#include "platform/configuration/managed_program.h"
#include "platform/configuration/plc_settings_fields.h"
#include "platform/configuration/toml_fields.h"

namespace stormmesh {

struct RootFile {
  SecretKey root_secret{};
};

STORMMESH_FIELDS(RootFile, root_secret)
STORMMESH_FIELDS(DeployedSite, name, revocation_count, is_revoked)
STORMMESH_FIELDS(MeterBinding, meter, revision, site, node, point, plc, generation)
STORMMESH_FIELDS(DeploymentRecord, format_version, version, deployment_id, scenario, treatment,
                 key_generation, alternate_key_generation, calendar, sites, former_meters, requires_logins)

namespace {

constexpr const char* kRecordFileName = "deployment.toml";
constexpr const char* kRootFileName = "root.key";

void require_deployment(const std::filesystem::path& directory) {
  if (!Deployment::is_deployment(directory)) {
    throw InputError(
        fmt::format("{} holds no deployment: {} is missing", directory.string(), kRecordFileName));
  }
}

// A node's name may hold any character, so all but the harmless ones are percent-encoded.
std::string encode_file_name(std::string_view name) {
  std::string encoded;
  for (const unsigned char character : name) {
    const bool is_inner_mark = !encoded.empty() && (character == '-' || character == '.');
    encoded += std::isalnum(character) != 0 || character == '_' || is_inner_mark
                   ? std::string(1, static_cast<char>(character))
                   : fmt::format("%{:02X}", character);
  }
  return encoded;
}

template <typename Type>
Type load_fields(const std::filesystem::path& path) {
  return parse_toml_fields<Type>(read_text_file(path, kMaxConfigBytes), path);
}

}  // namespace

void DeploymentRecord::set_scenario(const City& city) {
  scenario = absolute(city.scenario.path).lexically_normal();
  treatment.clear();
  for (const uint32_t node : city.treatment_nodes) {
    treatment.push_back(city.model.nodes[node].name);
  }
}

bool Deployment::is_deployment(const std::filesystem::path& directory) {
  std::error_code ignored;
  return exists(directory / kRecordFileName, ignored);
}

std::filesystem::path Deployment::get_record_path(const std::filesystem::path& directory) {
  return directory / kRecordFileName;
}

Deployment::Deployment(std::filesystem::path directory) : directory_(std::move(directory)) {
  require_deployment(directory_);
  record_ = load_fields<DeploymentRecord>(directory_ / kRecordFileName);
}

void Deployment::save_record() const {
  const std::string text = format_entries(list_toml_entries(record_));
  parse_toml(text, directory_ / kRecordFileName);  // Refuses a path that is not UTF-8.
  write_private_file(directory_ / kRecordFileName, text);
}

std::optional<SiteIndex> Deployment::find_site(std::string_view name) const {
  const auto site = std::ranges::find_if(
      record_.sites, [&](const DeployedSite& entry) { return equals_ignoring_case(entry.name, name); });
  return site == record_.sites.end() ? std::nullopt : std::optional<SiteIndex>(site - record_.sites.begin());
}

std::filesystem::path Deployment::get_site_path(SiteIndex site) const {
  return directory_ / "sites" / encode_file_name(record_.sites[site].name) / "controller.toml";
}

std::filesystem::path Deployment::get_historian_path(size_t historian_index) const {
  return directory_ / (get_historian_file_stem(historian_index) + ".toml");
}

std::vector<size_t> Deployment::list_historian_indices() const {
  std::vector<size_t> indices{0};
  for (size_t index = 1; index < kMaxHistorianCount; ++index) {
    if (exists(get_historian_path(index))) {
      indices.push_back(index);
    }
  }
  return indices;
}

HistorianConfig Deployment::load_historian(size_t historian_index) const {
  auto config = load_config<HistorianConfig>(get_historian_path(historian_index));
  if (config.program.id != get_historian_id(historian_index)) {
    throw InputError(fmt::format("{}: program.id is {}; expected {}",
                                 get_historian_path(historian_index).string(), config.program.id,
                                 get_historian_id(historian_index)));
  }
  return config;
}

std::vector<ControllerConfig> Deployment::load_sites() const {
  std::vector<ControllerConfig> sites;
  for (size_t site = 0; site < record_.sites.size(); ++site) {
    const ControllerConfig& config = sites.emplace_back(load_config<ControllerConfig>(get_site_path(site)));
    const auto is_unknown = [&](const NeighbourConfig& neighbour) {
      return neighbour.site >= record_.sites.size();
    };
    if (config.program.deployment_id != record_.deployment_id || config.program.id != site ||
        std::ranges::any_of(config.neighbours, is_unknown)) {
      throw InputError(
          fmt::format("{}: program.id, program.deployment_id or neighbours belong to another site",
                      get_site_path(site).string()));
    }
  }
  return sites;
}

StoreLocation Deployment::load_store_location(size_t historian_index) const {
  return parse_store_location(load_historian(historian_index).store, directory_);
}

void Deployment::create_root_secret() const {
  RootFile file;
  draw_random_bytes(file.root_secret);
  write_private_file(directory_ / kRootFileName, format_entries(list_toml_entries(file)));
}

RootSecret Deployment::load_root_secret() const {
  return {load_fields<RootFile>(directory_ / kRootFileName).root_secret, record_.deployment_id};
}

FileDescriptor lock_deployment(const std::filesystem::path& directory) {
  require_deployment(directory);
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) < 0) {
    throw InputError(fmt::format("{}: another command is changing this deployment", directory.string()));
  }
  return lock;
}

}  // namespace stormmesh
