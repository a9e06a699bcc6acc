#include "simulation/cluster/layout.h"

#include <gmock/gmock.h>

#include <set>

#include "common/files.h"
#include "platform/support/input_error.h"
#include "simulation/cluster/sample_groups.h"

namespace stormmesh::cluster {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Host> parse_hosts(std::string_view text) {
  const test::TemporaryDirectory directory;
  return read_hosts_file(directory.write_file("hosts", text));
}

// A binary tree, numbered level by level, so that neighbours have distant indices.
std::vector<Site> make_tree(size_t site_count) {
  std::vector<Site> sites(site_count);
  for (size_t child = 1; child < site_count; ++child) {
    sites[child].neighbours.push_back((child - 1) / 2);
    sites[(child - 1) / 2].neighbours.push_back(child);
  }
  return sites;
}

Layout make_layout(size_t host_count, std::span<const Site> sites, const LayoutOptions& options = {}) {
  std::vector<Host> hosts;
  hosts.reserve(host_count);
  for (uint32_t i = 0; i < host_count; ++i) {
    hosts.push_back({{INADDR_LOOPBACK + i, kDefaultFirstPort}});
  }
  return {hosts, "hosts", sites, options};
}

size_t count_crossing_links(const Layout& layout, size_t site_count) {
  size_t count = 0;
  for (size_t child = 1; child < site_count; ++child) {
    count += layout.get_host_index(child) != layout.get_host_index((child - 1) / 2) ? 1 : 0;
  }
  return count;
}

TEST(HostsFileTest, ReadsAFileAsAnEditorSavesIt) {
  const std::vector<Host> hosts =
      parse_hosts("\xEF\xBB\xBF# site A\r\n 127.0.0.2 \r\n\r\nlocalhost:12000 # B");
  ASSERT_EQ(hosts.size(), 2U);
  EXPECT_EQ(format_address(hosts[0].address), "127.0.0.2:9000");
  EXPECT_EQ(format_address(hosts[1].address), "127.0.0.1:12000");
  EXPECT_EQ(hosts[1].line_number, 4U);
}

TEST(HostsFileTest, NamesTheLineOfABadEntry) {
  for (const char* entry :
       {"127.0.0.1:", "127.0.0.1:0", "127.0.0.1:70000", "127.0.0.1:9x", "127.0.0.1 9000"}) {
    EXPECT_THAT([&] { parse_hosts(std::string("127.0.0.1\n") + entry); },
                ThrowsMessage<InputError>(HasSubstr("hosts:2:")))
        << entry;
  }
  EXPECT_THAT([] { parse_hosts("127.0.0.1 # A\r127.0.0.2\r"); },
              ThrowsMessage<InputError>(HasSubstr("carriage return")));
  EXPECT_THAT([] { parse_hosts(std::string("1\0002\0007\0", 6)); },
              ThrowsMessage<InputError>(HasSubstr("UTF-16")));
  EXPECT_THAT([] { parse_hosts("# empty\n"); }, ThrowsMessage<InputError>(HasSubstr("no host")));
}

TEST(LayoutTest, PlacementKeepsNeighboursTogetherOrScattersThem) {
  const std::vector<Site> sites = make_tree(2400);
  const Layout together = make_layout(50, sites);
  const Layout scattered = make_layout(50, sites, {.placement = Placement::kScattered});
  EXPECT_LT(count_crossing_links(together, sites.size()), 400U);
  EXPECT_GT(count_crossing_links(scattered, sites.size()), 2300U);
  for (size_t host = 0; host < 50; ++host) {
    EXPECT_EQ(together.get_sites(host).size(), 48U);
    EXPECT_EQ(scattered.get_sites(host).size(), 48U);
  }
}

TEST(LayoutTest, EveryProcessHasItsOwnAddressBelowPort16384) {
  const std::vector<Site> sites = make_tree(2400);
  for (const size_t host_count : {1, 7, 1000, 3000}) {
    const Layout layout = make_layout(host_count, sites);
    std::vector<SocketAddress> addresses{layout.get_historian_address()};
    for (size_t shard = 0; shard < layout.get_shard_count(); ++shard) {
      addresses.push_back(layout.get_shard_address(shard));
    }
    for (size_t host = 0; host < host_count; ++host) {
      addresses.insert(addresses.end(), {layout.get_time_address(host), layout.get_launcher_address(host)});
      for (const SiteIndex site : layout.get_sites(host)) {
        addresses.insert(addresses.end(), {layout.get_io_address(site), layout.get_radio_address(site)});
      }
    }
    std::set<std::string> distinct;
    for (const SocketAddress& address : addresses) {
      ASSERT_LT(address.port, 16384U);
      distinct.insert(format_address(address));
    }
    EXPECT_EQ(distinct.size(), 1 + layout.get_shard_count() + 2 * host_count + 2 * sites.size());
  }
}

TEST(LayoutTest, DedicatedMachinesRunNoController) {
  const LayoutOptions options{.plant_host = 1, .historian_host = 3, .is_dedicated = true};
  const Layout layout = make_layout(4, make_tree(10), options);
  EXPECT_THAT(layout.get_sites(1), testing::IsEmpty());
  EXPECT_THAT(layout.get_sites(3), testing::IsEmpty());
  EXPECT_EQ(layout.get_sites(0).size() + layout.get_sites(2).size(), 10U);
  EXPECT_THROW(make_layout(1, make_tree(10), {.is_dedicated = true}), InputError);
  EXPECT_THROW(make_layout(3, make_tree(10), options), InputError);
}

TEST(LayoutTest, RefusesPortRangesThatOverlapOrOverflow) {
  const auto make = [](std::string_view text) { Layout(parse_hosts(text), "hosts", make_tree(100), {}); };
  EXPECT_THAT([&] { make("127.0.0.1:9100\n127.0.0.1\n"); }, ThrowsMessage<InputError>(HasSubstr("hosts:2:")));
  EXPECT_THAT([&] { make("127.0.0.1:65400\n"); }, ThrowsMessage<InputError>(HasSubstr("65535")));
  EXPECT_NO_THROW(make("127.0.0.1:9111\n127.0.0.1\n"));
}

TEST(LayoutTest, BindsLoopbackOnlyIfEveryHostIsLoopback) {
  const SocketAddress local{INADDR_LOOPBACK, 9000};
  const SocketAddress documentation{0xC0000201, 9000};  // 192.0.2.1; nothing is sent to it.
  EXPECT_EQ(make_layout(2, make_tree(3)).get_bind_address(local), local);
  EXPECT_EQ(Layout({{local}, {documentation}}, "hosts", make_tree(3), {}).get_bind_address(local).ipv4,
            INADDR_ANY);
}

TEST(LayoutTest, ShardCountFollowsTheDatagramsOfAPeriod) {
  const std::vector<Site> sites = make_tree(2400);
  EXPECT_EQ(make_layout(1, sites).get_shard_count(), 8U) << "the plant's own sites get no bundles";
  EXPECT_EQ(make_layout(50, sites).get_shard_count(), 1U);
  EXPECT_EQ(make_layout(500, sites, {.is_dedicated = true}).get_shard_count(), 2U);
  EXPECT_EQ(make_layout(1000, sites, {.is_dedicated = true}).get_shard_count(), 4U);
}

TEST(SampleGroupsTest, EachSiteIsInOneGroupOfItsMachineAndOwnersComeFirst) {
  const std::vector<Site> sites = make_tree(2400);
  std::vector<SiteConfig> configs(sites.size());
  for (size_t site = 0; site < configs.size(); site += 6) {
    configs[site].is_owner = true;
  }
  for (const auto& [host_count, expected_count] : {std::pair(1U, 150U), {50U, 150U}, {1000U, 1000U}}) {
    const Layout layout = make_layout(host_count, sites);
    const std::vector<SampleGroup> groups = plan_sample_groups(layout, configs);
    EXPECT_EQ(groups.size(), expected_count);
    std::vector<int> counts_by_site(sites.size());
    std::set<size_t> shards;
    for (const SampleGroup& group : groups) {
      shards.insert(group.shard_index);
      for (const SiteIndex site : group.sites) {
        ++counts_by_site[site];
        ASSERT_EQ(layout.get_host_index(site), group.host_index);
      }
    }
    EXPECT_THAT(counts_by_site, testing::Each(1));
    EXPECT_EQ(shards.size(), layout.get_shard_count());
    EXPECT_TRUE(std::ranges::is_partitioned(groups, [&](const SampleGroup& group) {
      return std::ranges::any_of(group.sites, [&](SiteIndex site) { return configs[site].is_owner; });
    }));
  }
}

}  // namespace
}  // namespace stormmesh::cluster
