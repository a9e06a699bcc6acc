#include "services/controller/plc_acceptance.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <optional>
#include <system_error>

#include "platform/drivers/udp_socket.h"
#include "platform/support/input_error.h"
#include "services/controller/actuator_acceptance.h"
#include "services/controller/plc_probe.h"

namespace stormmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kClockTestTime = 20s;
// Of the PLC's clock against this machine's, beyond one scan.
constexpr double kMaxClockError = 0.02;
// Of the watchdog's timer.
constexpr Duration kWatchdogTolerance = 5s;

class SiteTest {
 public:
  explicit SiteTest(const ControllerConfig& config) : probe_(config) {
    for (size_t index = 0; index < config.actuators.size(); ++index) {
      actuators_.emplace_back(probe_, config, index);
    }
  }

  // Writes nothing.
  void check_preconditions() {
    probe_.read_snapshot();
    stamp_ = probe_.get_test_stamp();
    call_each(&ActuatorTest::check_preconditions);
    run_step("the clock", &SiteTest::test_clock);
  }

  void run_steps() {
    write_header_value(kTestStampOffset, &PlcHeader::test_stamp, stamp_ & ~kTestPassedBit);
    keep_last_key();
    call_each(&ActuatorTest::remove_test_orders);
    probe_.set_heartbeats(true);
    call_each(&ActuatorTest::run_steps);
    run_step("the watchdog", &SiteTest::test_watchdog);
    run_step("the float", &SiteTest::test_float);
    run_step("lockouts and local latches outrank the fail-safes, and outlast a power cycle",
             &SiteTest::test_latches);
    run_step("a power cycle ends overrides", &SiteTest::test_restart);
    restore_plc();
    run_step("the epochs of keys", &SiteTest::test_key_epochs);
  }

  // Leaves the actuators to the PLC's own logic, with no order of the test.
  void restore_plc() {
    probe_.set_heartbeats(false);
    probe_.read_snapshot();
    for (ActuatorTest& actuator : actuators_) {
      actuator.write_cleanup();
    }
  }

  void write_stamp() { write_header_value(kTestStampOffset, &PlcHeader::test_stamp, stamp_); }

 private:
  const PlcHeader& get_header() const { return probe_.get_snapshot().header; }
  void call_each(void (ActuatorTest::*method)()) {
    for (ActuatorTest& actuator : actuators_) {
      (actuator.*method)();
    }
  }
  size_t count_flags(uint16_t flag) const {
    return std::ranges::count_if(probe_.get_snapshot().statuses,
                                 [&](const PlcActuatorStatus& status) { return status.has_flag(flag); });
  }
  void run_step(std::string_view title, void (SiteTest::*step)()) {
    run_test_step(title, [&] { (this->*step)(); });
  }

  template <typename Value>
  void write_header_value(size_t offset, Value PlcHeader::*field, std::type_identity_t<Value> value) {
    probe_.write_value(offset, value);
    expect_that(probe_.wait_until(kResponseTime, [&] { return get_header().*field == value; }),
                fmt::format("the value that was written at offset {} does not show", offset));
  }

  // The test's keys replace the actuators' own, from which a boot learns its epoch and that records are lost.
  void keep_last_key() {
    RecordKey synced_key = get_header().synced_key;
    uint32_t boot_count = get_header().boot_count;
    for (const PlcActuatorStatus& status : probe_.get_snapshot().statuses) {
      if (!is_test_key(status.last_key)) {
        synced_key = std::max(synced_key, status.last_key);
        boot_count = std::max(boot_count, status.last_key.epoch);
      }
    }
    write_header_value(kSyncedKeyOffset, &PlcHeader::synced_key, synced_key);
    write_header_value(kBootCountOffset, &PlcHeader::boot_count, boot_count);
  }

