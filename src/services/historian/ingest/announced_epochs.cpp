#include "services/historian/ingest/announced_epochs.h"

namespace stormmesh {
namespace {

// A lone boot is answered at once, while the boots of a whole city share one sync.
constexpr size_t kMaxImmediateChangeCount = 4;

}  // namespace

AnnouncedEpochs::AnnouncedEpochs(Database& database) : database_(database) {
  for (Statement query(database, "SELECT site_id, epoch, boot_ms FROM announced_epochs"); query.step();) {
    boots_[query.get<SiteIndex>(0)] = {query.get<uint32_t>(1), query.get(2)};
  }
  for (Statement query(database, "SELECT site_id, version FROM config_versions"); query.step();) {
    config_versions_[query.get<SiteIndex>(0)] = query.get<uint32_t>(1);
  }
}

uint32_t AnnouncedEpochs::get_epoch(SiteIndex site) const {
  const auto entry = boots_.find(site);
  return entry == boots_.end() ? 0 : entry->second.epoch;
}

bool AnnouncedEpochs::is_newest_boot(SiteIndex site, int64_t boot_id) const {
  const auto entry = boots_.find(site);
  return boot_id != 0 && entry != boots_.end() && entry->second.boot_id == boot_id;
}

uint32_t AnnouncedEpochs::get_config_version(SiteIndex site) const {
  const auto entry = config_versions_.find(site);
  return entry == config_versions_.end() ? 0 : entry->second;
}

// No file precedes version 1, which therefore needs no row.
void AnnouncedEpochs::set_config_version(SiteIndex site, uint32_t version) {
  if (std::max(version, 1U) != std::max(get_config_version(site), 1U)) {
    config_versions_[site] = version;
    defer_change(site, /*is_urgent=*/false);
  }
}

void AnnouncedEpochs::add_boot(SiteIndex site, uint32_t epoch, int64_t boot_id) {
  const Boot& boot = boots_[site];
  if (epoch > boot.epoch || (epoch == boot.epoch && boot_id != boot.boot_id)) {
    store_boot(site, {epoch == boot.epoch ? epoch + 1 : epoch, boot_id});
  }
}

void AnnouncedEpochs::add_grant(SiteIndex site, uint32_t upper_bound, int64_t boot_id) {
  store_boot(site, {upper_bound, boot_id});
}

void AnnouncedEpochs::store_boot(SiteIndex site, Boot boot) {
  boots_[site] = boot;
  // Without a `boot_id`, the repeat of a request would be another grant.
  defer_change(site, /*is_urgent=*/boot.boot_id == 0);
}

void AnnouncedEpochs::defer_change(SiteIndex site, bool is_urgent) {
  deferred_sites_.insert(site);
  if (++change_count_ <= kMaxImmediateChangeCount || is_urgent) {
    store_deferred_changes();
  }
}

void AnnouncedEpochs::commit_changes() {
  change_count_ = 0;
  if (!deferred_sites_.empty()) {
    store_deferred_changes();
  }
}

void AnnouncedEpochs::store_deferred_changes() {
  Transaction transaction(database_);
  Statement upsert(
      database_,
      "INSERT INTO announced_epochs VALUES(?1, ?2, ?3, ?4) ON CONFLICT(site_id) DO UPDATE SET epoch = ?2, "
      "boot_ms = ?3, checksum = ?4");
  Statement version_upsert(
      database_,
      "INSERT INTO config_versions VALUES(?1, ?2) ON CONFLICT(site_id) DO UPDATE SET version = ?2");
  for (const SiteIndex site : deferred_sites_) {
    if (const auto entry = boots_.find(site); entry != boots_.end()) {
      upsert.run_with_checksum(site, entry->second.epoch, entry->second.boot_id);
    }
    if (const uint32_t version = get_config_version(site); version != 0) {
      version_upsert.run(site, version);
    }
  }
  transaction.commit();
  deferred_sites_.clear();
}

}  // namespace stormmesh
