#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "model/plant/native/solver.h"
#include "model/plant/native/subdomains.h"

namespace stormmesh::native {

class Halo;

struct HaloMember {
  const Subdomain* subdomain;
  Solver* solver;
  Halo* halo;
};

// One subdomain's end of the exchange. It receives only after its neighbours have sent as often as it has.
// Messages alternate between two buffers, so one may send while another still receives.
class Halo {
 public:
  // `members` are indexed as `owner_by_node` is, and must outlive the exchange.
  static void connect_members(const Model& model, std::span<const uint32_t> owner_by_node,
                              std::span<const HaloMember> members);

  // The members from which this one receives, which are also those to which it sends.
  const std::vector<uint32_t>& get_neighbours() const { return neighbours_; }

  // Writes the state of the owned nodes and links that lie in the halos of others.
  void send_state();
  // Overwrites the halo with what its owners sent last.
  void receive_state();

  // Call it after each step. The owners of a link's two ends both compute it, and add the same hash with
  // opposite signs. So the checksums of all subdomains sum to 0 unless an error has crossed a halo.
  void update_checksum(int64_t time_ms);
  uint64_t take_checksum() { return std::exchange(checksum_, 0); }

 private:
  struct SlotState {
    int64_t middle_volume_ml;
    float flow_m3s;
  };

  struct Message {
    AlignedVector<StoreState> stores;
    AlignedVector<SlotState> slots;
    AlignedVector<LinkControl> controls;
  };

  // Where the entries of a Message are in one solver.
  struct Selection {
    std::vector<uint32_t> stores;
    std::vector<uint32_t> slots;
    std::vector<uint32_t> controlled_links;
  };

  struct Channel {
    Selection source;
    Selection destination;
    std::array<Message, 2> messages;
  };

  struct BoundaryLink {
    uint32_t link;  // In the whole model.
    uint32_t slot;
    bool is_owned;
  };

  Solver* solver_ = nullptr;
  std::vector<uint32_t> neighbours_;
  std::vector<std::unique_ptr<Channel>> incoming_channels_;
  std::vector<Channel*> outgoing_channels_;
  std::vector<BoundaryLink> boundary_links_;
  size_t message_index_ = 0;  // Of the last send_state().
  uint64_t checksum_ = 0;
};

}  // namespace stormmesh::native
