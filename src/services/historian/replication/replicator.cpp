#include "services/historian/replication/replicator.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "core/protocol/planted_bug.h"
#include "services/historian/replication/item_block.h"
#include "services/historian/store/archive.h"

namespace stormmesh {
namespace {

// One gateway may share a machine or a fate with the historian, or be in the wrong hands.
constexpr size_t kReplicaCount = 2;
// New records are collected for this long, which bounds the writes to a gateway's flash.
constexpr int64_t kBatchPeriodMs = 5000;
// After this long, one replica of each site suffices for the acknowledgement. A silent gateway has been
// replaced by then, so this bounds only the wait for a slow or hostile one.
constexpr int64_t kSecondCopyTimeoutMs = 600'000;
// Each round verifies a block of each replica, and updates the window and the alarms.
constexpr int64_t kRoundPeriodMs = 300'000;
// The sites of a gateway that is silent for this long go to the next one.
constexpr int64_t kFailoverTimeoutMs = 480'000;
// Shorter than a round, so that the first round of a boot keeps the alarm of the last boot.
constexpr int64_t kAlarmTimeoutMs = 240'000;
// A gateway whose session restarts this often before it is in step with the store has failed, until it has
// kept its blocks for the period.
constexpr uint32_t kMaxRestartCount = 3;
constexpr int64_t kStablePeriodMs = 1'800'000;
// Orders do not wait longer than this for the replica of a gateway that answers nothing.
constexpr int64_t kReadTimeoutMs = 60'000;
// While no replica has shown a record, the silent gateways have probably not been installed yet. One that
// runs has had several requests by then.
constexpr int64_t kNewDeploymentTimeoutMs = 20'000;
// These bound the work of one advance, for which an order may wait. The replicas share the blocks.
constexpr size_t kMaxRestoredCount = 32'768;
constexpr size_t kMaxAppendedBlockCount = 2048;

// `reader` is past the header of an item with at least one record.
KeyRange read_key_range(WireReader& reader) {
  RecordBatchReader batch(reader);
  KeyRange range;
  while (const std::optional<Record> record = batch.read_record()) {
    range = {range.first == RecordKey{} ? record->key : range.first, record->key};
  }
  return range;
}

std::optional<KeyRange> find_missing_keys(const KeySet& replica_keys, const KeySet& stored_keys,
                                          uint64_t site_limit) {
  return site_limit == UINT64_MAX
             ? replica_keys.find_missing_keys(stored_keys)
             : replica_keys.find_missing_keys(stored_keys.select_highest_keys(site_limit));
}

}  // namespace

Replicator::Replicator(const Catalogue& catalogue, const HistorianOptions& options, GatewayLinks& links)
    : catalogue_(catalogue),
      links_(links),
      window_record_count_(options.replica_block_count * kWindowRecordsPerBlock),
      last_epochs_(catalogue.size()),
      site_groups_(catalogue.size()) {
  const SiteKeyRing keys = derive_replica_keys(options.keys);
  for (size_t site = 0; site < catalogue.size(); ++site) {
    if (catalogue[site].is_gateway && !catalogue[site].is_retired && options.replica_block_count > 0 &&
        !is_bug_planted("no_replica")) {
      replicas_.push_back(
          {GatewayReplica(site, options, keys), ReplicaInventory(options.replica_block_count)});
    } else if (catalogue[site].is_former_gateway.value_or(false) && !catalogue[site].is_retired) {
      former_replicas_.push_back(
          {GatewayReplica(site, options, keys), ReplicaInventory(options.replica_block_count)});
    }
  }
}

bool Replicator::Replica::has_failed(int64_t now_ms, int64_t timeout_ms) const {
  return blocks.get_silence_ms(now_ms) >= timeout_ms || restart_count >= kMaxRestartCount;
}

std::vector<SiteIndex> Replicator::take_silent_gateways(int64_t now_ms) {
  std::vector<SiteIndex> gateways;
  for (Replica& replica : replicas_) {
    const bool is_silent = replica.blocks.get_silence_ms(now_ms) >= kReadTimeoutMs;
    if (!std::exchange(replica.was_silent, is_silent) && is_silent) {
      gateways.push_back(replica.blocks.get_gateway());
    }
  }
  return gateways;
}

Replicator::Replica* Replicator::find_replica(SiteIndex gateway) {
  const auto get_gateway = [](const Replica& replica) { return replica.blocks.get_gateway(); };
  const auto matches = std::ranges::equal_range(replicas_, gateway, {}, get_gateway);
  return matches.empty() ? nullptr : &matches.front();
}

uint64_t Replicator::add_commit(int64_t now_ms, std::span<const SiteKeyRange> ranges) {
  links_.finish_commit(now_ms, ++last_commit_);
  for (const auto& [site, keys] : ranges) {
    for (const size_t index : site_groups_[site]) {
      replicas_[index].changed_sites.insert(replicas_[index].changed_sites.end(), site);
    }
  }
  return last_commit_;
}

uint64_t Replicator::get_replicated_commit(SiteIndex site) const {
  const size_t required_count = std::clamp<size_t>(replicas_.size(), 1, kReplicaCount);
  uint64_t commit = site_groups_[site].size() < required_count ? 0 : last_commit_;
  for (const size_t index : site_groups_[site]) {
    commit = std::min(commit, replicas_[index].synced_commit);
  }
  return commit;
}

void Replicator::handle_reply(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> reply) {
  if (Replica* replica = find_replica(gateway)) {
    replica->blocks.handle_reply(now_ms, reply);
  }
  for (Replica& replica : former_replicas_) {
    if (replica.blocks.get_gateway() == gateway) {
      replica.blocks.handle_reply(now_ms, reply);
    }
  }
}

// Each record has two replicas, so one silent gateway has none of its own, unless another has lost its disk.
bool Replicator::may_hold_unread_records(int64_t now_ms) const {
  const auto is_being_read = [&](const Replica& replica) {
    return !replica.has_been_read && replica.blocks.get_reply_age_ms(now_ms) < kReadTimeoutMs;
  };
  if (std::ranges::any_of(replicas_, is_being_read) || std::ranges::any_of(former_replicas_, is_being_read)) {
    return true;
  }
  return !std::ranges::all_of(replicas_, &Replica::has_been_read) &&
         std::cmp_greater_equal(std::ranges::count_if(replicas_, &Replica::was_empty),
                                std::min(replicas_.size(), kReplicaCount));
}

bool Replicator::has_complete_replicas() const {
  const auto is_synced = [&](size_t index) {
    return replicas_[index].synced_commit >= std::max<uint64_t>(restoring_commit_, 1) &&
           replicas_[index].session == replicas_[index].blocks.get_session() &&
           replicas_[index].blocks.is_verified();
  };
  return !is_reading_ && std::ranges::all_of(groups_, [&](const ReplicaGroup& group) {
    return !group.empty() && std::ranges::all_of(group, is_synced);
  });
}

void Replicator::skip_replica(SiteIndex gateway) {
  if (Replica* replica = find_replica(gateway)) {
    replica->has_been_read = true;
  }
}

// With none read, the historian itself may be the one that is cut off.
std::optional<uint32_t> Replicator::find_last_epoch(int64_t now_ms, SiteIndex site) const {
  const int64_t timeout_ms =
      std::ranges::max(last_epochs_) > 0 ? kFailoverTimeoutMs : kNewDeploymentTimeoutMs;
  const auto is_awaited = [&](const Replica& replica) {
    return !replica.has_been_read && replica.blocks.get_silence_ms(now_ms) < timeout_ms;
  };
  if (std::ranges::any_of(replicas_, is_awaited) ||
      (!replicas_.empty() && std::ranges::none_of(replicas_, &Replica::has_been_read))) {
    return std::nullopt;
  }
  return last_epochs_.at(site);
}

std::optional<bool> Replicator::claim_first_epoch(int64_t now_ms, SiteIndex site) {
  if (!reserved_epochs_.contains(site)) {
    reserve_epoch(site, 1);
    unclaimed_sites_.insert(site);
  }
  // A gateway serves no replica until it has an epoch. It need not wait, since no relay holds its records.
  if (unclaimed_sites_.contains(site) && !catalogue_[site].is_gateway &&
      !is_reservation_durable(now_ms, site)) {
    return std::nullopt;
  }
  return unclaimed_sites_.erase(site) > 0;
}

bool Replicator::reserve_granted_epoch(int64_t now_ms, SiteIndex site, uint32_t epoch) {
  reserve_epoch(site, epoch);
  return catalogue_[site].is_gateway || is_reservation_durable(now_ms, site);
}

void Replicator::reserve_epoch(SiteIndex site, uint32_t epoch) {
  if (uint32_t& reserved_epoch = reserved_epochs_[site]; epoch > reserved_epoch) {
    reserved_epoch = epoch;
    for (Replica& replica : replicas_) {
      replica.pending_reservations.insert(site);
    }
  }
}

std::set<SiteIndex> Replicator::list_reserved_sites() const {
  const auto sites = std::views::keys(reserved_epochs_);
  return {sites.begin(), sites.end()};
}

bool Replicator::is_reservation_durable(int64_t now_ms, SiteIndex site) const {
  size_t copy_count = 0;
  bool awaits_copy = false;
  for (const Replica& replica : replicas_) {
    const bool has_copy =
        !replica.pending_reservations.contains(site) && !replica.unsynced_reservations.contains(site);
    copy_count += has_copy ? 1 : 0;
    awaits_copy |= !has_copy && replica.blocks.get_silence_ms(now_ms) < kNewDeploymentTimeoutMs;
  }
  return copy_count >= std::min(awaits_copy ? kReplicaCount : 1, replicas_.size());
}

bool Replicator::has_gateway_booted(const Replica& replica) const {
  return replica.link_epoch != links_.get_epoch(replica.blocks.get_gateway());
}

bool Replicator::has_work(int64_t now_ms) const {
  return is_reading_ || restored_count_ > 0 || !former_replicas_.empty() || now_ms >= next_round_ms_ ||
         links_.has_unacknowledged_commits() || std::ranges::any_of(replicas_, [&](const Replica& replica) {
           return has_gateway_booted(replica) || !replica.blocks.is_idle() ||
                  !replica.pending_sites.empty() || !replica.changed_sites.empty() ||
                  !replica.pending_reservations.empty() || !replica.unsynced_reservations.empty();
         });
}

bool Replicator::has_full_batch() const {
  return restored_count_ >= kMaxRestoredCount ||
         std::ranges::any_of(replicas_, &GatewayReplica::has_full_batch, &Replica::blocks);
}

void Replicator::follow_gateway(int64_t now_ms, Replica& replica) {
  // A gateway that has booted may have lost its replica.
  if (has_gateway_booted(replica)) {
    replica.link_epoch = links_.get_epoch(replica.blocks.get_gateway());
    replica.blocks.verify_next_block();
  }
  if (std::exchange(replica.session, replica.blocks.get_session()) != replica.blocks.get_session()) {
    replica.inventory.clear();
    replica.spare_index.reset();
    replica.pending_reservations = list_reserved_sites();
    replica.is_first_session = false;
    ++replica.restart_count;
    replica.restart_ms = now_ms;
    needs_assignment_ = true;
  } else if (replica.restart_count >= kMaxRestartCount ? now_ms >= replica.restart_ms + kStablePeriodMs
                                                       : replica.synced_commit > 0) {
    replica.restart_count = 0;
  }
  const bool is_available = !replica.has_failed(now_ms, kFailoverTimeoutMs);
  needs_assignment_ |= std::exchange(replica.is_available, is_available) != is_available;
  if (replica.blocks.is_synced()) {
    replica.unsynced_reservations.clear();
  }
}

void Replicator::advance(int64_t now_ms, const ArchiveGetter& get_archive,
                         const GatewayLinks::ItemHandler& restore_item) {
  restored_count_ = 0;
  for (Replica& replica : replicas_) {
    follow_gateway(now_ms, replica);
    read_blocks(replica, get_archive, restore_item);
    if (!replica.blocks.is_reading() && !std::exchange(replica.has_been_read, true)) {
      replica.was_empty = replica.blocks.is_empty();
    }
  }
  for (Replica& replica : former_replicas_) {
    read_blocks(replica, get_archive, restore_item);
    replica.blocks.send_requests(now_ms);
  }
  former_replicas_.remove_if([](const Replica& replica) { return !replica.blocks.is_reading(); });
  if (std::exchange(needs_assignment_, false)) {
    assign_sites(get_archive());
  }
  const bool is_round_due = now_ms >= next_round_ms_;
  next_round_ms_ = std::min(is_round_due ? INT64_MAX : next_round_ms_, now_ms + kRoundPeriodMs);
  if (is_round_due) {
    start_round(now_ms, get_archive());
  }
  bool is_any_reading = std::ranges::any_of(former_replicas_, [&](const Replica& replica) {
    return replica.blocks.get_reply_age_ms(now_ms) < kReadTimeoutMs;
  });
  for (Replica& replica : replicas_) {
    advance_batch(now_ms, replica);
    write_blocks(now_ms, replica, get_archive, 1 + kMaxAppendedBlockCount / replicas_.size());
    replica.blocks.send_requests(now_ms);
    is_any_reading |= replica.is_first_session && replica.blocks.is_reading() &&
                      replica.blocks.get_reply_age_ms(now_ms) < kReadTimeoutMs;
  }
  is_reading_ = is_reading_ && is_any_reading;
  acknowledge_commits(now_ms);
}

void Replicator::advance_batch(int64_t now_ms, Replica& replica) const {
  if (!replica.pending_sites.empty() || !replica.blocks.is_synced()) {
    return;
  }
  if (replica.changed_sites.empty()) {
    replica.batch_commit = last_commit_;
  }
  replica.synced_commit = replica.batch_commit;
  if (!replica.changed_sites.empty() && now_ms >= replica.next_batch_ms) {
    replica.pending_sites.swap(replica.changed_sites);
    replica.batch_commit = last_commit_;
    replica.next_batch_ms = now_ms + kBatchPeriodMs;
  }
}

void Replicator::acknowledge_commits(int64_t now_ms) {
  // The last commit that one replica of each site holds, and the last that all of them hold.
  uint64_t one_copy_commit = last_commit_;
  uint64_t all_copies_commit = last_commit_;
  for (const ReplicaGroup& group : groups_) {
    uint64_t group_commit = 0;
    for (const size_t index : group) {
      group_commit = std::max(group_commit, replicas_[index].synced_commit);
      all_copies_commit = std::min(all_copies_commit, replicas_[index].synced_commit);
    }
    one_copy_commit = std::min(one_copy_commit, group_commit);
  }
  // Every gateway then has the alarm `replica_failed`. Full spools would leave new records on one disk.
  const bool has_no_replica = std::ranges::all_of(
      replicas_, [&](const Replica& replica) { return replica.has_failed(now_ms, kFailoverTimeoutMs); });
  links_.acknowledge_commits([&](uint64_t commit, int64_t commit_ms) {
    return has_no_replica ||
           commit <= (now_ms < commit_ms + kSecondCopyTimeoutMs ? all_copies_commit : one_copy_commit);
  });
}

void Replicator::assign_sites(const Archive& archive) {
  for (Replica& replica : replicas_) {
    replica.sites.clear();
  }
  for (size_t site = 0; site < catalogue_.size(); ++site) {
    site_groups_[site] = assign_site(site);
  }
  groups_ = {site_groups_.begin(), site_groups_.end()};
  ReplicaState state;
  for (Replica& replica : replicas_) {
    replica.pending_sites = {replica.sites.begin(), replica.sites.end()};
    replica.changed_sites.clear();
    replica.batch_commit = last_commit_;
    replica.synced_commit = 0;
    update_window(replica, archive, state);
  }
}

void Replicator::start_round(int64_t now_ms, Archive& archive) {
  for (size_t site = 0; site < catalogue_.size(); ++site) {
    archive.rotate_recent_records(site);
  }
  std::erase_if(reserved_epochs_, [&](const auto& entry) {
    return archive.get_log(entry.first).get_last_epoch() >= entry.second;
  });
  ReplicaState state;
  for (Replica& replica : replicas_) {
    replica.blocks.verify_next_block();
    replica.eviction_count = 0;
    update_window(replica, archive, state);
    if (replica.has_failed(now_ms, kAlarmTimeoutMs)) {
      state.failed_gateways.push_back(replica.blocks.get_gateway());
    }
  }
  send_backhaul_notices(state.failed_gateways);
  archive.get_monitor().set_replica_state(std::move(state));
}

// One flood a round, which names the gateways in turn.
void Replicator::send_backhaul_notices(std::span<const SiteIndex> gateways) {
  if (gateways.empty()) {
    return;
  }
  Receipts flood{~RelayBits{0}};
  for (Receipt& entry : std::span(flood.entries).first(std::min(gateways.size(), flood.entries.size()))) {
    entry = make_backhaul_notice(gateways[notice_count_++ % gateways.size()]);
  }
  links_.send_downlink(kNoSite, flood);
}

// The older half of the window is the time that an operator has to make a backup.
void Replicator::update_window(Replica& replica, const Archive& archive, ReplicaState& state) const {
  std::vector<uint64_t> counts;
  counts.reserve(replica.sites.size());
  for (const SiteIndex site : replica.sites) {
    counts.push_back(archive.get_stored_keys(site).count_keys());
  }
  if (std::reduce(counts.begin(), counts.end()) <= window_record_count_ / 2) {
    replica.site_limit = UINT64_MAX;
    return;
  }
  replica.site_limit = compute_site_limit(counts, window_record_count_);
  const uint64_t newer_half_limit = compute_site_limit(std::move(counts), window_record_count_ / 2);
  state.expiring_keys.resize(catalogue_.size());
  for (const SiteIndex site : replica.sites) {
    const KeySet& keys = archive.get_stored_keys(site);
    state.expiring_keys[site].insert(keys.subtract(keys.select_highest_keys(newer_half_limit)));
  }
}

// A site's replicas are far apart in the list, because neighbouring gateways are the likeliest to fail
// together.
Replicator::ReplicaGroup Replicator::assign_site(SiteIndex site) {
  // A replica on the site's own disk is lost together with its ring.
  const auto is_other = [&](const Replica& replica) {
    return replica.is_available && replica.blocks.get_gateway() != site;
  };
  const bool needs_own_disk = std::cmp_less(std::ranges::count_if(replicas_, is_other), kReplicaCount);
  ReplicaGroup group;
  for (size_t copy = 0; copy < kReplicaCount; ++copy) {
    for (size_t offset = 0; offset < replicas_.size(); ++offset) {
      const size_t index = (site + copy * replicas_.size() / kReplicaCount + offset) % replicas_.size();
      if ((needs_own_disk ? replicas_[index].is_available : is_other(replicas_[index])) &&
          std::ranges::count(group, index) == 0) {
        replicas_[index].sites.push_back(site);
        group.push_back(index);
        break;
      }
    }
  }
  return group;
}

void Replicator::read_blocks(Replica& replica, const ArchiveGetter& get_archive,
                             const GatewayLinks::ItemHandler& restore_item) {
  while (restored_count_ < kMaxRestoredCount) {
    const std::optional<ReplicaBlock> read_block = replica.blocks.take_read_block();
    if (!read_block) {
      return;
    }
    const auto& [index, content, is_intact] = *read_block;
    WireReader block(content);
    for (auto item = read_block_item(block); !item.empty(); item = read_block_item(block)) {
      WireReader reader(item);
      const auto [type, is_urgent, site] = read_item_header(reader);
      if (site >= catalogue_.size()) {
        continue;
      }
      if (type == ItemType::kAbsence) {
        const uint32_t epoch = std::max<uint32_t>(read_absence(reader).after.epoch, 1);
        last_epochs_[site] =
            std::max(last_epochs_[site], epoch == 1 && unclaimed_sites_.contains(site) ? 0 : epoch);
        if (get_archive().get_log(site).get_last_epoch() < epoch) {
          reserve_epoch(site, epoch);
        }
        if (const auto reserved = reserved_epochs_.find(site);
            is_intact && (reserved == reserved_epochs_.end() || reserved->second == epoch)) {
          replica.pending_reservations.erase(site);
        }
        continue;
      }
      const KeyRange keys = read_key_range(reader);
      if (is_intact) {
        replica.inventory.add_keys(index, site, keys);
      }
      last_epochs_[site] = std::max(last_epochs_[site], keys.last.epoch);
      if (!get_archive().get_stored_keys(site).find_missing_keys(keys)) {
        continue;
      }
      has_found_lost_records_ |= get_archive().get_monitor().get_damaged_keys(site).get_ranges().empty();
      restore_item(item);
      restored_count_ += keys.last.sequence - keys.first.sequence + 1;
      restoring_commit_ = last_commit_ + 2;  // The next commit may have begun already.
    }
  }
}

uint32_t Replicator::evict_segment(Replica& replica, const Archive& archive) const {
  ReplicaInventory::SiteKeys window;
  for (const SiteIndex site : replica.sites) {
    window[site] = archive.get_stored_keys(site).select_highest_keys(replica.site_limit);
  }
  replica.pending_sites.insert(replica.sites.begin(), replica.sites.end());
  replica.pending_reservations = list_reserved_sites();
  return replica.inventory.evict_segment(
      window, replica.blocks.is_full() ? std::nullopt : std::optional(replica.blocks.get_write_index()));
}

// A reservation is an absence, an item that a replica has no other use for. Its first key has the epoch; 0
// stands for 1.
void Replicator::write_reservations(Replica& replica) const {
  std::set<SiteIndex>& sites = replica.pending_reservations;
  const auto make_reservation = [&](SiteIndex site) {
    const auto reserved = reserved_epochs_.find(site);
    return Absence{{reserved != reserved_epochs_.end() && reserved->second > 1 ? reserved->second : 0, 0}};
  };
  while (!sites.empty() && replica.blocks.can_append()) {
    ReplicaContent content{};
    WireWriter block(content);
    for (ItemBuffer buffer;
         !sites.empty() &&
         append_block_item(block,
                           encode_absence(*sites.begin(), make_reservation(*sites.begin()), buffer));) {
      replica.unsynced_reservations.insert(sites.extract(sites.begin()));
    }
    replica.blocks.append_block(content);
  }
}

void Replicator::write_blocks(int64_t now_ms, Replica& replica, const ArchiveGetter& get_archive,
                              size_t max_block_count) const {
  // A full replica that lacks nothing evicts nothing.
  if (replica.blocks.is_full() && replica.blocks.is_synced()) {
    std::erase_if(replica.pending_sites, [&](SiteIndex site) {
      return !find_missing_keys(replica.inventory.get_keys(site), get_archive().get_stored_keys(site),
                                replica.site_limit);
    });
  }
  const bool needs_space =
      !replica.pending_sites.empty() || (!replica.pending_reservations.empty() && !replica.sites.empty());
  // A refill can outgrow the window before the next round narrows it. The evictions would then never end.
  if (needs_space && replica.blocks.is_full() && replica.blocks.is_synced() &&
      last_commit_ >= restoring_commit_ && replica.eviction_count < ReplicaInventory::kSegmentCount) {
    const uint32_t first_index =
        replica.spare_index ? *replica.spare_index : evict_segment(replica, get_archive());
    replica.blocks.reuse_blocks(first_index, first_index + replica.inventory.get_segment_block_count());
    replica.spare_index.reset();
    ++replica.eviction_count;
  }
  if (!replica.spare_index && replica.blocks.can_append() && last_commit_ >= restoring_commit_ &&
      replica.blocks.get_free_count() <= replica.inventory.get_segment_block_count()) {
    replica.spare_index = evict_segment(replica, get_archive());
  }
  write_reservations(replica);
  for (size_t count = 0;
       count < max_block_count && !replica.pending_sites.empty() && replica.blocks.can_append(); ++count) {
    Archive& archive = get_archive();
    ReplicaContent content{};
    WireWriter block(content);
    while (!replica.pending_sites.empty()) {
      const SiteIndex site = *replica.pending_sites.begin();
      const std::optional<KeyRange> missing = find_missing_keys(
          replica.inventory.get_keys(site), archive.get_stored_keys(site), replica.site_limit);
      if (!missing) {
        replica.pending_sites.erase(replica.pending_sites.begin());
      } else if (const std::optional<KeyRange> written = append_block_records(
                     block, site, *missing, std::bind_front(&Archive::read_record, &archive, now_ms, site))) {
        replica.inventory.add_keys(replica.blocks.get_write_index(), site, *written);
      } else {
        break;
      }
    }
    if (block.get_size() > 0) {
      replica.blocks.append_block(content);
    }
  }
}

}  // namespace stormmesh
