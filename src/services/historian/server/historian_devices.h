// What the historian program needs of the machine that it runs on, besides its store. A device module exports
// `HistorianDevices* stormmesh_open_historian_devices(LinkPort&, std::span<const std::string>)`.
#pragma once

#include "platform/link/link_port.h"
#include "services/historian/server/historian_server.h"

namespace stormmesh {

class HistorianDevices {
 public:
  virtual ~HistorianDevices() = default;

  // The I/O clock. It is monotonic between calls of set_date().
  virtual int64_t read_ms() = 0;
  // Whether the machine's date has been set since.
  virtual bool has_wrong_date() { return false; }
  virtual void set_date() {}
  // As of the last set_date().
  virtual ClockOrigin get_clock_origin() const = 0;

  // Sends what is queued on the program's port, and passes on the messages that arrive until `wake_ms` on the
  // I/O clock, or for `timeout` on the port's.
  virtual void wait_for_input(int64_t wake_ms, Duration timeout, const LinkPort::Handler& handle_message) = 0;

  // Before each opening of the store.
  virtual void adjust_options(HistorianOptions& /*options*/) {}
  // In each turn of the program's loop, before the server's timers.
  virtual void observe_turn(HistorianServer& /*server*/) {}
};

}  // namespace stormmesh
