#include "model/plant/native/halo_exchange.h"

#include <bit>

#include "platform/support/random.h"

namespace stormmesh::native {
namespace {

template <typename Value>
void prefetch_values(const AlignedVector<Value>& values) {
  const std::span<const std::byte> bytes = std::as_bytes(std::span(values));
  for (size_t offset = 0; offset < bytes.size(); offset += 64) {
    __builtin_prefetch(&bytes[offset]);
  }
}

}  // namespace

void Halo::connect_members(const Model& model, std::span<const uint32_t> owner_by_node,
                           std::span<const HaloMember> members) {
  for (uint32_t index = 0; index < members.size(); ++index) {
    const Subdomain& subdomain = *members[index].subdomain;
    const Layout& layout = members[index].solver->get_layout();
    Halo& halo = *members[index].halo;
    halo.solver_ = members[index].solver;
    std::vector<Channel*> channel_by_owner(members.size());
    const auto get_channel = [&](uint32_t owner) -> Channel& {
      if (channel_by_owner[owner] == nullptr) {
        channel_by_owner[owner] = halo.incoming_channels_.emplace_back(std::make_unique<Channel>()).get();
        halo.neighbours_.push_back(owner);
        members[owner].halo->outgoing_channels_.push_back(channel_by_owner[owner]);
      }
      return *channel_by_owner[owner];
    };
    for (uint32_t store = 0; store < layout.get_store_count(); ++store) {
      const uint32_t node = subdomain.nodes[layout.node_by_store[store]];
      if (const uint32_t owner = owner_by_node[node]; owner != index) {
        Channel& channel = get_channel(owner);
        channel.source.stores.push_back(
            members[owner].solver->get_layout().store_by_node[members[owner].subdomain->find_node(node)]);
        channel.destination.stores.push_back(store);
      }
    }
    for (uint32_t local_link = 0; local_link < subdomain.links.size(); ++local_link) {
      const uint32_t link = subdomain.links[local_link];
      const uint32_t owner = owner_by_node[model.links[link].from_node];
      if ((owner == index) != (owner_by_node[model.links[link].to_node] == index)) {
        halo.boundary_links_.push_back({link, layout.slot_by_link[local_link], owner == index});
      }
      if (owner == index) {
        continue;
      }
      Channel& channel = get_channel(owner);
      const uint32_t source_link = members[owner].subdomain->find_link(link);
      channel.source.slots.push_back(members[owner].solver->get_layout().slot_by_link[source_link]);
      channel.destination.slots.push_back(layout.slot_by_link[local_link]);
      if (model.links[link].kind != LinkKind::kConduit || !model.rules.empty()) {
        channel.source.controlled_links.push_back(source_link);
        channel.destination.controlled_links.push_back(local_link);
      }
    }
    for (const auto& channel : halo.incoming_channels_) {
      for (Message& message : channel->messages) {
        message.stores.resize(channel->source.stores.size());
        message.slots.resize(channel->source.slots.size());
        message.controls.resize(channel->source.controlled_links.size());
      }
    }
  }
}

void Halo::send_state() {
  message_index_ ^= 1;
  const Stores& stores = solver_->get_stores();
  const Transfers& transfers = solver_->get_transfers();
  for (Channel* channel : outgoing_channels_) {
    Message& message = channel->messages[message_index_];
    for (size_t index = 0; const uint32_t store : channel->source.stores) {
      message.stores[index++] = stores.get_state(store);
    }
    for (size_t index = 0; const uint32_t slot : channel->source.slots) {
      message.slots[index++] = {transfers.get_middle_volume_ml(slot), transfers.get_flow_m3s(slot)};
    }
    for (size_t index = 0; const uint32_t link : channel->source.controlled_links) {
      message.controls[index++] = solver_->get_link_control(link);
    }
  }
}

void Halo::receive_state() {
  // Every line is in another core's cache, so the misses must overlap.
  for (const auto& channel : incoming_channels_) {
    const Message& message = channel->messages[message_index_];
    prefetch_values(message.stores);
    prefetch_values(message.slots);
    prefetch_values(message.controls);
  }
  Stores& stores = solver_->get_stores();
  Transfers& transfers = solver_->get_transfers();
  for (const auto& channel : incoming_channels_) {
    const Message& message = channel->messages[message_index_];
    for (size_t index = 0; const uint32_t store : channel->destination.stores) {
      stores.set_state(store, message.stores[index++]);
    }
    for (size_t index = 0; const uint32_t slot : channel->destination.slots) {
      const SlotState& state = message.slots[index++];
      transfers.set_middle_volume(slot, state.middle_volume_ml);
      transfers.set_flow(slot, state.flow_m3s);
      transfers.clear_transfer(slot);
    }
    for (size_t index = 0; const uint32_t link : channel->destination.controlled_links) {
      solver_->set_link_control(link, message.controls[index++]);
    }
  }
}

void Halo::update_checksum(int64_t time_ms) {
  const Stores& stores = solver_->get_stores();
  const LinkArrays links = solver_->get_transfers().get_arrays(0);
  const auto join_bits = [](float high, float low) {
    return uint64_t{std::bit_cast<uint32_t>(high)} << 32 | std::bit_cast<uint32_t>(low);
  };
  for (const auto [link, slot, is_owned] : boundary_links_) {
    // The volumes are those from which the step began, since the last step of a window spoils the halo.
    uint64_t hash = join_bits(stores.get_previous_volume_m3(links.from_stores[slot]),
                              stores.get_previous_volume_m3(links.to_stores[slot]));
    for (const int64_t value :
         {time_ms + (int64_t{link} << 32), int64_t{std::bit_cast<int32_t>(links.flows_m3s[slot])},
          links.from_transfers_ml[slot], links.to_transfers_ml[slot]}) {
      hash = mix_bits(hash + static_cast<uint64_t>(value));
    }
    checksum_ += is_owned ? hash : -hash;
  }
}

}  // namespace stormmesh::native
