#include "services/historian/announced_epochs.h"

namespace stormmesh {

AnnouncedEpochs::AnnouncedEpochs(Database& database) : database_(database) {
  for (Statement query(database, "SELECT site_id, epoch, boot_ms FROM announced_epochs"); query.step();) {
    boots_[query.get<SiteIndex>(0)] = {query.get<uint32_t>(1), query.get(2)};
  }
}

uint32_t AnnouncedEpochs::get_epoch(SiteIndex site) const {
  const auto entry = boots_.find(site);
  return entry == boots_.end() ? 0 : entry->second.epoch;
}

void AnnouncedEpochs::add_boot(SiteIndex site, uint32_t epoch, int64_t boot_ms) {
  Boot& boot = boots_[site];
  if (epoch < boot.epoch || (epoch == boot.epoch && boot_ms == boot.boot_ms)) {
    return;
  }
  boot = {epoch == boot.epoch ? epoch + 1 : epoch, boot_ms};
  Transaction transaction(database_);
  Statement(
      database_,
      "INSERT INTO announced_epochs VALUES(?1, ?2, ?3, ?4) ON CONFLICT(site_id) DO UPDATE SET epoch = ?2, "
      "boot_ms = ?3, checksum = ?4")
      .run_with_checksum(site, boot.epoch, boot.boot_ms);
  transaction.commit();
}

}  // namespace stormmesh
