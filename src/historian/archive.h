// The half of the historian that owns the database: it decodes items and stores them, a batch at a time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "historian/catalogue.h"
#include "historian/order_queue.h"
#include "historian/resend_scheduler.h"
#include "historian/site_log.h"
#include "historian/status_table.h"

namespace stormmesh {

struct ReceivedItem {
  int64_t time_ms = 0;
  SiteIndex gateway = kNoSite;
  uint8_t size = 0;
  ItemBuffer bytes{};
};

class Archive {
 public:
  // Creates the database or resumes it.
  Archive(const std::filesystem::path& path, const Catalogue& catalogue);
  ~Archive();

  // Makes `items` durable in one transaction. Ignores malformed ones.
  void store_items(int64_t now_ms, std::span<const ReceivedItem> items);

  const SiteLog& get_log(SiteIndex site) const { return sites_.at(site).log; }
  // That the site was last received through, or kNoSite.
  SiteIndex get_gateway(SiteIndex site) const { return sites_.at(site).gateway; }
  OrderQueue& get_orders() { return orders_; }
  ResendScheduler& get_resends() { return resends_; }
  Database& get_database() { return database_; }

 private:
  struct SiteState {
    SiteLog log;
    SiteIndex gateway = kNoSite;
    RecordKey claimed_key;  // From a status in the batch.
    bool is_changed = false;
  };

  void decode_item(const ReceivedItem& item);
  void decode_records(SiteState& site, StatusRow& row, WireReader& reader);
  void store_site(int64_t now_ms, SiteIndex index);

  Database database_;
  RecordStore store_;
  std::vector<StatusRow> rows_;
  Statement update_total_;
  OrderQueue orders_;
  ResendScheduler resends_;
  std::vector<SiteState> sites_;
  std::vector<SiteIndex> changed_sites_;
};

}  // namespace stormmesh
