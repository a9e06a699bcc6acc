// Paces the plant by the shared clock and plays the I/O module of every site. It never waits for a
// controller.
#include <algorithm>
#include <future>

#include "simulation/cluster/daemons/daemons.h"
#include "simulation/cluster/daemons/plant_shard.h"
#include "simulation/cluster/plc/plc_shard.h"
#include "simulation/harness/plant_recorder.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh::cluster {
namespace {

constexpr int64_t kPeriodMs = kSamplePeriod.count();

class PlantDaemon {
 public:
  PlantDaemon(const StatePaths& paths, const City& city, const RunOptions& options)
      : paths_(paths),
        city_(city),
        options_(options),
        context_(paths, city, options),
        committer_([this] { commit_journal(); }),
        recorder_(paths.get_run_directory(), city) {}

  template <typename Shard>
  void add_shard(const auto&... arguments) {
    shards_.push_back(std::make_unique<Shard>(context_, committer_, arguments...));
  }

  void run() {
    int64_t time_ms = context_.plant->get_time_ms();
    checkpoint_ms_ = time_ms;
    record_period();
    context_.status->is_ready = true;
    run_shards([&](IoShard& shard) { shard.receive_until(time_ms); });
    while (!context_.clock.is_finished()) {
      const int64_t now_ms = context_.clock.read_simulated_ms();
      if (context_.plant->is_finished()) {
        time_ms = std::max(time_ms, now_ms - now_ms % kPeriodMs);
      }
      if (now_ms < time_ms + kPeriodMs) {
        run_shards([&](IoShard& shard) { shard.serve_period(time_ms); });
      } else {
        ++context_.status->skipped_period_count;
      }
      time_ms += kPeriodMs;
      if (!context_.plant->is_finished()) {
        const int64_t start_us = read_monotonic_us();
        advance_plant();
        context_.status->step_us += read_monotonic_us() - start_us;
      }
    }
  }

 private:
  // Starting the threads takes a thousandth of a period, and spares the plant a lock.
  void run_shards(const std::function<void(IoShard&)>& task) {
    std::vector<std::future<void>> results;
    for (auto shard = std::next(shards_.begin()); shard != shards_.end(); ++shard) {
      results.push_back(std::async(std::launch::async, task, std::ref(**shard)));
    }
    task(*shards_.front());
    for (std::future<void>& result : results) {
      result.get();
    }
  }

  // On the committer's thread.
  void commit_journal() {
    const int64_t start_us = read_monotonic_us();
    context_.journal.commit();
    const int64_t commit_us = read_monotonic_us() - start_us;
    PlantStatus& status = *context_.status;
    status.commit_us += commit_us;
    status.max_commit_us = std::max<int64_t>(status.max_commit_us, commit_us);
  }

  void advance_plant() {
    // A checkpoint blocks the next period, so it waits for a moment when the disk keeps up.
    const bool is_disk_responsive = committer_.poll_commit(context_.advance_commit_id);
    context_.journal.advance();
    context_.advance_commit_id = committer_.get_next_commit_id();
    committer_.poll_commit(context_.advance_commit_id);
    record_period();
    if (is_disk_responsive &&
        context_.plant->get_time_ms() >= checkpoint_ms_ + JournaledPlant::kCheckpointPeriodMs) {
      checkpoint_ms_ = context_.plant->get_time_ms();
      recorder_.sync();
      context_.journal.write_checkpoint();
    }
  }

  // The rows may be ahead of the journal: a resumed plant rewrites all that follow its checkpoint.
  void record_period() {
    Plant& plant = *context_.plant;
    recorder_.record(plant);
    if (plant.is_finished()) {
      context_.journal.commit();
      recorder_.sync();
      save_value(paths_.get_plant_result(), PlantResult{summarise_plant(city_, options_, plant)});
      context_.status->is_finished = true;
    }
  }

  const StatePaths& paths_;
  const City& city_;
  const RunOptions& options_;
  PlantContext context_;
  BackgroundCommitter committer_;
  PlantRecorder recorder_;
  std::vector<std::unique_ptr<IoShard>> shards_;
  int64_t checkpoint_ms_ = 0;
};

std::vector<ModelledPlc> make_standard_plcs(const City& city, const SocketAddress& first_address) {
  std::vector<ModelledPlc> plcs;
  for (const Site& site : city.sites) {
    const auto index = static_cast<SiteIndex>(plcs.size());
    plcs.push_back(
        {index, get_plc_address(first_address, index), get_plc_unit(index),
         make_standard_map(site.actuators.size(), site.totaliser_nodes.size(), site.rain_gauge != kNoIndex)});
    for (size_t totaliser = 0; totaliser < site.totaliser_nodes.size(); ++totaliser) {
      plcs.back().totalisers.push_back({index, static_cast<uint16_t>(totaliser)});
    }
  }
  return plcs;
}

}  // namespace

void run_plant(const std::filesystem::path& run_directory) {
  const StatePaths paths(run_directory);
  const RunDescription description = read_run_description(run_directory);
  const City city = load_city(description.scenario_path, description.overrides);
  const auto record = load_value<PlantRecord>(paths.get_plant_record());
  const RunOptions options{.policy = record.policy, .plant = record.plant};
  PlantDaemon daemon(paths, city, options);
  if (record.first_plc_address) {
    const std::vector<ModelledPlc> plcs = make_standard_plcs(city, *record.first_plc_address);
    for (size_t first = 0; first < plcs.size(); first += kPlcsPerPort) {
      daemon.add_shard<PlcShard>(std::span(plcs).subspan(first, std::min(kPlcsPerPort, plcs.size() - first)));
    }
  } else {
    for (size_t shard_index = 0; shard_index < record.bind_addresses.size(); ++shard_index) {
      daemon.add_shard<PlantShard>(record, shard_index);
    }
  }
  daemon.run();
}

void run_plant_as_plcs(const StatePaths& paths, const City& city, const RunOptions& options,
                       std::span<const ModelledPlc> plcs) {
  PlantDaemon daemon(paths, city, options);
  daemon.add_shard<PlcShard>(plcs);
  daemon.run();
}

}  // namespace stormmesh::cluster
