// Where each process of a run lives. Every machine computes the same layout from the same inputs.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "core/protocol/endpoint.h"
#include "core/protocol/units.h"
#include "model/city/city.h"
#include "simulation/cluster/hosts_file.h"

namespace stormmesh::cluster {

inline constexpr EndpointId kPlantId = 0x10000;
constexpr EndpointId get_launcher_id(size_t host_index) { return 0x20000 + host_index; }

// About as many samples as fit one datagram.
inline constexpr size_t kMaxBundledSampleCount = 16;

enum class Placement : uint8_t {
  kTogether,   // Most frames stay within a machine.
  kScattered,  // Almost every frame crosses the network.
};

struct LayoutOptions {
  Placement placement = Placement::kTogether;
  uint32_t plant_host = 0;
  uint32_t historian_host = 0;
  bool is_dedicated = false;  // No controller runs on the machine of the plant or of the historian.
};

// A machine's ports, from its first: the time service, the launcher, the historian, the plant's shards or, on
// other machines, the forwarder of its bundles, then two for each site.
class Layout {
 public:
  // Throws InputError, which names `hosts_path`, if an option or a port range does not fit `hosts`.
  Layout(std::vector<Host> hosts, const std::filesystem::path& hosts_path, std::span<const Site> sites,
         const LayoutOptions& options);

  const LayoutOptions& get_options() const { return options_; }
  size_t get_host_count() const { return hosts_.size(); }
  std::span<const SiteIndex> get_sites(size_t host_index) const { return sites_by_host_[host_index]; }
  size_t get_host_index(SiteIndex site) const { return slots_[site].host_index; }

  size_t get_shard_count() const { return shard_count_; }

  SocketAddress get_time_address(size_t host_index) const { return get_address(host_index, 0); }
  SocketAddress get_launcher_address(size_t host_index) const { return get_address(host_index, 1); }
  SocketAddress get_historian_address() const { return get_address(options_.historian_host, 2); }
  SocketAddress get_shard_address(size_t shard_index) const;
  SocketAddress get_forwarder_address(size_t host_index) const;
  // That of the controller program.
  SocketAddress get_io_address(SiteIndex site) const { return get_site_address(site, 0); }
  // That of its radio device, one port higher.
  SocketAddress get_radio_address(SiteIndex site) const { return get_site_address(site, 1); }

  // What the process at `address` binds: that address if the whole run is on loopback, and otherwise its
  // port on every interface, since a machine may be known by an address that is not its own.
  SocketAddress get_bind_address(const SocketAddress& address) const;
  // How another process of its own machine reaches the process at `address`.
  SocketAddress get_local_address(const SocketAddress& address) const;

 private:
  struct Slot {
    uint32_t host_index = 0;
    uint32_t index = 0;  // Among the sites of that host.
  };

  void assign_sites(std::span<const Site> sites);
  size_t count_shards() const;
  void check_port_ranges(const std::filesystem::path& hosts_path) const;
  SocketAddress get_address(size_t host_index, size_t port_offset) const;
  SocketAddress get_site_address(SiteIndex site, size_t port_index) const;

  std::vector<Host> hosts_;
  LayoutOptions options_;
  size_t shard_count_ = 0;
  bool is_loopback_;
  std::vector<Slot> slots_;
  std::vector<std::vector<SiteIndex>> sites_by_host_;
};

}  // namespace stormmesh::cluster
