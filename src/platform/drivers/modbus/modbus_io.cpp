#include "platform/drivers/modbus/modbus_io.h"

#include <array>
#include <system_error>

namespace stormmesh {
namespace {

// Enough for the gap between requests to reach its maximum.
constexpr int kMaxPollCount = 7;
constexpr const char* kDelimiterAdvice = "map adjacent registers, so that one read has a size of its own";

// The names of the Modbus application protocol specification.
const char* get_exception_name(uint32_t code) {
  constexpr std::array kNames{"",
                              "Illegal function",
                              "Illegal data address",
                              "Illegal data value",
                              "Server device failure",
                              "Acknowledge",
                              "Server device busy",
                              "",
                              "Memory parity error",
                              "",
                              "Gateway path unavailable",
                              "Gateway target device failed to respond"};
  return code < kNames.size() && *kNames[code] != '\0' ? kNames[code] : "Unknown";
}

std::string describe_error(const PlcFault& fault) {
  const auto describe_mismatch = [&](std::string_view subject) {
    return fmt::format("{} {}; expected {}", subject, fault.value, fault.expected_value);
  };
  switch (fault.error) {
    case PlcError::kTimeout:
      return std::generic_category().message(ETIMEDOUT);
    case PlcError::kConnectionFailure:
      return "connecting: " + std::generic_category().message(static_cast<int>(fault.value));
    case PlcError::kConnectionLoss:
      return std::generic_category().message(static_cast<int>(fault.value));
    case PlcError::kException:
      return fmt::format("{} (exception {})", get_exception_name(fault.value), fault.value);
    case PlcError::kWrongUnit:
      return describe_mismatch("the response has unit id");
    case PlcError::kWrongTransaction:
      return "the response has the transaction id of another request";
    case PlcError::kWrongChecksum:
      return "the response has a wrong CRC";
    case PlcError::kMalformedResponse:
      return "the response's function code, size or address does not match the request";
    case PlcError::kLateResponse:
      return "more than one response arrived, so the first belongs to an earlier request";
    case PlcError::kUnansweredDelimiter:
      return fmt::format("{}; if the PLC answers only its mapped reads, {}",
                         std::generic_category().message(ETIMEDOUT), kDelimiterAdvice);
    case PlcError::kNoDelimiter:
      return fmt::format("a late response could not be told from the next; {}", kDelimiterAdvice);
    case PlcError::kExpiredWrite:
      return "not sent, because its deadline had passed; the controller's disk or the PLC is too slow";
    case PlcError::kWrongVersion:
    case PlcError::kOldVersion:
      return describe_mismatch("control_block has version");
    case PlcError::kWrongActuatorCount:
      return describe_mismatch("control_block has actuator count");
    case PlcError::kWrongBootCount:
      return describe_mismatch("after a write, the boot count reads");
    case PlcError::kStoppedClock:
      return "the clock of the control block stands still, so the PLC's program is not running";
    case PlcError::kUnsteadyClock:
      return "the clock of the control block has not kept time, so the PLC has stopped or restarted";
    case PlcError::kMissingFloat:
      return fmt::format("actuator {} has no float fitted", fault.value);
    case PlcError::kMissingCutOut:
      return fmt::format("actuator {} has a dry_run_depth_m and no cut-out fitted", fault.value);
    case PlcError::kUntested:
      return "the PLC has not passed `stormmesh-controller --test-plc` for this site";
    case PlcError::kOtherSite:
      return "the PLC has passed `stormmesh-controller --test-plc` for another site; check its address and "
             "unit id";
    case PlcError::kOutdatedConfig:
      return fmt::format(
          "the PLC has been driven under version {} of this site's file, so version {} is "
          "withdrawn; run `stormmesh apply`",
          fault.value, fault.expected_value);
    case PlcError::kInvalidTarget:
      break;
  }
  return fmt::format("the target or the override's setting of actuator {} is not from 0 to 1", fault.value);
}

void log_fault(const std::optional<PlcFault>& fault, FaultLog& log) {
  fault ? log.report_fault(describe_plc_fault(*fault)) : log.clear_fault();
}

}  // namespace

std::string describe_plc_fault(const PlcFault& fault) {
  constexpr std::array kTableNames{"holding registers", "input registers", "coils", "discrete inputs"};
  const RequestRange& request = fault.request;
  return request.count == 0 ? describe_error(fault)
                            : fmt::format("{} {} {} to {}: {}", request.is_write ? "writing" : "reading",
                                          kTableNames[static_cast<size_t>(request.table)], request.address,
                                          request.address + request.count - 1, describe_error(fault));
}

ModbusClient make_modbus_client(const ModbusConnection& connection, ModbusLink& link, Clock& clock) {
  return {link, clock, connection.serial ? ModbusFraming::kRtu : ModbusFraming::kTcp, connection.unit,
          Duration(connection.request_gap_ms)};
}

ModbusIo::ModbusIo(const ModbusConnection& connection, RegisterMap map, IoClock& clock, bool logs_faults)
    : map_(std::move(map)),
      clock_(clock),
      link_(connection),
      arena_(PlcIo::compute_arena_size(map_.get_layout())),
      io_(make_modbus_client(connection, link_, clock), map_.get_layout(), clock, arena_.reset()),
      read_faults_(connection.format_name(), logs_faults),
      write_faults_(connection.format_name(), logs_faults) {}

std::optional<uint32_t> ModbusIo::read_last_epoch() {
  const std::optional<uint32_t> epoch = io_.read_last_epoch();
  log_fault(io_.get_read_fault(), read_faults_);
  return epoch;
}

std::optional<BootState> ModbusIo::start_boot(uint32_t last_epoch) {
  const std::optional<BootState> state = io_.start_boot(last_epoch);
  log_fault(io_.get_read_fault(), read_faults_);
  return state;
}

std::optional<std::string> ModbusIo::find_defect() const {
  const std::optional<PlcFault>& defect = io_.get_defect();
  return defect ? std::optional(describe_plc_fault(*defect)) : std::nullopt;
}

const TimedSample& ModbusIo::poll_sample() {
  for (int count = 1;; ++count) {
    const TimedSample& sample = io_.poll_sample(clock_.read_wall_ms());
    const std::optional<PlcFault>& fault = io_.get_read_fault();
    if (!fault) {
      return sample;
    }
    if (count == kMaxPollCount || !io_.has_overrun_plc()) {
      throw ModbusError(describe_plc_fault(*fault));
    }
  }
}

const TimedSample* ModbusIo::read_sample() {
  const TimedSample* sample = io_.read_sample(clock_.read_wall_ms());
  if (sample != nullptr) {
    log_fault(io_.get_read_fault(), read_faults_);
    log_fault(io_.get_write_fault(), write_faults_);
  }
  return sample;
}

}  // namespace stormmesh
