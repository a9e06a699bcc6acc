#include "historian/historian.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "historian/gateway_links.h"
#include "historian/order_queue.h"
#include "historian/resend_scheduler.h"
#include "historian/schema.h"
#include "historian/site_log.h"
#include "historian/status_table.h"
#include "support/input_error.h"

namespace stormmesh {
namespace {

// A site's ring holds its orders for at least a week.
constexpr int64_t kMaxOverrideMs = int64_t{7} * 24 * 3600 * 1000;

struct SiteState {
  SiteLog log;
  SiteIndex gateway = kNoSite;  // That it was last heard through.
  RecordKey claimed_key;        // From a status since the last commit.
  bool is_changed = false;
};

Database open_database(const std::filesystem::path& path, const Catalogue& catalogue) {
  Database database(path, Database::Access::kReadWrite);
  prepare_database(database, catalogue);
  return database;
}

void validate_order(const Catalogue& catalogue, const OrderRequest& request) {
  if (request.site >= catalogue.size() ||
      request.actuator_index >= catalogue[request.site].actuators.size()) {
    throw InputError(fmt::format("site {} has no actuator {}", request.site, request.actuator_index));
  }
  const std::string& asset = catalogue[request.site].actuators[request.actuator_index];
  if (request.author.empty() || request.author.size() > kMaxAuthorSize ||
      request.author.find('\0') != std::string::npos) {
    throw InputError(fmt::format("{}: the author must be 1 to {} bytes of text", asset, kMaxAuthorSize));
  }
  if (request.action != OrderAction::kOverride) {
    return;
  }
  if (!(request.setting >= 0 && request.setting <= 1)) {
    throw InputError(fmt::format("{}: the setting is {}; it must be from 0 to 1", asset, request.setting));
  }
  if (request.duration_ms <= 0 || request.duration_ms > kMaxOverrideMs) {
    throw InputError(fmt::format("{}: the override lasts {} ms; it must be above 0 and at most {} ms", asset,
                                 request.duration_ms, kMaxOverrideMs));
  }
}

// Commands are far more frequent than statuses, so they keep the dashboard's positions current.
void apply_command(std::optional<Status>& status, const Record& command) {
  if (status && command.time_ms >= status->time_ms && command.asset < status->actuator_count &&
      command.value >= 0 && command.value <= 1) {
    status->position_percents[command.asset] = std::lround(command.value * 100);
  }
}

}  // namespace

class Historian::Implementation {
 public:
  Implementation(const std::filesystem::path& path, Catalogue site_catalogue, HistorianOptions boot_options)
      : catalogue(std::move(site_catalogue)),
        options(std::move(boot_options)),
        database(open_database(path, catalogue)) {
    std::vector<std::vector<int64_t>> totals_ml = read_totals_ml(database);
    sites.reserve(rows.size());
    for (size_t site = 0; site < rows.size(); ++site) {
      sites.push_back({SiteLog(site, store, std::move(totals_ml[site]), rows[site].final_epoch)});
    }
  }

  void handle_item(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> item) {
    WireReader reader(item);
    const ItemHeader header = read_item_header(reader);
    if (!reader.is_valid() || header.origin >= sites.size()) {
      return;
    }
    SiteState& site = sites[header.origin];
    if (!std::exchange(site.is_changed, true)) {
      changed_sites.push_back(header.origin);
    }
    site.gateway = gateway;
    StatusRow& row = rows[header.origin];
    row.last_heard_ms = now_ms;
    if (header.type == ItemType::kRecords) {
      handle_records(site, row, reader);
    } else if (header.type == ItemType::kStatus) {
      handle_status(site, row, reader);
    } else if (const Absence absence = read_absence(reader); reader.is_valid()) {
      site.log.add_absence(absence);
    }
  }

  void handle_records(SiteState& site, StatusRow& row, WireReader& reader) {
    RecordBatchReader batch(reader);
    while (const std::optional<Record> record = batch.read_record()) {
      site.log.add_record(*record);
      if (record->kind == RecordKind::kCommand) {
        apply_command(row.status, *record);
      } else if (record->kind == RecordKind::kOrder && record->key > site.log.get_last_key()) {
        orders.stop_sending(parse_order_record(*record).id);
      }
    }
  }

  static void handle_status(SiteState& site, StatusRow& row, WireReader& reader) {
    const Status status = read_status(reader);
    if (reader.is_valid() && (!row.status || status.time_ms >= row.status->time_ms)) {
      row.status = status;
      site.claimed_key = status.acknowledged_key;
    }
  }

