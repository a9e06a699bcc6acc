// P2: the newest boot that each site has announced or been granted. Its records may be in the mesh for much
// longer.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "services/historian/store/database.h"

namespace stormmesh {

class AnnouncedEpochs {
 public:
  explicit AnnouncedEpochs(Database& database);

  // 0 if the site has announced none.
  uint32_t get_epoch(SiteIndex site) const;
  // A second boot with one epoch counts as the next epoch, so the answer makes it boot again. Only the first
  // few changes after commit_changes get a transaction each. The others are deferred until its next call.
  void add_boot(SiteIndex site, uint32_t epoch, int64_t boot_id);
  // The same for the upper bound that a boot without a count is about to get, so that no clock repeats it.
  void add_grant(SiteIndex site, uint32_t upper_bound, int64_t boot_id);
  // Whether get_epoch is that of `boot_id`.
  bool is_newest_boot(SiteIndex site, int64_t boot_id) const;
  // P1: the latest version of its file that the site has announced, or 0. See EpochRequest.
  uint32_t get_config_version(SiteIndex site) const;
  // Stored as by add_boot.
  void set_config_version(SiteIndex site, uint32_t version);
  // P2: such a site must get no answer. It repeats its request.
  bool has_deferred_change(SiteIndex site) const { return deferred_sites_.contains(site); }
  bool has_changes() const { return change_count_ > 0; }
  // Stores the deferred changes in one transaction.
  void commit_changes();

 private:
  struct Boot {
    uint32_t epoch = 0;
    int64_t boot_id = 0;  // In the column `boot_ms`: releases up to 839d36b send the time of the boot.
  };

  void store_boot(SiteIndex site, Boot boot);
  void defer_change(SiteIndex site, bool is_urgent);
  void store_deferred_changes();

  Database& database_;
  std::map<SiteIndex, Boot> boots_;
  std::map<SiteIndex, uint32_t> config_versions_;
  std::set<SiteIndex> deferred_sites_;
  size_t change_count_ = 0;  // Since commit_changes.
};

}  // namespace stormmesh
