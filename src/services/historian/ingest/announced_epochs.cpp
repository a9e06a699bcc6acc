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
}

uint32_t AnnouncedEpochs::get_epoch(SiteIndex site) const {
  const auto entry = boots_.find(site);
  return entry == boots_.end() ? 0 : entry->second.epoch;
}

bool AnnouncedEpochs::is_newest_boot(SiteIndex site, int64_t boot_id) const {
  const auto entry = boots_.find(site);
  return boot_id != 0 && entry != boots_.end() && entry->second.boot_id == boot_id;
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
  deferred_sites_.insert(site);
  // Without a `boot_id`, the repeat of a request would be another grant.
  if (++change_count_ <= kMaxImmediateChangeCount || boot.boot_id == 0) {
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
  for (const SiteIndex site : deferred_sites_) {
    upsert.run_with_checksum(site, boots_[site].epoch, boots_[site].boot_id);
  }
  transaction.commit();
  deferred_sites_.clear();
}

}  // namespace stormmesh
