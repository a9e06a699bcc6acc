#include "analysis/watch/dashboard.h"

#include <charconv>

#include "analysis/page/network_description.h"
#include "analysis/page/site_events.h"
#include "analysis/run_city.h"
#include "cluster/order_client.h"
#include "cluster/run_clock.h"
#include "cluster/state_files.h"
#include "support/file.h"
#include "support/input_error.h"

namespace stormmesh {
namespace {

// However many viewers there are, the database is read this often at most.
constexpr std::chrono::seconds kSnapshotLifetime{1};
constexpr std::chrono::seconds kEventListLifetime{3};
constexpr size_t kMaxEventCount = 200;
constexpr std::string_view kEventsPath = "/api/events/";
constexpr const char* kJsonType = "application/json";

std::shared_ptr<const std::string> share_text(std::string text) {
  return std::make_shared<const std::string>(std::move(text));
}

OrderAction parse_action(const std::string& name) {
  for (const OrderAction action : {OrderAction::kOverride, OrderAction::kLockout, OrderAction::kRelease}) {
    if (name == get_order_action_name(action)) {
      return action;
    }
  }
  throw InputError(fmt::format("order refused: action is '{}'; expected override, lockout or release", name));
}

// The actuator goes by index, since JSON cannot hold every name.
cluster::OperatorOrder parse_order(const std::string& body, const Catalogue& catalogue) {
  try {
    const nlohmann::json json = nlohmann::json::parse(body);
    const nlohmann::json& site = json.at("site");
    const nlohmann::json& actuator = json.at("actuator");
    if (!site.is_number_unsigned() || !actuator.is_number_unsigned() ||
        site.get<size_t>() >= catalogue.size() ||
        actuator.get<size_t>() >= catalogue[site].actuators.size()) {
      throw InputError(
          fmt::format("order refused: site {} has no actuator {}", site.dump(), actuator.dump()));
    }
    cluster::OperatorOrder order{parse_action(json.at("action")), catalogue[site].actuators[actuator],
                                 json.at("author")};
    if (order.action == OrderAction::kOverride) {
      order.setting = json.at("setting");
      order.duration_s = json.at("duration_s");
    }
    return order;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("order refused: {}", error.what()));
  }
}

}  // namespace

Dashboard::Dashboard(std::filesystem::path run_directory)
    : run_directory_(std::move(run_directory)),
      run_(read_run_description(run_directory_)),
      city_(load_run_city(run_)),
      catalogue_(make_catalogue(city_)),
      page_(share_text(
          format_page("watch", {{"run", describe_run_heading(run_)}, {"network", describe_network(city_)}}))),
      site_events_(city_.sites.size()) {}

HttpResponse Dashboard::handle_request(const HttpRequest& request) {
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  if (request.method == "POST" && path == "/api/orders") {
    return submit_order(request.body);
  }
  if (request.method != "GET") {
    return make_text_response(405, "method not allowed");
  }
  if (path == "/") {
    return {200, "text/html; charset=utf-8", page_};
  }
  if (path == "/api/state") {
    return {200, kJsonType, obtain_snapshot().state_json};
  }
  if (path == "/metrics") {
    return {200, "text/plain; version=0.0.4; charset=utf-8", obtain_snapshot().metrics};
  }
  if (path.starts_with(kEventsPath)) {
    return obtain_site_events(path.substr(kEventsPath.size()));
  }
  return make_text_response(404, "not found");
}

Dashboard::Snapshot Dashboard::obtain_snapshot() {
  const std::lock_guard lock(snapshot_mutex_);
  if (Clock::now() >= snapshot_.expiry) {
    const LiveState state = read_state();
    snapshot_ = {Clock::now() + kSnapshotLifetime, share_text(format_json(describe_live_state(state, city_))),
                 share_text(format_metrics(state, city_))};
  }
  return snapshot_;
}

LiveState Dashboard::read_state() const {
  try {
    return read_live_state(*open_historian(), read_clock_ms());
  } catch (const std::runtime_error& error) {
    return {.problem = error.what()};
  }
}

// Opened for each read, because a historian may come back with another file.
std::unique_ptr<HistorianReader> Dashboard::open_historian() const {
  auto reader = std::make_unique<HistorianReader>(run_directory_ / kHistorianFileName);
  if (reader->read_catalogue() != catalogue_) {
    throw InputError(
        fmt::format("{} now holds another city; restart `stormmesh watch`", run_directory_.string()));
  }
  return reader;
}

std::optional<int64_t> Dashboard::read_clock_ms() const {
  const std::filesystem::path path = cluster::StatePaths(run_directory_).get_clock();
  if (!exists(path) || file_size(path) < sizeof(cluster::ClockPage)) {
    return std::nullopt;
  }
  const cluster::RunClock clock(map_value<const cluster::ClockPage>(path));
  if (clock.is_finished()) {
    return std::nullopt;
  }
  return clock.has_start() ? clock.read_simulated_ms() : 0;
}

HttpResponse Dashboard::obtain_site_events(std::string_view site_text) {
  size_t site = site_events_.size();
  const char* end = site_text.data() + site_text.size();
  if (std::from_chars(site_text.data(), end, site).ptr != end || site >= site_events_.size()) {
    return make_text_response(404, "no such site index");
  }
  const std::lock_guard lock(events_mutex_);
  if (Clock::now() >= site_events_[site].expiry) {
    std::vector<StoredRecord> events;
    open_historian()->scan_site_records(site, site, [&](const StoredRecord& stored) {
      if (is_site_event(stored.record)) {
        events.push_back(stored);
      }
    });
    const auto newest = std::span(events).last(std::min(events.size(), kMaxEventCount));
    site_events_[site] = {Clock::now() + kEventListLifetime,
                          share_text(format_json(describe_site_events(newest)))};
  }
  return {200, kJsonType, site_events_[site].json};
}

HttpResponse Dashboard::submit_order(const std::string& body) {
  try {
    const cluster::OrderReceipt receipt = cluster::send_order(run_directory_, parse_order(body, catalogue_));
    const std::lock_guard lock(snapshot_mutex_);
    snapshot_.expiry = {};
    return {
        200, kJsonType,
        share_text(format_json({{"id", receipt.order_id}, {"state", get_order_state_name(receipt.state)}}))};
  } catch (const InputError& error) {
    return make_text_response(400, error.what());
  }
}

}  // namespace stormmesh
