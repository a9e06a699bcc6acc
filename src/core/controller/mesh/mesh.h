// The controller's interface to the mesh. Most sites take no leases and are silent for days, so this
// keeps only the answers that every site needs.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/arena.h"
#include "core/controller/mesh/mesh_node.h"

namespace stormmesh {

class Mesh {
 public:
  // `may_have_used_leases` is about the site's earlier boots, whose leases may still be in force.
  Mesh(const SiteConfig& config, Arena& arena, Instant now, uint32_t epoch, bool may_have_used_leases)
      : node_(arena.create<MeshNode>(config, arena, now, epoch, may_have_used_leases)),
        is_in_lease_tree_(is_in_lease_tree(config)) {
    copy_node_state();
  }

  MeshView get_view(Instant now) const { return node_.make_view(now); }

  // After each cycle's commands, if its level reading is valid. Otherwise the last publication expires. A
  // site without branches may leave out samples between its decisions.
  void publish(Instant now, Instant sampled_at, const Publication& publication) {
    const bool has_new_level = is_in_lease_tree_ && (publication.pressure != pressure_ ||
                                                     publication.inflow_m3s != node_.get_inflow_m3s());
    if (!is_idle_ || has_new_level || publication.urgency != Urgency::kDryWeather ||
        publication.rain_level != kUnknownRain) {
      pressure_ = publication.pressure;
      node_.publish(now, sampled_at, publication);
      copy_node_state();
    } else {
      confirm_publication({sampled_at, publication.tag});
    }
  }
  // In place of publish while is_idle, for a valid sample that leaves the publication as it is.
  void confirm_publication(Origin origin) {
    if (is_in_lease_tree_) {
      node_.confirm_publication(origin);
    }
  }
  // In place of publish, for a sample whose level reading is invalid.
  void publish_rain(Instant now, Instant sampled_at, RainLevel level) {
    node_.publish_rain(now, sampled_at, level);
    copy_node_state();
  }

  // From then on the site leaves its actuators to the hardware, and need not publish. Only postpone_rest and
  // handle_frame change it.
  Instant get_rest_time() const { return rest_time_; }
  // For a cause to keep the whole mesh awake.
  void postpone_rest(Instant now) {
    node_.postpone_rest(now);
    copy_node_state();
  }

  // Sets the site's answer to its neighbours' sensor checks, and asks for theirs if `check` is a request.
  void update_sensor_check(Instant now, std::optional<FrameSensorCheck> check) {
    if (check) {
      node_.update_sensor_check(now, *check);
      copy_node_state();
    }
  }
  // For a site without readings: its last answer must not confirm a neighbour's drift.
  void forget_dryness() { node_.forget_dryness(); }
  // Whether the parent and every child have answered the requests with dry weather.
  bool are_all_peers_dry() const { return node_.are_all_peers_dry(); }
  // Whether an order keeps a branch's flow under that of dry weather.
  bool is_inflow_cut() const { return node_.is_inflow_cut(); }

  // Whether publish has nothing to do while the site's pressure and inflow stay the same and it raises no
  // alert. Once true, it stays true, whatever frames are received or built.
  bool is_idle() const { return is_idle_; }

  // `waited` runs from build_frame at the sender. Ignores a malformed frame.
  void handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload, Duration waited) {
    node_.handle_frame(now, neighbour_index, payload, waited);
    copy_node_state();
  }

  // Instant::max() if there is nothing to send.
  Instant get_next_transmit_time() const { return next_transmit_time_; }
  // Returns the size, or 0 before get_next_transmit_time.
  size_t build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload) {
    if (now < next_transmit_time_) {
      return 0;
    }
    const size_t size = node_.build_frame(now, payload);
    copy_node_state();
    return size;
  }

  // At a root: whether it has declared a storm. The status traffic is fast meanwhile.
  bool is_storm() const { return node_.is_storm(); }

  // For the hosts' traces. publish, handle_frame and build_frame may change the version; the leases
  // change only together with it.
  LeaseSnapshot get_leases() const { return node_.get_leases(); }
  uint32_t get_lease_version() const { return lease_version_; }
  bool has_report(Instant now, SiteIndex branch) const { return node_.has_report(now, branch); }
  // The sample behind the newest downstream state from the plant inlet, used or not, since this boot.
  std::optional<SampleTag> get_inlet_tag() const { return node_.get_inlet_tag(); }

 private:
  static bool is_in_lease_tree(const SiteConfig& config) {
    return config.mesh.takes_leases || config.parent_index == kNoNeighbour;
  }

  void copy_node_state() {
    next_transmit_time_ = node_.get_next_transmit_time();
    rest_time_ = node_.get_rest_time();
    lease_version_ = node_.get_lease_version();
    is_idle_ = node_.is_idle();
  }

  MeshNode& node_;
  Instant next_transmit_time_;
  Instant rest_time_;
  uint32_t lease_version_ = 0;
  bool is_idle_ = false;
  bool is_in_lease_tree_;
  Pressure pressure_ = 0;  // The last that the node has.
};

}  // namespace stormmesh
