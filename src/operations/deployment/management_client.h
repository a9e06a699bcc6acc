// The commissioner's end of the management channel, to many programs at once.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "platform/configuration/management.h"
#include "platform/configuration/program_config.h"

namespace stormmesh {

// The link with which `client` reaches the program of this configuration. Throws InputError if it has none.
LinkPeer make_client_link(EndpointId client, const ProgramConfig& program, std::span<const LinkPeer> links);

// A port on which `client` reaches `peers`, of which there is at least one.
LinkPort open_client_port(EndpointId client, std::span<const LinkPeer> peers, const Calendar& calendar);

class ManagementClient {
 public:
  ManagementClient(std::span<const LinkPeer> programs, const Calendar& calendar)
      : port_(open_client_port(kCommissionerId, programs, calendar)) {}

  // Sends `request`, conditional on the program's last status, unless it is too early for a repeat. Repeats
  // become rarer while the status stays the same.
  void send_request(EndpointId program, ManagementRequest request = {});
  void set_address(EndpointId program, const SocketAddress& address) {
    port_.set_peer_address(program, address);
  }
  // Waits briefly for answers. Returns whether any status has changed.
  bool receive_answers();
  // Null until the program has answered.
  const ProgramStatus* find_status(EndpointId program) const;
  // Asks the historians how far they have stored the logs of `sites`, unless it is too early for a repeat.
  void request_stored_keys(std::span<const SiteIndex> sites);
  // The highest that a historian has named for `site`, or 0.
  int64_t get_stored_key(SiteIndex site) const;

 private:
  struct Program {
    std::optional<ProgramStatus> status;
    int64_t next_request_us = 0;
    int64_t retry_period_us = 0;
  };

  LinkPort port_;
  std::map<EndpointId, Program> programs_;
  std::map<SiteIndex, int64_t> stored_keys_;
  int64_t next_key_request_us_ = 0;
};

}  // namespace stormmesh
