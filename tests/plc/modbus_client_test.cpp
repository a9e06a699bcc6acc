#include "core/plc/modbus_client.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <deque>
#include <vector>

namespace stormmesh {
namespace {

// An RTU server that answers in order. Each register holds its own address.
class SerialServer final : public ModbusLink, public Clock {
 public:
  Instant read_time() override { return {}; }
  std::optional<PlcFault> prepare_request(Duration /*gap*/) override { return std::nullopt; }
  std::optional<PlcFault> send_request(std::span<const uint8_t> frame, size_t /*response_size*/) override {
    std::vector<uint8_t> response{frame[0], frame[1], static_cast<uint8_t>(2 * frame[5])};
    for (int index = 0; index < frame[5]; ++index) {
      response.insert(response.end(), {frame[2], static_cast<uint8_t>(frame[3] + index)});
    }
    const uint16_t checksum = boost::crc<16, 0x8005, 0xFFFF, 0, true, true>(response.data(), response.size());
    response.insert(response.end(), {static_cast<uint8_t>(checksum), static_cast<uint8_t>(checksum >> 8)});
    responses_.push_back(response);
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

  uint32_t stall_bits = 0;  // Bit i is set if the client's i-th wait from now times out.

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

// An expected failure: no read of this map has a response of another size.
TEST(ModbusClientTest, TwoStallsShiftAResponseIfEveryReadHasOneRegister) {
  SerialServer server;
  ModbusClient client(server, server, ModbusFraming::kRtu, 1);
  uint16_t value = 0;
  server.stall_bits = 0b101;
  ASSERT_TRUE(client.read_registers(RegisterTable::kHolding, 20, {&value, 1}));
  const bool has_failed = client.read_registers(RegisterTable::kHolding, 30, {&value, 1}).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_failed || value == 30), "has_failed");
}

}  // namespace
}  // namespace stormmesh
