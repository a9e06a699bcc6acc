#include "historian/historian.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <utility>

#include "historian/archive.h"
#include "historian/gateway_links.h"
#include "historian/replicator.h"
#include "support/input_error.h"

namespace stormmesh {
namespace {

// A site's ring holds its orders for at least a week.
constexpr int64_t kMaxOverrideMs = int64_t{7} * 24 * 3600 * 1000;

// Retries alone seldom delay a record this long.
constexpr int64_t kMinBacklogAgeMs = 1'200'000;
// A backlog has ended when none of its records has arrived for this long.
constexpr int64_t kBacklogPauseMs = 600'000;

bool is_from_backlog(std::span<const uint8_t> item, int64_t now_ms) {
  WireReader reader(item);
  if (read_item_header(reader).type != ItemType::kRecords) {
    return false;
  }
  const std::optional<Record> record = RecordBatchReader(reader).read_record();
  return record && now_ms - record->time_ms >= kMinBacklogAgeMs;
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

}  // namespace

class Historian::Implementation {
 public:
  Implementation(const std::filesystem::path& path, Catalogue site_catalogue, HistorianOptions boot_options)
      : catalogue(std::move(site_catalogue)), options(std::move(boot_options)), archive_(path, catalogue) {
    update_downlink_work(0);
  }

  // The only way to the archive. It waits for the writer, so no result depends on the writer's speed.
  Archive& await_archive() {
    if (writer_.valid()) {
      writer_.get();
    }
    return archive_;
  }

  void store_received_items(int64_t now_ms) {
    Archive& archive = await_archive();
    stored_items_.swap(received_items);
    received_items.clear();
    collector.take_batch(stored_statuses_);
    if (stored_items_.empty() && stored_statuses_.entries.empty()) {
      return;
    }
    const auto store_items = [this, &archive, now_ms] {
      archive.store_items(now_ms, stored_items_, stored_statuses_);
    };
    if (options.uses_writer_thread) {
      writer_ = std::async(std::launch::async, store_items);
    } else {
      store_items();
    }
  }

  void update_downlink_work(int64_t now_ms) {
    Archive& archive = await_archive();
    has_downlink_work = archive.get_orders().has_orders_to_send() || archive.get_receipts().has_work(now_ms);
  }

  // Throws if the writer has failed.
  void finish_commit(int64_t now_ms) {
    update_downlink_work(now_ms);
    links.acknowledge_commit();
    advance_replicas(now_ms);
  }

  void advance_replicas(int64_t now_ms) {
    if (replicator.has_work(now_ms)) {
      replicator.advance(now_ms, await_archive(),
                         [&](std::span<const uint8_t> item) { add_item(now_ms, item); });
    }
  }

  void add_item(int64_t now_ms, std::span<const uint8_t> bytes) {
    ReceivedItem& item = received_items.emplace_back(ReceivedItem{static_cast<uint8_t>(bytes.size())});
    std::ranges::copy(bytes, item.bytes.begin());
    if (is_from_backlog(bytes, now_ms)) {
      backlog_end_ms = now_ms + kBacklogPauseMs;
    }
  }

  // The sites' flood queues hold one order a cycle.
  void send_due_orders(int64_t now_ms) {
    if (now_ms < next_order_ms) {
      return;
    }
    Archive& archive = await_archive();
    for (const Order& order : archive.get_orders().take_due_copies(now_ms)) {
      links.send_copy_request({order, sign_order(options.order_key, order)});
      next_order_ms = now_ms + kSamplePeriod.count();
    }
    if (const std::optional<OrderAttempt> attempt = archive.get_orders().take_due_order(now_ms)) {
      // A retry floods the whole city, which finds any path that is left.
      links.send_downlink(attempt->is_first ? archive.get_gateway(attempt->order.site) : kNoSite,
                          SignedOrder{attempt->order, sign_order(options.order_key, attempt->order)});
      next_order_ms = now_ms + kSamplePeriod.count();
    }
  }

