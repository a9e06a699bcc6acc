#include "historian/archive.h"

#include <algorithm>
#include <utility>

#include "historian/schema.h"

namespace stormmesh {
namespace {

Database open_database(const std::filesystem::path& path, const Catalogue& catalogue) {
  Database database(path, Database::Access::kReadWrite);
  prepare_database(database, catalogue);
  return database;
}

}  // namespace

Archive::Archive(const std::filesystem::path& path, const Catalogue& catalogue)
    : database_(open_database(path, catalogue)),
      store_(database_, catalogue.size()),
      statuses_(database_, catalogue),
      update_total_(database_, "UPDATE totalisers SET total_ml = ? WHERE site_id = ? AND asset_id = ?"),
      orders_(database_) {
  std::vector<std::vector<int64_t>> totals_ml = read_totals_ml(database_);
  sites_.reserve(catalogue.size());
  for (size_t site = 0; site < catalogue.size(); ++site) {
    sites_.push_back({SiteLog(site, store_, std::move(totals_ml[site]), statuses_.get_final_epoch(site))});
  }
}

Archive::~Archive() { seal_database(database_); }

void Archive::store_items(int64_t now_ms, std::span<const ReceivedItem> items, const StatusBatch& statuses) {
  for (const ReceivedEntry& entry : statuses.entries) {
    add_entry(entry);
  }
  for (const ReceivedItem& item : items) {
    decode_item(item);
  }
  Transaction transaction(database_);
  std::ranges::sort(changed_sites_);
  for (const SiteIndex site : changed_sites_) {
    store_site(now_ms, site);
  }
  statuses_.store_rows(database_, now_ms, statuses);
  changed_sites_.clear();
  store_.flush();
  transaction.commit();
}

Archive::SiteState& Archive::edit_site(SiteIndex index) {
  if (!std::exchange(sites_[index].is_changed, true)) {
    changed_sites_.push_back(index);
  }
  return sites_[index];
}

void Archive::add_entry(const ReceivedEntry& received) {
  const auto* status = std::get_if<Status>(&received.entry.body);
  if (status != nullptr && received.entry.origin >= sites_.size()) {
    return;
  }
  statuses_.add_entry(received);
  if (status != nullptr && status->progress) {
    edit_site(received.entry.origin).progress = status->progress;
  }
}

void Archive::decode_item(const ReceivedItem& item) {
  WireReader reader(std::span(item.bytes).first(item.size));
  const ItemHeader header = read_item_header(reader);
  if (!reader.is_valid() || header.origin >= sites_.size()) {
    return;
  }
  SiteState& site = edit_site(header.origin);
  if (header.type == ItemType::kRecords) {
    decode_records(site, reader);
  } else if (const Absence absence = read_absence(reader); reader.is_valid()) {
    site.log.add_absence(absence);
  }
}

void Archive::decode_records(SiteState& site, WireReader& reader) {
  RecordBatchReader batch(reader);
  while (const std::optional<Record> record = batch.read_record()) {
    site.log.add_record(*record);
    if (record->kind == RecordKind::kOrder && record->key > site.log.get_last_key()) {
      orders_.stop_sending(parse_order_record(*record).id);
    }
  }
}

void Archive::store_site(int64_t now_ms, SiteIndex index) {
  SiteState& site = sites_[index];
  const LogChanges changes = site.log.store_records(store_);
  for (const uint16_t totaliser : changes.moved_totalisers) {
    update_total_.run(site.log.get_totals_ml()[totaliser], index, totaliser);
  }
  if (changes.has_lost_disk) {
    orders_.reissue_orders(now_ms, index);
  }
  for (const Record& record : changes.order_records) {
    store_.flush();
    if (record.kind == RecordKind::kOrder) {
      orders_.acknowledge(index, record, store_);
    } else {
      orders_.handle_copy_record(index, record, store_);
    }
  }
  statuses_.update_log(now_ms, index, site.log.get_final_epoch(), site.log.is_complete());
  receipts_.update_site(now_ms, index, site.log.get_last_key(), std::exchange(site.progress, {}));
  site.is_changed = false;
}

}  // namespace stormmesh
