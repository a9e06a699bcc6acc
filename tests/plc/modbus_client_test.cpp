#include "core/plc/modbus_client.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <deque>
#include <vector>

namespace stormmesh {
namespace {

// An RTU server that answers in order. It has only holding registers, and each holds its own address.
class SerialServer final : public ModbusLink, public Clock {
 public:
  Instant read_time() override { return {}; }
  std::optional<PlcFault> prepare_request(Duration /*gap*/) override { return std::nullopt; }
  std::optional<PlcFault> send_request(std::span<const uint8_t> frame, size_t /*response_size*/) override {
    std::vector<uint8_t> response{frame[0], frame[1], static_cast<uint8_t>(2 * frame[5])};
    for (int index = 0; index < frame[5]; ++index) {
      response.insert(response.end(), {frame[2], static_cast<uint8_t>(frame[3] + index)});
    }
    const bool is_supported = kTablesByFunctionCode.at(frame[1] - 1) == RegisterTable::kHolding;
    if (!is_supported) {
      response = {frame[0], static_cast<uint8_t>(frame[1] | kModbusExceptionBit), 1};
    }
    const uint16_t checksum = boost::crc<16, 0x8005, 0xFFFF, 0, true, true>(response.data(), response.size());
    response.insert(response.end(), {static_cast<uint8_t>(checksum), static_cast<uint8_t>(checksum >> 8)});
    if (is_supported || !ignores_other_tables) {
      responses_.push_back(response);
    }
    input_.clear();
    return std::nullopt;
  }
  std::optional<PlcFault> receive_bytes(std::span<uint8_t> bytes) override {
    if (input_.size() < bytes.size() && (!wait_for_input() || input_.size() < bytes.size())) {
      return PlcFault{PlcError::kTimeout};
    }
    for (uint8_t& byte : bytes) {
      byte = input_.front();
      input_.pop_front();
    }
    return std::nullopt;
  }
  bool wait_for_input() override {
    const bool is_stalled = (stall_bits & 1U) != 0;
    stall_bits >>= 1;
    if (is_stalled || responses_.empty()) {
      return false;
    }
    input_.insert(input_.end(), responses_.front().begin(), responses_.front().end());
    responses_.pop_front();
    return true;
  }
  void disconnect() override {}

  // The client's pause before its next sample, in which the server catches up.
  void discard_responses() { responses_.clear(); }

  bool ignores_other_tables = false;  // The standard demands an exception.
  uint32_t stall_bits = 0;            // Bit i is set if the client's i-th wait from now times out.