  const Catalogue catalogue;
  const HistorianOptions options;
  GatewayLinks links{catalogue, options};
  StatusCollector collector{catalogue, options};
  Replicator replicator{catalogue, options};
  std::vector<ReceivedItem> received_items;
  bool has_downlink_work = false;  // As of the last finished commit or order, so that a tick need not wait.
  int64_t backlog_end_ms = 0;
  int64_t next_order_ms = 0;
  int64_t next_resend_ms = 0;

 private:
  Archive archive_;
  std::vector<ReceivedItem> stored_items_;
  StatusBatch stored_statuses_;
  std::future<void> writer_;  // Last, because its destructor waits for a thread that uses the others.
};

Historian::Historian(const std::filesystem::path& path, Catalogue catalogue, HistorianOptions options)
    : implementation_(std::make_unique<Implementation>(path, std::move(catalogue), std::move(options))) {}

Historian::~Historian() = default;

void Historian::handle_message(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> message) {
  Implementation& state = *implementation_;
  const uint8_t tag = message.empty() ? 0 : message[0];
  if (tag == kReportFrameTag) {
    state.collector.handle_report(now_ms, gateway, message);
  } else if (tag == kReplicaFrameTag) {
    state.replicator.handle_reply(gateway, message);
  } else {
    state.links.handle_message(gateway, message,
                               [&](std::span<const uint8_t> item) { state.add_item(now_ms, item); });
  }
}

void Historian::commit(int64_t now_ms) {
  begin_commit(now_ms);
  implementation_->finish_commit(now_ms);
}

void Historian::begin_commit(int64_t now_ms) {
  implementation_->finish_commit(now_ms);
  implementation_->links.begin_commit();
  implementation_->store_received_items(now_ms);
}

bool Historian::is_commit_awaited(int64_t now_ms) const {
  return implementation_->has_downlink_work || now_ms < implementation_->backlog_end_ms;
}

void Historian::handle_tick(int64_t now_ms) {
  Implementation& state = *implementation_;
  state.collector.handle_tick(now_ms);
  state.advance_replicas(now_ms);
  if (!state.has_downlink_work) {
    return;
  }
  state.send_due_orders(now_ms);
  if (now_ms >= state.next_resend_ms) {
    Archive& archive = state.await_archive();
    archive.get_receipts().send_receipts(now_ms, archive.get_statuses(), state.options.keys, state.links);
    state.next_resend_ms = now_ms + kSamplePeriod.count();
  }
}

uint32_t Historian::submit_order(int64_t now_ms, const OrderRequest& request) {
  Implementation& state = *implementation_;
  OrderQueue& orders = state.await_archive().get_orders();
  if (const std::optional<uint32_t> id = orders.find_order_id(request)) {
    return *id;
  }
  validate_order(state.catalogue, request);
  if (request.action == OrderAction::kOverride &&
      orders.is_locked_out(request.site, request.actuator_index)) {
    throw InputError(fmt::format("{}: the actuator is locked out; release it first",
                                 state.catalogue[request.site].actuators[request.actuator_index]));
  }
  const uint32_t id = orders.submit(now_ms, request);
  state.has_downlink_work = true;
  state.send_due_orders(now_ms);
  return id;
}

RecordKey Historian::get_last_key(SiteIndex site) const {
  return implementation_->await_archive().get_log(site).get_last_key();
}

std::vector<SiteIndex> Historian::list_incomplete_sites() const {
  const Archive& archive = implementation_->await_archive();
  std::vector<SiteIndex> incomplete;
  for (size_t site = 0; site < implementation_->catalogue.size(); ++site) {
    if (!archive.get_log(site).is_complete()) {
      incomplete.push_back(site);
    }
  }
  return incomplete;
}

bool Historian::is_complete() const { return list_incomplete_sites().empty(); }

void Historian::save_copy(const std::filesystem::path& path) const {
  remove_database(path);
  Statement(implementation_->await_archive().get_database(), "VACUUM INTO ?")
      .run(std::filesystem::absolute(path).string());
}

void remove_database(const std::filesystem::path& path) {
  for (const char* suffix : {"", "-wal", "-shm", "-journal"}) {
    std::filesystem::remove(path.string() + suffix);
  }
}

}  // namespace stormmesh
