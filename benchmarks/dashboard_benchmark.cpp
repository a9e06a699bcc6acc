// Fills a PostgreSQL server of its own with years of a 100-site city, and times the historian's start and the
// dashboard's answers, each with no cache of the dashboard. Usage: dashboard_benchmark [YEAR_COUNT]
#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "common/postgres_server.h"
#include "model/city/generator.h"
#include "operations/dashboard/dashboard.h"
#include "operations/deployment/city_catalogue.h"
#include "services/historian/historian.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/store/status_rows.h"

namespace stormmesh {
namespace {

constexpr int64_t kDayMs = 86'400'000;
// A site with an actuator logs this often, in dry weather too. Any other logs every tenth time.
constexpr int64_t kRecordPeriodMs = 90'000;
constexpr uint32_t kEpochPeriodCount = 30 * kDayMs / kRecordPeriodMs;
constexpr int64_t kOrderPeriodMs = kDayMs / 10;

class FixedSource final : public WatchSource {
 public:
  FixedSource(const City& city, StoreLocation location, int64_t time_ms)
      : city_(city), location_(std::move(location)), time_ms_(time_ms) {}

  const City& get_city() const override { return city_; }
  std::filesystem::path get_directory() const override { return {}; }
  PageJson describe_heading() const override { return {}; }
  StoreLocation get_store_location() const override { return location_; }
  std::optional<LiveClock> read_clock() const override { return LiveClock{.time_ms = time_ms_, .speed = 1}; }
  std::unique_ptr<OrderLink> open_order_link() const override { return nullptr; }

 private:
  const City& city_;
  StoreLocation location_;
  int64_t time_ms_;
};

Record make_record(RecordKey key, int64_t time_ms, bool has_actuator) {
  Record record = make_overflow_record(time_ms, 0, SpillPhase::kIdle, 0);
  if (key.sequence == 1) {
    record = {.time_ms = time_ms, .kind = RecordKind::kBoot};
  } else if (has_actuator && key.sequence % 2 == 0) {
    record = make_command_record({.sample_time_ms = time_ms, .value = 0.5F});
  } else if (has_actuator) {
    record = make_outcome_record(time_ms, 0, {key.epoch, key.sequence - 1}, Outcome::kApplied, 0.5F);
  }
  record.key = key;
  return record;
}

// In order of time, so that a site's rows lie as far apart as in service.
void insert_records(Database& database, const Catalogue& catalogue, int64_t end_ms) {
  std::vector<StoredRecord> records;
  for (uint32_t period = 0; period * kRecordPeriodMs <= end_ms; ++period) {
    for (size_t site = 0; site < catalogue.size(); ++site) {
      const uint32_t stride = catalogue[site].actuators.empty() ? 10 : 1;
      if (period % stride == 0) {
        const RecordKey key{period / kEpochPeriodCount + 1, period % kEpochPeriodCount / stride + 1};
        records.push_back(
            {static_cast<SiteIndex>(site), make_record(key, period * kRecordPeriodMs, stride == 1)});
      }
    }
    if (period * kRecordPeriodMs % kDayMs == 0) {
      database.get_records().insert_records(records);
      records.clear();
    }
  }
}

// Every actuator ends with an override in force.
void insert_orders(Database& database, const Catalogue& catalogue, int64_t end_ms) {
  SiteIndex site = 0;
  for (uint32_t id = 1; id * kOrderPeriodMs <= end_ms; site = (site + 1) % catalogue.size()) {
    if (!catalogue[site].actuators.empty()) {
      const int64_t time_ms = id * kOrderPeriodMs;
      write_order_row(database, {id, site, 0, OrderAction::kOverride, 0.5F, time_ms + 7 * kDayMs, "shift",
                                 time_ms, OrderState::kAcknowledged, time_ms, true});
      write_order_report(database, {site}, {{}, time_ms, {1, {id++}}});
    }
  }
}

// The two days that are kept, with each site reporting every minute and a commit every second.
void insert_statuses(Database& database, size_t site_count, int64_t end_ms) {
  for (int64_t time_ms = end_ms - 2 * kDayMs; time_ms < end_ms; time_ms += 1000) {
    std::vector<uint8_t> history;
    for (size_t site = time_ms / 1000 % 60; site < site_count; site += 60) {
      append_history_sample(history, site, time_ms - time_ms % kSamplePeriod.count(), {}, false);
    }
    write_history(database, time_ms, 0, history);
  }
}

double measure_seconds(const std::function<void()>& action) {
  const auto start = std::chrono::steady_clock::now();
  action();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

void run_benchmark(int64_t end_ms) {
  const City city = parse_city(generate_city({.site_count = 100}).texts, {});
  const Catalogue catalogue = make_catalogue(city);
  const test::PostgresServer server;
  const auto start_historian = [&] {
    Historian(server.get_uri(), catalogue,
              {.keys = derive_historian_keys({}, catalogue.size()),
               .send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}})
        .commit(end_ms);
  };
  start_historian();
  Database database(server.get_uri(), StoreAccess::kReadWrite);
  insert_records(database, catalogue, end_ms);
  Transaction transaction(database);
  insert_orders(database, catalogue, end_ms);
  insert_statuses(database, catalogue.size(), end_ms);
  transaction.commit();
  fmt::print("{} records, {} orders, {} MB\n", database.get_records().count_records(),
             end_ms / kOrderPeriodMs,
             query_integer(database, "SELECT pg_database_size(current_database()) / 1000000"));
  fmt::print("start of the historian: {:.2f} s\n", measure_seconds(start_historian));

  for (const std::string path : {"/api/state", "/metrics", "/api/events/"}) {
    std::vector<double> times_s;
    for (size_t site = 0; site < catalogue.size(); ++site) {
      Dashboard dashboard(std::make_unique<FixedSource>(city, server.get_uri(), end_ms));
      const HttpRequest request{.method = "GET",
                                .target = path.ends_with('/') ? path + std::to_string(site) : path};
      times_s.push_back(measure_seconds([&] { dashboard.handle_request(request); }));
      const std::string state = *dashboard.handle_request({.method = "GET", .target = "/api/state"}).body;
      if (PageJson::parse(state)["phase"] != "running") {
        throw std::runtime_error("the dashboard shows no data: " + state);
      }
    }
    std::ranges::sort(times_s);
    fmt::print("{}: median {:.3f} s, worst {:.3f} s\n", path, times_s[times_s.size() / 2], times_s.back());
  }
}

}  // namespace
}  // namespace stormmesh

int main(int argument_count, char** arguments) {
  const double year_count = argument_count > 1 ? std::strtod(arguments[1], nullptr) : 5;
  stormmesh::run_benchmark(std::max<int64_t>(2, std::lround(365.25 * year_count)) * stormmesh::kDayMs);
}
