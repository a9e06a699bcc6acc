// P1: the PLC retains which version of its site's configuration has been in force, so that a controller whose
// disk comes back with an earlier one does not drive. The mark shares the register of the test stamp: it is
// XORed into bits 1 to 20, and the other 12 bits still show whether the PLC has passed its test.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace stormmesh {

// Every test stamp is odd. Until --test-plc has passed, the register holds the marked stamp without bit 0.
inline constexpr uint32_t kTestPassedBit = 1;
constexpr bool is_unfinished_test(uint32_t value) { return value != 0 && (value & kTestPassedBit) == 0; }

struct ConfigMark {
  static constexpr int kVersionBitCount = 12;
  static constexpr uint32_t kMaxVersion = (1U << kVersionBitCount) - 1;

  uint16_t version = 0;    // Of ProgramConfig. It saturates.
  uint8_t deployment = 0;  // The low byte of the id, since another deployment's versions start again.

  bool operator==(const ConfigMark&) const = default;

  static constexpr ConfigMark make(uint32_t deployment_id, uint32_t version) {
    return {static_cast<uint16_t>(std::min(version, kMaxVersion)), static_cast<uint8_t>(deployment_id)};
  }
  // Empty unless `value` is `test_stamp` with a mark.
  static constexpr std::optional<ConfigMark> decode_register(uint32_t value, uint32_t test_stamp) {
    const uint32_t bits = (value ^ test_stamp) >> 1;
    const ConfigMark mark = make(bits >> kVersionBitCount, bits & kMaxVersion);
    return mark.encode_register(test_stamp) == value ? std::optional(mark) : std::nullopt;
  }
  // No file precedes version 1, which therefore needs no mark.
  constexpr uint32_t encode_register(uint32_t test_stamp) const {
    return version <= 1 ? test_stamp : test_stamp ^ (uint32_t{deployment} << kVersionBitCount | version) << 1;
  }

  constexpr bool supersedes(ConfigMark other) const {
    return deployment == other.deployment && version > other.version;
  }
};

}  // namespace stormmesh
