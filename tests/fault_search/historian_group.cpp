#include "fault_search/historian_group.h"

#include <fmt/format.h>

#include "operations/deployment/city_catalogue.h"
#include "simulation/harness/historian_faults.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh::test {
namespace {

using enum OutageKind;

constexpr CommitSchedule kSchedule{30'000, 5000};
constexpr std::array kLosses{0.0, 0.0, 0.01, 0.1};

size_t draw_historian_count(uint64_t seed) { return 2 + derive_seed(seed, 1) % 2; }

}  // namespace

HistorianGroup::HistorianGroup(const City& city, std::filesystem::path run_directory, uint64_t seed,
                               bool has_partitions)
    : city_(city),
      run_directory_(std::move(run_directory)),
      random_(derive_seed(seed, 2)),
      loss_(kLosses[random_.draw_index(kLosses.size())]),
      schedule_(city.scenario.faults),
      pending_events_(schedule_.get_events()),
      operators_(city, draw_historian_count(seed), has_partitions ? 0.5 : 0, derive_seed(seed, 3)) {
  // Only the first one's clock is wrong, so that the historians disagree on the time.
  for (size_t index = 0; index < draw_historian_count(seed); ++index) {
    members_.emplace_back(HistorianClock(index == 0 ? city.scenario.faults : std::span<const Fault>(), 0));
  }
  for (size_t index = 0; index < city.scenario.faults.size(); ++index) {
    if (const Fault& fault = city.scenario.faults[index]; kills_historian(fault.kind)) {
      // Operators and gateways start with the first.
      const size_t historian_index = random_.draw_bool(0.3) ? 0 : random_.draw_index(members_.size());
      const auto outage = static_cast<OutageKind>(random_.draw_index(static_cast<uint32_t>(kNoOperators)));
      faults_[index] = {&fault, historian_index, fault.kind == FaultKind::kHistorianOutage ? outage : kCrash};
    }
  }
  if (has_partitions) {
    assign_partitions();
  }
}

// Two faults with one start cut a historian off from the gateways and from its peers, but not from operators.
// Most of the others hit that historian too.
void HistorianGroup::assign_partitions() {
  constexpr std::array kKinds{kCrash, kCrash, kPause, kNoOperators};
  size_t cut_off_index = 0;
  GroupFault* previous = nullptr;
  for (auto& [index, fault] : faults_) {
    if (previous != nullptr && previous->get_start_ms() == fault.get_start_ms()) {
      cut_off_index = random_.draw_bool(0.6) ? 0 : fault.historian_index;
      *previous = {previous->fault, cut_off_index, kNoGateways};
      fault = {fault.fault, cut_off_index, kNoPeers};
    } else {
      fault.historian_index = random_.draw_bool(0.6) ? cut_off_index : fault.historian_index;
      fault.outage = kKinds[random_.draw_index(kKinds.size())];
    }
    previous = &fault;
  }
}

std::string HistorianGroup::describe_faults() const {
  constexpr std::array kNames{"crash", "pause", "no gateways", "no peers", "isolation", "no operators"};
  std::string text = fmt::format("{} historians, loss {}", members_.size(), loss_);
  for (const auto& [index, fault] : faults_) {
    text += fmt::format("; {}: {} {}-{} s", fault.historian_index,
                        fault.fault->kind == FaultKind::kHistorianOutage
                            ? kNames.at(static_cast<size_t>(fault.outage))
                            : get_fault_kind_name(fault.fault->kind),
                        fault.get_start_ms() / 1000, fault.get_end_ms() / 1000);
  }
  return text;
}

std::filesystem::path HistorianGroup::get_store_path(size_t index) const {
  return index == 0 ? run_directory_ / kHistorianFileName
                    : run_directory_ / fmt::format("historian-{}", index + 1) / kHistorianFileName;
}

bool HistorianGroup::has_outage(size_t index, std::initializer_list<OutageKind> kinds) const {
  return std::ranges::any_of(faults_, [&](const auto& entry) {
    const GroupFault& fault = entry.second;
    return fault.historian_index == index && std::ranges::count(kinds, fault.outage) > 0 &&
           fault.get_start_ms() <= now_ms_ && now_ms_ < fault.get_end_ms();
  });
}

bool HistorianGroup::is_running(size_t index) const {
  return members_[index].server && !has_outage(index, {kPause});
}

// For one datagram from or to historian `index`, which `partition` would stop.
bool HistorianGroup::is_delivered(size_t index, OutageKind partition) {
  return is_running(index) && !has_outage(index, {partition, kIsolation}) && !random_.draw_bool(loss_);
}

// A gateway's process starts with a new multiplexer.
void HistorianGroup::observe_gateway(SiteIndex site, std::span<const uint8_t> message) {
  uint8_t epoch = gateways_[site].epoch;
  if (const LinkFrameReader frame(message); frame.is_valid()) {
    upload_headers_[site] = frame.get_header();
    epoch = static_cast<uint8_t>(frame.get_header().epoch);
  } else if (message[0] == kReportFrameTag) {
    epoch = WireReader(message).read<ReportHeader>().epoch;
  }
  if (std::exchange(gateways_[site].epoch, epoch) != epoch && epoch != 1) {
    gateways_[site] = {epoch};
  }
}

void HistorianGroup::receive(int64_t now_ms, BackhaulQueue& messages) {
  now_ms_ = now_ms;
  messages.drain([&](SiteIndex site, Channel channel, std::span<const uint8_t> message) {
    if (channel == Channel::kBackhaul) {
      observe_gateway(site, message);
    }
    for (size_t index = 0; index < members_.size(); ++index) {
      std::vector bytes(message.begin(), message.end());
      const std::span<const uint8_t> adapted =
          channel == Channel::kBackhaul
              ? gateways_[site].multiplexer.adapt_outgoing_message(now_ms, index, bytes)
              : message;
      if (!adapted.empty() && is_delivered(index, kNoGateways)) {
        const std::vector reply =
            boot(index).handle_message(members_[index].clock.read_ms(now_ms), site, channel, adapted);
        if (!reply.empty()) {
          send_to_site(index, site, channel, reply);
        }
      }
    }
  });
  exchange_peer_datagrams();
  repeat_orders();
}

void HistorianGroup::repeat_orders() {
  operators_.repeat_orders(now_ms_, [&](size_t index, const OrderSubmission& submission) {
    return !is_running(index) || has_outage(index, {kIsolation, kNoOperators})
               ? std::nullopt
               : decode_message<OrderAnswer>(
                     boot(index).handle_message(members_[index].clock.read_ms(now_ms_), kOperatorId,
                                                Channel::kOrders, encode_message(submission)));
  });
}

void HistorianGroup::send_to_site(size_t index, SiteIndex site, Channel channel,
                                  std::span<const uint8_t> message) {
  std::vector bytes(message.begin(), message.end());
  if (!is_delivered(index, kNoGateways)) {
    return;
  }
  if (const std::span<const uint8_t> adapted =
          channel == Channel::kBackhaul
              ? gateways_[site].multiplexer.adapt_incoming_message(now_ms_, index, bytes)
              : message;
      !adapted.empty()) {
    replies_.push(site, channel, adapted);
  }
}

// A round trip between historians takes no simulated time.
void HistorianGroup::exchange_peer_datagrams() {
  for (; !peer_datagrams_.empty(); peer_datagrams_.pop_front()) {
    const auto& [sender_index, index, bytes] = peer_datagrams_.front();
    if (!has_outage(sender_index, {kNoPeers, kIsolation}) && is_delivered(index, kNoPeers)) {
      boot(index).handle_message(members_[index].clock.read_ms(now_ms_), get_historian_id(sender_index),
                                 Channel::kPeers, bytes);
    }
  }
}

void HistorianGroup::advance(int64_t now_ms, bool /*is_final*/) {
  now_ms_ = now_ms;
  if (!acknowledgements_) {
    acknowledgements_.emplace(run_directory_, 0);
  }
  for (; !pending_events_.empty() && pending_events_.front().time_ms <= now_ms;
       pending_events_ = pending_events_.subspan(1)) {
    apply_fault(pending_events_.front());
  }
  for (size_t index = 0; index < members_.size(); ++index) {
    HistorianClock& clock = members_[index].clock;
    if (has_outage(index, {kCrash})) {
      members_[index].server.reset();
    } else if (HistorianServer& server = boot(index); is_running(index) && clock.has_wrong_date(now_ms)) {
      const int64_t old_ms = clock.read_ms(now_ms);
      clock.set_date(now_ms);
      server.step_clock(old_ms, clock.read_ms(now_ms));
    }
  }
  repeat_orders();
  for (size_t index = 0; index < members_.size(); ++index) {
    if (is_running(index)) {
      boot(index).advance(members_[index].clock.read_ms(now_ms));
    }
  }
  exchange_peer_datagrams();
}

void HistorianGroup::apply_fault(const FaultEvent& event) {
  const auto entry = faults_.find(event.fault_index);
  if (entry == faults_.end() || entry->second.outage != kCrash) {
    return;
  }
  const size_t index = entry->second.historian_index;
  const std::filesystem::path directory = get_store_path(index).parent_path();
  if (event.phase == FaultPhase::kSnapshot) {
    const std::filesystem::path snapshot_path = get_historian_snapshot_path(directory, event);
    create_directories(snapshot_path.parent_path());
    boot(index).open_store(members_[index].clock.read_ms(now_ms_));
    boot(index).find_historian()->save_copy(snapshot_path);
  } else if (event.phase == FaultPhase::kStart) {
    members_[index].server.reset();
    damage_historian_disk(directory, event);
  }
}

HistorianServer& HistorianGroup::boot(size_t index) {
  auto& [clock, server] = members_[index];
  if (!server) {
    ServerSettings settings{.store = get_store_path(index),
                            .catalogue = make_catalogue(city_),
                            .keys = derive_historian_keys({}, city_.sites.size()),
                            .historian_index = index};
    for (size_t peer_index = 0; peer_index < members_.size(); ++peer_index) {
      settings.peer_indices.insert(settings.peer_indices.end(), peer_index == index ? 0 : 1, peer_index);
    }
    create_directories(get_store_path(index).parent_path());
    server.emplace(std::move(settings), kSchedule,
                   std::bind_front(&HistorianGroup::make_options, this, index),
                   [](const std::runtime_error& /*error*/) { throw; });
    clock.set_date(now_ms_);
    server->open_store(clock.read_ms(now_ms_));
  }
  return *server;
}

HistorianOptions HistorianGroup::make_options(size_t index) {
  return {.boot_id = ++boot_count_,
          .send_to_gateway =
              [this, index](SiteIndex gateway, std::span<const uint8_t> message) {
                send_to_site(index, gateway, Channel::kBackhaul, message);
              },
          .handle_commit =
              [this](int64_t /*now_ms*/, std::span<const SiteKeyRange> ranges) {
                acknowledgements_.value()(now_ms_, ranges);
              },
          .has_readers = false,
          .clock_origin = {.offset_ms = members_[index].clock.get_offset_ms()},
          .send_to_peer =
              [this, index](size_t peer_index, std::span<const uint8_t> message) {
                peer_datagrams_.push_back({index, peer_index, {message.begin(), message.end()}});
              }};
}

const Historian* HistorianGroup::find_historian() const {
  const auto find_member = [](const Member& member) {
    return member.server ? member.server->find_historian() : nullptr;
  };
  const Historian* first = find_member(members_.front());
  for (const Member& member : members_) {
    const Historian* historian = find_member(member);
    if (historian == nullptr || !historian->is_complete() || historian->is_commit_awaited(INT64_MAX)) {
      return nullptr;
    }
  }
  return first;
}

const Historian& HistorianGroup::finish(int64_t now_ms) {
  now_ms_ = now_ms;
  for (size_t index = 0; index < members_.size(); ++index) {
    const int64_t historian_ms = members_[index].clock.read_ms(now_ms);
    boot(index).open_store(historian_ms);
    boot(index).use_store([&](Historian& historian) { historian.commit(historian_ms); });
  }
  return *boot(0).find_historian();
}

}  // namespace stormmesh::test
