#include "services/historian/historian.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <utility>

#include "core/protocol/clock_epochs.h"
#include "core/protocol/planted_bug.h"
#include "platform/crypto/order_signature.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"
#include "services/historian/backup/backup_report.h"
#include "services/historian/backup/store_copy.h"
#include "services/historian/ingest/announced_epochs.h"
#include "services/historian/ingest/gateway_contact.h"
#include "services/historian/ingest/gateway_links.h"
#include "services/historian/ingest/moved_actuators.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/dead_gateways.h"
#include "services/historian/orders/operator_session.h"
#include "services/historian/orders/order_admission.h"
#include "services/historian/replication/key_ranges.h"
#include "services/historian/replication/peer_copier.h"
#include "services/historian/replication/replicator.h"
#include "services/historian/store/archive.h"

namespace stormmesh {
namespace {

// Retries alone seldom delay a record this long.
constexpr int64_t kMinBacklogAgeMs = 1'200'000;
// A backlog has ended when none of its records has arrived for this long.
constexpr int64_t kBacklogPauseMs = 600'000;
// Above the longest that a historian waits for its replicas before it grants an epoch.
constexpr int64_t kEpochGrantTimeoutMs = 600'000;
// An operator's program that has not repeated its order for this long has exited or gone to a peer.
constexpr int64_t kOperatorTimeoutMs = 3 * kSamplePeriod.count();

bool is_from_backlog(std::span<const uint8_t> item, int64_t now_ms) {
  WireReader reader(item);
  if (read_item_header(reader).type != ItemType::kRecords) {
    return false;
  }
  const std::optional<Record> record = RecordBatchReader(reader).read_record();
  return record && now_ms - record->time_ms >= kMinBacklogAgeMs;
}

std::string describe_shadow_site(const CatalogueSite& site) {
  return fmt::format("site '{}' is in shadow mode, in which it writes nothing to its PLC", site.name);
}

}  // namespace

class Historian::Implementation {
 public:
  Implementation(const StoreLocation& location, Catalogue site_catalogue, HistorianOptions boot_options)
      : catalogue(std::move(site_catalogue)),
        options(std::move(boot_options)),
        archive_(location, catalogue, options) {
    archive_.get_catch_up().set_peer_copies(peers.list_copies(false));
    update_downlink_work(options.boot_ms);
  }

  // The only way to the archive. It waits for the writer, so no result depends on the writer's speed.
  Archive& await_archive() {
    if (writer_.valid()) {
      writer_.get();
    }
    return archive_;
  }

  // Unlike await_archive, it does not throw the writer's failure.
  void expect_reopening() {
    if (writer_.valid()) {
      writer_.wait();
    }
    archive_.get_database().get_connection().expect_reopening();
  }

  AnnouncedEpochs& await_announced_epochs() {
    await_archive();
    return announced_epochs_;
  }

  void commit_announced_epochs() {
    if (announced_epochs_.has_changes()) {
      await_announced_epochs().commit_changes();
    }
  }

  void store_received_items(int64_t now_ms, bool needs_heartbeat) {
    Archive& archive = await_archive();
    stored_items_.swap(received_items);
    received_items.clear();
    has_urgent_items = false;
    had_contact_at_commit = contact.has_contact(now_ms);
    archive.get_orders().set_cut_off(contact.is_cut_off(now_ms));
    collector.take_batch(stored_statuses_);
    archive.get_replicated_keys().advance_keys(
        std::bind_front(&Replicator::get_replicated_commit, &replicator));
    CatchUp& catch_up = archive.get_catch_up();
    if (!replicator.is_reading()) {
      catch_up.finish_replicas();
    }
    catch_up.set_unread_replicas(replicator.may_hold_unread_records(now_ms));
    if (has_peers()) {
      peers.begin_commit();
      archive.get_clock_vote().set_peer_leads(peers.get_clocks());
      const PeerCopies copies = peers.list_copies(replicator.has_found_lost_records());
      catch_up.set_peer_copies(copies);
      archive.get_monitor().set_peer_state(copies.silent_peer_bits, catch_up.has_stalled_copy());
    }
    if (stored_items_.empty() && stored_statuses_.entries.empty() && !catch_up.is_catching_up() &&
        !(needs_heartbeat && catch_up.is_heartbeat_due(now_ms))) {
      return;
    }
    const auto store_items = [this, &archive, now_ms] {
      stored_statuses_.remove_forged_entries(options.keys);
      archive.store_items(now_ms, stored_items_, stored_statuses_);
    };
    if (options.uses_writer_thread) {
      writer_ = std::async(std::launch::async, store_items);
    } else {
      store_items();
    }
  }

