// The names behind the indices in log records.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace stormmesh {

struct CatalogueTotaliser {
  std::string node;
  bool is_river = false;  // Otherwise it meters street flooding.
  // Only the configuration has these, not the store; see TotaliserMeter.
  std::optional<std::string> meter;
  std::optional<uint32_t> revision;
  std::optional<uint32_t> generation;

  bool operator==(const CatalogueTotaliser&) const = default;
};

struct CatalogueSite {
  std::string name;
  std::vector<std::string> actuators;
  std::vector<CatalogueTotaliser> totalisers;
  bool is_gateway = false;
  bool is_retired = false;  // Removed or revoked. Its history stays, and nothing waits for it.
  // It has joined a deployment in service, so a kFinal record is that of an earlier removal. Only the
  // configuration has this.
  std::optional<bool> is_log_open;
  std::optional<bool>
      is_former_gateway;  // Its disk may still hold a replica. Only the configuration has this.

  bool operator==(const CatalogueSite&) const = default;
};

// Indexed by SiteIndex.
using Catalogue = std::vector<CatalogueSite>;

}  // namespace stormmesh
