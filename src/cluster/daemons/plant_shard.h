// The I/O modules of the sites that share one of the plant's sockets.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "audit/evidence_file.h"
#include "cluster/daemons/background_committer.h"
#include "cluster/network/messages.h"
#include "cluster/state_files.h"
#include "harness/fault_schedule.h"
#include "plant/journaled_plant.h"

namespace stormmesh::cluster {

// What the shards share. During a period they call only the plant's functions that take a site.
struct PlantContext {
  PlantContext(const StatePaths& paths, const City& city, const RunOptions& options);

  RunClock clock;
  FaultSchedule schedule;
  std::shared_ptr<PlantStatus> status;
  std::unique_ptr<Plant> plant;
  JournaledPlant journal;
  uint64_t advance_commit_id = 0;  // Makes the water's present state durable.
  std::mutex mutex;                // Guards the histograms in `status`, and `disk_damage`.
  EvidenceWriter<DiskDamageRow> disk_damage;
};

// No message shows a total, a command or an epoch that a resumed plant could lack (P2, P3). Such a message
// waits for the journal's commit, and all others leave without it.
class PlantShard {
 public:
  // `committer` commits `context.journal`.
  PlantShard(PlantContext& context, BackgroundCommitter& committer, const ServiceRecord& record,
             size_t shard_index);

  // Sends the samples of `time_ms`, and serves the sites until the period ends.
  void serve_period(int64_t time_ms);
  void receive_until(int64_t time_ms);

 private:
  struct PeerState {
    int64_t totaliser_sum_ml = 0;  // In the latest sample.
    uint64_t commit_id = 0;        // Covers all that the site's next sample shows.
    BootReply boot;                // The latest.
  };

  void send_group(const SampleGroupRecord& group, size_t first_peer_index);
  // The serialised sample of this period, or no bytes if it has to wait for a commit.
  std::vector<std::byte> prepare_sample(size_t peer_index);
  bool try_queue_sample(size_t peer_index);
  bool try_queue_boot_reply(size_t peer_index);
  void send_waiting_messages();
  void handle_message(size_t peer_index, const SampleReply& reply);
  void handle_message(size_t peer_index, const BootRequest& request);
  void record_latency(int64_t sample_time_ms, int64_t now_ms);

  PlantContext& context_;
  BackgroundCommitter& committer_;
  std::vector<SampleGroupRecord> groups_;
  std::vector<PeerConfig> peers_;  // Those of each group in turn.
  std::vector<PeerState> peer_states_;
  MessagePort port_;
  int64_t process_start_ms_;
  int64_t period_start_ms_ = 0;
  std::vector<size_t> peers_awaiting_sample_;
  std::vector<size_t> peers_awaiting_boot_;
};

}  // namespace stormmesh::cluster
