#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <thread>

#include "platform/support/file.h"

namespace stormmesh {

// A 1,500-byte MTU less the IPv4 and UDP headers.
inline constexpr size_t kMaxDatagramBytes = 1472;

// Both fields are in host byte order.
struct SocketAddress {
  uint32_t ipv4 = 0;
  uint32_t port = 0;

  bool is_loopback() const { return ipv4 >> 24 == IN_LOOPBACKNET; }
  bool operator==(const SocketAddress&) const = default;
};

std::string format_ipv4(uint32_t ipv4);
std::string format_address(const SocketAddress& address);
sockaddr_in make_native_address(const SocketAddress& address);

// For a wait that only input or UdpSocket::cancel_waits() needs to end.
inline constexpr int64_t kIdleTimeoutUs = 60'000'000;

// Returns true as soon as `descriptor` has input, or false after `timeout_us` or a signal.
bool wait_readable(const FileDescriptor& descriptor, int64_t timeout_us);

// A non-blocking socket that moves a batch of datagrams with each system call.
class UdpSocket {
 public:
  using Handler = std::function<void(std::span<const uint8_t> datagram, const SocketAddress& source)>;

  // Port 0 selects any free port. Throws std::system_error if `address` is in use.
  explicit UdpSocket(const SocketAddress& address);

  SocketAddress get_address() const;

  void queue_copy(const SocketAddress& destination, std::span<const uint8_t> datagram);
  // A datagram that the kernel refuses is lost, as on any network.
  void flush();

  // Passes on the datagrams that have arrived, up to a bound that keeps a flood from starving the caller.
  void receive(const Handler& handler);
  bool wait_readable(int64_t timeout_us) const { return stormmesh::wait_readable(descriptor_, timeout_us); }
  // From now on wait_readable() returns at once. Any thread may call it.
  void cancel_waits() const { shutdown(descriptor_.get(), SHUT_RD); }

 private:
  static constexpr size_t kBatchSize = 32;

  struct Batch {
    Batch();

    std::array<mmsghdr, kBatchSize> headers{};
    std::array<iovec, kBatchSize> vectors{};
    std::array<sockaddr_in, kBatchSize> addresses{};
    // Left uninitialised, so that unused buffers take no memory.
    std::array<std::array<uint8_t, kMaxDatagramBytes>, kBatchSize> buffers;
  };

  FileDescriptor descriptor_;
  std::unique_ptr<Batch> incoming_ = std::make_unique<Batch>();
  std::unique_ptr<Batch> outgoing_ = std::make_unique<Batch>();
  size_t queued_count_ = 0;
};

// Calls `run_turn` until the thread is destroyed, which cancels its waits on `socket`. No other thread may
// use that socket.
std::jthread start_socket_thread(const UdpSocket& socket, std::function<void()> run_turn);

}  // namespace stormmesh
