// A site's part in the control mesh: it carries pressures upstream and sums downstream, each with the
// age of its sample (P1), and it holds and issues the leases (P4).
//
// Fault model: frames may be lost, duplicated, reordered or delayed for any time; sites may pause or
// reboot; clocks drift. Frames are authentic, and `waited` is never less than the truth.
//
// Nothing is queued. Each figure has one slot that newer news overwrites, and a frame is built from
// the slots when the radio asks for it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "controller/exchange.h"
#include "controller/mesh/downstream_news.h"
#include "controller/mesh/flow_schedule.h"
#include "controller/mesh/grantor.h"
#include "controller/mesh/lease_holder.h"
#include "controller/mesh/send_timer.h"
#include "controller/mesh/timing.h"
#include "protocol/control_frame.h"
#include "protocol/site_config.h"

namespace stormmesh {

class Mesh {
 public:
  // `epoch` is 1 at a site's first boot ever.
  Mesh(const SiteConfig& config, Instant now, uint32_t epoch);

  MeshView get_view(Instant now) const {
    return is_idle_ ? MeshView{.holding_mlps = share_mlps_} : make_view(now);
  }
  // Once for each sample, after that cycle's commands.
  void publish(Instant now, Instant sampled_at, const Publication& publication) {
    if (is_active_ && (!is_idle_ || publication.is_urgent || publication.sums != BranchSums{})) {
      run_cycle(now, sampled_at, publication);
    }
  }

  // Whether publish has nothing to do until a frame arrives or the site's own figures change.
  bool is_idle() const { return is_idle_; }

  // `waited` runs from build_frame at the sender. Ignores a malformed frame.
  void handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload, Duration waited);
  // Instant::max() if there is nothing to send.
  Instant get_next_transmit_time() const { return std::min(news_timer_.get_due(), report_timer_.get_due()); }
  // Returns the size, or 0 before get_next_transmit_time.
  size_t build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload);

  // For the hosts' traces. publish, handle_frame and build_frame may change the version; the leases
  // change only together with it.
  LeaseSnapshot get_leases() const {
    return {holder_.get_holding(), grantor_.get_offer(), inherits_holding_, inherits_offer_};
  }
  uint32_t get_lease_version() const { return lease_version_; }
  // The sample behind the newest news from the plant inlet, used or not, since this boot.
  std::optional<SampleTag> get_inlet_tag() const;

 private:
  // What the last report said, to judge whether another is due.
  struct Reported {
    uint32_t demand_mlps = 0;
    uint32_t ceiling_mlps = 0;
  };

  MeshView make_view(Instant now) const;
  void run_cycle(Instant now, Instant sampled_at, const Publication& publication);
  void finish_recovery();
  void release_unused_holding(Instant now);
  void update_urgency(Instant now);
  void schedule_report(Instant now);
  void schedule_sensor_report(Instant now);
  void handle_news(Instant now, Instant built_at, const ControlFrame& frame);
  void handle_grant(Instant now, Instant built_at, const ControlFrame& frame);
  void handle_report(Instant now, Instant built_at, Branch& branch, const ControlFrame& frame);
  void write_news(Instant now, FrameNews& news);
  void issue_grants(Instant now);
  void write_grants(Instant now, FrameNews& news);
  FrameReport make_report(Instant now) const;
  void note_change(const FlowSchedule& before, const FlowSchedule& after) {
    lease_version_ += before != after;
  }

  // Ordered by how often they are used. An idle site reads only those up to the timers.
  bool is_idle_;    // It has no part in the leases, and nothing to report.
  bool is_active_;  // It sends and receives.
  bool is_periodic_;
  bool is_root_;
  bool is_relay_;
  bool takes_leases_;
  bool sends_news_;   // A branch of it takes leases.
  bool uses_leases_;  // As holder and grantor; a shadow site with actuators only passes news on.
  uint32_t lease_version_ = 0;
  uint32_t share_mlps_;
  SendTimer news_timer_;
  SendTimer report_timer_;

  bool is_urgent_ = false;
  bool is_parent_urgent_ = false;
  bool has_reported_urgency_ = false;
  bool is_acknowledgement_requested_ = false;
  bool inherits_holding_;
  bool inherits_offer_;
  bool are_grants_outdated_ = false;
  SiteRole role_;  // These three repeat the commissioning record, to save a cache line for each frame.
  uint8_t parent_index_;
  SiteIndex site_;
  uint8_t epoch_;
  uint8_t next_grant_index_ = 0;
  uint32_t sequence_ = 0;  // Of the last frame built.
  const SiteConfig& config_;
  Instant subtree_urgent_until_ = kDistantPast;
  Instant sampled_at_ = kDistantPast;
  Publication publication_;
  Reported reported_;
  DownstreamNews news_;
  LeaseHolder holder_;
  Origin grant_origin_;
  Grantor grantor_;
};

}  // namespace stormmesh