  bool has_peers() const { return !options.peer_indices.empty(); }

  SummaryAnswer answer_request(int64_t now_ms, const SummaryRequest& request) {
    Archive& archive = await_archive();
    const CatchUp& catch_up = archive.get_catch_up();
    SummaryAnswer answer{request.id, options.boot_id, collector.get_round_hash(),
                         now_ms - collector.get_round_ms()};
    if (const std::optional<LevelHorizon>& horizon = archive.get_level_horizon()) {
      answer.levels = {horizon->get_restore_id(), horizon->find_earliest_horizon_ms(request.restore_id),
                       horizon->get_horizon_ms(), now_ms};
    }
    answer.may_lack_levels = catch_up.may_lack_levels();
    answer.is_catching_up = catch_up.is_catching_up() || replicator.is_reading();
    for (size_t site = request.first_site;
         site < catalogue.size() && answer.sites.size() < kMaxPeerContentSize / sizeof(SiteSummary); ++site) {
      const SiteLog& log = archive.get_log(site);
      const bool has_copies = catalogue[site].is_gateway && catch_up.reaches_gateway() &&
                              !contact.is_dropped() && !catch_up.lacks_gateway_copies(site);
      answer.sites.push_back({pack_key(log.get_last_key()), compute_key_digest(archive.get_stored_keys(site)),
                              std::max(log.get_last_epoch(), announced_epochs_.get_epoch(site)),
                              static_cast<uint8_t>(has_copies)});
    }
    return answer;
  }

  std::optional<RecordAnswer> answer_request(int64_t now_ms, const RecordRequest& request) {
    if (request.site >= catalogue.size()) {
      return std::nullopt;
    }
    Archive& archive = await_archive();
    RecordAnswer answer =
        answer_record_request(request, archive.get_stored_keys(request.site),
                              std::bind_front(&Archive::read_record, &archive, now_ms, request.site));
    answer.boot_id = options.boot_id;
    return answer;
  }

  std::optional<RowAnswer> answer_request(int64_t /*now_ms*/, const RowRequest& request) {
    return answer_row_request(await_archive().get_database(), request);
  }

  // Two grants to one boot would make it boot again, so the first historian that answers its peers has a
  // turn.
  bool may_grant_epoch(int64_t now_ms, SiteIndex site, int64_t boot_id) {
    auto& [first_boot_id, first_request_ms] =
        epoch_requests_.try_emplace(site, boot_id, now_ms).first->second;
    first_request_ms = std::exchange(first_boot_id, boot_id) == boot_id ? first_request_ms : now_ms;
    return !peers.has_preceding_peer() || now_ms >= first_request_ms + kEpochGrantTimeoutMs;
  }

  void update_downlink_work(int64_t now_ms) {
    Archive& archive = await_archive();
    archive.get_orders().handle_timers(now_ms);
    archive.get_orders().close_undelivered_orders(
        now_ms, [&](SiteIndex site) { return archive.get_log(site).get_last_key(); },
        make_order_view(now_ms));
    has_open_orders = archive.get_orders().has_orders_to_send();
    has_held_orders = archive.get_orders().has_held_orders();
    has_downlink_work =
        has_open_orders || archive.get_receipts().has_work(now_ms) || archive.get_catch_up().is_catching_up();
  }

  // With peers, the store does not have every order by having taken it.
  void update_dead_gateways() {
    Archive& archive = await_archive();
    dead_gateways_.update_gateways([&](SiteIndex gateway) {
      return !has_peers() && !archive.get_statuses().is_reachable(gateway) &&
             (!archive.get_catch_up().lacks_gateway_copies(gateway) ||
              (dead_gateways_.contains(gateway) && !archive.get_orders().has_lost_commits()));
    });
  }

  // Throws if the writer has failed.
  void finish_commit(int64_t now_ms) {
    Archive& archive = await_archive();
    for (const auto& [site, key] : links.take_rejected_keys()) {
      if (!catalogue[site].is_retired) {
        archive.get_receipts().request_records(now_ms, site, archive.get_log(site).get_last_key(), key);
      }
    }
    update_dead_gateways();
    update_downlink_work(now_ms);
    peers.finish_commit(now_ms);
    const std::vector ranges = archive.take_stored_ranges();
    if (options.handle_commit) {
      options.handle_commit(now_ms, ranges);
    }
    archive.get_replicated_keys().finish_commit(replicator.add_commit(now_ms, ranges));
    advance_replicas(now_ms);
  }

