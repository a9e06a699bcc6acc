#include "core/plc/modbus_client.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <cmath>
#include <deque>
#include <numeric>
#include <vector>

#include "core/plc/plc_io.h"
#include "platform/drivers/heap_arena.h"
#include "platform/drivers/modbus/register_map.h"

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
    if (!is_supported || frame[3] == refused_address) {
      response = {frame[0], static_cast<uint8_t>(frame[1] | kModbusExceptionBit), exception_code};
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
  std::optional<uint16_t> refused_address;
  uint8_t exception_code = 1;  // For the other tables.
  uint32_t stall_bits = 0;     // Bit i is set if the client's i-th wait from now times out.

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

// A site in shadow mode whose totalisers have the given types, with gaps between them.
class SerialSite {
 public:
  explicit SerialSite(const std::vector<RegisterType>& types)
      : map_(make_map(types)),
        io_(ModbusClient(server, server, ModbusFraming::kRtu, 1), map_.get_layout(), server, arena_.reset()) {
  }

  // Returns whether the sample has readings, and expects each to be that of its own register.
  bool read_sample() {
    const Sample& sample = io_.poll_sample(0).sample;
    if (sample.has_readings) {
      EXPECT_EQ(sample.depth_m, map_.level.address);
      for (size_t index = 0; index < sample.totalisers_ml.size(); ++index) {
        const RegisterPoint point = map_.totalisers[index].value_or(RegisterPoint{});
        std::vector<uint16_t> registers(point.get_register_count());
        std::iota(registers.begin(), registers.end(), point.address);
        EXPECT_EQ(sample.totalisers_ml[index], point.address == server.refused_address
                                                   ? kNoReadingMl
                                                   : std::llround(point.decode_value(registers, {}) * 1e6));
      }
    }
    return sample.has_readings;
  }
  PlcError get_error() const { return io_.get_read_fault().value_or(PlcFault{}).error; }

  SerialServer server;

 private:
  static RegisterMap make_map(const std::vector<RegisterType>& types) {
    RegisterMap map{.level = {.address = 1}};
    for (const RegisterType type : types) {
      map.totalisers.emplace_back(
          RegisterPoint{.address = static_cast<uint16_t>(10 + 10 * map.totalisers.size()),
                        .type = type,
                        .scale = type == RegisterType::kUint64 ? 1e-12 : 1});
    }
    return map;
  }

  RegisterMap map_;
  HeapArena arena_{4096};
  PlcIo io_;
};

using enum RegisterType;

void expect_no_shifted_sample(const std::vector<RegisterType>& types, bool ignores_other_tables,
                              std::optional<uint16_t> refused_address = std::nullopt) {
  for (uint32_t stall_bits = 0; stall_bits < 4096 && !testing::Test::HasFailure(); ++stall_bits) {
    SCOPED_TRACE(stall_bits);
    SerialSite site(types);
    site.server.ignores_other_tables = ignores_other_tables;
    site.server.refused_address = refused_address;
    if (refused_address) {
      site.read_sample();
    }
    EXPECT_TRUE(site.read_sample());
    site.server.stall_bits = stall_bits;
    for (int index = 0; index < 16; ++index) {
      site.read_sample();
    }
    site.server.discard_responses();
    EXPECT_TRUE(site.read_sample() || (refused_address && site.read_sample()));
  }
}

TEST(ModbusClientTest, NoSequenceOfRtuStallsShiftsASampleWhoseDelimiterIsPartOfARange) {
  expect_no_shifted_sample({kUint64, kUint64, kUint16}, true);
}

TEST(ModbusClientTest, NoSequenceOfRtuStallsShiftsASampleWhoseDelimiterIsARange) {
  expect_no_shifted_sample({kUint32, kUint16}, true);
  expect_no_shifted_sample({kUint16, kUint16, kUint32}, true);
}

TEST(ModbusClientTest, ARefusedRangeThatIsTheDelimiterIsInvalidAloneAndShiftsNoSample) {
  expect_no_shifted_sample({kUint32, kUint16}, false, 10);
  expect_no_shifted_sample({kUint16, kUint16, kUint32}, false, 30);
}

TEST(ModbusClientTest, KnownBugARefusedDelimiterGivesNoSampleIfUnusedTablesAreIgnored) {
  const auto count_samples = [](bool ignores_other_tables, std::optional<uint16_t> refused_address) {
    SerialSite site({kUint32, kUint16});
    site.server.ignores_other_tables = ignores_other_tables;
    site.server.refused_address = refused_address;
    int sample_count = 0;
    for (int index = 0; index < 100; ++index) {
      sample_count += site.read_sample() ? 1 : 0;
    }
    return sample_count;
  };
  ASSERT_EQ(count_samples(true, std::nullopt), 100);
  ASSERT_GE(count_samples(false, 10), 99);
  const int sample_count = count_samples(true, 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(sample_count, 0), "sample_count");
}

TEST(ModbusClientTest, NoSequenceOfRtuStallsShiftsASampleWhoseDelimiterIsAnUnusedTable) {
  expect_no_shifted_sample({kUint16, kUint16}, false);
  expect_no_shifted_sample({kUint32, kUint16, kUint32}, false);
}

TEST(ModbusClientTest, AnyExceptionAnswersADelimiterFromAnUnusedTable) {
  for (const uint8_t exception_code : {1, 4, 6, 11}) {
    SCOPED_TRACE(int{exception_code});
    SerialSite site({kUint16, kUint16});
    site.server.exception_code = exception_code;
    EXPECT_TRUE(site.read_sample());
    site.server.stall_bits = 1;
    EXPECT_FALSE(site.read_sample());
    site.server.discard_responses();
    EXPECT_TRUE(site.read_sample());
  }
}

TEST(ModbusClientTest, AnOutageOfAnyLengthShiftsNoSample) {
  for (const int sample_count : {3, 4, 5, 8, 200}) {
    SerialSite site({kUint16, kUint16});
    for (int index = 0; index < sample_count; ++index) {
      site.server.stall_bits = 1;
      ASSERT_FALSE(site.read_sample());
      site.server.discard_responses();
    }
    site.server.stall_bits = 0b101;
    for (int index = 0; index < 8; ++index) {
      site.read_sample();
    }
    site.server.discard_responses();
    EXPECT_TRUE(site.read_sample()) << sample_count;
  }
}

// No response of such a server can be told from a late one.
TEST(ModbusClientTest, AServerThatIgnoresTheOnlyPossibleDelimiterGivesNoSample) {
  SerialSite site({kUint16, kUint16});
  site.server.ignores_other_tables = true;
  for (int index = 0; index < 1000; ++index) {
    ASSERT_FALSE(site.read_sample());
  }
  EXPECT_EQ(site.get_error(), PlcError::kUnansweredDelimiter);
}

}  // namespace
}  // namespace stormmesh
