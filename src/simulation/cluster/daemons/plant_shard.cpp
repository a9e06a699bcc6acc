#include "simulation/cluster/daemons/plant_shard.h"

#include <algorithm>

#include "simulation/cluster/layout.h"
#include "simulation/cluster/network/datagram_bundle.h"

namespace stormmesh::cluster {
namespace {

// A city's samples in one burst would overflow the queues of a network card or a tunnel.
constexpr int64_t kSendSpreadMs = 1500;
// The groups of one tick leave after one wake-up; see journal/cluster-time.md.
constexpr int64_t kSendTickMs = 100;

std::vector<LinkPeer> select_peers(const PlantRecord& record, size_t shard_index) {
  std::vector<LinkPeer> peers;
  auto first = record.peers.begin();
  for (const SampleGroupRecord& group : record.sample_groups) {
    if (group.shard_index == shard_index) {
      peers.insert(peers.end(), first, first + group.peer_count);
    }
    first += group.peer_count;
  }
  return peers;
}

}  // namespace

PlantShard::PlantShard(PlantContext& context, BackgroundCommitter& committer, const PlantRecord& record,
                       size_t shard_index)
    : context_(context),
      committer_(committer),
      peers_(select_peers(record, shard_index)),
      peer_states_(peers_.size()),
      port_(kPlantId, record.bind_addresses[shard_index], peers_),
      process_start_ms_(context.clock.read_simulated_ms()) {
  std::ranges::copy_if(record.sample_groups, std::back_inserter(groups_),
                       [&](const SampleGroupRecord& group) { return group.shard_index == shard_index; });
}

void PlantShard::serve_period(int64_t time_ms) {
  period_start_ms_ = time_ms;
  size_t first_peer_index = 0;
  int64_t last_tick = -1;
  for (const SampleGroupRecord& group : groups_) {
    const int64_t tick = kSendSpreadMs / kSendTickMs * first_peer_index / peers_.size();
    if (std::exchange(last_tick, tick) != tick) {
      receive_until(time_ms + tick * kSendTickMs);
    }
    send_group(group, first_peer_index);
    first_peer_index += group.peer_count;
  }
  receive_until(time_ms + kSamplePeriod.count());
  peers_awaiting_sample_.clear();
}

void PlantShard::receive_until(int64_t time_ms) {
  do {
    const bool awaits_commit = !peers_awaiting_sample_.empty() || !peers_awaiting_boot_.empty();
    if (port_.get_socket().wait_readable(context_.get_wait_us(time_ms, awaits_commit))) {
      port_.receive([this](const ReceivedMessage& message) {
        if (const std::optional<MessageToPlant> decoded =
                try_deserialise_value<MessageToPlant>(message.bytes)) {
          std::visit([&](const auto& content) { handle_message(message.peer_index, content); }, *decoded);
        }
      });
    }
    send_waiting_messages();
  } while (context_.clock.read_wait_us(time_ms) > 0 && !context_.clock.is_finished());
}

void PlantShard::send_group(const SampleGroupRecord& group, size_t first_peer_index) {
  const int64_t start_us = read_monotonic_us();
  BundleWriter bundle(port_.get_socket(), group.forwarder);
  const LinkEndpoint::Sink add_to_bundle = std::bind_front(&BundleWriter::add, &bundle);
  for (size_t index = first_peer_index; index < first_peer_index + group.peer_count; ++index) {
    const std::vector<std::byte> sample = prepare_sample(index);
    if (sample.empty()) {
      peers_awaiting_sample_.push_back(index);
      ++context_.status->withheld_sample_count;
    } else if (group.has_forwarder()) {
      port_.queue(index, sample, &add_to_bundle);
    } else {
      port_.queue(index, sample);
    }
  }
  bundle.finish();
  port_.flush();
  context_.status->send_us += read_monotonic_us() - start_us;
}

std::vector<std::byte> PlantShard::prepare_sample(size_t peer_index) {
  const SiteIndex site = peers_[peer_index].id;
  PeerState& state = peer_states_[peer_index];
  Sample sample = context_.plant->read_sample(site);
  // Totalisers never decrease, so their sum changes if any of them does.
  if (const int64_t sum_ml = sum_totalisers_ml(sample); sum_ml != state.totaliser_sum_ml) {
    state.totaliser_sum_ml = sum_ml;
    state.commit_id = std::max(state.commit_id, context_.advance_commit_id);
  }
  if (!committer_.poll_commit(state.commit_id)) {
    return {};
  }
  if (!sample.actuators.empty() && context_.clock.has_start()) {
    ++context_.status->actuator_sample_count;
    context_.status->actuator_departure_sum_ms +=
        std::max<int64_t>(0, context_.clock.read_simulated_ms() - period_start_ms_);
  }
  // After the storm the water stands still, but the sites need time to pass to upload their logs.
  sample.wall_time_ms += period_start_ms_ - sample.time_ms;
  sample.time_ms = period_start_ms_;
  return serialise_value(
      MessageFromPlant(SampleMessage::copy_sample(sample, context_.plant->get_synced_key(site))));
}

bool PlantShard::try_queue_sample(size_t peer_index) {
  const std::vector<std::byte> sample = prepare_sample(peer_index);
  if (!sample.empty()) {
    port_.queue(peer_index, sample);
  }
  return !sample.empty();
}

bool PlantShard::try_queue_boot_reply(size_t peer_index) {
  const PeerState& state = peer_states_[peer_index];
  if (!committer_.poll_commit(state.commit_id)) {
    return false;
  }
  // At its first sample a site allocates and syncs its log. A whole machine's worth of that would stall
  // the disk for the first simulated minute, so it happens while the clock still stands at 0.
  if (context_.clock.read_simulated_ms() < 0) {
    try_queue_sample(peer_index);
  }
  port_.queue(peer_index, serialise_value(MessageFromPlant(state.boot)));
  return true;
}

void PlantShard::send_waiting_messages() {
  std::erase_if(peers_awaiting_sample_, [this](size_t index) { return try_queue_sample(index); });
  std::erase_if(peers_awaiting_boot_, [this](size_t index) { return try_queue_boot_reply(index); });
  port_.flush();
}

void PlantShard::handle_message(size_t peer_index, const SampleReply& reply) {
  // P1: an earlier process may have shown a state that was never committed, so answers to it count as lost.
  if (reply.sample_time_ms <= process_start_ms_ || reply.sample_time_ms > period_start_ms_) {
    return;
  }
  const SiteIndex site = peers_[peer_index].id;
  const int64_t now_ms = std::max<int64_t>(0, context_.clock.read_simulated_ms() + 1);  // Rounded up.
  // A controller that is too slow to act must not keep the hardware fail-safe from acting.
  bool is_timely = now_ms <= reply.sample_time_ms + kActionPeriod.count();
  for (const Command& command : reply.commands) {
    is_timely &= context_.journal.apply_command(site, command, now_ms) != CommandResult::kExpired;
    peer_states_[peer_index].commit_id = committer_.get_next_commit_id();
  }
  if (reply.has_heartbeat && is_timely) {
    context_.journal.record_heartbeat(site);
  }
  context_.journal.record_synced_key(site, reply.synced_key);
  if (context_.plant->has_actuators(site)) {
    context_.record_latency(reply.sample_time_ms, now_ms);
  }
}

void PlantShard::handle_message(size_t peer_index, const BootRequest& request) {
  const SiteIndex site = peers_[peer_index].id;
  PeerState& state = peer_states_[peer_index];
  if (state.boot.nonce != request.nonce) {
    state.boot = {request.nonce, context_.journal.increment_boot_count(site),
                  context_.plant->get_synced_key(site)};
    state.commit_id = committer_.get_next_commit_id();
    if (request.has_empty_disk && state.boot.epoch > 1) {
      const std::lock_guard lock(context_.mutex);
      context_.disk_damage.append(
          {.time_ms = std::max<int64_t>(0, context_.clock.read_simulated_ms()), .site = site});
      context_.disk_damage.sync();
    }
  }
  if (std::ranges::find(peers_awaiting_boot_, peer_index) == peers_awaiting_boot_.end()) {
    peers_awaiting_boot_.push_back(peer_index);
  }
}

}  // namespace stormmesh::cluster
