#include "operations/dashboard/dashboard.h"

#include <charconv>

#include "operations/dashboard/metrics.h"
#include "operations/dashboard/operator_requests.h"
#include "operations/dashboard/request_clock.h"
#include "operations/dashboard/state_description.h"
#include "operations/deployment/storage_file.h"
#include "operations/page/network_description.h"
#include "platform/drivers/diagnostics.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

// However many viewers there are, they share each read of the database for up to this long.
constexpr std::chrono::milliseconds kSnapshotLifetime{1000};
// While a read that began before its expiry is slow, a snapshot serves for this much longer.
constexpr std::chrono::seconds kMaxRefreshDelay{3};
// The next read starts this many times the duration of the last one before the expiry.
constexpr int kRefreshLeadFactor = 3;
// By then a historian has the release, or knows that it is cut off from the site.
constexpr std::chrono::minutes kSentReleaseLifetime{15};
constexpr std::chrono::seconds kSiteHistoryLifetime{2};
// For another request's read. Viewers of a frozen store would otherwise collect until no descriptor is left.
constexpr std::chrono::seconds kStoreTimeout{30};
// A later override takes longer than this to be given and confirmed, once a client has given up.
constexpr std::chrono::seconds kMaxOverrideTransit{10};
// A lockout or a release is sent for this long in any case, since its client may have closed only its sending
// side.
constexpr std::chrono::seconds kClosedClientDelay{1};
constexpr std::string_view kStatePath = "/api/state";
constexpr std::string_view kMetricsPath = "/metrics";
constexpr std::string_view kEventsPath = "/api/events/";
constexpr std::string_view kOrdersPath = "/api/orders";
constexpr std::string_view kAlarmsPath = "/api/alarms";
constexpr const char* kJsonType = "application/json";

std::shared_ptr<const std::string> share_text(std::string text) {
  return std::make_shared<const std::string>(std::move(text));
}

struct MisdirectedError : std::runtime_error {
  using runtime_error::runtime_error;
};

std::unique_lock<std::timed_mutex> lock_reader(std::timed_mutex& mutex, const HttpRequest& request) {
  std::unique_lock lock(mutex, request.arrival_time + kStoreTimeout);
  if (!lock) {
    throw std::runtime_error(fmt::format("the store has not answered within {} s", kStoreTimeout.count()));
  }
  return lock;
}

}  // namespace

bool Dashboard::reads_store(std::string_view target) {
  return target.starts_with(kStatePath) || target.starts_with(kMetricsPath) ||
         target.starts_with(kEventsPath);
}

Dashboard::Dashboard(std::unique_ptr<WatchSource> source)
    : source_(std::move(source)),
      city_(source_->get_city()),
      state_reader_(*source_),
      history_reader_(*source_),
      site_histories_(city_.sites.size()) {
  obtain_page();
}

// A new run in the same directory has another heading, and `apply` writes another storage plan.
Dashboard::Page Dashboard::obtain_page() {
  const std::lock_guard lock(page_mutex_);
  PageJson heading = page_.heading;
  try {
    heading = source_->describe_heading();
  } catch (const std::runtime_error&) {
    // The directory is being replaced.
    if (!page_.html) {
      throw;
    }
  }
  std::error_code ignored;  // A missing file has the lowest time.
  const auto storage_plan_time = last_write_time(source_->get_directory() / kStorageFileName, ignored);
  if (heading != page_.heading || storage_plan_time != page_.storage_plan_time) {
    PageJson data{{"run", heading},
                  {"network", describe_network(city_)},
                  {"max_override_s", kMaxOverrideMs / 1000},
                  {"max_author_bytes", kMaxAuthorSize}};
    data.update(describe_storage_file(source_->get_directory()));
    // An open page reloads when it changes, as it does whenever an index changes its meaning.
    const std::string network_id = fmt::format("{:016x}", std::hash<std::string>()(format_json(data)));
    data["network_id"] = network_id;
    page_ = {heading, storage_plan_time, network_id, share_text(format_page("watch", data))};
  }
  return page_;
}

HttpResponse Dashboard::handle_request(const HttpRequest& request, const Login& login) {
  const std::string_view path = request.get_path();
  if (request.method == "POST" && (path == kOrdersPath || path == kAlarmsPath)) {
    return handle_post(request, login);
  }
  return request.method == "GET" ? handle_get(request, login) : make_text_response(405, "method not allowed");
}

