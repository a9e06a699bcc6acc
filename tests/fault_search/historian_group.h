// Two or three historians on virtual time, the gateways' multiplexers in front of them, and the network
// between all these. Each of the scenario's faults of "the historian" hits one of them.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "core/node/backhaul_multiplexer.h"
#include "fault_search/group_operators.h"
#include "platform/support/random.h"
#include "services/historian/server/historian_server.h"
#include "simulation/audit/acknowledgement_recorder.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/historian_clock.h"
#include "simulation/simulator/historian_host.h"

namespace stormmesh::test {

// What an outage is. A loss or a rollback of a disk is always a crash.
enum class OutageKind : uint8_t { kCrash, kPause, kNoGateways, kNoPeers, kIsolation, kNoOperators };

struct GroupFault {
  const Fault* fault = nullptr;
  size_t historian_index = 0;
  OutageKind outage = OutageKind::kCrash;

  int64_t get_start_ms() const { return convert_to_ms(fault->start_s); }
  int64_t get_end_ms() const { return convert_to_ms(fault->start_s + fault->duration_s); }
};

class HistorianGroup final : public HistorianHost {
 public:
  // `seed` decides the number of historians, the loss of datagrams, and whom each fault hits and how.
  // `has_partitions` for the faults of draw_partitions, under which operators also interrupt their commands.
  HistorianGroup(const City& city, std::filesystem::path run_directory, uint64_t seed, bool has_partitions);

  void receive(int64_t now_ms, BackhaulQueue& messages) override;
  void advance(int64_t now_ms, bool is_final) override;
  BackhaulQueue& get_replies() override { return replies_; }
  // Null until every store has every log as far as the first has it.
  const Historian* find_historian() const override;
  const Historian& finish(int64_t now_ms) override;

  size_t get_size() const { return members_.size(); }
  std::filesystem::path get_store_path(size_t index) const;
  const std::map<size_t, GroupFault>& get_faults() const { return faults_; }
  const GroupOperators& get_operators() const { return operators_; }
  // By gateway: the header of its last upload.
  const std::map<SiteIndex, LinkHeader>& get_upload_headers() const { return upload_headers_; }
  std::string describe_faults() const;

 private:
  struct Member {
    HistorianClock clock;
    std::optional<HistorianServer> server;  // Empty while it is down.
  };

  struct Gateway {
    uint8_t epoch = 0;  // The low byte.
    BackhaulMultiplexer multiplexer;
  };

  struct PeerDatagram {
    size_t sender_index = 0;
    size_t receiver_index = 0;
    std::vector<uint8_t> bytes;
  };

  void assign_partitions();
  bool has_outage(size_t index, std::initializer_list<OutageKind> kinds) const;
  bool is_running(size_t index) const;
  bool is_delivered(size_t index, OutageKind partition);
  void apply_fault(const FaultEvent& event);
  HistorianServer& boot(size_t index);
  HistorianOptions make_options(size_t index);
  void send_to_site(size_t index, SiteIndex site, Channel channel, std::span<const uint8_t> message);
  void observe_gateway(SiteIndex site, std::span<const uint8_t> message);
  void exchange_peer_datagrams();
  void repeat_orders();

  const City& city_;
  std::filesystem::path run_directory_;
  Random random_;
  double loss_;
  FaultSchedule schedule_;
  std::span<const FaultEvent> pending_events_;
  std::map<size_t, GroupFault> faults_;  // By the index in the scenario.
  int64_t now_ms_ = 0;
  uint32_t boot_count_ = 0;
  BackhaulQueue replies_;
  std::deque<PeerDatagram> peer_datagrams_;
  std::map<SiteIndex, Gateway> gateways_;
  std::map<SiteIndex, LinkHeader> upload_headers_;
  std::optional<AcknowledgementRecorder> acknowledgements_;  // Once the run's directory exists.
  std::deque<Member> members_;
  GroupOperators operators_;
};

}  // namespace stormmesh::test