  // Several retired sites may have had one link. A release goes to the one with the order that it names.
  void redirect_release(OrderRequest& request) {
    if (request.action != OrderAction::kRelease || !catalogue[request.site].is_retired) {
      return;
    }
    const auto has_named_order = [&](ActuatorId actuator) {
      const ActuatorOrders& entry = await_archive().get_orders().get_entry(actuator);
      return std::ranges::any_of(entry.orders, [&](const auto& item) {
        const StoredOrder& order = item.second;
        return (entry.is_live(order) || entry.may_take_effect(order)) &&
               (request.target_id != 0
                    ? request.target_id == order.id
                    : is_same_author(order.get_owner(),
                                     request.owner.empty() ? request.author : request.owner));
      });
    };
    const std::string& link = catalogue[request.site].actuators[request.actuator_index];
    for (size_t site = 0; site < catalogue.size(); ++site) {
      for (size_t index = 0; index < catalogue[site].actuators.size(); ++index) {
        const ActuatorId other{static_cast<SiteIndex>(site), static_cast<uint8_t>(index)};
        if (equals_ignoring_case(catalogue[site].actuators[index], link) &&
            !has_named_order(get_actuator(request)) && has_named_order(other)) {
          request.site = other.site;
          request.actuator_index = other.index;
        }
      }
    }
  }

  void advance_replicas(int64_t now_ms) {
    if (replicator.has_work(now_ms)) {
      replicator.advance(now_ms, std::bind_front(&Implementation::await_archive, this),
                         [&](std::span<const uint8_t> item) { add_item(now_ms, item); });
    }
  }

  void add_item(int64_t now_ms, std::span<const uint8_t> bytes) {
    received_items.push_back(make_received_item(bytes));
    WireReader reader(bytes);
    has_urgent_items |= read_item_header(reader).is_urgent;
    if (is_from_backlog(bytes, now_ms)) {
      backlog_end_ms = now_ms + kBacklogPauseMs;
    }
  }

  void begin_commit(int64_t now_ms, bool needs_heartbeat) {
    finish_commit(now_ms);
    commit_announced_epochs();
    links.begin_commit();
    store_received_items(now_ms, needs_heartbeat);
  }

  // Whether the historian knows the site's orders, as far as it can: a gateway may hold the only copy of one.
  bool has_site_orders(int64_t now_ms, SiteIndex site) {
    const CatchUp& catch_up = await_archive().get_catch_up();
    return !catch_up.awaits_gateways(now_ms) && !catch_up.awaits_site(now_ms, site);
  }

  OrderView make_order_view(int64_t now_ms) {
    const bool has_contact = !has_peers() || (had_contact_at_commit && contact.has_contact(now_ms));
    return {[=, this](SiteIndex site) { return has_contact && has_site_orders(now_ms, site); },
            (has_contact ? contact.get_contact_start_ms(now_ms) : now_ms) - kOperatorTimeoutMs};
  }

  // Whether no peer has had an order that the store lacks. If not, it polls the gateways.
  bool confirm_view(int64_t now_ms) {
    if (!contact.confirm_contact(now_ms)) {
      return false;
    }
    if (has_peers() && has_urgent_items) {
      begin_commit(now_ms, false);
      finish_commit(now_ms);
    }
    return true;
  }

  // The name of a gateway whose log this boot has yet to read, if those may hold all `copy_count` copies of
  // an order.
  std::optional<std::string> find_unread_gateway(size_t copy_count) {
    for (size_t site = 0; site < catalogue.size(); ++site) {
      if (await_archive().get_catch_up().lacks_gateway_copies(site) && --copy_count == 0) {
        return catalogue[site].name;
      }
    }
    return std::nullopt;
  }

  // As find_unread_gateway, for a pending lockout. Any site that reports exposes a store that is old.
  std::optional<std::string> find_gateway_with_unknown_lockouts() {
    const CatchUp& catch_up = await_archive().get_catch_up();
    bool has_read_gateway = false;
    bool lacks_orders = false;
    for (size_t site = 0; site < catalogue.size(); ++site) {
      const bool is_unread = catch_up.lacks_gateway_copies(site);
      has_read_gateway |= catalogue[site].is_gateway && !catalogue[site].is_retired && !is_unread;
      lacks_orders |= is_unread && !dead_gateways_.contains(site);
    }
    return has_read_gateway && !lacks_orders ? std::nullopt
                                             : find_unread_gateway(count_required_copies(catalogue));
  }

