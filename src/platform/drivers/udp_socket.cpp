#include "platform/drivers/udp_socket.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>

namespace stormmesh {
namespace {

// Holds the replies of a whole city. The kernel caps it at net.core.rmem_max and charges only what is queued.
constexpr int kSocketBufferBytes = 4 << 20;
constexpr size_t kMaxBatchesPerReceive = 256;

SocketAddress make_address(const sockaddr_in& native) {
  return {ntohl(native.sin_addr.s_addr), ntohs(native.sin_port)};
}

}  // namespace

std::string format_ipv4(uint32_t ipv4) {
  return fmt::format("{}.{}.{}.{}", ipv4 >> 24, ipv4 >> 16 & 255, ipv4 >> 8 & 255, ipv4 & 255);
}

std::string format_address(const SocketAddress& address) {
  return fmt::format("{}:{}", format_ipv4(address.ipv4), address.port);
}

sockaddr_in make_native_address(const SocketAddress& address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ipv4)}};
}

UdpSocket::Batch::Batch() {
  for (size_t i = 0; i < kBatchSize; ++i) {
    vectors[i] = {buffers[i].data(), buffers[i].size()};
    headers[i].msg_hdr = {.msg_name = &addresses[i],
                          .msg_namelen = sizeof(sockaddr_in),
                          .msg_iov = &vectors[i],
                          .msg_iovlen = 1};
  }
}

UdpSocket::UdpSocket(const SocketAddress& address)
    : descriptor_(
          check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")) {
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    check_system_call(setsockopt(descriptor_.get(), SOL_SOCKET, option, &kSocketBufferBytes, sizeof(int)),
                      "setsockopt");
  }
  const std::string context = "cannot bind UDP address " + format_address(address);
  const sockaddr_in native = make_native_address(address);
  check_system_call(bind(descriptor_.get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)),
                    context);
}

SocketAddress UdpSocket::get_address() const {
  sockaddr_in native{};
  socklen_t size = sizeof(native);
  check_system_call(getsockname(descriptor_.get(), reinterpret_cast<sockaddr*>(&native), &size),
                    "getsockname");
  return make_address(native);
}

void UdpSocket::queue_copy(const SocketAddress& destination, std::span<const uint8_t> datagram) {
  std::ranges::copy(datagram, outgoing_->buffers[queued_count_].begin());
  outgoing_->addresses[queued_count_] = make_native_address(destination);
  outgoing_->vectors[queued_count_].iov_len = datagram.size();
  if (++queued_count_ == kBatchSize) {
    flush();
  }
}

void UdpSocket::flush() {
  for (size_t next = 0; next < queued_count_;) {
    next += std::max(1, sendmmsg(descriptor_.get(), &outgoing_->headers[next], queued_count_ - next, 0));
  }
  queued_count_ = 0;
}

void UdpSocket::receive(const Handler& handler) {
  int count = kBatchSize;
  for (size_t batch = 0; count == kBatchSize && batch < kMaxBatchesPerReceive; ++batch) {
    count = recvmmsg(descriptor_.get(), incoming_->headers.data(), kBatchSize, 0, nullptr);
    for (int i = 0; i < count; ++i) {
      handler(std::span(incoming_->buffers[i]).first(incoming_->headers[i].msg_len),
              make_address(incoming_->addresses[i]));
    }
  }
}

bool wait_readable(const FileDescriptor& descriptor, int64_t timeout_us) {
  timeout_us = std::max<int64_t>(timeout_us, 0);
  const timespec timeout{timeout_us / 1'000'000, timeout_us % 1'000'000 * 1000};
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return ppoll(&request, 1, &timeout, nullptr) > 0;
}

std::jthread start_socket_thread(const UdpSocket& socket, std::function<void()> run_turn) {
  return std::jthread([&socket, run_turn = std::move(run_turn)](const std::stop_token& stop) {
    const std::stop_callback cancellation(stop, [&socket] { socket.cancel_waits(); });
    while (!stop.stop_requested()) {
      run_turn();
    }
  });
}

}  // namespace stormmesh
