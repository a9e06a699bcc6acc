// The one file that `stormmesh-historian --config` reads.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/configuration/program_config.h"
#include "services/historian/server/historian_server.h"

namespace stormmesh {

struct HistorianSite {
  CatalogueSite catalogue;
  bool is_shadow = false;  // It writes nothing to its PLC, so it can obey no order.
  SiteKeyRing keys;
};

struct HistorianConfig {
  uint32_t format_version = kConfigFormatVersion;
  std::string store;  // A SQLite file, relative to this one, or a PostgreSQL URI.
  // Before a change by `apply --offline`, for a historian that has no record of its last store.
  std::optional<std::string> previous_store;
  SecretKey copy_key{};
  ProgramConfig program;
  std::vector<HistorianSite> sites;  // Indexed by SiteIndex.
  std::vector<LinkPeer> links;
  std::vector<Revocation> revocations;

  // Throws InputError with the file, line and key.
  static HistorianConfig parse_text(std::string_view text, const std::filesystem::path& path);
  std::vector<ConfigEntry> list_entries() const;

  // Why a running historian cannot go from this to `next`, or an empty string.
  std::string find_successor_error(const HistorianConfig& next, const std::filesystem::path& directory) const;

  ServerSettings make_settings(const std::filesystem::path& directory) const;
};

}  // namespace stormmesh