  // An override needs the orders in force at its own site, and the pending lockouts in the gateways' logs.
  bool can_judge_override(int64_t now_ms, ActuatorId actuator) {
    Archive& archive = await_archive();
    const CatchUp& catch_up = archive.get_catch_up();
    const ActuatorOrders& entry = archive.get_orders().get_entry(actuator);
    // A restored lockout that the module lacks may have a release that has yet to be restored.
    const auto may_be_released = [&](const StoredOrder* lockout) {
      return !archive.get_orders().is_new(actuator, lockout->id) &&
             !entry.get_held_orders().contains(lockout->id);
    };
    if (const std::vector lockouts = entry.list_lockouts();
        !lockouts.empty() && std::ranges::all_of(lockouts, may_be_released)) {
      return has_site_orders(now_ms, actuator.site);
    }
    return !catch_up.awaits_site(now_ms, actuator.site, CatchUpStage::kOrdersKnown) &&
           !(catch_up.awaits_gateways(now_ms) && find_gateway_with_unknown_lockouts());
  }

  // A site may take hours to send its ring again. A release of what its PLC holds need not wait for that.
  bool can_judge_release_early(int64_t now_ms, const OrderRequest& request) {
    Archive& archive = await_archive();
    const CatchUp& catch_up = archive.get_catch_up();
    const ActuatorId actuator = get_actuator(request);
    return !catch_up.awaits_gateways(now_ms) && !find_unread_gateway(1) &&
           !catch_up.awaits_site(now_ms, actuator.site, CatchUpStage::kOrdersKnown) &&
           (request.target_id == 0 ||
            archive.get_orders().find_order(actuator, request.target_id) != nullptr) &&
           archive.get_orders().are_live_orders_settled(actuator);
  }

  bool is_entry_current(int64_t now_ms, const OrderRequest& request) {
    return (request.action == OrderAction::kOverride ? can_judge_override(now_ms, get_actuator(request))
                                                     : has_site_orders(now_ms, request.site)) ||
           (request.action == OrderAction::kRelease && can_judge_release_early(now_ms, request)) ||
           is_bug_planted("override_supersedes_lockout");
  }

  // Otherwise the request is neither taken nor refused, and its operator's program asks a peer.
  bool can_judge_request(int64_t now_ms, const OrderRequest& request) {
    const bool is_current = is_entry_current(now_ms, request);
    // A lockout is right whatever the historian lacks, so only its refusal needs a current view.
    if (request.action == OrderAction::kLockout) {
      return !is_current || !is_module_full(await_archive().get_orders().get_entry(get_actuator(request))) ||
             confirm_view(now_ms);
    }
    // A silent peer may have the logs for whose lack check_gateway_logs refuses.
    return is_current && confirm_view(now_ms) &&
           !(request.action == OrderAction::kOverride && peers.has_silent_peer() &&
             find_gateway_with_unknown_lockouts());
  }

  // For a request that cannot be judged.
  std::string describe_outdated_view(int64_t now_ms) {
    const std::optional<std::string> gateway = find_unread_gateway(1);
    if (!contact.has_contact(now_ms) || (has_peers() && gateway)) {
      return fmt::format("the historian has not taken the order, since it {}; send it again",
                         contact.has_contact(now_ms) ? fmt::format("lacks the log of gateway '{}'", *gateway)
                                                     : "has no contact with the gateways");
    }
    return "";
  }

  // Throws InputError while the gateways whose logs this boot has not read may hold every copy of a lockout.
  void check_gateway_logs(ActuatorId actuator) {
    if (!await_archive().get_orders().get_entry(actuator).list_lockouts().empty()) {
      return;  // A known lockout gives the better refusal.
    }
    if (const std::optional<std::string> gateway = find_gateway_with_unknown_lockouts()) {
      throw InputError(fmt::format(
          "{}: the historian has not read the log of gateway '{}' since its start, and that log may hold a "
          "pending lockout. Repair or revoke the gateway, or operate the actuator at the site",
          catalogue[actuator.site].actuators[actuator.index], *gateway));
    }
  }

  // A log that is still arriving may show an order from before the boot in force, and not yet its end.
  OrderState get_answered_state(int64_t now_ms, const OrderRequest& request, const StoredOrder& order) {
    Archive& archive = await_archive();
    const ActuatorId actuator{request.site, request.actuator_index};
    const bool is_outdated = archive.get_orders().is_new(actuator, order.id)
                                 ? request.age_ms > now_ms - options.boot_ms &&
                                       archive.get_catch_up().awaits_site(now_ms, request.site)
                                 : !has_site_orders(now_ms, request.site);
    // A lockout that was in force when the contact ended may have been released since.
    return is_outdated || (order.action == OrderAction::kLockout && order.state != OrderState::kPending &&
                           !confirm_view(now_ms))
               ? OrderState::kPending
               : archive.get_orders().get_answered_state(now_ms, order);
  }

