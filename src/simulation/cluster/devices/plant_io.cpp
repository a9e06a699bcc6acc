#include "simulation/cluster/devices/plant_io.h"

#include "platform/drivers/entropy.h"
#include "simulation/cluster/layout.h"
#include "simulation/cluster/plc/modelled_plc.h"

namespace stormmesh::cluster {
namespace {

constexpr int64_t kFirstBootRetryUs = 20'000;
constexpr int64_t kMaxBootRetryUs = 500'000;

}  // namespace

PlantIo::PlantIo(const ControllerConfig& config, bool uses_modbus, LinkPort& port, const RunClock& clock)
    : site_(config.site.site), port_(port), clock_(clock), boot_nonce_(draw_nonce()) {
  if (uses_modbus) {
    modbus_io_.emplace(
        ModbusConnection{.tcp = config.modbus.tcp, .unit = config.modbus.unit},
        make_standard_map(config.actuators.size(), config.site.totaliser_count, config.site.has_rain_gauge),
        clock_,
        /*logs_faults=*/false);
  }
}

BootState PlantIo::request_boot(bool has_empty_disk) {
  const BootRequest request{boot_nonce_, has_empty_disk};
  // The neighbours' sessions open meanwhile.
  port_.send_keepalives();
  for (int64_t retry_us = kFirstBootRetryUs, next_request_us = 0; !boot_state_;) {
    if (read_monotonic_us() >= next_request_us) {
      next_request_us = read_monotonic_us() + retry_us;
      retry_us = std::min(2 * retry_us, kMaxBootRetryUs);
      if (modbus_io_) {
        boot_state_ = modbus_io_->start_boot(0);
      } else {
        stream_.send(port_, kPlantId, serialise_value(MessageToPlant(request)));
      }
    }
    port_.get_socket().flush();
    port_.get_socket().wait_readable(boot_state_ ? 0 : next_request_us - read_monotonic_us());
    port_.get_socket().receive([this](std::span<const uint8_t> datagram, const SocketAddress& /*source*/) {
      port_.open_datagram(datagram, std::nullopt, [this](const LinkMessage& message) {
        if (message.peer == kPlantId) {
          accept_message(message);
        }
      });
    });
  }
  return *boot_state_;
}

// The sites of one port read their PLCs in turn, over the first second of each period.
std::optional<int64_t> PlantIo::find_poll_time_ms() const {
  if (!modbus_io_) {
    return std::nullopt;
  }
  const int64_t due_ms = modbus_io_->get_next_sample_ms();
  return std::max(
      due_ms, due_ms - due_ms % kSamplePeriod.count() + get_plc_unit(site_) * 1000 / int64_t{kPlcsPerPort});
}

void PlantIo::accept_message(const LinkMessage& message) {
  const auto bytes = stream_.add_part(message);
  std::optional<MessageFromPlant> decoded =
      bytes ? try_deserialise_value<MessageFromPlant>(*bytes) : std::nullopt;
  if (!decoded) {
    return;
  }
  if (auto* sample = std::get_if<SampleMessage>(&*decoded)) {
    datagram_io_.accept_sample(std::move(*sample));
  } else if (const auto& reply = std::get<BootReply>(*decoded); reply.nonce == boot_nonce_) {
    boot_state_ = {reply.epoch, reply.synced_key};
  }
}

void PlantIo::send_reply() {
  if (std::optional<SampleReply> reply = datagram_io_.take_reply()) {
    stream_.send(port_, kPlantId, serialise_value(MessageToPlant(std::move(*reply))));
  }
}

}  // namespace stormmesh::cluster
