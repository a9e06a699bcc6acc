#include "simulation/cluster/layout.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "platform/support/input_error.h"

namespace stormmesh::cluster {
namespace {

constexpr size_t kFirstShardOffset = 3;
constexpr size_t kMaxShardCount = 8;
constexpr size_t kFirstSiteOffset = kFirstShardOffset + kMaxShardCount;
constexpr size_t kPortsPerSite = 2;
// One thread sends this many in 3 to 6 ms, a tenth of the sample period at 100 times real time. More threads
// than that only add wake-ups; see journal/cluster-time.md.
constexpr size_t kDatagramsPerShard = 300;

// Depth-first order over the radio graph, in which consecutive sites are mostly neighbours.
std::vector<SiteIndex> order_sites(std::span<const Site> sites) {
  std::vector<SiteIndex> order;
  std::vector<bool> is_visited(sites.size());
  std::vector<SiteIndex> stack(sites.size());
  std::iota(stack.rbegin(), stack.rend(), 0);
  while (!stack.empty()) {
    const SiteIndex site = stack.back();
    stack.pop_back();
    if (!is_visited[site]) {
      is_visited[site] = true;
      order.push_back(site);
      stack.insert(stack.end(), sites[site].neighbours.rbegin(), sites[site].neighbours.rend());
    }
  }
  return order;
}

}  // namespace

Layout::Layout(std::vector<Host> hosts, const std::filesystem::path& hosts_path, std::span<const Site> sites,
               const LayoutOptions& options)
    : hosts_(std::move(hosts)),
      options_(options),
      is_loopback_(std::ranges::all_of(hosts_, &SocketAddress::is_loopback, &Host::address)),
      slots_(sites.size()),
      sites_by_host_(hosts_.size()) {
  if (std::max(options.plant_host, options.historian_host) >= hosts_.size()) {
    throw InputError(fmt::format("--plant-host {} and --historian-host {} must be below the host count, {}",
                                 options.plant_host, options.historian_host, hosts_.size()));
  }
  assign_sites(sites);
  check_port_ranges(hosts_path);
  shard_count_ = count_shards();
}

void Layout::assign_sites(std::span<const Site> sites) {
  std::vector<uint32_t> site_hosts;
  for (uint32_t host = 0; host < hosts_.size(); ++host) {
    if (!options_.is_dedicated || (host != options_.plant_host && host != options_.historian_host)) {
      site_hosts.push_back(host);
    }
  }
  if (site_hosts.empty()) {
    throw InputError(fmt::format("--dedicated leaves none of the {} hosts for controllers", hosts_.size()));
  }
  const std::vector<SiteIndex> order = order_sites(sites);
  for (size_t rank = 0; rank < order.size(); ++rank) {
    const uint32_t host =
        site_hosts[options_.placement == Placement::kTogether ? rank * site_hosts.size() / order.size()
                                                              : rank % site_hosts.size()];
    slots_[order[rank]] = {host, static_cast<uint32_t>(sites_by_host_[host].size())};
    sites_by_host_[host].push_back(order[rank]);
  }
}

size_t Layout::count_shards() const {
  size_t datagram_count = 0;
  for (size_t host = 0; host < hosts_.size(); ++host) {
    const size_t bundle_size = host == options_.plant_host ? 1 : kMaxBundledSampleCount;
    datagram_count += (sites_by_host_[host].size() + bundle_size - 1) / bundle_size;
  }
  return std::clamp<size_t>((datagram_count + kDatagramsPerShard - 1) / kDatagramsPerShard, 1,
                            kMaxShardCount);
}

void Layout::check_port_ranges(const std::filesystem::path& hosts_path) const {
  std::vector<size_t> order(hosts_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t host) {
    return std::tuple(hosts_[host].address.ipv4, hosts_[host].address.port);
  });
  for (size_t rank = 0; rank < order.size(); ++rank) {
    const Host& host = hosts_[order[rank]];
    const size_t port_count = kFirstSiteOffset + kPortsPerSite * sites_by_host_[order[rank]].size();
    const size_t end_port = host.address.port + port_count;
    const std::string range = fmt::format("host {} needs {} ports", format_address(host.address), port_count);
    if (end_port > UINT16_MAX + 1) {
      throw InputError(hosts_path, host.line_number, range + ", which pass port 65535");
    }
    const Host* next = rank + 1 < order.size() ? &hosts_[order[rank + 1]] : nullptr;
    if (next != nullptr && next->address.ipv4 == host.address.ipv4 && next->address.port < end_port) {
      throw InputError(hosts_path, host.line_number,
                       fmt::format("{}, which overlap those of line {}", range, next->line_number));
    }
  }
}

SocketAddress Layout::get_address(size_t host_index, size_t port_offset) const {
  const SocketAddress& first = hosts_[host_index].address;
  return {first.ipv4, static_cast<uint32_t>(first.port + port_offset)};
}

SocketAddress Layout::get_shard_address(size_t shard_index) const {
  return get_address(options_.plant_host, kFirstShardOffset + shard_index);
}

SocketAddress Layout::get_forwarder_address(size_t host_index) const {
  return get_address(host_index, kFirstShardOffset);
}

SocketAddress Layout::get_site_address(SiteIndex site, size_t port_index) const {
  return get_address(slots_[site].host_index,
                     kFirstSiteOffset + kPortsPerSite * slots_[site].index + port_index);
}

SocketAddress Layout::get_bind_address(const SocketAddress& address) const {
  return {is_loopback_ ? address.ipv4 : INADDR_ANY, address.port};
}

SocketAddress Layout::get_local_address(const SocketAddress& address) const {
  return {is_loopback_ ? address.ipv4 : INADDR_LOOPBACK, address.port};
}

}  // namespace stormmesh::cluster
