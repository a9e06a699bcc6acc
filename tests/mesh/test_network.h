// Real Mesh objects on a hostile channel, with ideal gates in place of the control law and the plant.
// After every step it checks P1's ages and P4's sums against the true time and the traced rows.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/controller/mesh/mesh.h"
#include "mesh/test_tree.h"
#include "platform/support/random.h"
#include "simulation/harness/lease_tracer.h"

namespace stormmesh {

struct TestChannel {
  double loss = 0;
  double duplication = 0;
  int64_t min_delay_ms = 3'000;
  int64_t max_delay_ms = 5'000;
  double straggler_probability = 0;  // Of a delay of up to 90 s.
};

class TestNetwork {
 public:
  struct Site {
    // Inputs.
    Publication publication;        // Its tag, ceiling and flows are filled in, and so is a relay's offer.
    uint32_t demand_mlps = 0;       // Of a gate, at any pressure.
    uint32_t min_ceiling_mlps = 0;  // What the gate reports that it may still release.
    int32_t drift_ppm = 0;          // From the next boot.
    bool has_wake_cause = true;
    bool has_valid_sample = true;
    bool is_paused = false;
    bool is_deaf = false;
    bool is_mute = false;
    // Observations.
    std::optional<Mesh> mesh;
    MeshView view;
    bool is_resting = false;
    double flow_mlps = 0;
    uint32_t traced_allocation_mlps = 0;
    uint32_t traced_offer_mlps = 0;
    uint64_t frame_count = 0;

   private:
    friend TestNetwork;

    std::unique_ptr<ControllerStorage> storage_ = std::make_unique<ControllerStorage>();
    SiteClock clock_;
    LeaseTracer tracer_;
    uint32_t epoch_ = 0;
    uint32_t lease_version_ = 0;
    uint32_t previous_allocation_mlps_ = 0;
    int64_t last_cut_ms_ = kNeverMs;
    int64_t last_fault_ms_ = kNeverMs;
    double target_mlps_ = 0;
  };

  TestNetwork(const TestTree& tree, uint64_t seed, TestChannel channel = {});

  void run_for(int64_t duration_ms);
  void boot(size_t site);
  void kill(size_t site) { sites_[site].mesh.reset(); }

  Site& get_site(size_t site) { return sites_[site]; }
  TestChannel& get_channel() { return channel_; }
  int64_t get_time_ms() const { return now_ms_; }
  // The first breach of a promise, or empty.
  const std::string& get_violation() const { return violation_; }

 private:
  struct Delivery {
    SiteIndex sender;
    SiteIndex receiver;
    int64_t built_ms;
    std::vector<uint8_t> payload;
  };

  Instant read_clock(const Site& site) const { return site.clock_.read_at(now_ms_); }
  void run_step();
  void deliver_frames();
  void handle_sample(size_t site);
  void move_gate(size_t site);
  void transmit(size_t site);
  void trace_leases(size_t site, bool is_boot);
  void check_rows();
  void check_leases(size_t site, int64_t time_ms);
  void report_violation(int64_t time_ms, size_t site, const std::string& message);

  struct RowSink {
    TestNetwork& network;
    void operator()(const OfferRow& row) {
      network.rows_.emplace(row.time_ms, Row{row.site, true, row.offer_mlps});
    }
    void operator()(const AllocationRow& row) {
      network.rows_.emplace(row.time_ms, Row{row.branch, false, row.flow_mlps});
    }
  };
  struct Row {
    SiteIndex site;
    bool is_offer;
    uint32_t flow_mlps;
  };

  const TestTree& tree_;
  TestChannel channel_;
  Random random_;
  int64_t now_ms_ = 0;
  std::vector<Site> sites_;
  std::multimap<int64_t, Delivery> deliveries_;
  std::multimap<int64_t, Row> rows_;
  std::string violation_;
};

}  // namespace stormmesh
