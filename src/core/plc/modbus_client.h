// A Modbus TCP and RTU client without I/O: frames, the checks on a response, retries and pacing.
//
// Fault model: a response may be missing, late, truncated, corrupt or another unit's. A server may close the
// connection at any time, and may ignore a request that follows a response too closely.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "core/node/devices.h"
#include "core/plc/plc_fault.h"
#include "core/protocol/units.h"

namespace stormmesh {

// The most registers that function codes 3 and 4 read at once.
inline constexpr size_t kMaxReadCount = 125;
inline constexpr size_t kMaxModbusFrameSize = 260;
// Over TCP: transaction id (2), protocol id (2), the size of what follows (2). The unit id is next.
inline constexpr size_t kModbusTcpPrefixSize = 6;
inline constexpr uint8_t kWriteRegistersCode = 16;
inline constexpr uint8_t kModbusExceptionBit = 0x80;
// The table that each function code from 1 reads.
inline constexpr std::array kTablesByFunctionCode{RegisterTable::kCoil, RegisterTable::kDiscreteInput,
                                                  RegisterTable::kHolding, RegisterTable::kInput};

constexpr uint16_t read_big_endian(std::span<const uint8_t> bytes, size_t offset) {
  return bytes[offset] << 8 | bytes[offset + 1];
}

// Of the response to a read.
constexpr size_t count_data_bytes(RegisterTable table, size_t register_count) {
  return is_bit_table(table) ? (register_count + 7) / 8 : 2 * register_count;
}

// A TCP connection or a serial line. Each call blocks until it succeeds or fails.
class ModbusLink {
 public:
  // Waits until `gap` has passed since the last response, and connects if necessary.
  virtual std::optional<PlcFault> prepare_request(Duration gap) = 0;
  // Sends `frame` at once, and starts the timeout for a response of `response_size` bytes.
  virtual std::optional<PlcFault> send_request(std::span<const uint8_t> frame, size_t response_size) = 0;
  // Fills `bytes` before that timeout expires.
  virtual std::optional<PlcFault> receive_bytes(std::span<uint8_t> bytes) = 0;
  // Returns whether further bytes arrive within the timeout of one response.
  virtual bool wait_for_input() = 0;
  // Discards whatever has not been received.
  virtual void disconnect() = 0;

 protected:
  ~ModbusLink() = default;
};

enum class ModbusFraming : uint8_t { kTcp, kRtu };

class ModbusClient {
 public:
  // `link` and `clock` outlive the client. `min_gap` is the least pause between a response and the next
  // request.
  ModbusClient(ModbusLink& link, Clock& clock, ModbusFraming framing, uint8_t unit, Duration min_gap = {})
      : link_(link),
        clock_(clock),
        min_gap_(min_gap),
        framing_(framing),
        unit_(unit),
        needs_delimiters_(framing == ModbusFraming::kRtu) {}

  // Call before each burst of requests.
  void start_cycle();
  // `registers` has 1 to kMaxReadCount elements, and changes only on success.
  std::optional<PlcFault> read_registers(RegisterTable table, uint16_t address,
                                         std::span<uint16_t> registers);
  // RTU only: whether the response to an earlier request may still arrive, and pass for that of a later one.
  // A series of reads then counts only between two delimiters: requests whose function code or size no other
  // read has. A server answers in order, so a shifted series gives the closing delimiter another response.
  bool needs_delimiters() const { return needs_delimiters_; }
  // Discards the values. A refusal of the function, the address or the count is a response too. Any other
  // exception counts only if `is_table_unused`, since it could otherwise be that of another read.
  std::optional<PlcFault> read_delimiter(const RequestRange& delimiter, bool is_table_unused);
  // For a series whose closing delimiter has been answered.
  void confirm_sequence() { needs_delimiters_ = false; }
  // One request with function code 16. It may take effect twice, or although it fails. It is neither sent nor
  // repeated after `deadline`.
  std::optional<PlcFault> write_registers(uint16_t address, std::span<const uint16_t> registers,
                                          Instant deadline);
  // Whether, in this cycle, a request went unanswered right after another was answered.
  bool has_overrun_server() const { return cycles_since_overrun_ == 0; }

 private:
  std::optional<PlcFault> run_request(const RequestRange& request, std::span<const uint16_t> values,
                                      Instant deadline);
  std::optional<PlcFault> exchange_frames(const RequestRange& request, std::span<const uint16_t> values,
                                          Instant deadline);
  std::span<const uint8_t> encode_request(const RequestRange& request, std::span<const uint16_t> values);
  std::optional<PlcFault> receive_response(const RequestRange& request);
  std::optional<PlcFault> check_envelope(size_t frame_size) const;
  void adapt_gap(const PlcFault& fault);
  size_t get_unit_offset() const { return framing_ == ModbusFraming::kTcp ? kModbusTcpPrefixSize : 0; }
  size_t compute_response_size(const RequestRange& request, bool is_exception) const;
  // From the function code on.
  std::span<const uint8_t> get_response() const { return std::span(frame_).subspan(get_unit_offset() + 1); }

  ModbusLink& link_;
  Clock& clock_;
  Duration min_gap_;
  Duration learned_gap_{0};
  Duration required_gap_{0};  // The last `learned_gap_` whose decrease overran the server at once.
  ModbusFraming framing_;
  uint8_t unit_;
  uint16_t transaction_id_ = 0;
  uint16_t read_count_ = 0;      // In this cycle.
  uint16_t max_read_count_ = 1;  // In any cycle.
  bool has_response_in_cycle_ = false;
  bool may_have_late_response_ = true;  // RTU only. The previous process may have left a request unanswered.
  bool needs_delimiters_;
  uint32_t cycles_since_overrun_ = UINT32_MAX / 2;
  uint32_t cycles_since_gap_change_ = 0;
  bool has_gap_decreased_ = false;  // At its last change.
  std::array<uint8_t, kMaxModbusFrameSize> frame_{};
};

}  // namespace stormmesh