  // Throws InputError, but never for an order that has been taken.
  void check_submission(const OrderSubmission& submission, const OrderRequest& request, bool is_shadow) {
    const bool is_release = request.action == OrderAction::kRelease;
    const ActuatorOrders& entry =
        await_archive().get_orders().get_entry({request.site, request.actuator_index});
    if (submission.is_replicated || entry.orders.contains(derive_order_id(submission.nonce))) {
      return;
    }
    const auto is_live = [&](const auto& item) { return entry.is_live(item.second); };
    if (is_shadow && !(is_release && std::ranges::any_of(entry.orders, is_live))) {
      throw InputError(describe_shadow_site(catalogue[request.site]));
    }
  }

  // For a `request` that has not been refused.
  OrderAnswer make_answer(int64_t now_ms, const OrderSubmission& submission, const OrderRequest& request) {
    const ActuatorId actuator{request.site, request.actuator_index};
    OrderQueue& orders = await_archive().get_orders();
    const uint32_t id = derive_order_id(submission.nonce);
    const StoredOrder* order = orders.find_order(actuator, id);
    if (order == nullptr) {
      return {.order_id = id, .is_replicated = true};
    }
    // A repeat that named the last of an author's overrides would spare the earlier ones.
    const StoredOrder* target = orders.find_order(actuator, order->target_id);
    const bool may_end_several = target != nullptr && target->action == OrderAction::kOverride &&
                                 !target->acknowledged_ms && request.target_id == 0;
    const bool is_repeat = target != nullptr && is_release(target->action);
    OrderAnswer answer{
        .order_id = id,
        .state = get_answered_state(now_ms, request, *order),
        .is_replicated = submission.is_replicated || order->is_replicated(),
        .target_id = is_release(order->action) && !may_end_several && !is_repeat ? order->target_id : 0,
        .warning = compose_warning(catalogue, orders.get_entry(actuator), *order),
        .is_copy_queued = orders.is_copy_queued(*order)};
    if (answer.state == OrderState::kRefused) {
      answer.refusal = order->refusal;
    } else if (order->action == OrderAction::kOverride && order->state == OrderState::kUnknown) {
      answer.warning = fmt::format(
          "the override is no longer sent. It may have acted: the records of "
          "site {} do not rule that out",
          catalogue[request.site].name);
    } else if (const std::optional<std::string> gateway = find_gateway_with_unknown_lockouts();
               gateway && is_release(order->action) && answer.warning.empty()) {
      answer.warning = fmt::format(
          "the historian has not read the log of gateway '{}' since its start. A pending lockout that only "
          "that log holds may not be released, and then latches when the gateway returns",
          *gateway);
    }
    return answer;
  }

  void send_due_orders(int64_t now_ms) {
    Archive& archive = await_archive();
    OrderQueue& orders = archive.get_orders();
    orders.handle_timers(now_ms);
    if (orders.has_orders_to_send()) {
      contact.renew_contact(now_ms);
    }
    const OrderView view = make_order_view(now_ms);
    orders.withdraw_abandoned_orders(now_ms, view, [&](SiteIndex site) {
      return archive.get_statuses().is_reachable(site) && !archive.get_statuses().has_plc_failure(site);
    });
    // A gateway takes kMaxOrderCopyCount requests in one cycle.
    if (now_ms >= next_copy_ms) {
      for (const Order& order : orders.take_due_copies(now_ms, view)) {
        links.send_copy_request({order, sign_order(options.keys.copy_key, order)});
        next_copy_ms = (now_ms / kSamplePeriod.count() + 1) * kSamplePeriod.count();
      }
    }
    const auto trace_route = [&](SiteIndex site) { return archive.get_statuses().trace_route(site); };
    const std::vector outgoing_orders = orders.list_outgoing_orders(now_ms, view);
    // The dispatcher would start the retries of each order again after a lost poll.
    if (outgoing_orders.empty() && has_peers() && !(had_contact_at_commit && contact.has_contact(now_ms))) {
      return;
    }
    for (const auto& [outgoing, route] : dispatcher.take_due_attempts(now_ms, outgoing_orders, trace_route)) {
      const int64_t elapsed_ms = options.read_clock_ms ? options.read_clock_ms() - now_ms : 0;
      const int64_t age_ms =
          std::min<int64_t>(outgoing.age_ms + std::max<int64_t>(elapsed_ms, 0), UINT32_MAX);
      const SecretKey& key = options.keys.sites.at(outgoing.order.site).current.order_key;
      links.send_order(route.gateway, route.relay_bits, {outgoing.order, sign_order(key, outgoing.order)},
                       age_ms);
    }
  }

