// Paces the plant by the shared clock and plays the I/O module of every site. It never waits for a
// controller.
#include <algorithm>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "cluster/daemons/daemons.h"
#include "cluster/layout.h"
#include "cluster/network/messages.h"
#include "cluster/state_files.h"
#include "plant/journaled_plant.h"
#include "runtime/plant_recorder.h"
#include "runtime/run_directory.h"

namespace stormmesh::cluster {
namespace {

constexpr int64_t kPeriodMs = kSamplePeriod.count();
// Bounds the journal that a restarted plant replays.
constexpr int64_t kCheckpointPeriodMs = 1'800'000;
// A city's samples in one burst would overflow the queues of a network card or a tunnel.
constexpr int64_t kSendSpreadMs = 1500;
constexpr size_t kSamplesPerBurst = 16;
// Bounds how long a change of the clock page goes unnoticed.
constexpr int64_t kMaxWaitUs = 20'000;

// What the shards share. During a period they call only the plant's functions that take a site.
struct PlantContext {
  PlantContext(const StatePaths& paths, const City& city, const RunOptions& options)
      : clock(map_value<const ClockPage>(paths.get_clock())),
        status(map_value<PlantStatus>(paths.get_plant_status())),
        plant(make_plant(city, options)),
        journal(*plant, paths.get_plant_journal()),
        disk_damage(paths.get_run_directory(), "plant") {
    disk_damage.sync();
  }

  RunClock clock;
  std::shared_ptr<PlantStatus> status;
  std::unique_ptr<Plant> plant;
  JournaledPlant journal;
  std::mutex mutex;  // Guards status->replies and disk_damage.
  EvidenceWriter<DiskDamageRow> disk_damage;
};

// One socket and the sites that use it.
class PlantShard {
 public:
  PlantShard(PlantContext& context, const SocketAddress& address, std::vector<PeerConfig> peers)
      : context_(context),
        peers_(std::move(peers)),
        port_(kPlantId, address, peers_, context.clock),
        boots_(peers_.size()) {}

  void serve_period(int64_t time_ms) {
    for (size_t first = 0; first < peers_.size(); first += kSamplesPerBurst) {
      receive_until(time_ms + kSendSpreadMs * first / peers_.size());
      for (size_t index = first; index < std::min(first + kSamplesPerBurst, peers_.size()); ++index) {
        queue_sample(index, time_ms);
      }
      port_.flush();
    }
    receive_until(time_ms + kPeriodMs);
  }

  void receive_until(int64_t time_ms) {
    do {
      if (port_.get_socket().wait_readable(std::min(context_.clock.read_wait_us(time_ms), kMaxWaitUs))) {
        port_.receive([this](const ReceivedMessage& message) {
          std::visit([&](const auto& content) { handle_message(message.peer_index, content); },
                     deserialise_value<MessageToPlant>(message.bytes));
        });
        answer_boots();
      }
    } while (context_.clock.read_wait_us(time_ms) > 0 && !context_.clock.is_finished());
  }

 private:
  void queue_sample(size_t peer_index, int64_t time_ms) {
    const SiteIndex site = peers_[peer_index].id;
    Sample sample = context_.plant->read_sample(site);
    // After the storm the water stands still, but the sites need time to pass to upload their logs.
    sample.wall_time_ms += time_ms - sample.time_ms;
    sample.time_ms = time_ms;
    port_.queue(peer_index, serialise_value(MessageFromPlant(
                                SampleMessage::copy_sample(sample, context_.plant->get_synced_key(site)))));
  }

  void handle_message(size_t peer_index, const SampleReply& reply) {
    const SiteIndex site = peers_[peer_index].id;
    const int64_t now_ms = std::max<int64_t>(0, context_.clock.read_simulated_ms() + 1);  // Rounded up.
    // A controller that is too slow to act must not keep the hardware fail-safe from acting.
    bool is_timely = now_ms <= reply.sample_time_ms + kActionPeriod.count();
    for (const Command& command : reply.commands) {
      is_timely &= context_.journal.apply_command(site, command, now_ms) != CommandResult::kExpired;
    }
    if (reply.has_heartbeat && is_timely) {
      context_.journal.record_heartbeat(site);
    }
    context_.journal.record_synced_key(site, reply.synced_key);
    if (context_.plant->has_actuators(site) && !context_.plant->is_finished()) {
      const std::lock_guard lock(context_.mutex);
      context_.status->replies.add(now_ms - reply.sample_time_ms);
    }
  }