HttpResponse Dashboard::handle_get(const HttpRequest& request, const Login& login) {
  const std::string_view path = request.get_path();
  if (path == "/") {
    return {200, "text/html; charset=utf-8", obtain_page().html};
  }
  if (path == kStatePath) {
    return {200, kJsonType, obtain_snapshot(request, login).state_json};
  }
  if (path == kMetricsPath) {
    return {200, "text/plain; version=0.0.4; charset=utf-8", obtain_snapshot(request, login).metrics};
  }
  if (path.starts_with(kEventsPath)) {
    return obtain_site_history(request, login);
  }
  return make_text_response(404, "not found");
}

// An order never waits for a read of the store, whose server may be frozen while a historian takes orders.
HttpResponse Dashboard::handle_post(const HttpRequest& request, const Login& login) {
  if (!source_->read_clock()) {
    return make_text_response(400, "refused: the run has ended");
  }
  try {
    const PageJson receipt = request.get_path() == kOrdersPath
                                 ? submit_order(request, login)
                                 : submit_alarm_actions(request.body, login, obtain_snapshot(request, login));
    const std::lock_guard lock(snapshot_mutex_);
    change_times_[login.name] = Clock::now();
    return make_json_response(format_json(receipt));
  } catch (const MisdirectedError& error) {
    return make_text_response(kMisdirectedStatus, error.what());
  } catch (const OrderNotTakenError& error) {
    return make_text_response(503, error.what());
  } catch (const UnconfirmedLoginError& error) {
    return make_text_response(503, error.what());
  } catch (const PermissionError& error) {
    return make_text_response(403, error.what());
  } catch (const InputError& error) {
    return make_text_response(400, error.what());
  }
}

Dashboard::Snapshot Dashboard::obtain_snapshot(const HttpRequest& request, const Login& login) {
  if (std::optional<Snapshot> snapshot = find_usable_snapshot(login)) {
    return *snapshot;
  }
  const std::unique_lock lock = lock_reader(reader_mutex_, request);
  const std::optional<Snapshot> snapshot = find_usable_snapshot(login);
  return snapshot ? *snapshot : refresh_snapshot();
}

// A request shortly before the expiry starts the next read, so that frequent viewers never wait for one.
std::optional<Dashboard::Snapshot> Dashboard::find_usable_snapshot(const Login& login) {
  const std::lock_guard lock(snapshot_mutex_);
  const Clock::time_point now = Clock::now();
  const bool is_refreshing =
      early_refresh_.valid() && early_refresh_.wait_for(Clock::duration::zero()) != std::future_status::ready;
  const auto change = change_times_.find(login.name);
  if (now >= snapshot_.expiry + (is_refreshing ? kMaxRefreshDelay : std::chrono::seconds(0)) ||
      (change != change_times_.end() && snapshot_.start_time <= change->second)) {
    return std::nullopt;
  }
  if (now >= snapshot_.refresh_time && !is_refreshing) {
    early_refresh_ = std::async(std::launch::async, [this] {
      const std::lock_guard reader_lock(reader_mutex_);
      refresh_snapshot();
    });
  }
  return snapshot_;
}

Dashboard::Snapshot Dashboard::read_snapshot() {
  const Clock::time_point start = Clock::now();
  LiveState state = state_reader_.read_state();
  mark_sent_releases(state);
  PageJson description = describe_live_state(state, city_);
  description["network_id"] = obtain_page().network_id;
  Snapshot snapshot{.start_time = start,
                    .phase = state.phase,
                    .time_ms = state.time_ms,
                    .state_json = share_text(format_json(description)),
                    .metrics = share_text(format_metrics(state, city_))};
  const Clock::time_point end = Clock::now();
  snapshot.expiry = end + kSnapshotLifetime;
  snapshot.refresh_time = snapshot.expiry - kRefreshLeadFactor * (end - start);
  return snapshot;
}

// A read has the content and the phase of its start, which a pause or a frozen store may have outdated. It is
// repeated only once, since every read of a slow store may take that long.
Dashboard::Snapshot Dashboard::refresh_snapshot() {
  Snapshot snapshot = read_snapshot();
  if ((snapshot.phase == RunPhase::kRunning || snapshot.phase == RunPhase::kCatchingUp) &&
      Clock::now() - snapshot.start_time > std::chrono::duration<double>(kStallTimeoutS)) {
    snapshot = read_snapshot();
  }
  const std::lock_guard lock(snapshot_mutex_);
  return snapshot_ = snapshot;
}

