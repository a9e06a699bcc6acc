#include "simulation/cluster/network/datagram_bundle.h"

#include <algorithm>
#include <cstring>

#include "simulation/cluster/serialisation.h"

namespace stormmesh::cluster {
namespace {

struct EntryHeader {
  uint16_t port = 0;
  uint16_t size = 0;
};

constexpr size_t kVersionBytes = sizeof(kFormatVersion);

}  // namespace

void BundleWriter::add(const SocketAddress& destination, std::span<const uint8_t> datagram) {
  const size_t entry_size = sizeof(EntryHeader) + datagram.size();
  if (std::max(size_, kVersionBytes) + entry_size > kMaxDatagramBytes) {
    finish();
  }
  if (kVersionBytes + entry_size > kMaxDatagramBytes) {
    socket_.queue_copy(destination, datagram);
    return;
  }
  const std::span<uint8_t> bundle = bytes_;
  if (size_ == 0) {
    bundle[0] = kFormatVersion;
    size_ = kVersionBytes;
  }
  const EntryHeader header{static_cast<uint16_t>(destination.port), static_cast<uint16_t>(datagram.size())};
  std::memcpy(&bundle[size_], &header, sizeof(header));
  std::ranges::copy(datagram, bundle.subspan(size_ + sizeof(header)).begin());
  size_ += entry_size;
}

void BundleWriter::finish() {
  if (size_ > 0) {
    socket_.queue_copy(forwarder_, std::span(bytes_).first(std::exchange(size_, 0)));
  }
}

void unpack_bundle(std::span<const uint8_t> bundle,
                   const std::function<void(uint16_t port, std::span<const uint8_t> datagram)>& visit) {
  if (bundle.empty() || bundle[0] != kFormatVersion) {
    return;
  }
  for (std::span<const uint8_t> rest = bundle.subspan(kVersionBytes); rest.size() >= sizeof(EntryHeader);) {
    EntryHeader header;
    std::memcpy(static_cast<void*>(&header), rest.data(), sizeof(header));
    rest = rest.subspan(sizeof(header));
    if (header.size > rest.size()) {
      return;
    }
    visit(header.port, rest.first(header.size));
    rest = rest.subspan(header.size);
  }
}

BundleForwarder::BundleForwarder(const SocketAddress& address, std::vector<SocketAddress> destinations)
    : socket_(address), destinations_(std::move(destinations)) {
  std::ranges::sort(destinations_, {}, &SocketAddress::port);
  thread_ = start_socket_thread(socket_, [this] {
    socket_.wait_readable(kIdleTimeoutUs);
    socket_.receive([this](std::span<const uint8_t> bundle, const SocketAddress& /*source*/) {
      unpack_bundle(bundle, std::bind_front(&BundleForwarder::forward_datagram, this));
    });
    socket_.flush();
  });
}

void BundleForwarder::forward_datagram(uint16_t port, std::span<const uint8_t> datagram) {
  const auto destination = std::ranges::lower_bound(destinations_, port, {}, &SocketAddress::port);
  if (destination != destinations_.end() && destination->port == port) {
    socket_.queue_copy(*destination, datagram);
  }
}

}  // namespace stormmesh::cluster