 private:
  std::deque<std::vector<uint8_t>> responses_;
  std::deque<uint8_t> input_;
};

TEST(ModbusClientTest, ALateRtuResponseIsNotTakenForTheNext) {
  SerialServer server;
  ModbusClient client(server, server, ModbusFraming::kRtu, 1);
  const auto read_register = [&](uint16_t address) -> std::optional<uint16_t> {
    uint16_t value = 0;
    return client.read_registers(RegisterTable::kHolding, address, {&value, 1}) ? std::nullopt
                                                                                : std::optional(value);
  };
  EXPECT_EQ(read_register(10), 10);
  server.stall_bits = 1;
  EXPECT_EQ(read_register(20), std::nullopt);
  EXPECT_EQ(read_register(30), std::nullopt);
}

TEST(ModbusClientTest, NoSequenceOfRtuStallsShiftsAResponse) {
  for (uint32_t stall_bits = 0; stall_bits < 64; ++stall_bits) {
    SerialServer server;
    ModbusClient client(server, server, ModbusFraming::kRtu, 1);
    std::array<uint16_t, 32> block{};
    ASSERT_FALSE(client.read_registers(RegisterTable::kHolding, 100, block));
    server.stall_bits = stall_bits;
    for (uint16_t address = 0; address < 16; address += 2) {
      std::array<uint16_t, 2> registers{};
      if (!client.read_registers(RegisterTable::kHolding, address, registers)) {
        EXPECT_EQ(registers[0], address) << "stall_bits " << stall_bits;
      }
    }
    server.discard_responses();
    EXPECT_FALSE(client.read_registers(RegisterTable::kHolding, 0, std::span(block).first(2)));
  }
}

// Reads 24 single registers, and returns how many reads gave another register's value.
int count_shifted_reads(ModbusClient& client) {
  int shifted_count = 0;
  for (uint16_t address = 0; address < 24; ++address) {
    uint16_t value = 0;
    shifted_count +=
        !client.read_registers(RegisterTable::kHolding, address, {&value, 1}) && value != address ? 1 : 0;
  }
  return shifted_count;
}

TEST(ModbusClientTest, NoSequenceOfRtuStallsShiftsAResponseIfEveryReadHasOneRegister) {
  for (uint32_t stall_bits = 0; stall_bits < 4096; ++stall_bits) {
    SerialServer server;
    ModbusClient client(server, server, ModbusFraming::kRtu, 1);
    server.stall_bits = 0b101;
    ASSERT_EQ(count_shifted_reads(client), 0);
    server.stall_bits = stall_bits;
    ASSERT_EQ(count_shifted_reads(client), 0) << "stall_bits " << stall_bits;
    server.discard_responses();
    uint16_t value = 0;
    ASSERT_FALSE(client.read_registers(RegisterTable::kHolding, 30, {&value, 1}));
    ASSERT_EQ(value, 30);
  }
}

// Stalls one read, and returns how many samples fail, up to 1,000.
int count_failures_after_stall(SerialServer& server, ModbusClient& client) {
  server.stall_bits = 1;
  int failure_count = 0;
  uint16_t value = 0;
  while (failure_count < 1000 && client.read_registers(RegisterTable::kHolding, 0, {&value, 1})) {
    ++failure_count;
    server.discard_responses();
  }
  return failure_count;
}

TEST(ModbusClientTest, ReadsResumeIfAServerIsReplacedByOneThatIgnoresOtherTables) {
  SerialServer server;
  ModbusClient client(server, server, ModbusFraming::kRtu, 1);
  EXPECT_EQ(count_failures_after_stall(server, client), 1);
  server.ignores_other_tables = true;
  EXPECT_EQ(count_failures_after_stall(server, client), 121);
  EXPECT_EQ(count_failures_after_stall(server, client), 5);
  EXPECT_EQ(count_failures_after_stall(server, client), 1);
}

TEST(ModbusClientTest, MarkersOutlastAnOutage) {
  for (const int sample_count : {3, 4, 5, 8, 200}) {
    SerialServer server;
    ModbusClient client(server, server, ModbusFraming::kRtu, 1);
    for (int index = 0; index < sample_count; ++index) {
      server.stall_bits = 1;
      uint16_t value = 0;
      ASSERT_TRUE(client.read_registers(RegisterTable::kHolding, 0, {&value, 1}));
      server.discard_responses();
    }
    ASSERT_EQ(count_shifted_reads(client), 0);
    server.stall_bits = 0b101;
    EXPECT_EQ(count_shifted_reads(client), 0) << sample_count;
  }
}

TEST(ModbusClientTest, MarkersResumeAnHourAfterAllWereLost) {
  SerialServer server;
  server.ignores_other_tables = true;
  ModbusClient client(server, server, ModbusFraming::kRtu, 1);
  ASSERT_EQ(count_failures_after_stall(server, client), 5);
  server.ignores_other_tables = false;
  for (int cycle = 0; cycle < 720; ++cycle) {
    client.start_cycle();
  }
  server.stall_bits = 0b101;
  EXPECT_EQ(count_shifted_reads(client), 0);
}

// An expected failure: no request gets a response of another size or function code.
TEST(ModbusClientTest, TwoStallsShiftAResponseIfTheServerIgnoresOtherTables) {
  SerialServer server;
  server.ignores_other_tables = true;
  ModbusClient client(server, server, ModbusFraming::kRtu, 1);
  server.stall_bits = 1;
  ASSERT_EQ(count_shifted_reads(client), 0);
  server.stall_bits = 0b101;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_shifted_reads(client), 0), "count_shifted_reads");
}

}  // namespace
}  // namespace stormmesh
