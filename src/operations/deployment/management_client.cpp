#include "operations/deployment/management_client.h"

#include <algorithm>
#include <tuple>

#include "platform/support/extended_message.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr int64_t kFirstRetryPeriodUs = 20'000;
constexpr int64_t kMaxRetryPeriodUs = 500'000;

auto get_progress(const ProgramStatus& status) {
  return std::tie(status.process_nonce, status.running_digest, status.received_size, status.readiness);
}

}  // namespace

LinkPeer make_client_link(EndpointId client, const ProgramConfig& program, std::span<const LinkPeer> links) {
  const auto link = std::ranges::find(links, client, &LinkPeer::id);
  if (link == links.end()) {
    throw InputError(fmt::format("the configuration with program.id {} has no links entry with id {}",
                                 program.id, client));
  }
  return {program.id, program.address, link->key, link->alternate_key};
}

LinkPort open_client_port(EndpointId client, std::span<const LinkPeer> peers, const Calendar& calendar) {
  LinkPort port(client, get_bind_address({peers.front().address.value_or(SocketAddress{}).ipv4, 0}),
                make_link_clock(calendar.clock_speed));
  port.set_peers(peers);
  return port;
}

void ManagementClient::send_request(EndpointId program, ManagementRequest request) {
  Program& state = programs_[program];
  const int64_t now_us = read_monotonic_us();
  if (now_us < state.next_request_us) {
    return;
  }
  state.retry_period_us = std::clamp(2 * state.retry_period_us, kFirstRetryPeriodUs, kMaxRetryPeriodUs);
  state.next_request_us = now_us + state.retry_period_us;
  if (state.status) {
    request.process_nonce = state.status->process_nonce;
    request.running_digest = state.status->running_digest;
  }
  port_.send(program, Channel::kManagement, encode_message(request));
}

void ManagementClient::request_stored_keys(std::span<const SiteIndex> sites) {
  if (read_monotonic_us() < next_key_request_us_) {
    return;
  }
  next_key_request_us_ = read_monotonic_us() + kMaxRetryPeriodUs;
  for (auto first = sites.begin(); first != sites.end();) {
    const auto end = std::ranges::next(first, StoredKeys::kMaxSiteCount, sites.end());
    for (size_t index = 0; index < kMaxHistorianCount; ++index) {
      port_.send(get_historian_id(index), Channel::kStoredKeys, encode_message(StoredKeys{{first, end}}));
    }
    first = end;
  }
}

int64_t ManagementClient::get_stored_key(SiteIndex site) const {
  const auto entry = stored_keys_.find(site);
  return entry == stored_keys_.end() ? 0 : entry->second;
}

bool ManagementClient::receive_answers() {
  bool has_changed = false;
  port_.exchange_datagrams(kFirstRetryPeriodUs, [&](const LinkMessage& message) {
    if (message.channel == Channel::kStoredKeys && find_historian_index(message.peer)) {
      const StoredKeys answer = decode_message<StoredKeys>(message.payload).value_or(StoredKeys{});
      for (size_t index = 0; index < std::min(answer.sites.size(), answer.last_keys.size()); ++index) {
        int64_t& key = stored_keys_[answer.sites[index]];
        key = std::max(key, answer.last_keys[index]);
      }
    }
    if (message.channel != Channel::kManagement) {
      return;
    }
    std::optional<ProgramStatus> status =
        decode_extended_message<ProgramStatus>(message.payload, ProgramStatus::kAppendedSize);
    Program& state = programs_[message.peer];
    if (!status || (state.status && state.status->process_nonce == status->process_nonce &&
                    state.status->answer_count > status->answer_count)) {
      return;
    }
    if (!state.status || get_progress(*state.status) != get_progress(*status)) {
      has_changed = true;
      state = {};
    }
    state.status = std::move(status);
  });
  return has_changed;
}

const ProgramStatus* ManagementClient::find_status(EndpointId program) const {
  const auto entry = programs_.find(program);
  if (entry == programs_.end()) {
    return nullptr;
  }
  const std::optional<ProgramStatus>& status = entry->second.status;
  return status ? &*status : nullptr;
}

}  // namespace stormmesh