  void test_clock() {
    // A late response would widen the bounds.
    const auto read_prompt_snapshot = [&] {
      probe_.wait_until(10 * kClockTestTime, [&] {
        return Duration(probe_.get_snapshot().response_ms - probe_.get_snapshot().request_ms) <=
               kResponseTime;
      });
      return probe_.get_snapshot();
    };
    const PlcSnapshot start = read_prompt_snapshot();
    probe_.wait_for(kClockTestTime);
    const PlcSnapshot end = read_prompt_snapshot();
    const double elapsed_ms = end.header.clock_ms - start.header.clock_ms;
    const auto min_ms = static_cast<double>(end.request_ms - start.response_ms - kMaxScanPeriod.count());
    const auto max_ms = static_cast<double>(end.response_ms - start.request_ms + kMaxScanPeriod.count());
    expect_that(elapsed_ms >= min_ms * (1 - kMaxClockError) && elapsed_ms <= max_ms * (1 + kMaxClockError),
                fmt::format("it advanced by {} in {} ms", elapsed_ms, end.response_ms - start.response_ms));
  }

  void test_key_epochs() {
    const RecordKey last_key = probe_.get_last_key();
    for (ActuatorTest& actuator : actuators_) {
      actuator.test_key_epochs(last_key);
    }
  }

  void test_watchdog() {
    const auto is_any_returned = [&] {
      return count_flags(PlcActuatorStatus::kDrivenFlag) < actuators_.size();
    };
    call_each(&ActuatorTest::hold_back);
    expect_that(!probe_.wait_until(kHeartbeatTimeout + 2 * kWatchdogTolerance, is_any_returned),
                "an actuator is not driven despite heartbeats");
    probe_.set_heartbeats(false);
    const uint32_t start_ms = get_header().clock_ms;
    const bool has_expired = probe_.wait_until(kHeartbeatTimeout + kWatchdogTolerance, [&] {
      probe_.write_value(kHeartbeatOffset, get_header().clock_ms - 1);
      call_each(&ActuatorTest::write_expired_command);
      return count_flags(PlcActuatorStatus::kDrivenFlag) == 0;
    });
    expect_that(has_expired,
                "an actuator is still driven after 60 s with only expired heartbeats and commands");
    const Duration elapsed(get_header().clock_ms - start_ms);
    expect_that(elapsed >= kHeartbeatTimeout - kWatchdogTolerance,
                fmt::format("it expired after {} ms", elapsed.count()));
    probe_.set_heartbeats(true);
    call_each(&ActuatorTest::expect_own_logic);
  }

  void move_float(bool is_raised) {
    probe_.wait_for_technician(is_raised ? "raise the float" : "lower the float", [&] {
      return count_flags(PlcActuatorStatus::kFloatFlag) == (is_raised ? actuators_.size() : 0);
    });
  }

  void test_float() {
    call_each(&ActuatorTest::hold_back);
    move_float(true);
    expect_that(
        probe_.wait_until(kResponseTime, [&] { return count_flags(PlcActuatorStatus::kDrivenFlag) == 0; }),
        "an actuator that holds back is still driven");
    call_each(&ActuatorTest::write_holding_setting);
    probe_.wait_for(2 * kResponseTime);
    expect_that(count_flags(PlcActuatorStatus::kDrivenFlag) == 0,
                "an actuator stays driven after a set command under the raised float");
    move_float(false);
  }

  // With the float raised and the watchdog expired.
  void expect_no_movement() {
    const std::vector<float> positions = probe_.get_snapshot().positions;
    probe_.set_heartbeats(false);
    move_float(true);
    probe_.wait_for(kHeartbeatTimeout + kMovementTime);
    expect_positions(positions);
    move_float(false);
    probe_.set_heartbeats(true);
  }

  void expect_positions(const std::vector<float>& positions) {
    for (size_t index = 0; index < actuators_.size(); ++index) {
      actuators_[index].expect_position(positions[index]);
    }
  }

