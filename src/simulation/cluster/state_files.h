// DIR/state: what a launcher and the processes of its machine pass to each other.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "core/protocol/units.h"
#include "platform/link/link_endpoint.h"
#include "simulation/cluster/latency_histogram.h"
#include "simulation/cluster/serialisation.h"
#include "simulation/harness/run_options.h"
#include "simulation/harness/summary.h"

namespace stormmesh::cluster {

class StatePaths {
 public:
  explicit StatePaths(std::filesystem::path run_directory);

  const std::filesystem::path& get_run_directory() const { return run_directory_; }
  std::filesystem::path get_sites_directory() const { return directory_ / "sites"; }

  std::filesystem::path get_saved_run() const { return directory_ / "run"; }
  std::filesystem::path get_clock() const { return directory_ / "clock"; }
  std::filesystem::path get_kernel_boot_id() const { return get_sites_directory() / "boot_id"; }
  std::filesystem::path get_generated_secret() const { return directory_ / "key"; }
  std::filesystem::path get_operator_record() const { return directory_ / "operator.record"; }

  std::filesystem::path get_plant_record() const { return directory_ / "plant.record"; }
  std::filesystem::path get_plant_status() const { return directory_ / "plant.status"; }
  std::filesystem::path get_plant_journal() const { return directory_ / "plant.journal"; }
  std::filesystem::path get_plant_result() const { return directory_ / "plant.result"; }

  std::filesystem::path get_historian_config() const { return directory_ / "historian.toml"; }
  std::filesystem::path get_historian_status() const { return directory_ / "historian.status"; }
  std::filesystem::path get_scheduled_order_count() const { return directory_ / "historian.orders"; }

  std::filesystem::path get_site_record(SiteIndex site) const { return get_site_file(site, "record"); }
  std::filesystem::path get_site_config(SiteIndex site) const { return get_site_file(site, "toml"); }
  std::filesystem::path get_site_status(SiteIndex site) const { return get_site_file(site, "status"); }
  std::filesystem::path get_site_disk(SiteIndex site) const { return get_site_file(site, "disk"); }
  std::filesystem::path get_site_trace(SiteIndex site) const { return get_site_file(site, "trace"); }

 private:
  std::filesystem::path get_site_file(SiteIndex site, std::string_view extension) const;

  std::filesystem::path run_directory_;
  std::filesystem::path directory_;
};

// Consecutive peers of the plant whose samples leave together.
struct SampleGroupRecord {
  uint32_t shard_index = 0;
  uint32_t peer_count = 0;
  SocketAddress forwarder;  // Unpacks their bundle. Without one, each gets its own datagram.

  bool has_forwarder() const { return forwarder.port != 0; }
};

// The addresses and keys of the plant.
struct PlantRecord {
  std::vector<SocketAddress> bind_addresses;  // One for each shard.
  std::vector<LinkPeer> peers;
  std::vector<SampleGroupRecord> sample_groups;
  std::optional<SocketAddress> first_plc_address;  // Under --io modbus.
  Policy policy = Policy::kMesh;
  PlantBackend plant = PlantBackend::kNative;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.bind_addresses, self.peers, self.sample_groups, self.first_plc_address,
                    self.policy, self.plant);
  }
};

// What an operator needs besides the secret.
struct OperatorRecord {
  uint64_t run_id = 0;
  uint64_t key_fingerprint =
      0;  // Of the operator's link key, to tell a wrong secret from a silent historian.
  SocketAddress historian_address;
};

// The plant's part of the summary, which its process leaves for the launcher.
struct PlantResult {
  RunSummary summary;

  static void transfer_fields(auto& archive, auto& self) {
    auto& summary = self.summary;
    transfer_values(archive, summary.policy, summary.plant, summary.seed, summary.ledger,
                    summary.continuity_error, summary.plant_statistics, summary.simulated_s,
                    summary.pump_starts_per_hour_limit, summary.outfalls, summary.floods, summary.ponds,
                    summary.years);
    if constexpr (requires { archive.is_at_end(); }) {
      if (archive.is_at_end()) {
        return;  // The result of an earlier release.
      }
    }
    transfer_values(archive, summary.outfall_years, summary.storms);
    // The file of release 8a19843 ends here.
    if constexpr (requires { archive.is_at_end(); }) {
      if (archive.is_at_end()) {
        return;
      }
    }
    transfer_values(archive, summary.forcing_checksum, summary.checksums, summary.checksums_before_drain);
  }
};

// The status pages are mapped files. The process writes, and its launcher reads.
struct PlantStatus {
  std::atomic<bool> is_ready;
  std::atomic<bool> is_finished;
  std::atomic<int64_t> skipped_period_count;  // The plant was too late to send their samples.
  LatencyHistogram replies;            // From a sample's time until the answer of an actuator site arrives.
  LatencyHistogram fault_replies;      // Those among them during a scheduled fault, or just after.
  std::atomic<int64_t> max_commit_us;  // Of the journal, in real time.
  // The page of an earlier release ends here, and is extended with zeros. The rest are sums over the storm.
  // Microseconds are real, and milliseconds are simulated and count from the time of each sample.
  std::atomic<int64_t> step_us;  // Advancing and recording the water, while no shard serves.
  std::atomic<int64_t> send_us;  // Preparing and sending samples, over all shards.
  std::atomic<int64_t> commit_us;
  std::atomic<int64_t> withheld_sample_count;  // They had to wait for a commit.
  std::atomic<int64_t> actuator_sample_count;
  std::atomic<int64_t> actuator_departure_sum_ms;
  std::atomic<int64_t> reply_sum_ms;  // Of `replies`.
};

struct HistorianStatus {
  std::atomic<bool> is_ready;
  std::atomic<bool> is_complete;
  // An AcknowledgementProgress. `start_ms` is written last and read first.
  std::atomic<int64_t> start_ms;
  std::atomic<uint64_t> initial_row_count;
  std::atomic<uint64_t> row_count;
};

}  // namespace stormmesh::cluster
