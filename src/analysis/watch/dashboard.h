// `stormmesh watch`: the pages and the API of the live dashboard. docs/control-room.md lists the paths.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "analysis/watch/http_server.h"
#include "analysis/watch/live_state.h"
#include "city/city.h"
#include "harness/run_directory.h"

namespace stormmesh {

// Reads the historian's database and the cluster's clock, and never the plant's files.
class Dashboard {
 public:
  // Throws InputError unless `run_directory` holds a run whose scenario is unchanged.
  explicit Dashboard(std::filesystem::path run_directory);

  // Thread-safe. The caller has authenticated `request`.
  HttpResponse handle_request(const HttpRequest& request);

 private:
  using Clock = std::chrono::steady_clock;
  using Text = std::shared_ptr<const std::string>;

  struct Snapshot {
    Clock::time_point expiry;
    Text state_json;
    Text metrics;
  };

  struct EventList {
    Clock::time_point expiry;
    Text json;
  };

  Snapshot obtain_snapshot();
  LiveState read_state() const;
  std::unique_ptr<HistorianReader> open_historian() const;
  std::optional<int64_t> read_clock_ms() const;
  HttpResponse obtain_site_events(std::string_view site_text);
  HttpResponse submit_order(const std::string& body);

  std::filesystem::path run_directory_;
  RunDescription run_;
  City city_;
  Catalogue catalogue_;
  Text page_;
  std::mutex snapshot_mutex_;
  Snapshot snapshot_;
  std::mutex events_mutex_;
  std::vector<EventList> site_events_;
};

}  // namespace stormmesh
