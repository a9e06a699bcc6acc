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

// A server that has answered none of this many markers is taken to ignore them. Each costs a sample, and
// together they stay under the 30 s of AlarmCode::kPlcFailure.
constexpr uint32_t kMaxUnansweredMarkerCount = 4;
// One that has answered a marker may have been replaced, after this many in a row: 10 minutes of samples.
constexpr uint32_t kMaxStalledMarkerCount = 120;
// Noise can cost the last marker too, so one more is allowed each hour.
constexpr uint16_t kMarkerRetryCycleCount = 720;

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

size_t count_data_bytes(const RequestRange& request) {
  return is_bit_table(request.table) ? (request.count + 7) / 8 : 2 * request.count;
}

// Over TCP, both address the server itself, and some servers answer one with the other.
bool is_direct_unit(uint8_t unit) { return unit == 0 || unit == UINT8_MAX; }

}  // namespace

void ModbusClient::start_cycle() {
  has_response_in_cycle_ = false;
  read_count_ = 0;
  ++cycles_since_overrun_;
  if (unanswered_marker_count_ == get_max_marker_count() &&
      ++cycles_without_markers_ == kMarkerRetryCycleCount) {
    cycles_without_markers_ = 0;
    --unanswered_marker_count_;
  }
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
  used_function_codes_[get_function_code(request)] = true;
  max_read_count_ = std::max(max_read_count_, ++read_count_);
  std::optional<PlcFault> fault = flush_late_responses(request);
  fault = fault ? fault : run_mapped_read(request);
  if (!fault && count_data_bytes(request) > count_data_bytes(longest_read_)) {
    longest_read_ = request;
  }
  const std::span<const uint8_t> data = get_response().subspan(kResponseHeadSize);
  for (size_t index = 0; index < registers.size() && !fault; ++index) {
    registers[index] =
        is_bit_table(table) ? data[index / 8] >> index % 8 & 1U : read_big_endian(data, 2 * index);
  }
  return fault;
}

// A server answers in order. So once it has answered a read whose size no late response has, none is left.
std::optional<PlcFault> ModbusClient::flush_late_responses(const RequestRange& request) {
  if (!late_sizes_[count_data_bytes(request)]) {
    return std::nullopt;
  }
  RequestRange probe = count_data_bytes(request) > count_data_bytes(longest_read_) ? request : longest_read_;
  const bool has_long_read = probe.count > 2;
  while (probe.count > 0 && late_sizes_[count_data_bytes(probe)]) {
    probe.count -= probe.count > 2 ? 2 : 1;  // Some servers refuse half of a 32-bit value.
  }
  if (probe.count > 0) {
    return run_mapped_read(probe);
  }
  const bool may_answer_marker = unanswered_marker_count_ < get_max_marker_count();
  for (size_t code = kTablesByFunctionCode.size(); code > 0 && !has_long_read && may_answer_marker; --code) {
    if (!used_function_codes_[code]) {
      return flush_with_marker(request, kTablesByFunctionCode[code - 1]);
    }
  }
  // Only the check for silence remains.
  late_sizes_.reset();
  return std::nullopt;
}

uint32_t ModbusClient::get_max_marker_count() const {
  return has_answered_marker_ ? kMaxStalledMarkerCount : kMaxUnansweredMarkerCount;
}

// A marker is a read of a table that the map does not use. Even its refusal has a function code that no late
// response has.
std::optional<PlcFault> ModbusClient::flush_with_marker(const RequestRange& request, RegisterTable table) {
  const auto late_sizes = late_sizes_;
  // An outage must not pass for a server that ignores markers, so the last one follows an answered read.
  const bool is_last_marker = unanswered_marker_count_ + 1 == get_max_marker_count();
  // The response to an earlier marker would prove nothing. Any response to a mapped read comes after it.
  std::optional<PlcFault> fault = is_last_marker || late_marker_ == LateMarker::kBeforeMappedRead
                                      ? run_mapped_read(request)
                                      : std::nullopt;
  if (!fault) {
    fault = run_request({table, false, request.address, 1}, {}, Instant::max());
    if (!fault || (fault->error == PlcError::kException && fault->value <= kIllegalValueCode)) {
      has_answered_marker_ = true;
      unanswered_marker_count_ = 0;
      late_sizes_.reset();
      return std::nullopt;
    }
    late_marker_ = LateMarker::kAfterMappedReads;
    unanswered_marker_count_ += fault->error == PlcError::kLateResponse ? 0 : 1;
  }
  late_sizes_ = late_sizes;
  return fault;
}

std::optional<PlcFault> ModbusClient::run_mapped_read(const RequestRange& request) {
  const std::optional<PlcFault> fault = run_request(request, {}, Instant::max());
  if (!fault && unanswered_marker_count_ == kMaxStalledMarkerCount) {
    has_answered_marker_ = false;
    unanswered_marker_count_ = 0;
  }
  late_marker_ =
      fault && late_marker_ != LateMarker::kNone ? LateMarker::kBeforeMappedRead : LateMarker::kNone;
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
// has neither connections nor transaction ids, so there the next response counts only if no other follows it.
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
    if (!request.is_write && !fault) {
      late_sizes_.reset();
    } else if (!request.is_write && fault->error != PlcError::kConnectionFailure &&
               (fault->error != PlcError::kException || late_sizes_.any())) {
      late_sizes_[count_data_bytes(request)] = true;
    }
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
  const size_t normal_size =
      request.is_write ? kWriteResponseSize : kResponseHeadSize + count_data_bytes(request);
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
      !(is_exception || request.is_write || response[1] == count_data_bytes(request))) {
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
