#include "simulation/simulator/simulated_historian.h"

#include <utility>

#include "operations/deployment/city_catalogue.h"
#include "simulation/harness/historian_faults.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

// A commit is acknowledged when the next begins, so a writer thread has a whole period, at any number of
// threads alike.
constexpr CommitSchedule kDrainSchedule{30'000, 30'000, true};

}  // namespace

SimulatedHistorian::SimulatedHistorian(const City& city, std::filesystem::path run_directory,
                                       const FaultSchedule& schedule, const RootSecret& root,
                                       bool uses_writer_thread, const RunOptions& options,
                                       const Progress& progress)
    : run_directory_(std::move(run_directory)),
      settings_{run_directory_ / kHistorianFileName, make_catalogue(city),
                derive_historian_keys(root, city.sites.size())},
      schedule_(schedule),
      uses_writer_thread_(uses_writer_thread),
      replica_block_count_(options.replica_block_count),
      storm_schedule_{options.commit_period_ms,
                      std::min(options.commit_period_ms, kDrainSchedule.awaited_period_ms), true},
      pending_events_(schedule.get_events()),
      orders_(city.scenario, progress.settled_order_count),
      clock_(city.scenario.faults, progress.time_ms),
      boot_count_(progress.boot_count) {
  boot(progress.time_ms);
}

SimulatedHistorian::Progress SimulatedHistorian::save_progress(
    int64_t now_ms, const std::filesystem::path& database_path) const {
  find_historian()->save_copy(database_path);
  return {now_ms, orders_.get_settled_count(), boot_count_};
}

void SimulatedHistorian::receive(int64_t now_ms, BackhaulQueue& messages) {
  messages.drain([&](SiteIndex site, Channel channel, std::span<const uint8_t> message) {
    if (!server_) {
      return;
    }
    if (const std::vector<uint8_t> reply =
            server_->handle_message(clock_.read_ms(now_ms), site, channel, message);
        !reply.empty()) {
      replies_.push(site, channel, reply);
    }
  });
}

void SimulatedHistorian::advance(int64_t now_ms, bool is_final) {
  true_ms_ = now_ms;
  for (; !pending_events_.empty() && pending_events_.front().time_ms <= now_ms;
       pending_events_ = pending_events_.subspan(1)) {
    if (kills_historian(pending_events_.front().kind)) {
      apply_fault(pending_events_.front());
    }
  }
  if (server_) {
    if (clock_.has_wrong_date(now_ms)) {
      const int64_t old_ms = clock_.read_ms(now_ms);
      clock_.set_date(now_ms);
      server_->step_clock(old_ms, clock_.read_ms(now_ms));
    }
    server_->use_store(
        [&](Historian& historian) { orders_.submit_due_orders(now_ms, clock_.read_ms(now_ms), historian); });
    server_->set_schedule(is_final ? kDrainSchedule : storm_schedule_);
    server_->advance(clock_.read_ms(now_ms));
  }
}

const Historian& SimulatedHistorian::finish(int64_t now_ms) {
  true_ms_ = now_ms;
  boot(now_ms).use_store([&](Historian& historian) { historian.commit(clock_.read_ms(now_ms)); });
  return *find_historian();
}

void SimulatedHistorian::apply_fault(const FaultEvent& event) {
  if (event.phase == FaultPhase::kSnapshot) {
    const std::filesystem::path snapshot_path = get_historian_snapshot_path(run_directory_, event);
    create_directories(snapshot_path.parent_path());
    // A database that is down is opened just for the copy.
    boot(event.time_ms).find_historian()->save_copy(snapshot_path);
  } else if (event.phase == FaultPhase::kStart) {
    server_.reset();
    damage_historian_disk(run_directory_, event);
  }
  if (schedule_.is_historian_down(event.time_ms)) {
    server_.reset();
  } else {
    boot(event.time_ms);
  }
}

HistorianServer& SimulatedHistorian::boot(int64_t now_ms) {
  if (!server_) {
    // The store is part of the run's result, so its failure ends the run.
    server_.emplace(settings_, storm_schedule_, std::bind_front(&SimulatedHistorian::make_options, this),
                    [](const std::runtime_error& /*error*/) { throw; });
    clock_.set_date(now_ms);
    server_->open_store(clock_.read_ms(now_ms));
  }
  return *server_;
}

HistorianOptions SimulatedHistorian::make_options() {
  return {
      .boot_id = ++boot_count_,
      .send_to_gateway =
          [this](SiteIndex gateway, std::span<const uint8_t> message) {
            replies_.push(gateway, Channel::kBackhaul, message);
          },
      .uses_writer_thread = uses_writer_thread_,
      .handle_commit = [this](int64_t /*now_ms*/,
                              std::span<const SiteKeyRange> ranges) { acknowledgements_(true_ms_, ranges); },
      .has_readers = false,
      .replica_block_count = replica_block_count_,
      .clock_origin = {.offset_ms = clock_.get_offset_ms()}};
}

}  // namespace stormmesh
