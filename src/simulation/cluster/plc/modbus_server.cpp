#include "simulation/cluster/plc/modbus_server.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "platform/drivers/descriptor_limit.h"

namespace stormmesh::cluster {
namespace {

FileDescriptor open_listener(const SocketAddress& address) {
  const std::string context = "cannot listen on TCP address " + format_address(address);
  FileDescriptor listener(
      check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), context));
  const int is_enabled = 1;
  check_system_call(setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)),
                    context);
  const sockaddr_in native = make_native_address(address);
  check_system_call(bind(listener.get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)),
                    context);
  check_system_call(listen(listener.get(), SOMAXCONN), context);
  return listener;
}

}  // namespace

ModbusServer::ModbusServer(std::span<const SocketAddress> addresses, ModbusHandler handler)
    : handler_(std::move(handler)),
      poller_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  raise_descriptor_limit();  // A city needs a descriptor or two for each site.
  for (const SocketAddress& address : addresses) {
    watch_descriptor(listeners_.emplace_back(open_listener(address)).get());
  }
}

void ModbusServer::watch_descriptor(int descriptor) const {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void ModbusServer::serve(int64_t timeout_us) {
  for (const int descriptor : std::exchange(waiting_descriptors_, {})) {
    serve_connection(descriptor);
  }
  std::array<epoll_event, 64> events{};
  const int event_count =
      wait_readable(poller_, timeout_us) ? epoll_wait(poller_.get(), events.data(), events.size(), 0) : 0;
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    const int descriptor = event.data.fd;
    if (connections_.contains(descriptor)) {
      serve_connection(descriptor);
    } else {
      accept_connections(std::ranges::find(listeners_, descriptor, &FileDescriptor::get) -
                         listeners_.begin());
    }
  }
}

void ModbusServer::accept_connections(size_t listener_index) {
  for (int descriptor = 0; (descriptor = accept4(listeners_.at(listener_index).get(), nullptr, nullptr,
                                                 SOCK_NONBLOCK | SOCK_CLOEXEC)) >= 0;) {
    connections_.emplace(descriptor, Connection{FileDescriptor(descriptor), listener_index});
    watch_descriptor(descriptor);
  }
}

void ModbusServer::serve_connection(int descriptor) {
  Connection& connection = connections_.at(descriptor);
  std::array<uint8_t, kMaxModbusFrameSize> bytes;
  const ssize_t size = recv(descriptor, bytes.data(), bytes.size(), 0);
  const bool is_open = size > 0 || (size < 0 && errno == EAGAIN);
  connection.input.insert(connection.input.end(), bytes.begin(), bytes.begin() + std::max<ssize_t>(size, 0));
  if (!is_open || !answer_requests(connection)) {
    connections_.erase(descriptor);
    waiting_descriptors_.erase(descriptor);
  }
}

bool ModbusServer::answer_requests(Connection& connection) {
  std::vector<uint8_t>& input = connection.input;
  while (input.size() >= kModbusTcpHeaderSize) {
    const size_t frame_size = kModbusTcpPrefixSize + read_big_endian(input, kModbusTcpPrefixSize - 2);
    if (read_big_endian(input, 2) != 0 || frame_size <= kModbusTcpHeaderSize ||
        frame_size > kMaxModbusFrameSize) {
      return false;
    }
    if (input.size() < frame_size) {
      break;
    }
    const std::vector<uint8_t> response =
        build_modbus_response(std::span(input).first(frame_size), connection.listener_index, handler_);
    if (response.empty()) {
      waiting_descriptors_.insert(connection.socket.get());
      break;
    }
    if (!std::cmp_equal(send(connection.socket.get(), response.data(), response.size(), MSG_NOSIGNAL),
                        response.size())) {
      return false;
    }
    input.erase(input.begin(), input.begin() + frame_size);
  }
  return true;
}

}  // namespace stormmesh::cluster
