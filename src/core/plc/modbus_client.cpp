#include "core/plc/modbus_client.h"

#include <algorithm>
#include <utility>

#include "core/protocol/planted_bug.h"
#include "core/protocol/wire.h"

namespace stormmesh {
namespace {

constexpr size_t kChecksumByteCount = 2;
// Function code, and a byte count or an exception code.
constexpr size_t kResponseHeadSize = 2;
// Function code, address and count.
constexpr size_t kWriteResponseSize = 5;
// The codes up to this one refuse a function, an address or a value.
constexpr uint8_t kIllegalValueCode = 3;
constexpr uint8_t kServerBusyCode = 6;
constexpr uint8_t kGatewayTimeoutCode = 11;

// The gap doubles between these two.
constexpr Duration kFirstLearnedGap{25};
constexpr Duration kMaxLearnedGap{400};
// With their learned gaps, one cycle's reads leave a quarter of a write's validity for the write.
constexpr Duration kMaxCycleReadTime = kActionPeriod * 3 / 4;
// The gap halves after a minute without an overrun, because lost responses look like overruns. A gap that the
// server has proved to need halves only after an hour.
constexpr uint32_t kGapDecayCycleCount = 12;
constexpr uint32_t kRequiredGapDecayCycleCount = 720;

// CRC-16/MODBUS. It is 0 over a frame that ends with its own checksum, low byte first.
uint16_t compute_checksum(std::span<const uint8_t> bytes) {
  constexpr uint16_t kReflectedPolynomial = 0xA001;
  uint16_t checksum = UINT16_MAX;
  for (const uint8_t byte : bytes) {
    checksum ^= byte;
    for (int bit = 0; bit < 8; ++bit) {
      checksum = checksum >> 1 ^ ((checksum & 1U) != 0 ? kReflectedPolynomial : 0);
    }
  }
  return checksum;
}

void write_big_endian(WireWriter& writer, uint16_t value) {
  writer.write<uint8_t>(value >> 8);
  writer.write<uint8_t>(value);
}

uint8_t get_function_code(const RequestRange& request) {
  return request.is_write
             ? kWriteRegistersCode
             : std::ranges::find(kTablesByFunctionCode, request.table) - kTablesByFunctionCode.begin() + 1;
}

// Over TCP, both address the server itself, and some servers answer one with the other.
bool is_direct_unit(uint8_t unit) { return unit == 0 || unit == UINT8_MAX; }

}  // namespace

void ModbusClient::start_cycle() {
  has_response_in_cycle_ = false;
  read_count_ = 0;
  ++cycles_since_overrun_;
  const bool is_required = learned_gap_ <= required_gap_;
  if (++cycles_since_gap_change_ >= (is_required ? kRequiredGapDecayCycleCount : kGapDecayCycleCount) &&
      learned_gap_ > Duration(0)) {
    cycles_since_gap_change_ = 0;
    has_gap_decreased_ = true;
    required_gap_ = is_required ? Duration(0) : required_gap_;
    learned_gap_ = learned_gap_ > kFirstLearnedGap ? learned_gap_ / 2 : Duration(0);
  }
}

std::optional<PlcFault> ModbusClient::read_registers(RegisterTable table, uint16_t address,
                                                     std::span<uint16_t> registers) {
  const RequestRange request{table, false, address, static_cast<uint16_t>(registers.size())};
  max_read_count_ = std::max(max_read_count_, ++read_count_);
  const std::optional<PlcFault> fault = run_request(request, {}, Instant::max());
  const std::span<const uint8_t> data = get_response().subspan(kResponseHeadSize);
  for (size_t index = 0; index < registers.size() && !fault; ++index) {
    registers[index] =
        is_bit_table(table) ? data[index / 8] >> index % 8 & 1U : read_big_endian(data, 2 * index);
  }
  return fault;
}

std::optional<PlcFault> ModbusClient::read_delimiter(const RequestRange& delimiter, bool is_table_unused) {
  std::optional<PlcFault> fault = run_request(delimiter, {}, Instant::max());
  if (fault && fault->error == PlcError::kException &&
      (is_table_unused || fault->value <= kIllegalValueCode)) {
    fault.reset();
  } else if (fault && fault->error == PlcError::kTimeout) {
    fault->error = PlcError::kUnansweredDelimiter;
  }
  return fault;
}

std::optional<PlcFault> ModbusClient::write_registers(uint16_t address, std::span<const uint16_t> registers,
                                                      Instant deadline) {
  return run_request({RegisterTable::kHolding, true, address, static_cast<uint16_t>(registers.size())},
                     registers, deadline);
}

std::optional<PlcFault> ModbusClient::run_request(const RequestRange& request,
                                                  std::span<const uint16_t> values, Instant deadline) {
  std::optional<PlcFault> fault = exchange_frames(request, values, deadline);
  // A server may close after each response, or while idle, and only the next request shows that.
  if (fault && fault->error == PlcError::kConnectionLoss && !is_bug_planted("no_reconnect")) {
    fault = exchange_frames(request, values, deadline);
  }
  if (fault) {
    fault->request = request;
    adapt_gap(*fault);
  }
  has_response_in_cycle_ = !fault;
  return fault;
}

// A failure ends a TCP connection, so that a late response is never taken for that of the next request. RTU
// has neither connections nor transaction ids, so there the next response counts only if no other follows it,
// and see needs_delimiters.
std::optional<PlcFault> ModbusClient::exchange_frames(const RequestRange& request,
                                                      std::span<const uint16_t> values, Instant deadline) {
  std::optional<PlcFault> fault = link_.prepare_request(std::max(min_gap_, learned_gap_));
  // A PLC that has restarted its clock cannot tell that a write has expired. This check follows the
  // connection, which a later restart would end.
  if (!fault && clock_.read_time() > deadline) {
    return PlcFault{PlcError::kExpiredWrite};
  }
  const Instant start = clock_.read_time();
  if (!fault) {
    fault = link_.send_request(encode_request(request, values), compute_response_size(request, false));
  }
  if (!fault) {
    fault = receive_response(request);
  }
  if (!fault && !request.is_write) {
    const Duration spare_time = kMaxCycleReadTime / max_read_count_ - (clock_.read_time() - start);
    learned_gap_ = std::min(learned_gap_, std::max(spare_time, kFirstLearnedGap));
  }
  if (framing_ == ModbusFraming::kRtu) {
    const bool is_answered = !fault || fault->error == PlcError::kException;
    if (std::exchange(may_have_late_response_, !is_answered) && is_answered && link_.wait_for_input()) {
      fault = PlcFault{PlcError::kLateResponse};
      may_have_late_response_ = true;
    }
    needs_delimiters_ |= may_have_late_response_;
  }
  if (fault) {
    link_.disconnect();
  }
  return fault;
}

std::span<const uint8_t> ModbusClient::encode_request(const RequestRange& request,
                                                      std::span<const uint16_t> values) {
  WireWriter writer(frame_);
  if (framing_ == ModbusFraming::kTcp) {
    write_big_endian(writer, ++transaction_id_);
    write_big_endian(writer, 0);
    write_big_endian(writer, 1 + kWriteResponseSize + (request.is_write ? 1 + values.size_bytes() : 0));
  }
  writer.write(unit_);
  writer.write(get_function_code(request));
  write_big_endian(writer, request.address);
  write_big_endian(writer, request.count);
  if (request.is_write) {
    writer.write<uint8_t>(values.size_bytes());
  }
  for (const uint16_t value : values) {
    write_big_endian(writer, value);
  }
  if (framing_ == ModbusFraming::kRtu) {
    writer.write(compute_checksum(writer.get_written()));
  }
  return writer.get_written();
}

size_t ModbusClient::compute_response_size(const RequestRange& request, bool is_exception) const {
  const size_t normal_size = request.is_write
                                 ? kWriteResponseSize
                                 : kResponseHeadSize + count_data_bytes(request.table, request.count);
  return get_unit_offset() + 1 + (is_exception ? kResponseHeadSize : normal_size) +
         (framing_ == ModbusFraming::kRtu ? kChecksumByteCount : 0);
}

// The request decides the size of its response, so nothing that a server sends can overrun `frame_`.
std::optional<PlcFault> ModbusClient::receive_response(const RequestRange& request) {
  const size_t head_size = get_unit_offset() + 1 + kResponseHeadSize;
  if (const std::optional<PlcFault> fault = link_.receive_bytes(std::span(frame_).first(head_size))) {
    return fault;
  }
  const std::span<const uint8_t> response = get_response();
  const bool is_exception = (response[0] & kModbusExceptionBit) != 0;
  if ((response[0] & ~kModbusExceptionBit) != get_function_code(request) ||
      !(is_exception || request.is_write || response[1] == count_data_bytes(request.table, request.count))) {
    return PlcFault{PlcError::kMalformedResponse};
  }
  const size_t frame_size = compute_response_size(request, is_exception);
  if (const std::optional<PlcFault> fault =
          link_.receive_bytes(std::span(frame_).first(frame_size).subspan(head_size))) {
    return fault;
  }
  if (const std::optional<PlcFault> fault = check_envelope(frame_size)) {
    return fault;
  }
  if (is_exception) {
    return PlcFault{PlcError::kException, response[1]};
  }
  if (request.is_write &&
      (read_big_endian(response, 1) != request.address || read_big_endian(response, 3) != request.count)) {
    return PlcFault{PlcError::kMalformedResponse};
  }
  return std::nullopt;
}

std::optional<PlcFault> ModbusClient::check_envelope(size_t frame_size) const {
  if (framing_ == ModbusFraming::kRtu) {
    if (compute_checksum(std::span(frame_).first(frame_size)) != 0) {
      return PlcFault{PlcError::kWrongChecksum};
    }
  } else if (read_big_endian(frame_, 0) != transaction_id_ && !is_bug_planted("accept_stale_response")) {
    return PlcFault{PlcError::kWrongTransaction};
  } else if (read_big_endian(frame_, 2) != 0 ||
             read_big_endian(frame_, 4) != frame_size - kModbusTcpPrefixSize) {
    return PlcFault{PlcError::kMalformedResponse};
  }
  const uint8_t unit = frame_[get_unit_offset()];
  if (unit != unit_ && !(is_direct_unit(unit) && is_direct_unit(unit_)) &&
      !is_bug_planted("accept_other_unit")) {
    return PlcFault{PlcError::kWrongUnit, unit, unit_};
  }
  return std::nullopt;
}

// One overrun can be chance. With one in each of two consecutive cycles, the server needs a longer gap.
void ModbusClient::adapt_gap(const PlcFault& fault) {
  const bool is_unanswered = fault.error == PlcError::kException
                                 ? fault.value == kServerBusyCode || fault.value == kGatewayTimeoutCode
                                 : fault.error <= PlcError::kConnectionLoss;
  if (!is_unanswered || !has_response_in_cycle_) {
    return;
  }
  if (cycles_since_overrun_ <= 1 && !is_bug_planted("no_request_gap")) {
    learned_gap_ = std::clamp(2 * std::max(learned_gap_, min_gap_), kFirstLearnedGap, kMaxLearnedGap);
    if (std::exchange(has_gap_decreased_, false) && cycles_since_gap_change_ <= 1) {
      required_gap_ = learned_gap_;
    }
    cycles_since_gap_change_ = 0;
  }
  cycles_since_overrun_ = 0;
}

}  // namespace stormmesh
