#include "services/historian/ingest/gateway_links.h"

#include <array>
#include <set>

#include "platform/crypto/log_keys.h"
#include "platform/support/random.h"

namespace stormmesh {

// Sites remember recent serials across the historian's restarts, so each boot starts elsewhere.
GatewayLinks::GatewayLinks(const Catalogue& catalogue, const HistorianOptions& options)
    : options_(options), next_serial_(static_cast<uint32_t>(derive_seed(options.boot_id, 0))) {
  for (size_t site = 0; site < catalogue.size(); ++site) {
    if (catalogue[site].is_gateway) {
      links_.emplace(site, Link{ReceiveWindow(site)});
    }
  }
}

void GatewayLinks::handle_message(SiteIndex gateway, std::span<const uint8_t> message,
                                  const ItemHandler& handle_item) {
  const auto entry = links_.find(gateway);
  LinkFrameReader frame(message);
  if (entry == links_.end() || !frame.is_valid()) {
    return;
  }
  Link& link = entry->second;
  link.window.synchronise(frame.get_header());
  while (const std::optional<LinkItem> item = frame.read_item()) {
    if (link.window.is_expected(item->index)) {
      if (const auto bytes = open_item(item->bytes)) {
        handle_item(*bytes);
      }
      link.window.mark_received(item->index);
      ++link.received_count;
    }
  }
  send_acknowledgement(gateway, link);
}

std::optional<std::span<const uint8_t>> GatewayLinks::open_item(std::span<const uint8_t> item) {
  WireReader reader(item);
  const SiteIndex origin = read_item_header(reader).origin;
  if (!reader.is_valid() || origin >= options_.keys.sites.size()) {
    return std::nullopt;
  }
  const auto bytes = open_upload(options_.keys.sites[origin], item, sizeof(LogTag));
  if (!bytes) {
    RecordKey& key = rejected_keys_[origin];
    key = std::max(key, read_key(reader));
  }
  return bytes;
}

void GatewayLinks::begin_commit() {
  for (auto& [gateway, link] : links_) {
    link.marked_count = link.received_count;
  }
}

void GatewayLinks::finish_commit(int64_t now_ms, uint64_t commit) {
  for (auto& [gateway, link] : links_) {
    if (std::exchange(link.stored_count, link.marked_count) != link.marked_count) {
      commits_.push_back({commit, now_ms, gateway, link.stored_count});
    }
  }
}

void GatewayLinks::acknowledge_commits(
    const std::function<bool(uint64_t commit, int64_t commit_ms)>& is_replicated) {
  std::set<SiteIndex> gateways;
  for (; !commits_.empty() && is_replicated(commits_.front().commit, commits_.front().time_ms);
       commits_.pop_front()) {
    links_.at(commits_.front().gateway).committed_count = commits_.front().item_count;
    gateways.insert(commits_.front().gateway);
  }
  for (const SiteIndex gateway : gateways) {
    send_acknowledgement(gateway, links_.at(gateway));
  }
}

void GatewayLinks::send_acknowledgement(SiteIndex gateway, const Link& link) const {
  std::array<uint8_t, kMaxDownlinkSize> message{};
  LinkFrameWriter frame(
      {0, kNoSite, options_.boot_id, link.committed_count, link.received_count, kMaxCreditCount}, message);
  frame.add_acknowledgement(link.window.get_acknowledgement());
  options_.send_to_gateway(gateway, frame.get_frame());
}

void GatewayLinks::send_downlink(SiteIndex gateway, const decltype(Downlink::body)& body) {
  send_to_gateways(gateway, {next_serial_++, kNoRoute, gateway != kNoSite, body});
}

void GatewayLinks::send_order(SiteIndex gateway, RelayBits relay_bits, const SignedOrder& order,
                              uint32_t age_ms) {
  // The backhaul acknowledges no downlink, and a lost one would wait for the retry. A gateway drops the
  // duplicate.
  const Downlink downlink{next_serial_++, kNoRoute, gateway != kNoSite, order, age_ms, relay_bits};
  send_to_gateways(gateway, downlink);
  send_to_gateways(gateway, downlink);
}

void GatewayLinks::send_copy_request(const SignedOrder& order) {
  send_to_gateways(kNoSite, {.serial = next_serial_++, .hop_limit = 0, .body = order});
}

void GatewayLinks::send_to_gateways(SiteIndex gateway, const Downlink& downlink) const {
  std::array<uint8_t, kMaxDownlinkSize> message{};
  const size_t size = encode_downlink(downlink, message);
  for (const auto& [site, link] : links_) {
    if (gateway == kNoSite || site == gateway) {
      options_.send_to_gateway(site, std::span(message).first(size));
    }
  }
}

}  // namespace stormmesh
