#include "services/historian/store/archive.h"

#include <algorithm>
#include <utility>

#include "core/protocol/planted_bug.h"
#include "services/historian/integrity/record_repair.h"
#include "services/historian/integrity/row_repair.h"
#include "services/historian/orders/order_records.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/clock_step_table.h"

namespace stormmesh {
namespace {

// For this long after a repair, receipts ask the sites for damaged records. They free no ring past those
// meanwhile.
constexpr int64_t kRingRepairMs = 1'800'000;

// Below this, a thread would save only milliseconds.
constexpr uintmax_t kMinPrefetchedByteCount = 32 << 20;

using StoredOrders = std::map<ActuatorId, ActuatorOrders>;

// Years of orders take as long to load as all else at a boot, so a second connection reads them while this
// one verifies them. If their rows are intact, nothing before the OrderQueue changes them. See
// journal/five-years-of-history.md.
std::future<StoredOrders> prefetch_orders(Database& database) {
  const auto* path = std::get_if<std::filesystem::path>(&database.get_location());
  if (path == nullptr || file_size(*path) < kMinPrefetchedByteCount ||
      query_integer(database, "PRAGMA user_version") != kSchemaVersion) {
    return {};
  }
  return std::async(std::launch::async, [path = *path] {
    Database reader(path, StoreAccess::kReadOnly);
    reader.get_connection().begin_snapshot();
    return read_repaired_orders(reader);
  });
}

StoredOrders take_orders(Database& database, std::future<StoredOrders>& prefetched_orders) {
  try {
    if (prefetched_orders.valid() && !has_repaired_rows(database)) {
      return prefetched_orders.get();
    }
  } catch (const std::runtime_error&) {
    // This connection reports the failure if it persists.
  }
  return read_repaired_orders(database);
}

Database open_database(const StoreLocation& location, const Catalogue& catalogue,
                       const HistorianOptions& options, std::future<StoredOrders>& prefetched_orders) {
  Database database(location, options.has_readers ? StoreAccess::kHistorian : StoreAccess::kSimulation);
  std::future<StoredOrders> orders =
      options.has_readers ? prefetch_orders(database) : std::future<StoredOrders>();
  prepare_database(database, catalogue, options.keys.deployment_id);
  database.count_commits();
  // Before OrderQueue stores the new origin, so that a crash in between loses no step.
  if (const std::optional<int64_t> offset_ms = read_clock_offset_ms(database, options.clock_origin.id)) {
    clear_leads_of_historian_step(database, options.clock_origin.offset_ms - *offset_ms);
  }
  prefetched_orders = std::move(orders);
  return database;
}

// For a site whose stored status is damaged.
uint32_t find_final_epoch(Database& database, SiteIndex site, RecordKey last_key) {
  const std::vector<RecordRow> rows = database.get_records().read_rows_from(site, last_key);
  return !rows.empty() && !rows[0].is_damaged() && rows[0].stored.record.kind == RecordKind::kFinal
             ? last_key.epoch
             : 0;
}

}  // namespace

Archive::Archive(const StoreLocation& location, const Catalogue& catalogue, const HistorianOptions& options)
    : database_(open_database(location, catalogue, options, prefetched_orders_)),
      repaired_sites_(repair_damaged_sites(database_, catalogue.size())),
      repair_end_ms_(repaired_sites_.empty() ? INT64_MIN : options.boot_ms + kRingRepairMs),
      store_(database_, catalogue.size()),
      replicated_keys_(database_, store_, catalogue.size()),
      monitor_(database_, catalogue.size(), options.has_unmerged_store),
      statuses_(database_, catalogue),
      meters_(database_),
      frozen_volumes_(database_),
      meter_registry_(catalogue, options.has_readers),
      orders_(database_, catalogue, options, take_orders(database_, prefetched_orders_)),
      catch_up_(database_, catalogue, statuses_) {
  std::vector<std::vector<MeterLedger>> ledgers = read_meter_ledgers(database_);
  const bool is_resumed = options.resumed_heartbeat_ms == read_stored_completeness(database_).heartbeat_ms;
  statuses_.follow_clock(options.boot_ms, options.clock_step_ms);
  std::vector<SiteIndex> lacking_sites;
  std::vector<SiteIndex> retired_sites;
  sites_.reserve(catalogue.size());
  for (size_t site = 0; site < catalogue.size(); ++site) {
    const RecordKey last_key = store_.get_last_key(site);
    const bool has_lost_status = last_key != RecordKey{} && statuses_.is_row_damaged(site);
    sites_.push_back({SiteLog(
        site, store_, std::move(ledgers[site]),
        has_lost_status ? find_final_epoch(database_, site, last_key) : statuses_.get_final_epoch(site))});
    const bool has_closed_log = sites_[site].log.is_complete();
    sites_[site].log.set_open(catalogue[site].is_log_open.value_or(false));
    statuses_.set_complete(site, sites_[site].log.is_complete());
    if (has_lost_status) {
      statuses_.update_log(options.boot_ms, site, sites_[site].log.get_final_epoch(),
                           sites_[site].log.is_complete());
    }
    // A simulation retires no site, and has no index for this query.
    if (options.has_readers &&
        sites_[site].log.set_retired(catalogue[site].is_retired,
                                     !database_.get_records().read_rows_after(site, last_key, 1).empty())) {
      edit_site(site);
    }
    // Nothing is known yet of a site that returns after its removal.
    const bool is_current = is_resumed && !has_closed_log && statuses_.has_status(site) &&
                            statuses_.get_stage(site) == CatchUpStage::kComplete;
    if (options.boot_ms > 0 && !is_current && !catalogue[site].is_retired &&
        !sites_[site].log.is_complete() && !is_bug_planted("answer_before_catch_up")) {
      lacking_sites.push_back(site);
    } else if (!is_current && catalogue[site].is_retired && !sites_[site].log.is_complete()) {
      retired_sites.push_back(site);
    }
  }
  catch_up_.start(options, lacking_sites, std::move(retired_sites));
  for (const RepairedSite& repaired : repaired_sites_) {
    if (SiteState& site = edit_site(repaired.site); repaired.has_changed) {
      site.log.get_meters().invalidate_volumes(repaired.first_record);
    }
  }
  // A lost row has a report without a key.
  const auto is_whole_repair = [](const RepairedSite& site) {
    return site.has_changed && !site.first_record;
  };
  if (awaits_derived_rows(database_) && std::ranges::any_of(repaired_sites_, is_whole_repair)) {
    std::vector<SiteIndex> sites;
    for (size_t site = 0; site < catalogue.size(); ++site) {
      if (catalogue[site].is_gateway || std::ranges::count(repaired_sites_, site, &RepairedSite::site) > 0) {
        sites.push_back(site);
      }
    }
    replay_order_records(options.boot_ms, sites);
  }
  if (options.has_readers) {
    Transaction transaction(database_);
    levels_.emplace(database_).import_status_history();
    level_horizon_.emplace(database_, options.boot_ms);
    transaction.commit();
    maintenance_.emplace(database_, *levels_, options.level_retention, catalogue.size(),
                         options.boot_id % catalogue.size(), repaired_sites_);
  }
}

void Archive::store_items(int64_t now_ms, std::span<const ReceivedItem> items, const StatusBatch& statuses) {
  try {
    commit_items(now_ms, items, statuses);
  } catch (const DamagedRecordError& error) {
    report_damaged_site(database_.get_location(), error.site, now_ms, pack_key(error.key));
    throw;
  } catch (const DamagedRowError& error) {
    report_damaged_site(database_.get_location(), kNoSite, now_ms, error.level_time_ms);
    throw;
  }
}

Record Archive::read_record(int64_t now_ms, SiteIndex site, RecordKey key) {
  try {
    return sites_[site].log.read_record(key, store_);
  } catch (const DamagedRecordError& error) {
    report_damaged_site(database_.get_location(), error.site, now_ms, pack_key(error.key));
    throw;
  }
}

void Archive::replay_order_records(int64_t now_ms, std::span<const SiteIndex> sites) {
  Transaction transaction(database_);
  for (const SiteIndex site : sites) {
    std::vector<Record> records;
    scan_intact_records(database_, site, [&](const StoredRecord& stored) {
      if (is_order_record(stored.record)) {
        records.push_back(stored.record);
      }
    });
    for (const Record& record : records) {
      orders_.handle_stored_record(now_ms, site, record, store_);
    }
  }
  transaction.commit();
}

void Archive::store_levels() {
  const ClockVote& vote = get_clock_vote();
  for (const DatedStatus& level : std::exchange(unstored_levels_, {})) {
    if (vote.is_answer_due() && level.corrected_ms != level.site_ms) {
      unstored_levels_.push_back(level);
    } else if (levels_ && level_horizon_) {
      const int64_t date_ms = vote.is_outvoted() ? level.site_ms : level.corrected_ms;
      levels_->insert_status(level.site, date_ms, level.status);
      level_horizon_->record_level(date_ms);
    }
  }
}

void Archive::commit_items(int64_t now_ms, std::span<const ReceivedItem> items, const StatusBatch& statuses) {
  Transaction transaction(database_);
  for (const ReceivedEntry& entry : statuses.entries) {
    add_entry(now_ms, entry);
  }
  store_levels();
  for (const ReceivedItem& item : items) {
    decode_item(now_ms, item);
  }
  std::ranges::sort(changed_sites_);
  for (const SiteIndex site : changed_sites_) {
    store_site(now_ms, site);
  }
  meter_registry_.correct_volumes(
      [&](SiteIndex site) -> SiteMeters& { return sites_[site].log.get_meters(); }, store_, meters_,
      frozen_volumes_);
  for (const SiteIndex site : changed_sites_) {
    sites_[site].log.get_meters().finish_commit();
    report_meter_steps(now_ms, site);
  }
  catch_up_.update_stages(orders_);
  orders_.retire_outdated_copies(
      now_ms, store_, [&](SiteIndex site) { return catch_up_.get_stage(site) == CatchUpStage::kComplete; });
  statuses_.store_rows(database_, now_ms, statuses);
  replicated_keys_.write_changed_keys();
  changed_sites_.clear();
  store_.flush();
  for (const RepairedSite& repaired : std::exchange(repaired_sites_, {})) {
    delete_damage_reports(database_, repaired.site);
  }
  if (level_horizon_) {
    level_horizon_->store_horizon(now_ms);
  }
  if (maintenance_) {
    maintenance_->run_next_step(now_ms, store_);
  }
  monitor_.update_alarms(now_ms, store_);
  catch_up_.write_heartbeat(now_ms);
  transaction.commit();
}

Archive::SiteState& Archive::edit_site(SiteIndex index) {
  if (!std::exchange(sites_[index].is_changed, true)) {
    changed_sites_.push_back(index);
  }
  return sites_[index];
}

void Archive::add_entry(int64_t now_ms, const ReceivedEntry& received) {
  if (const auto* orders = std::get_if<HeldOrders>(&received.entry.body)) {
    orders_.handle_held_orders(now_ms, received.entry.origin, received.entry.time_ms, *orders);
    return;
  }
  const auto* status = std::get_if<Status>(&received.entry.body);
  if (status != nullptr && received.entry.origin >= sites_.size()) {
    return;
  }
  statuses_.add_entry(received);
  if (status != nullptr && levels_) {
    unstored_levels_.push_back(
        {received.entry.origin, received.entry.time_ms, statuses_.correct_status_date_ms(received), *status});
  }
  if (status != nullptr && status->progress) {
    edit_site(received.entry.origin).progress = status->progress;
    orders_.handle_status(now_ms, received.entry.origin, received.entry.time_ms,
                          statuses_.get_clock_lead_ms(received.entry.origin), *status,
                          sites_[received.entry.origin].log.get_last_key());
  }
}

void Archive::decode_item(int64_t now_ms, const ReceivedItem& item) {
  WireReader reader(std::span(item.bytes).first(item.size));
  const ItemHeader header = read_item_header(reader);
  if (!reader.is_valid() || header.origin >= sites_.size()) {
    return;
  }
  SiteState& site = edit_site(header.origin);
  if (header.type == ItemType::kRecords) {
    decode_records(now_ms, header, reader);
  } else if (const Absence absence = read_absence(reader); reader.is_valid()) {
    site.log.add_absence(absence);
  }
}

void Archive::decode_records(int64_t now_ms, const ItemHeader& header, WireReader& reader) {
  const SiteIndex site = header.origin;
  RecordBatchReader batch(reader);
  while (const std::optional<Record> record = batch.read_record()) {
    if (catch_up_.get_stage(site) != CatchUpStage::kComplete &&
        !store_.get_keys(site).contains(record->key)) {
      catch_up_.record_progress(now_ms, site, record->key);
    }
    sites_[site].log.add_record(*record);
    orders_.handle_received_record(now_ms, site, *record);
    if (header.is_urgent && record->kind == RecordKind::kOrderCopy) {
      sites_[site].urgent_copy_keys.insert(compute_copy_end_key(*record));
    }
  }
}

// An operator waits for these, which have passed their gateway's backlog.
void Archive::handle_held_copies(int64_t now_ms, SiteIndex index) {
  SiteState& site = sites_[index];
  const auto find_record = [&](RecordKey key) { return site.log.find_record(key, store_); };
  for (const RecordKey key : std::exchange(site.urgent_copy_keys, {})) {
    const std::optional<Record> record = key > site.log.get_last_key() ? find_record(key) : std::nullopt;
    if (record && record->kind == RecordKind::kOrderCopy) {
      orders_.handle_copy(now_ms, index, *record, find_record);
    }
  }
}

RecordKey Archive::get_receipt_key(int64_t now_ms, SiteIndex site) const {
  const RecordKey last_key = sites_[site].log.get_last_key();
  return now_ms < repair_end_ms_
             ? std::min(
                   last_key,
                   find_resend_key(monitor_.get_damaged_keys(site), store_.get_keys(site)).value_or(last_key))
             : last_key;
}

void Archive::report_meter_steps(int64_t now_ms, SiteIndex index) {
  const SiteState& site = sites_[index];
  for (size_t totaliser = 0; const MeterLedger& ledger : site.log.get_ledgers()) {
    if (ledger.fault_time_ms != site.fault_times_ms[totaliser++] && ledger.fault_time_ms >= 0) {
      statuses_.add_meter_step(now_ms, index, ledger.fault_time_ms);
    }
  }
}

void Archive::store_site(int64_t now_ms, SiteIndex index) {
  SiteState& site = sites_[index];
  const RecordKey previous_key = site.log.get_last_key();
  site.fault_times_ms.clear();
  std::ranges::transform(site.log.get_ledgers(), std::back_inserter(site.fault_times_ms),
                         &MeterLedger::fault_time_ms);
  const LogChanges changes = site.log.store_records(store_);
  for (const KeyRange& keys : changes.stored_ranges) {
    stored_ranges_.push_back({index, keys});
    replicated_keys_.add_stored_range(stored_ranges_.back());
    // A late copy that fills a gap is out of order.
    for (RecordKey key = keys.first; key > previous_key && key >= keys.first && key <= keys.last;
         key = get_next_key(key)) {
      const Record record = site.log.read_record(key, store_);
      if (std::ranges::binary_search(changes.outage_spill_keys, key)) {
        statuses_.add_outage_spill(now_ms, index, record);
      }
      statuses_.add_record(now_ms, index, record);
    }
  }
  meter_registry_.record_changes(index, site.log.get_meters(), changes.read_totalisers);
  for (const uint16_t totaliser : changes.read_totalisers) {
    meters_.write_ledger(index, totaliser, site.log.get_ledgers()[totaliser]);
  }
  for (const Record& record : changes.order_records) {
    orders_.handle_stored_record(now_ms, index, record, store_);
  }
  handle_held_copies(now_ms, index);
  catch_up_.update_site(now_ms, index, {site.log.get_last_key(), changes.has_changed_gaps});
  statuses_.update_log(now_ms, index, site.log.get_final_epoch(), site.log.is_complete());
  receipts_.update_site(now_ms, index, get_receipt_key(now_ms, index), std::exchange(site.progress, {}),
                        catch_up_.lacks_gateway_log(index));
  site.is_changed = false;
}

}  // namespace stormmesh