  void store_site(int64_t now_ms, SiteIndex index) {
    SiteState& site = sites[index];
    const LogChanges changes = site.log.store_records(store);
    for (const uint16_t totaliser : changes.moved_totalisers) {
      update_total.run(site.log.get_totals_ml()[totaliser], index, totaliser);
    }
    if (changes.has_lost_disk) {
      orders.reissue_orders(now_ms, index);
    }
    for (const Record& record : changes.order_records) {
      store.flush();
      orders.acknowledge(index, record, store);
    }
    rows[index].final_epoch = site.log.get_final_epoch();
    rows[index].is_complete = site.log.is_complete();
    resends.update_site(index, site.gateway, site.log.get_last_key(), std::exchange(site.claimed_key, {}));
    site.is_changed = false;
  }

  // The sites' flood queues hold one order a cycle.
  void send_due_order(int64_t now_ms) {
    if (now_ms < next_order_ms) {
      return;
    }
    if (const std::optional<OrderAttempt> attempt = orders.take_due_order(now_ms)) {
      // A retry floods the whole city, which finds any path that is left.
      links.send_downlink(attempt->is_first ? sites[attempt->order.site].gateway : kNoSite,
                          SignedOrder{attempt->order, sign_order(options.order_key, attempt->order)});
      next_order_ms = now_ms + kSamplePeriod.count();
    }
  }

  const Catalogue catalogue;
  const HistorianOptions options;
  Database database;
  RecordStore store{database, catalogue.size()};
  std::vector<StatusRow> rows = read_status_rows(database);
  Statement update_total{database, "UPDATE totalisers SET total_ml = ? WHERE site_id = ? AND asset_id = ?"};
  OrderQueue orders{database};
  GatewayLinks links{catalogue, options};
  ResendScheduler resends;
  std::vector<SiteState> sites;
  std::vector<SiteIndex> changed_sites;
  int64_t next_order_ms = 0;
  int64_t next_resend_ms = 0;
};

Historian::Historian(const std::filesystem::path& path, Catalogue catalogue, HistorianOptions options)
    : implementation_(std::make_unique<Implementation>(path, std::move(catalogue), std::move(options))) {}

Historian::~Historian() { seal_database(implementation_->database); }

void Historian::handle_message(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> message) {
  implementation_->links.handle_message(gateway, message, [&](std::span<const uint8_t> item) {
    implementation_->handle_item(now_ms, gateway, item);
  });
}

void Historian::commit(int64_t now_ms) {
  Implementation& state = *implementation_;
  if (!state.changed_sites.empty()) {
    Transaction transaction(state.database);
    std::ranges::sort(state.changed_sites);
    for (const SiteIndex site : state.changed_sites) {
      state.store_site(now_ms, site);
    }
    write_status_rows(state.database, state.rows, state.changed_sites);
    state.changed_sites.clear();
    state.store.flush();
    transaction.commit();
  }
  state.links.acknowledge_commit();
}

void Historian::handle_tick(int64_t now_ms) {
  Implementation& state = *implementation_;
  state.send_due_order(now_ms);
  if (now_ms >= state.next_resend_ms) {
    state.resends.send_requests(now_ms, state.links);
    state.next_resend_ms = now_ms + kSamplePeriod.count();
  }
}

uint32_t Historian::submit_order(int64_t now_ms, const OrderRequest& request) {
  validate_order(implementation_->catalogue, request);
  if (request.action == OrderAction::kOverride &&
      implementation_->orders.is_locked_out(request.site, request.actuator_index)) {
    throw InputError(fmt::format("{}: the actuator is locked out; release it first",
                                 implementation_->catalogue[request.site].actuators[request.actuator_index]));
  }
  const uint32_t id = implementation_->orders.submit(now_ms, request);
  implementation_->send_due_order(now_ms);
  return id;
}

RecordKey Historian::get_last_key(SiteIndex site) const {
  return implementation_->sites.at(site).log.get_last_key();
}

std::vector<SiteIndex> Historian::list_incomplete_sites() const {
  std::vector<SiteIndex> incomplete;
  for (size_t site = 0; site < implementation_->sites.size(); ++site) {
    if (!implementation_->sites[site].log.is_complete()) {
      incomplete.push_back(site);
    }
  }
  return incomplete;
}

bool Historian::is_complete() const {
  return std::ranges::all_of(implementation_->sites,
                             [](const SiteState& site) { return site.log.is_complete(); });
}

void Historian::save_copy(const std::filesystem::path& path) const {
  remove_database(path);
  Statement(implementation_->database, "VACUUM INTO ?").run(std::filesystem::absolute(path).string());
}

void remove_database(const std::filesystem::path& path) {
  for (const char* suffix : {"", "-wal", "-shm", "-journal"}) {
    std::filesystem::remove(path.string() + suffix);
  }
}

}  // namespace stormmesh
