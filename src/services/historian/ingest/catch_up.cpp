#include "services/historian/ingest/catch_up.h"

#include <fmt/format.h>

#include <algorithm>

namespace stormmesh {
namespace {

// A stored outage may be from an old disk. By this time the site has answered, or the outage still holds.
constexpr int64_t kMinSiteWaitMs = 180'000;
// Covers a gateway's restart, and one repeat of a request for records.
constexpr int64_t kMinGatewayWaitMs = 420'000;
// For a commit with nothing else to store.
constexpr int64_t kHeartbeatPeriodMs = 1000;

}  // namespace

void CatchUp::start(const HistorianOptions& options, const std::vector<SiteIndex>& lacking_sites,
                    std::vector<SiteIndex> retired_sites) {
  Transaction transaction(database_);
  database_.execute("DELETE FROM lacking_sites");
  Statement insert(database_, "INSERT INTO lacking_sites VALUES(?)");
  for (const SiteIndex site : lacking_sites) {
    insert.run(site);
    sites_[site] = {};
  }
  for (Statement query(database_, "SELECT site_id FROM sites_with_open_gaps"); query.step();) {
    if (sites_.contains(query.get<SiteIndex>(0))) {
      open_gap_sites_.insert(query.get<SiteIndex>(0));
    }
  }
  // The first historian's new store may be that of a new deployment. If not, its replicas show it.
  const int64_t stored_heartbeat_ms = query_integer(database_, "SELECT time_ms FROM heartbeat");
  const bool is_new_store = stored_heartbeat_ms == 0;
  const int64_t stored_bits = is_new_store && options.historian_index > 0
                                  ? UINT8_MAX
                                  : query_integer(database_, "SELECT awaited_peer_bits FROM heartbeat");
  for (const size_t index : options.peer_indices) {
    peer_bits_ |= 1U << index;
  }
  awaited_peer_bits_ = stored_bits & peer_bits_;
  uncopied_peer_bits_ =
      is_new_store || options.resumed_heartbeat_ms == stored_heartbeat_ms
          ? peer_bits_ & query_integer(database_, "SELECT uncopied_peer_bits FROM heartbeat")
          : peer_bits_;
  for (size_t site = 0; site < catalogue_.size(); ++site) {
    if (catalogue_[site].is_gateway) {
      gateways_.push_back(site);
    }
    statuses_.set_stage(site, sites_.contains(site) ? CatchUpStage::kUnknown : CatchUpStage::kComplete);
  }
  retired_sites_ = std::move(retired_sites);
  for (const SiteIndex site : retired_sites_) {
    statuses_.set_stage(site, CatchUpStage::kOrdersKnown);
  }
  statuses_.write_changed_rows(database_);
  write_heartbeat(options.boot_ms);
  transaction.commit();
}

void CatchUp::set_peer_copies(PeerCopies copies) {
  peer_copies_ = std::move(copies);
  awaited_peer_bits_ = (awaited_peer_bits_ | peer_copies_.due_peer_bits) & ~peer_copies_.copied_peer_bits;
  const auto is_cut_off = [&](SiteIndex site) {
    return !catalogue_[site].is_retired && !statuses_.is_reachable(site);
  };
  uncopied_peer_bits_ |= std::ranges::any_of(gateways_, is_cut_off) ? peer_copies_.silent_peer_bits : 0;
  uncopied_peer_bits_ &= ~peer_copies_.current_peer_bits;
}

CatchUpStage CatchUp::get_stage(SiteIndex site) const {
  return open_gap_sites_.contains(site) && !sites_.contains(site) ? CatchUpStage::kComplete
                                                                  : statuses_.get_stage(site);
}

bool CatchUp::has_all_copies(SiteIndex site) const {
  return !lacks_replicas_ && !has_unread_replicas_ && !peer_copies_.lacks_records[site] &&
         (awaited_peer_bits_ == 0 || !peer_copies_.has_uncopied_peer[site]);
}

void CatchUp::delete_site_row(std::string_view table, SiteIndex site) {
  Statement(database_, fmt::format("DELETE FROM {} WHERE site_id = ?", table)).run(site);
}

void CatchUp::close_gaps() {
  std::erase_if(open_gap_sites_, [&](SiteIndex site) {
    if (!has_all_copies(site)) {
      return false;
    }
    delete_site_row("sites_with_open_gaps", site);
    if (!sites_.contains(site)) {
      statuses_.set_stage(site, CatchUpStage::kComplete);
      delete_site_row("lacking_sites", site);
    }
    return true;
  });
}

void CatchUp::record_progress(int64_t now_ms, SiteIndex site, RecordKey key) {
  if (sites_.contains(site) && key <= statuses_.get_first_reported_key(site)) {
    progress_ms_ = now_ms;
  }
}

void CatchUp::update_site(int64_t now_ms, SiteIndex site, const LogProgress& log) {
  const auto entry = sites_.find(site);
  if (entry == sites_.end()) {
    return;
  }
  auto& [stage, has_gap] = entry->second;
  has_gap |= log.has_changed_gaps;
  if (log.has_changed_gaps && open_gap_sites_.insert(site).second) {
    Statement(database_, "INSERT INTO sites_with_open_gaps VALUES(?) ON CONFLICT DO NOTHING").run(site);
    awaited_peer_bits_ |= peer_bits_ & ~peer_copies_.copied_peer_bits;
  }
  const std::optional<RecordKey> target_key = statuses_.get_first_reported_key(site);
  if (!target_key) {
    return;
  }
  first_status_ms_ = first_status_ms_.value_or(now_ms);
  if (stage == CatchUpStage::kUnknown) {
    progress_ms_ = now_ms;
  }
  stage = std::max(stage, log.last_key >= *target_key ? CatchUpStage::kComplete : CatchUpStage::kReporting);
}

void CatchUp::update_stages(OrderQueue& orders) {
  close_gaps();
  std::erase_if(retired_sites_, [&](SiteIndex site) {
    const bool is_complete = has_all_copies(site);
    if (is_complete) {
      statuses_.set_stage(site, CatchUpStage::kComplete);
    }
    return is_complete;
  });
  for (auto entry = sites_.begin(); entry != sites_.end();) {
    auto& [site, lacking] = *entry;
    if (lacking.stage == CatchUpStage::kReporting && statuses_.get_order_digest(site) &&
        (statuses_.get_order_digest(site) == orders.compute_digest(site) ||
         (statuses_.get_order_digest(site) == kUnreadOrderDigest && orders.compute_digest(site) == 0U))) {
      lacking.stage = CatchUpStage::kOrdersKnown;
    }
    // Only the gateways have an order that never needed to reach its site.
    const bool may_lack_orders = orders.may_have_lost_orders(site) && awaits_gateways(heartbeat_ms_);
    CatchUpStage stage = lacking.stage;
    if (peer_copies_.lacks_records[site]) {
      stage = std::min(stage, CatchUpStage::kReporting);
    } else if ((lacking.has_gap && lacks_replicas_) || may_lack_orders) {
      stage = std::min(stage, CatchUpStage::kOrdersKnown);
    }
    const CatchUpStage shown_stage =
        open_gap_sites_.contains(site) ? std::min(stage, CatchUpStage::kOrdersKnown) : stage;
    statuses_.set_stage(site, shown_stage);
    if (shown_stage == CatchUpStage::kComplete) {
      delete_site_row("lacking_sites", site);
    }
    entry = stage == CatchUpStage::kComplete ? sites_.erase(entry) : std::next(entry);
  }
  orders.mark_unverified_orders(std::ranges::any_of(sites_, [&](const auto& entry) {
    return catalogue_[entry.first].is_gateway && !peer_copies_.has_order_copies[entry.first];
  }));
}

void CatchUp::write_heartbeat(int64_t now_ms) {
  heartbeat_ms_ = now_ms;
  is_catching_up_ =
      peer_copies_.lacks_rows || awaited_peer_bits_ != 0 || !open_gap_sites_.empty() ||
      std::ranges::any_of(sites_, [&](const auto& entry) {
        return peer_copies_.lacks_records[entry.first] || is_awaited(now_ms, entry.first, kMinSiteWaitMs);
      });
  Statement(
      database_,
      "UPDATE heartbeat SET time_ms = ?, is_catching_up = ?, awaited_peer_bits = ?, uncopied_peer_bits = ?, "
      "silent_peer_bits = ?")
      .run(now_ms, is_catching_up_, awaited_peer_bits_, uncopied_peer_bits_, peer_copies_.silent_peer_bits);
}

bool CatchUp::is_heartbeat_due(int64_t now_ms) const { return now_ms >= heartbeat_ms_ + kHeartbeatPeriodMs; }

// No site counts as unreachable before the first has answered, since the historian may be the one cut off.
bool CatchUp::is_awaited(int64_t now_ms, SiteIndex site, int64_t min_wait_ms) const {
  // All orders wait for the gateways, and one with a failed disk still reports.
  const auto entry = sites_.find(site);
  const bool has_stalled = catalogue_[site].is_gateway && entry != sites_.end() &&
                           entry->second.stage != CatchUpStage::kComplete &&
                           entry->second.stage != CatchUpStage::kUnknown &&
                           now_ms >= progress_ms_ + kMinGatewayWaitMs;
  return (statuses_.is_reachable(site) && !has_stalled) ||
         now_ms < first_status_ms_.value_or(now_ms) + min_wait_ms;
}

bool CatchUp::awaits_site(int64_t now_ms, SiteIndex site, CatchUpStage stage) const {
  return peer_copies_.lacks_records[site] ||
         (get_stage(site) < stage && is_awaited(now_ms, site, kMinSiteWaitMs));
}

bool CatchUp::reaches_gateway() const {
  return std::ranges::any_of(gateways_, std::bind_front(&StatusTable::is_reachable, &statuses_));
}

bool CatchUp::awaits_gateways(int64_t now_ms) const {
  return std::ranges::any_of(gateways_, [&](SiteIndex gateway) {
    const auto entry = sites_.find(gateway);
    // A peer has all that a dead gateway has confirmed.
    return peer_copies_.lacks_records[gateway] ||
           (entry != sites_.end() && entry->second.stage != CatchUpStage::kComplete &&
            is_awaited(now_ms, gateway, peer_copies_.has_order_copies[gateway] ? 0 : kMinGatewayWaitMs));
  });
}

Completeness read_stored_completeness(Database& database) {
  Completeness completeness;
  for (Statement query(
           database,
           "SELECT time_ms, is_catching_up, site_id FROM heartbeat LEFT JOIN lacking_sites ON TRUE "
           "ORDER BY site_id");
       query.step();) {
    completeness.heartbeat_ms = query.get(0);
    completeness.is_catching_up = query.get<bool>(1);
    if (const std::optional<int64_t> site = query.get_optional(2)) {
      completeness.lacking_sites.push_back(*site);
    }
  }
  return completeness;
}

}  // namespace stormmesh
