#include "historian/archive.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "historian/schema.h"

namespace stormmesh {
namespace {

Database open_database(const std::filesystem::path& path, const Catalogue& catalogue) {
  Database database(path, Database::Access::kReadWrite);
  prepare_database(database, catalogue);
  return database;
}

// Commands are far more frequent than statuses, so they keep the dashboard's positions current.
void apply_command(std::optional<Status>& status, const Record& command) {
  if (status && command.time_ms >= status->time_ms && command.asset < status->actuator_count &&
      command.value >= 0 && command.value <= 1) {
    status->position_percents[command.asset] = std::lround(command.value * 100);
  }
}

}  // namespace

Archive::Archive(const std::filesystem::path& path, const Catalogue& catalogue)
    : database_(open_database(path, catalogue)),
      store_(database_, catalogue.size()),
      rows_(read_status_rows(database_)),
      update_total_(database_, "UPDATE totalisers SET total_ml = ? WHERE site_id = ? AND asset_id = ?"),
      orders_(database_) {
  std::vector<std::vector<int64_t>> totals_ml = read_totals_ml(database_);
  sites_.reserve(rows_.size());
  for (size_t site = 0; site < rows_.size(); ++site) {
    sites_.push_back({SiteLog(site, store_, std::move(totals_ml[site]), rows_[site].final_epoch)});
  }
}

Archive::~Archive() { seal_database(database_); }

void Archive::store_items(int64_t now_ms, std::span<const ReceivedItem> items) {
  for (const ReceivedItem& item : items) {
    decode_item(item);
  }
  Transaction transaction(database_);
  std::ranges::sort(changed_sites_);
  for (const SiteIndex site : changed_sites_) {
    store_site(now_ms, site);
  }
  write_status_rows(database_, rows_, changed_sites_);
  changed_sites_.clear();
  store_.flush();
  transaction.commit();
}

void Archive::decode_item(const ReceivedItem& item) {
  WireReader reader(std::span(item.bytes).first(item.size));
  const ItemHeader header = read_item_header(reader);
  if (!reader.is_valid() || header.origin >= sites_.size()) {
    return;
  }
  SiteState& site = sites_[header.origin];
  if (!std::exchange(site.is_changed, true)) {
    changed_sites_.push_back(header.origin);
  }
  site.gateway = item.gateway;
  StatusRow& row = rows_[header.origin];
  row.last_received_ms = item.time_ms;
  if (header.type == ItemType::kRecords) {
    decode_records(site, row, reader);
  } else if (header.type == ItemType::kStatus) {
    const Status status = read_status(reader);
    if (reader.is_valid() && (!row.status || status.time_ms >= row.status->time_ms)) {
      row.status = status;
      site.claimed_key = status.acknowledged_key;
    }
  } else if (const Absence absence = read_absence(reader); reader.is_valid()) {
    site.log.add_absence(absence);
  }
}

void Archive::decode_records(SiteState& site, StatusRow& row, WireReader& reader) {
  RecordBatchReader batch(reader);
  while (const std::optional<Record> record = batch.read_record()) {
    site.log.add_record(*record);
    if (record->kind == RecordKind::kCommand) {
      apply_command(row.status, *record);
    } else if (record->kind == RecordKind::kOrder && record->key > site.log.get_last_key()) {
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
  rows_[index].final_epoch = site.log.get_final_epoch();
  rows_[index].is_complete = site.log.is_complete();
  resends_.update_site(index, site.gateway, site.log.get_last_key(), std::exchange(site.claimed_key, {}));
  site.is_changed = false;
}

}  // namespace stormmesh