  // Returns the last snapshot before the instruction.
  PlcSnapshot cycle_power() {
    PlcSnapshot before = probe_.get_snapshot();
    probe_.set_heartbeats(false);
    uint32_t clock_ms = before.header.clock_ms;
    probe_.wait_for_technician("switch the PLC off, wait 10 s, and switch it on", [&] {
      const bool has_clock_restarted =
          static_cast<int32_t>(get_header().clock_ms - std::exchange(clock_ms, get_header().clock_ms)) < 0;
      return has_clock_restarted || get_header().program_start_count != before.header.program_start_count;
    });
    const PlcHeader& header = get_header();
    expect_that(header.program_start_count > before.header.program_start_count,
                "the count of program starts has not risen");
    expect_that(header.boot_count == before.header.boot_count &&
                    header.synced_key == before.header.synced_key &&
                    header.test_stamp == before.header.test_stamp,
                "the boot counter, the synced key or the test stamp was not retained");
    expect_that(count_flags(PlcActuatorStatus::kDrivenFlag) == 0,
                "an actuator is driven after the power cycle");
    for (size_t index = 0; index < actuators_.size(); ++index) {
      actuators_[index].expect_retained_values(before.statuses[index]);
    }
    probe_.set_heartbeats(true);
    return before;
  }

  void test_latches() {
    call_each(&ActuatorTest::hold_back);
    call_each(&ActuatorTest::fill_slots);
    expect_no_movement();
    call_each(&ActuatorTest::set_local_latch);
    // A new PLC has zeros here, which would show nothing of their retention.
    const PlcHeader original = get_header();
    write_header_value(kBootCountOffset, &PlcHeader::boot_count, std::max(original.boot_count, 1U));
    write_header_value(kSyncedKeyOffset, &PlcHeader::synced_key,
                       std::max(original.synced_key, RecordKey{0, 1}));
    const PlcSnapshot before = cycle_power();
    write_header_value(kBootCountOffset, &PlcHeader::boot_count, original.boot_count);
    write_header_value(kSyncedKeyOffset, &PlcHeader::synced_key, original.synced_key);
    probe_.wait_for(kMovementTime);
    expect_positions(before.positions);
    call_each(&ActuatorTest::release_under_local_latch);
    expect_no_movement();
    call_each(&ActuatorTest::clear_local_latch);
  }

  void test_restart() {
    call_each(&ActuatorTest::hold_back);
    call_each(&ActuatorTest::start_override);
    cycle_power();
    call_each(&ActuatorTest::expect_override_ended_by_restart);
  }

  PlcProbe probe_;
  uint32_t stamp_ = 0;
  std::vector<ActuatorTest> actuators_;
};

// A controller outside shadow mode writes to the PLC, and two programs cannot share a serial line.
std::optional<UdpSocket> exclude_controller(const ControllerConfig& config) {
  try {
    return config.site.mode == SiteMode::kShadow && config.modbus.tcp
               ? std::nullopt
               : std::optional<UdpSocket>(std::in_place, get_bind_address(config.program.address));
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: stop its controller before --test-plc: {}", config.name, error.what()));
  }
}

}  // namespace

void test_plc(const std::filesystem::path& config_path) {
  const auto config = load_config<ControllerConfig>(config_path);
  if (config.actuators.empty() || !config.modbus.control_block) {
    throw InputError(fmt::format("{}: {}", config_path.string(),
                                 config.actuators.empty() ? "a site without actuators needs no --test-plc"
                                                          : "modbus.control_block is missing"));
  }
  const std::optional<UdpSocket> controller_socket = exclude_controller(config);
  SiteTest test(config);
  test.check_preconditions();
  try {
    test.run_steps();
  } catch (const std::exception& error) {
    std::string text = fmt::format("{}. The site stays in shadow mode", error.what());
    try {
      test.restore_plc();
    } catch (const std::exception& cleanup_error) {
      text +=
          fmt::format(", and may hold lockouts of the test until it is repeated: {}", cleanup_error.what());
    }
    throw std::runtime_error(text);
  }
  test.write_stamp();
  fmt::print("{}: the PLC has passed\n", config.name);
}

}  // namespace stormmesh
