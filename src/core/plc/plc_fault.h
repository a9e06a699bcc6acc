#pragma once

#include <cstdint>

#include "core/plc/register_point.h"

namespace stormmesh {

// The comments give the meaning of PlcFault::value.
enum class PlcError : uint8_t {
  // A request failed.
  kTimeout,
  kConnectionFailure,  // The link's error number.
  kConnectionLoss,     // The same.
  kException,          // The exception code.
  kWrongUnit,          // The response's unit id.
  kWrongTransaction,
  kWrongChecksum,
  kMalformedResponse,
  kLateResponse,
  kUnansweredDelimiter,  // See ModbusClient::needs_delimiters.
  kNoDelimiter,          // The map leaves none.
  kExpiredWrite,
  // The registers hold something that they must not.
  kWrongVersion,        // The control block's.
  kWrongActuatorCount,  // The same.
  kWrongBootCount,      // The same.
  kStoppedClock,
  kUnsteadyClock,  // In the first sample after an outage.
  kOtherSite,      // By its test stamp. It gets no write, and its orders are not read.
  // The PLC may not be driven. It still takes lockouts and releases.
  kOldVersion,
  kMissingFloat,   // The actuator's index.
  kMissingCutOut,  // The same.
  kInvalidTarget,  // The same.
  kUntested,
  kOutdatedConfig,  // The version in its ConfigMark.
};

struct RequestRange {
  RegisterTable table = RegisterTable::kHolding;
  bool is_write = false;
  uint16_t address = 0;
  uint16_t count = 0;
};

struct PlcFault {
  PlcError error = PlcError::kTimeout;
  uint32_t value = 0;
  uint32_t expected_value = 0;
  RequestRange request;  // Its count is 0 unless a request failed.
};

}  // namespace stormmesh
