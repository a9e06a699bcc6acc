// The shortest sample period that a network allows, whatever the programs do. In each period host 0 sends one
// datagram to every other host at an even rate, and a share of them answer. Nothing is encrypted or synced.
// Start it on every host; host 0 prints a JSON object for each period, which cluster_scale.py reads.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>
#include <vector>

#include "platform/drivers/monotonic_time.h"
#include "simulation/cluster/hosts_file.h"

namespace stormmesh::cluster {
namespace {

struct Options {
  std::filesystem::path hosts_path;
  size_t host_index = 0;
  std::vector<double> periods_ms{200, 100, 70, 50, 40, 30, 25, 20, 15, 10, 5};
  double duration_s = 1.5;
  size_t datagram_bytes = 320;   // The samples of 2.4 sites.
  double reply_fraction = 0.78;  // Lindmere has 780 sites with actuators.
  double idle_timeout_s = 60;
};

struct Request {
  int64_t sent_us = 0;
  int64_t needs_reply = 0;
};

constexpr size_t kReplyBytes = 100;
constexpr int64_t kReplyTimeoutUs = 500'000;

void answer_requests(UdpSocket& socket, const Options& options) {
  while (socket.wait_readable(std::llround(options.idle_timeout_s * 1e6))) {
    socket.receive([&](std::span<const uint8_t> datagram, const SocketAddress& source) {
      Request request;
      if (datagram.size() >= kReplyBytes) {
        std::memcpy(static_cast<void*>(&request), datagram.data(), sizeof(request));
      }
      if (request.needs_reply != 0) {
        socket.queue_copy(source, datagram.first(kReplyBytes));
      }
    });
    socket.flush();
  }
}

void measure_period(UdpSocket& socket, std::span<const Host> peers, double period_ms,
                    const Options& options) {
  const int64_t start_us = read_monotonic_us();
  std::vector<int64_t> round_trips_us;
  const auto receive_until = [&](int64_t end_us) {
    do {
      socket.flush();
      socket.wait_readable(end_us - read_monotonic_us());
      socket.receive([&](std::span<const uint8_t> datagram, const SocketAddress& /*source*/) {
        Request request;
        std::memcpy(static_cast<void*>(&request), datagram.data(),
                    std::min(datagram.size(), sizeof(request)));
        if (request.sent_us >= start_us) {
          round_trips_us.push_back(read_monotonic_us() - request.sent_us);
        }
      });
    } while (read_monotonic_us() < end_us);
  };
  const double gap_us = 1000 * period_ms / peers.size();
  std::vector<uint8_t> datagram(options.datagram_bytes);
  size_t expected_count = 0;
  for (size_t index = 0; index * gap_us < options.duration_s * 1e6; ++index) {
    // A sender that falls behind its schedule counts the lag in the round trip.
    const Request request{start_us + std::llround(index * gap_us),
                          expected_count < options.reply_fraction * (index + 1) ? 1 : 0};
    if (read_monotonic_us() < request.sent_us || index % 64 == 0) {
      receive_until(request.sent_us);
    }
    expected_count += request.needs_reply;
    std::memcpy(datagram.data(), &request, sizeof(request));
    socket.queue_copy(peers[index % peers.size()].address, datagram);
  }
  receive_until(read_monotonic_us() + kReplyTimeoutUs);
  std::ranges::sort(round_trips_us);
  const auto get_percentile_ms = [&](double fraction) {
    return round_trips_us.empty() ? 0 : round_trips_us[fraction * round_trips_us.size()] / 1000.0;
  };
  fmt::print(R"({{"period_ms": {}, "lost_fraction": {:.5f}, "p50_ms": {}, "p99_ms": {}}})"
             "\n",
             period_ms, 1 - static_cast<double>(round_trips_us.size()) / expected_count,
             get_percentile_ms(0.5), get_percentile_ms(0.99));
}

void run_benchmark(const Options& options) {
  const std::vector<Host> hosts = read_hosts_file(options.hosts_path);
  if (hosts.size() < 2 || options.host_index >= hosts.size()) {
    throw CLI::ValidationError("--hosts needs at least 2 hosts, and --host-index must be below their count");
  }
  const SocketAddress address = hosts[options.host_index].address;
  UdpSocket socket({address.is_loopback() ? address.ipv4 : INADDR_ANY, address.port});
  if (options.host_index != 0) {
    answer_requests(socket, options);
    return;
  }
  for (const double period_ms : options.periods_ms) {
    measure_period(socket, std::span(hosts).subspan(1), period_ms, options);
  }
}

}  // namespace
}  // namespace stormmesh::cluster

int main(int argc, char** argv) try {
  stormmesh::cluster::Options options;
  CLI::App app("Measures the shortest sample period that the network allows");
  app.add_option("--hosts", options.hosts_path)->required();
  app.add_option("--host-index", options.host_index)->required();
  app.add_option("--period-ms", options.periods_ms)->check(CLI::PositiveNumber);
  app.add_option("--duration-s", options.duration_s, "Of each period's trial")->check(CLI::PositiveNumber);
  app.add_option("--datagram-bytes", options.datagram_bytes)
      ->check(CLI::Range(stormmesh::cluster::kReplyBytes, stormmesh::kMaxDatagramBytes));
  app.add_option("--reply-fraction", options.reply_fraction)->check(CLI::Range(0.01, 1.0));
  app.add_option("--idle-timeout-s", options.idle_timeout_s, "After which the other hosts exit");
  app.callback([&] { stormmesh::cluster::run_benchmark(options); });
  CLI11_PARSE(app, argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
