// `stormmesh watch`: the page and the API of the live dashboard. docs/control-room.md lists the paths.
#pragma once

#include <chrono>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "operations/accounts/login.h"
#include "operations/dashboard/http_server.h"
#include "operations/dashboard/live_state_reader.h"

namespace stormmesh {

class Dashboard {
 public:
  explicit Dashboard(std::unique_ptr<WatchSource> source);

  // Thread-safe. `login` is that of `request`; by default a viewer.
  HttpResponse handle_request(const HttpRequest& request, const Login& login = {});
  // See HttpListener.
  static bool reads_store(std::string_view target);

 private:
  using Clock = std::chrono::steady_clock;
  using Text = std::shared_ptr<const std::string>;

  struct Snapshot {
    Clock::time_point start_time;  // Of its read.
    Clock::time_point expiry;
    Clock::time_point refresh_time;
    RunPhase phase = RunPhase::kWaiting;
    int64_t time_ms = 0;
    Text state_json;
    Text metrics;
  };

  struct Page {
    PageJson heading;
    std::filesystem::file_time_type storage_plan_time;
    std::string network_id;
    Text html;
  };

  struct SentRelease {
    uint32_t id = 0;
    Clock::time_point expiry;
  };

  struct SiteHistory {
    Clock::time_point expiry;
    Text json;
  };

  HttpResponse handle_get(const HttpRequest& request, const Login& login);
  HttpResponse handle_post(const HttpRequest& request, const Login& login);
  Snapshot obtain_snapshot(const HttpRequest& request, const Login& login);
  std::optional<Snapshot> find_usable_snapshot(const Login& login);
  // Both with `reader_mutex_` held.
  Snapshot read_snapshot();
  Snapshot refresh_snapshot();
  Page obtain_page();
  HttpResponse obtain_site_history(const HttpRequest& request, const Login& login);
  PageJson submit_order(const HttpRequest& request, const Login& login);
  void mark_sent_releases(LiveState& state);
  PageJson submit_alarm_actions(const std::string& body, const Login& login, const Snapshot& snapshot) const;

  std::unique_ptr<WatchSource> source_;
  const City& city_;
  std::mutex page_mutex_;
  Page page_;
  std::mutex snapshot_mutex_;  // Guards the next three and `early_refresh_`.
  Snapshot snapshot_;
  // By the name of a login: when its last order or alarm action was answered. It sees no earlier snapshot.
  std::map<std::string, Clock::time_point> change_times_;
  std::map<uint32_t, SentRelease> sent_releases_;  // By the id of the order that it ends.
  std::timed_mutex reader_mutex_;  // Guards the next one, and is locked before `snapshot_mutex_`.
  LiveStateReader state_reader_;
  std::timed_mutex histories_mutex_;  // Guards the next two.
  StoreReader history_reader_;
  std::vector<SiteHistory> site_histories_;
  std::future<void> early_refresh_;  // Last, because its destructor waits for a thread that uses the others.
};

}  // namespace stormmesh