// The historian that took a release need not be the one whose store this dashboard reads.
void Dashboard::mark_sent_releases(LiveState& state) {
  const std::lock_guard lock(snapshot_mutex_);
  std::erase_if(sent_releases_, [](const auto& entry) { return entry.second.expiry < Clock::now(); });
  for (ActiveOrderStatus& order : state.active_orders) {
    if (const auto release = sent_releases_.find(order.id);
        release != sent_releases_.end() && order.ending_id == 0) {
      order.ending_id = release->second.id;
    }
  }
}

HttpResponse Dashboard::obtain_site_history(const HttpRequest& request, const Login& login) {
  const std::string_view site_text = request.get_path().substr(kEventsPath.size());
  SiteIndex site = kNoSite;
  const char* end = site_text.data() + site_text.size();
  if (std::from_chars(site_text.data(), end, site).ptr != end || site >= site_histories_.size()) {
    return make_text_response(404, "no such site index");
  }
  const int64_t time_ms = obtain_snapshot(request, login).time_ms;
  const std::unique_lock lock = lock_reader(histories_mutex_, request);
  if (Clock::now() >= site_histories_[site].expiry) {
    PageJson history;
    history_reader_.read_snapshot([&](const HistorianReader& reader) {
      history = describe_site_history(reader, city_, site, time_ms);
    });
    site_histories_[site] = {Clock::now() + kSiteHistoryLifetime, share_text(format_json(history))};
  }
  return {200, kJsonType, site_histories_[site].json};
}

PageJson Dashboard::submit_order(const HttpRequest& request, const Login& login) {
  const auto [order, acknowledgement_timeout, age, has_foreign_clock] =
      parse_order_request(request.body, login);
  const bool is_override = order.action == OrderAction::kOverride;
  if (has_foreign_clock && (is_override || (order.action == OrderAction::kRelease && order.target_id == 0))) {
    throw MisdirectedError(fmt::format(
        "order refused: its `given` is on the clock of another `watch`, so it does not show how long it has "
        "waited. Send it again{}",
        is_override ? "" : ", or name the order to end, as `order` or --order"));
  }
  // The check of a password may have taken its time since the arrival.
  if (is_override && age && *age - (Clock::now() - request.arrival_time) > kMaxOverrideTransit) {
    throw std::runtime_error(
        fmt::format("the override was not sent, since it took over {} s to arrive; send it again",
                    kMaxOverrideTransit.count()));
  }
  const std::string owner_text = order.owner.empty() ? "" : " for the owner " + format_json(order.owner);
  const std::string asset_json = format_json(order.asset);  // It has not been validated yet.
  // The historian may store it although this process stops, or gets no answer.
  log_line("sending {} {} by {}{}", get_order_action_name(order.action),
           asset_json.substr(1, asset_json.size() - 2), format_json(order.author), owner_text);
  // The historian takes each repeat as proof that the operator has given no later order.
  const auto is_cancelled = [&, end_time = Clock::now() + kClosedClientDelay] {
    return (is_override || Clock::now() >= end_time) && request.has_client_closed();
  };
  const OrderReceipt receipt =
      send_order(*source_->open_order_link(), order, acknowledgement_timeout, is_cancelled);
  if (receipt.target_id != 0 &&
      (receipt.state == OrderState::kPending || receipt.state == OrderState::kAcknowledged)) {
    const std::lock_guard lock(snapshot_mutex_);
    sent_releases_[receipt.target_id] = {receipt.order_id, Clock::now() + kSentReleaseLifetime};
  }
  log_line("order {}: {} {} by {}{}", receipt.order_id, get_order_action_name(order.action), order.asset,
           format_json(order.author), owner_text);
  return {{"id", receipt.order_id},
          {"asset", order.asset},
          {"author", order.author},
          {"state", get_order_state_name(receipt.state)},
          {"warning", receipt.warning}};
}

PageJson Dashboard::submit_alarm_actions(const std::string& body, const Login& login,
                                         const Snapshot& snapshot) const {
  const std::vector<AlarmAction> actions =
      parse_alarm_request(body, login, city_.sites.size(), snapshot.time_ms);
  if (snapshot.phase != RunPhase::kRunning && snapshot.phase != RunPhase::kCatchingUp) {
    throw InputError(
        fmt::format("alarm action refused: the dashboard's phase is {}; try again when it is running",
                    get_phase_name(snapshot.phase)));
  }
  source_->open_order_link()->store_alarm_actions(actions);
  return {{"stored_count", actions.size()}};
}

}  // namespace stormmesh
