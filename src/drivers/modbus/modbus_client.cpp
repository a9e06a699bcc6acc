#include "drivers/modbus/modbus_client.h"

#include <modbus/modbus.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "support/shared_library.h"

namespace stormmesh {
namespace {

static_assert(ModbusClient::kMaxReadCount == MODBUS_MAX_READ_REGISTERS);

// libmodbus is under the LGPL, so it is not linked statically. Loading it on first use keeps it off the
// machines of a cluster that speaks no Modbus.
#define LIBMODBUS(function) STORMMESH_LOAD_FUNCTION("libmodbus.so.5", "libmodbus5", function)

modbus_t* create_context(const ModbusConnection& connection) {
  constexpr int kDataBitCount = 8;
  if (const std::optional<SerialLine>& line = connection.serial) {
    return LIBMODBUS(modbus_new_rtu)(line->device.c_str(), static_cast<int>(line->baud),
                                     "EON"[static_cast<size_t>(line->parity)], kDataBitCount,
                                     line -> stop_bits);
  }
  const SocketAddress address = connection.tcp.value_or(SocketAddress{});
  return LIBMODBUS(modbus_new_tcp)(format_ipv4(address.ipv4).c_str(), static_cast<int>(address.port));
}

}  // namespace

std::string ModbusConnection::format_name() const {
  return fmt::format("Modbus unit {} at {}", unit,
                     serial ? serial->device : format_address(tcp.value_or(SocketAddress{})));
}

void ModbusClient::ContextDeleter::operator()(modbus_t* context) const {
  LIBMODBUS(modbus_close)(context);
  LIBMODBUS(modbus_free)(context);
}

// libmodbus's own error recovery stays off: it repeats a failed send for ever.
ModbusClient::ModbusClient(const ModbusConnection& connection)
    : context_(create_context(connection)), is_serial_(connection.serial.has_value()) {
  check_result(LIBMODBUS(modbus_set_slave)(context_.get(), connection.unit), "selecting the unit");
  check_result(LIBMODBUS(modbus_set_response_timeout)(context_.get(), connection.timeout_ms / 1000,
                                                      connection.timeout_ms % 1000 * 1000),
               "setting the timeout");
  // Otherwise each byte restarts the timeout, and a slow server holds the site loop for minutes.
  check_result(LIBMODBUS(modbus_set_byte_timeout)(context_.get(), 0, 0), "setting the timeout");
}

void ModbusClient::connect() {
  if (!is_connected_) {
    errno = 0;
    check_result(LIBMODBUS(modbus_connect)(context_.get()), "connecting");
    is_connected_ = true;
  }
  // RTU has no transaction id, so whatever precedes a request must be discarded.
  if (is_serial_) {
    check_result(LIBMODBUS(modbus_flush)(context_.get()), "flushing the line");
  }
}

void ModbusClient::check_result(int result, std::string_view action) {
  if (result < 0) {
    // libmodbus 3.1.6 leaves EINPROGRESS after a connection attempt that timed out.
    const int error = errno == EINPROGRESS ? ETIMEDOUT : errno;
    LIBMODBUS(modbus_close)(context_.get());
    is_connected_ = false;
    throw ModbusError(fmt::format("{}: {}", action, LIBMODBUS(modbus_strerror)(error)));
  }
}

void ModbusClient::read_registers(RegisterTable table, uint16_t address, std::span<uint16_t> registers) {
  connect();
  const auto count = static_cast<int>(registers.size());
  int result = 0;
  if (table == RegisterTable::kHolding || table == RegisterTable::kInput) {
    const auto read = table == RegisterTable::kHolding ? LIBMODBUS(modbus_read_registers)
                                                       : LIBMODBUS(modbus_read_input_registers);
    result = read(context_.get(), address, count, registers.data());
  } else {
    const auto read =
        table == RegisterTable::kCoil ? LIBMODBUS(modbus_read_bits) : LIBMODBUS(modbus_read_input_bits);
    std::array<uint8_t, kMaxReadCount> bits{};
    result = read(context_.get(), address, count, bits.data());
    std::copy_n(bits.begin(), count, registers.begin());
  }
  if (result < 0) {
    constexpr std::array kTableNames{"holding registers", "input registers", "coils", "discrete inputs"};
    check_result(result, fmt::format("reading {} {} to {}", kTableNames[static_cast<size_t>(table)], address,
                                     address + count - 1));
  }
}

void ModbusClient::write_registers(uint16_t address, std::span<const uint16_t> registers) {
  connect();
  const auto count = static_cast<int>(registers.size());
  if (const int result = LIBMODBUS(modbus_write_registers)(context_.get(), address, count, registers.data());
      result < 0) {
    check_result(result, fmt::format("writing holding registers {} to {}", address, address + count - 1));
  }
}

}  // namespace stormmesh
