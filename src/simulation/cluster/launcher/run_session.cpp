#include "simulation/cluster/launcher/run_session.h"

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <system_error>

#include "operations/deployment/storage_file.h"
#include "platform/support/input_error.h"
#include "simulation/audit/evidence_rows.h"
#include "simulation/audit/manifest.h"
#include "simulation/cluster/secret.h"
#include "simulation/cluster/site_trace.h"

namespace stormmesh::cluster {
namespace {

constexpr std::chrono::milliseconds kSleepPeriod{10};
// Of the machine's clock, and of each site's trace.
constexpr std::chrono::milliseconds kSavePeriod{1000};
// Between two sites' traces, so a machine with over 100 sites takes longer than kSavePeriod for a round.
constexpr std::chrono::milliseconds kMinSyncPeriod{10};
// Twice kSavePeriod.
constexpr int64_t kUnsavedTimeUs = 2'000'000;
constexpr int64_t kWaitNoticeUs = 5'000'000;

// P2: a Modbus exchange must end within its period, so on an overloaded machine a site can neither boot nor
// log the storm's end. The last half hour of the wait for the logs therefore runs at a speed that it can
// keep.
uint32_t find_slowdown_s(const RunPlan& plan) {
  constexpr int64_t kSlowDrainMs = 1'800'000;
  const int64_t timeout_ms = plan.schedule.find_drain_deadline_ms(plan.get_duration_ms(), kDrainTimeoutMs);
  return plan.options.uses_modbus ? (timeout_ms - kSlowDrainMs) / 1000 : 0;
}

void sleep_interruptibly(const StopSignals& signals) {
  signals.throw_if_stopped();
  std::this_thread::sleep_for(kSleepPeriod);
}

void repeat_disk_task(const std::stop_token& stop, std::chrono::milliseconds period,
                      const std::function<void()>& task) {
  std::mutex mutex;
  std::condition_variable_any timer;
  for (std::unique_lock lock(mutex); !stop.stop_requested();) {
    try {
      task();
    } catch (const std::system_error&) {
      // A full or failing disk stops no controller that can still log; the next period tries again.
    }
    timer.wait_for(lock, stop, period, [] { return false; });
  }
}

}  // namespace

RunSession::RunSession(const RunPlan& plan, const StopSignals& signals) : plan_(plan) {
  claim_directory();
  page_ = map_value<ClockPage>(plan.paths.get_clock());
  page_->speed = plan.options.speed;
  page_->slowdown_s = find_slowdown_s(plan);
  saved_run_.time_us = find_reached_us();
  page_->offset_us = saved_run_.time_us - read_monotonic_us();
  page_->error_origin_us = ClockPage::kExact;
  // Another machine has no clock until the plant's has answered.
  page_->start_us = plan.has_plant() ? saved_run_.start_us : ClockPage::kNotStarted;
  page_->is_finished = false;
  if (plan.has_plant()) {
    serve_clock(signals);
  } else {
    follow_clock(signals);
  }
  // Without --hosts a run cannot be resumed.
  if (!plan.options.hosts_path.empty()) {
    sync_thread_ = std::jthread([this](const std::stop_token& stop) { run_background_syncs(stop); });
    clock_thread_ = std::jthread([this](const std::stop_token& stop) { run_clock_saves(stop); });
  }
}

void RunSession::claim_directory() {
  const std::filesystem::path& directory = plan_.run_options.output_directory;
  if (!plan_.options.hosts_path.empty() && !plan_.run_options.replaces_output &&
      exists(plan_.paths.get_saved_run())) {
    const auto saved = load_value<SavedRun>(plan_.paths.get_saved_run());
    if (saved.identity.fingerprint == plan_.fingerprint && saved.host_index == plan_.options.host_index &&
        !saved.is_finished) {
      directory_.emplace(directory);
      saved_run_ = saved;
      return;
    }
  }
  directory_.emplace(directory, describe_run("cluster", plan_.city, plan_.run_options),
                     plan_.run_options.replaces_output);
  create_directories(plan_.paths.get_sites_directory());
  write_audit_manifest(directory, make_audit_manifest(plan_.city, plan_.commissioning.sites,
                                                      plan_.run_options.plant == PlantBackend::kNative));
  if (plan_.run_options.policy == Policy::kMesh) {
    save_storage_plan(directory, make_storage_plan(plan_.city, plan_.commissioning));
  }
  sync_directory_tree(directory);
  saved_run_ = {.identity = {plan_.fingerprint, plan_.has_plant() ? draw_nonce() : 0},
                .host_index = plan_.options.host_index};
  save_value(plan_.paths.get_saved_run(), saved_run_);
}

// On a slow disk the saved clock can be far behind the evidence.
int64_t RunSession::find_reached_us() const {
  int64_t time_ms = 0;
  for (const SiteIndex site : plan_.get_local_sites()) {
    time_ms = std::max(time_ms, read_last_traced_ms(plan_.paths, site));
  }
  scan_evidence<AcknowledgementRow>(plan_.paths.get_run_directory(), [&](const AcknowledgementRow& row) {
    time_ms = std::max(time_ms, row.time_ms);
  });
  if (time_ms == 0 || saved_run_.start_us == ClockPage::kNotStarted) {
    return saved_run_.time_us;
  }
  return std::max(saved_run_.time_us, saved_run_.start_us + get_clock().compute_elapsed_us(time_ms));
}

void RunSession::serve_clock(const StopSignals& signals) {
  server_.emplace(plan_.layout, plan_.secret, saved_run_.identity, page_);
  // A resumed clock is behind. Machines that kept running correct it with the request after their handshake,
  // and without them this wait takes it past the time that was not saved.
  const int64_t wait_us = kUnsavedTimeUs + 2 * get_poll_period_us(plan_.layout.get_host_count());
  while (saved_run_.time_us > 0 && get_clock().read().time_us < saved_run_.time_us + wait_us) {
    sleep_interruptibly(signals);
  }
}

void RunSession::follow_clock(const StopSignals& signals) {
  client_.emplace(plan_.layout, plan_.options.host_index, plan_.secret, saved_run_.identity.run_id, page_);
  const std::string server = format_address(plan_.layout.get_time_address(plan_.options.layout.plant_host));
  for (int64_t notice_us = read_monotonic_us() + kWaitNoticeUs; !client_->get_identity();
       sleep_interruptibly(signals)) {
    if (read_monotonic_us() >= notice_us) {
      fmt::print(stderr, "waiting for the plant's machine at {}, which needs the same {}\n", server,
                 kSecretVariable);
      notice_us = INT64_MAX;
    }
  }
  const RunIdentity identity = *client_->get_identity();
  if (identity.fingerprint != plan_.fingerprint) {
    throw InputError(
        fmt::format("the plant's machine at {} runs another scenario, version or set of options", server));
  }
  if (saved_run_.identity.run_id != 0 && saved_run_.identity != identity) {
    throw InputError(
        fmt::format("{} holds another run than the plant's machine at {}; pass --force to replace it",
                    plan_.run_options.output_directory.string(), server));
  }
  // This machine may have run past its saved time. That is no lower bound for the plant's clock, which may
  // never have stopped, so the machine waits for the unsaved time to pass.
  while (saved_run_.time_us > 0 && get_clock().read().time_us < saved_run_.time_us + kUnsavedTimeUs) {
    sleep_interruptibly(signals);
  }
  saved_run_.identity = identity;
  save_run();
}

int64_t RunSession::measure_silence_us() const {
  if (client_ && client_->is_superseded()) {
    throw std::runtime_error("the plant's machine has begun another run");
  }
  return client_ ? read_monotonic_us() - client_->get_answer_time_us() : 0;
}

void RunSession::schedule_start() {
  const std::lock_guard lock(saved_run_mutex_);
  saved_run_.time_us = get_clock().read().time_us;
  saved_run_.start_us = saved_run_.time_us + 3 * get_poll_period_us(plan_.layout.get_host_count());
  save_value(plan_.paths.get_saved_run(), saved_run_);
  page_->start_us = saved_run_.start_us;
}

void RunSession::mark_finished() {
  sync_thread_ = {};
  clock_thread_ = {};
  saved_run_.is_finished = true;
  save_run();
}

void RunSession::save_run() {
  const std::lock_guard lock(saved_run_mutex_);
  saved_run_.time_us = get_clock().read().get_earliest_us();
  saved_run_.start_us = page_->start_us;
  save_value(plan_.paths.get_saved_run(), saved_run_);
}

// On a thread of its own, so that the syncs of many sites cannot delay it.
void RunSession::run_clock_saves(const std::stop_token& stop) {
  repeat_disk_task(stop, kSavePeriod, [this] { save_run(); });
}

// Bounds the evidence and the counters that a power loss takes, off the path of any deadline.
void RunSession::run_background_syncs(const std::stop_token& stop) {
  const std::span<const SiteIndex> sites = plan_.get_local_sites();
  if (sites.empty()) {
    return;
  }
  size_t sync_count = 0;
  repeat_disk_task(stop, std::max<std::chrono::milliseconds>(kMinSyncPeriod, kSavePeriod / sites.size()),
                   [&] {
                     const SiteIndex site = sites[sync_count++ % sites.size()];
                     fdatasync(open_file(plan_.paths.get_site_trace(site), O_RDONLY | O_CREAT).get());
                     fdatasync(open_file(plan_.paths.get_site_status(site), O_RDONLY).get());
                   });
}

}  // namespace stormmesh::cluster