  void handle_message(size_t peer_index, const BootRequest& request) {
    const SiteIndex site = peers_[peer_index].id;
    BootReply& boot = boots_[peer_index];
    if (boot.nonce != request.nonce) {
      boot = {request.nonce, context_.journal.increment_boot_count(site),
              context_.plant->get_synced_key(site)};
      if (request.has_empty_disk && boot.epoch > 1) {
        const std::lock_guard lock(context_.mutex);
        context_.disk_damage.append(
            {.time_ms = std::max<int64_t>(0, context_.clock.read_simulated_ms()), .site = site});
        context_.disk_damage.sync();
      }
    }
    booting_peers_.push_back(peer_index);
  }

  // An epoch is durable before a controller learns it, so it is never issued twice.
  void answer_boots() {
    if (booting_peers_.empty()) {
      return;
    }
    context_.journal.commit();
    for (const size_t peer_index : std::exchange(booting_peers_, {})) {
      // At its first sample a site allocates and syncs its log. A whole machine's worth of that would stall
      // the disk for the first simulated minute, so it happens while the clock still stands at 0.
      if (context_.clock.read_simulated_ms() < 0) {
        queue_sample(peer_index, 0);
      }
      port_.queue(peer_index, serialise_value(MessageFromPlant(boots_[peer_index])));
    }
    port_.flush();
  }

  PlantContext& context_;
  std::vector<PeerConfig> peers_;
  MessagePort port_;
  std::vector<BootReply> boots_;  // The latest of each peer.
  std::vector<size_t> booting_peers_;
};

class PlantDaemon {
 public:
  PlantDaemon(const StatePaths& paths, const City& city, const RunOptions& options)
      : paths_(paths),
        city_(city),
        options_(options),
        context_(paths, city, options),
        recorder_(paths.get_run_directory(), city) {
    const auto record = load_value<ServiceRecord>(paths.get_plant_record());
    for (const SocketAddress& address : record.bind_addresses) {
      std::vector<PeerConfig> peers;
      std::ranges::copy_if(record.peers, std::back_inserter(peers), [&](const PeerConfig& peer) {
        return get_shard_index(peer.id, record.bind_addresses.size()) == shards_.size();
      });
      shards_.emplace_back(context_, address, std::move(peers));
    }
  }

  void run() {
    int64_t time_ms = context_.plant->get_time_ms();
    record_period();
    context_.status->is_ready = true;
    run_shards([&](PlantShard& shard) { shard.receive_until(time_ms); });
    while (!context_.clock.is_finished()) {
      const int64_t now_ms = context_.clock.read_simulated_ms();
      if (context_.plant->is_finished()) {
        time_ms = std::max(time_ms, now_ms - now_ms % kPeriodMs);
      }
      if (now_ms < time_ms + kPeriodMs) {
        run_shards([&](PlantShard& shard) { shard.serve_period(time_ms); });
      } else {
        ++context_.status->skipped_period_count;
      }
      time_ms += kPeriodMs;
      if (!context_.plant->is_finished()) {
        context_.journal.advance();
        // A plant that is catching up reveals nothing, so it syncs only when it is about to.
        if (now_ms < time_ms + kPeriodMs || recorder_.is_frame_due(time_ms) ||
            context_.plant->is_finished()) {
          record_period();
        }
      }
    }
  }

 private:
  // Starting the threads takes a thousandth of a period, and spares the plant a lock.
  void run_shards(const std::function<void(PlantShard&)>& task) {
    std::vector<std::future<void>> results;
    for (auto shard = std::next(shards_.begin()); shard != shards_.end(); ++shard) {
      results.push_back(std::async(std::launch::async, task, std::ref(*shard)));
    }
    task(shards_.front());
    for (std::future<void>& result : results) {
      result.get();
    }
  }

  // P3: a total is durable before a sample or an evidence row shows it.
  void record_period() {
    Plant& plant = *context_.plant;
    context_.journal.commit();
    recorder_.record(plant);
    if (plant.is_finished()) {
      recorder_.sync();
      save_value(paths_.get_plant_result(), PlantResult{summarise_plant(city_, options_, plant)});
      context_.status->is_finished = true;
    } else if (plant.get_time_ms() % kCheckpointPeriodMs == 0) {
      recorder_.sync();
      context_.journal.write_checkpoint();
    }
  }

  const StatePaths& paths_;
  const City& city_;
  const RunOptions& options_;
  PlantContext context_;
  PlantRecorder recorder_;
  std::list<PlantShard> shards_;
};

}  // namespace

void run_plant(const std::filesystem::path& run_directory) {
  const StatePaths paths(run_directory);
  const RunDescription description = read_run_description(run_directory);
  const City city = load_city(description.scenario_path, description.overrides);
  const auto record = load_value<ServiceRecord>(paths.get_plant_record());
  const RunOptions options{.policy = record.policy, .plant = record.plant};
  PlantDaemon(paths, city, options).run();
}

}  // namespace stormmesh::cluster