  const Catalogue catalogue;
  HistorianOptions options;
  GatewayLinks links{catalogue, options};
  StatusCollector collector{catalogue, options};
  Replicator replicator{catalogue, options, links};
  PeerCopier peers{catalogue,
                   options,
                   {std::bind_front(&Implementation::await_archive, this),
                    std::bind_front(&Implementation::add_item, this),
                    std::bind_front(&StatusCollector::handle_peer_round, &collector)}};
  GatewayContact contact{catalogue, options, std::bind_front(&StatusCollector::poll_gateways, &collector)};
  OperatorSession session{options.boot_id};
  OrderDispatcher dispatcher;
  std::vector<ReceivedItem> received_items;
  bool has_downlink_work = false;  // As of the last finished commit or order, so that a tick need not wait.
  bool has_open_orders = false;    // Likewise.
  bool has_held_orders = false;    // Likewise.
  bool has_urgent_items = false;   // In `received_items`.
  bool had_contact_at_commit = false;
  int64_t backlog_end_ms = 0;
  int64_t next_copy_ms = 0;
  int64_t next_resend_ms = 0;

 private:
  Archive archive_;
  DeadGateways dead_gateways_{archive_.get_database(), catalogue};
  AnnouncedEpochs announced_epochs_{archive_.get_database()};
  std::map<SiteIndex, std::pair<int64_t, int64_t>> epoch_requests_;  // The boot that asks, and since when.
  std::vector<ReceivedItem> stored_items_;
  StatusBatch stored_statuses_;
  std::future<void> writer_;  // Last, because its destructor waits for a thread that uses the others.
};

Historian::Historian(const StoreLocation& location, Catalogue catalogue, HistorianOptions options)
    : implementation_(std::make_unique<Implementation>(location, std::move(catalogue), std::move(options))) {}

Historian::~Historian() = default;

void Historian::handle_message(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> message) {
  Implementation& state = *implementation_;
  const uint8_t tag = message.empty() ? 0 : message[0];
  if (tag == kDropNoticeTag) {
    state.contact.handle_drop_notice(gateway);
    return;
  }
  if (tag != kReplicaFrameTag) {
    state.contact.handle_message(now_ms, gateway, message);
  }
  if (tag == kReportFrameTag) {
    state.collector.handle_report(now_ms, gateway, message);
  } else if (tag == kReplicaFrameTag) {
    state.replicator.handle_reply(now_ms, gateway, message);
  } else {
    state.links.handle_message(gateway, message,
                               [&](std::span<const uint8_t> item) { state.add_item(now_ms, item); });
  }
}

void Historian::handle_peer_message(int64_t now_ms, size_t historian_index,
                                    std::span<const uint8_t> message) {
  Implementation& state = *implementation_;
  const auto handle_body = [&](const auto& body) {
    if constexpr (requires { state.answer_request(now_ms, body); }) {
      if (const std::optional answer = state.answer_request(now_ms, body)) {
        state.options.send_to_peer(historian_index, encode_message(PeerMessage(*answer)));
      }
      if constexpr (requires { state.peers.handle_request(now_ms, historian_index, body); }) {
        state.peers.handle_request(now_ms, historian_index, body);
      }
    } else {
      state.peers.handle_answer(now_ms, historian_index, body);
    }
  };
  if (const std::optional<PeerMessage> decoded = decode_message<PeerMessage>(message)) {
    std::visit(handle_body, *decoded);
  }
}

bool Historian::needs_restart() const { return implementation_->contact.is_dropped(); }

void Historian::commit(int64_t now_ms) {
  implementation_->begin_commit(now_ms, true);
  implementation_->finish_commit(now_ms);
}

void Historian::begin_commit(int64_t now_ms) { implementation_->begin_commit(now_ms, false); }

bool Historian::is_commit_awaited(int64_t now_ms) const {
  return implementation_->has_downlink_work || now_ms < implementation_->backlog_end_ms ||
         implementation_->peers.has_work();
}

bool Historian::has_complete_replicas() const { return implementation_->replicator.has_complete_replicas(); }

HistorianBootIds Historian::list_copied_boot_ids() const {
  implementation_->await_archive();
  return implementation_->peers.list_copied_boot_ids();
}

bool Historian::is_commit_urgent() const {
  return implementation_->has_open_orders && implementation_->has_urgent_items;
}

bool Historian::has_full_batch() const {
  return implementation_->peers.has_full_batch() || implementation_->replicator.has_full_batch();
}

void Historian::handle_tick(int64_t now_ms) {
  Implementation& state = *implementation_;
  state.contact.detect_pause(now_ms);
  state.commit_announced_epochs();
  for (const SiteIndex gateway : state.replicator.take_silent_gateways(now_ms)) {
    state.collector.check_gateway(now_ms, gateway);
  }
  state.collector.handle_tick(now_ms);
  state.advance_replicas(now_ms);
  state.peers.handle_tick(now_ms);
  if (state.has_held_orders) {
    state.contact.renew_contact(now_ms);  // A peer may release them.
  }
  if (!state.has_downlink_work) {
    return;
  }
  state.send_due_orders(now_ms);
  if (now_ms >= state.next_resend_ms) {
    Archive& archive = state.await_archive();
    archive.get_receipts().send_receipts(
        now_ms, archive.get_statuses(), state.options.keys, state.links, [&](SiteIndex site) {
          return state.peers.is_peer_ahead(site, archive.get_log(site).get_last_key());
        });
    state.next_resend_ms = now_ms + kSamplePeriod.count();
  }
}

std::optional<StoredOrder> Historian::submit_order(int64_t now_ms, const OrderRequest& request) {
  Implementation& state = *implementation_;
  OrderQueue& orders = state.await_archive().get_orders();
  validate_request(state.catalogue, request);
  const bool is_current = state.is_entry_current(now_ms, request);
  if (const StoredOrder* order = orders.match_request(now_ms, request, is_current)) {
    return *order;
  }
  if (request.action == OrderAction::kOverride && state.catalogue[request.site].is_retired) {
    throw InputError(fmt::format("{}: its site has been removed or revoked",
                                 state.catalogue[request.site].actuators[request.actuator_index]));
  }
  if (const CatalogueSite* other_site = find_other_driver(state.catalogue, get_actuator(request));
      other_site != nullptr && request.action != OrderAction::kRelease) {
    const CatalogueSite& site = state.catalogue[request.site];
    throw InputError(fmt::format(
        "{}: the {} is NOT in force, because the actuator is passing between the sites '{}' and '{}'. "
        "Complete `stormmesh apply` first, or isolate it at the site",
        site.actuators[request.actuator_index], get_order_action_name(request.action), site.name,
        other_site->name));
  }
  if (!state.can_judge_request(now_ms, request) ||
      (is_bug_planted("orders_wait_for_clock") &&
       now_ms < state.options.boot_ms - state.options.clock_step_ms)) {
    return std::nullopt;
  }
  if (request.action == OrderAction::kOverride && !is_bug_planted("override_supersedes_lockout")) {
    state.check_gateway_logs(get_actuator(request));
  }
  std::optional<StoredOrder> order = orders.submit(now_ms, request, is_current);
  state.has_downlink_work = state.has_open_orders = true;
  state.send_due_orders(now_ms);
  return order;
}

StoredOrder Historian::store_refused_order(int64_t now_ms, const OrderRequest& request,
                                           const std::string& refusal) {
  return implementation_->await_archive().get_orders().store_refusal(now_ms, request, refusal);
}

OrderAnswer Historian::answer_submission(int64_t now_ms, const OrderSubmission& submission,
                                         std::span<const SiteIndex> shadow_sites) {
  Implementation& state = *implementation_;
  const SessionTime now{state.session.get_id(), now_ms};
  OrderAnswer answer{.refusal = state.session.get_refusal(submission.nonce)};
  if (answer.refusal.empty()) {
    try {
      OrderRequest request = resolve_submission(now, state.catalogue, submission);
      state.redirect_release(request);
      const bool is_shadow = std::ranges::count(shadow_sites, request.site) > 0;
      state.check_submission(submission, request, is_shadow);
      if (submission.is_replicated || submit_order(now_ms, request)) {
        answer = state.make_answer(now_ms, submission, request);
      } else if (!state.can_judge_request(now_ms, request)) {
        // Without a ticket no delayed repeat can be taken here, so a peer's refusal is final.
        return {.nonce = submission.nonce,
                .warning = state.describe_outdated_view(now_ms),
                .sent = request.is_dry_run ? std::nullopt : std::optional(now)};
      } else if (!request.is_dry_run) {
        answer.warning =
            request.action != OrderAction::kRelease
                ? "another order on that asset overtook this one, which is not confirmed; send it again"
                : "the historian has not taken the release, since it cannot tell whether the release is "
                  "later than "
                  "the orders of that name; send it again, or give --order";
      }
      if (is_shadow && answer.order_id != 0) {
        answer.warning = describe_shadow_site(state.catalogue[request.site]) +
                         ", so the order arrives only once the site is in control again";
      }
    } catch (const InputError& error) {
      answer.refusal = error.what();
      state.session.add_refusal(submission.nonce, answer.refusal);
    }
  }
  answer.nonce = submission.nonce;
  answer.sent = now;
  return answer;
}

void Historian::store_alarm_actions(std::span<const AlarmAction> actions) {
  stormmesh::store_alarm_actions(implementation_->await_archive().get_database(), actions);
}

void Historian::store_backup_report(int64_t now_ms, const BackupReport& report) {
  stormmesh::store_backup_report(implementation_->await_archive().get_database(), now_ms, report);
}

void Historian::set_keys(HistorianKeys keys) {
  implementation_->await_archive();
  implementation_->collector.remove_forged_entries();
  implementation_->options.keys = std::move(keys);
}

void Historian::handle_site_boot(SiteIndex site, uint32_t epoch, int64_t boot_id) {
  implementation_->await_announced_epochs().add_boot(site, epoch, boot_id);
}

uint32_t Historian::handle_config_version(SiteIndex site, uint32_t version, bool is_installed) {
  AnnouncedEpochs& announced_epochs = implementation_->await_announced_epochs();
  version = is_installed ? version : std::max(version, announced_epochs.get_config_version(site));
  announced_epochs.set_config_version(site, version);
  return version;
}

std::optional<uint32_t> Historian::answer_epoch_request(int64_t now_ms, SiteIndex site, bool needs_epoch,
                                                        int64_t boot_id) {
  Implementation& state = *implementation_;
  if (needs_epoch) {
    state.replicator.skip_replica(site);
  }
  const std::optional<uint32_t> replicated_epoch = state.replicator.find_last_epoch(now_ms, site);
  const std::optional<uint32_t> peer_epoch = state.peers.find_last_epoch(site);
  if (needs_epoch && !state.may_grant_epoch(now_ms, site, boot_id)) {
    return std::nullopt;
  }
  const uint32_t epoch = std::max({replicated_epoch.value_or(0), peer_epoch.value_or(0),
                                   state.await_archive().get_log(site).get_last_epoch(),
                                   state.await_announced_epochs().get_epoch(site)});
  // A site with a counter on its disk boots within seconds anyway, so a lower bound serves it better than
  // none.
  if (!(replicated_epoch && peer_epoch) && (needs_epoch || epoch == 0)) {
    return std::nullopt;
  }
  AnnouncedEpochs& announced_epochs = state.await_announced_epochs();
  // A grant outlasts a loss of the store only in the replicas. The site repeats its request meanwhile, but
  // without a `boot_id` each repeat would be another grant.
  const auto confirm_grant = [&](uint32_t upper_bound) {
    const bool is_reserved =
        upper_bound == 0 || state.replicator.reserve_granted_epoch(now_ms, site, upper_bound);
    return (is_reserved || boot_id == 0) && !announced_epochs.has_deferred_change(site)
               ? std::optional(upper_bound)
               : std::nullopt;
  };
  if (!needs_epoch) {
    return announced_epochs.has_deferred_change(site) ? std::nullopt : std::optional(epoch);
  }
  // The first answer to this boot may have been lost.
  if (announced_epochs.is_newest_boot(site, boot_id) && announced_epochs.get_epoch(site) == epoch) {
    return confirm_grant(epoch);
  }
  // Only the first historian's replicas hold the reservations of epoch 1.
  const std::optional<bool> is_new = epoch == 0 && state.options.historian_index == 0
                                         ? state.replicator.claim_first_epoch(now_ms, site)
                                         : false;
  if (!is_new) {
    return std::nullopt;
  }
  const uint32_t upper_bound = *is_new ? 0 : choose_installation_epoch(now_ms, epoch) - 1;
  announced_epochs.add_grant(site, upper_bound, boot_id);
  return confirm_grant(upper_bound);
}

int64_t Historian::get_heartbeat_ms() const {
  return implementation_->await_archive().get_catch_up().get_heartbeat_ms();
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

void Historian::expect_reopening() { implementation_->expect_reopening(); }

void Historian::save_copy(const std::filesystem::path& path) const {
  save_snapshot(implementation_->await_archive().get_database(), path);
}

void remove_database(const std::filesystem::path& path) {
  for (const char* suffix : {"", "-wal", "-shm", "-journal"}) {
    std::filesystem::remove(path.string() + suffix);
  }
}

}  // namespace stormmesh
