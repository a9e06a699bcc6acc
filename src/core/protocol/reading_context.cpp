#include "core/protocol/reading_context.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>

namespace stormmesh {
namespace {

// The fields, from the lowest bit: the age in periods, the flow's code, and the flags. Without flags
// the value is that integer, which a float holds exactly. With flags the age is shorter, the highest bit is
// the float's sign, and the rest is added to a bit pattern that keeps the float finite and above all such
// integers. A slow meter's first reading has the patterns above those, and in place of the age a shorter one
// and its refresh time in minutes.
constexpr unsigned kFlowBitCount = 10;
constexpr float kIntegerLimit = 1 << 24;
constexpr uint32_t kFirstFlaggedPattern = 0x50000000;
constexpr uint32_t kSignFlag = 1U << 29;

constexpr uint32_t kFirstSlowPattern = kFirstFlaggedPattern + kSignFlag;
constexpr uint32_t kSlowSignFlag = 1U << 27;
constexpr uint32_t kSlowAgeCount = 64;
constexpr uint32_t kRefreshCount = 16;
constexpr int64_t kMinuteMs = 60'000;

// A flow's code is its whole m3/s, or 0 for no bound. Each code above this one multiplies 1 m3/s by
// kSmallFlowRatio.
constexpr auto kLastWholeFlowCode = static_cast<uint32_t>(kUnboundedFlowM3s);
constexpr uint32_t kLastFlowCode = (1U << kFlowBitCount) - 1;
constexpr float kSmallFlowRatio = 0.75F;

float decode_flow_m3s(uint32_t code) {
  if (code <= kLastWholeFlowCode) {
    return code > 0 ? static_cast<float>(code) : kUnboundedFlowM3s;
  }
  float flow_m3s = 1;
  for (; code > kLastWholeFlowCode; --code) {
    flow_m3s *= kSmallFlowRatio;
  }
  return flow_m3s;
}

uint32_t encode_flow(float flow_m3s) {
  uint32_t code = kLastWholeFlowCode;
  while (code < kLastFlowCode && decode_flow_m3s(code + 1) >= flow_m3s) {
    ++code;
  }
  return code > kLastWholeFlowCode
             ? code
             : static_cast<uint32_t>(flow_m3s < kUnboundedFlowM3s ? std::ceil(flow_m3s) : 0);
}

float encode_pattern(uint32_t first_pattern, uint32_t sign_flag, uint32_t bits) {
  const auto value = std::bit_cast<float>(first_pattern + bits % sign_flag);
  return bits >= sign_flag ? -value : value;
}

// Empty if encode_pattern gives no such `value`.
std::optional<uint32_t> decode_pattern(uint32_t first_pattern, uint32_t sign_flag, float value) {
  const uint32_t bits = std::bit_cast<uint32_t>(std::fabs(value)) - first_pattern;
  return bits < sign_flag ? std::optional(bits | (value < 0 ? sign_flag : 0)) : std::nullopt;
}

// `upper_bits` are those of the flow and the flags.
ReadingContext make_context(uint32_t age, uint32_t upper_bits) {
  return {int64_t{age} * kSamplePeriod.count(), decode_flow_m3s(upper_bits & kLastFlowCode),
          static_cast<ReadingFlags>(upper_bits >> kFlowBitCount)};
}

constexpr unsigned count_age_bits(bool has_flags) { return has_flags ? 12 : 14; }

}  // namespace

int64_t get_max_encoded_age_ms(ReadingFlags flags) {
  return ((int64_t{1} << count_age_bits(flags != 0)) - 1) * kSamplePeriod.count();
}

float encode_reading_context(const ReadingContext& context) {
  const auto age = static_cast<uint32_t>(
      std::clamp<int64_t>(context.age_ms, 0, get_max_encoded_age_ms(context.flags)) / kSamplePeriod.count());
  const uint32_t upper_bits = uint32_t{context.flags} << kFlowBitCount | encode_flow(context.max_flow_m3s);
  if (context.refresh_ms > kDefaultMeterRefresh.count() && age < kSlowAgeCount) {
    const auto refresh_min = static_cast<uint32_t>(
        std::min<int64_t>((context.refresh_ms + kMinuteMs - 1) / kMinuteMs, kRefreshCount));
    return encode_pattern(kFirstSlowPattern, kSlowSignFlag,
                          (upper_bits * kRefreshCount + refresh_min - 1) * kSlowAgeCount + age);
  }
  const uint32_t bits = upper_bits << count_age_bits(context.flags != 0) | age;
  return context.flags == 0 ? static_cast<float>(bits)
                            : encode_pattern(kFirstFlaggedPattern, kSignFlag, bits);
}

ReadingContext decode_reading_context(const Record& record) {
  if (const std::optional<uint32_t> bits = decode_pattern(kFirstSlowPattern, kSlowSignFlag, record.value)) {
    ReadingContext context = make_context(*bits % kSlowAgeCount, *bits / kSlowAgeCount / kRefreshCount);
    context.refresh_ms = (*bits / kSlowAgeCount % kRefreshCount + 1) * kMinuteMs;
    return context;
  }
  const std::optional<uint32_t> flagged_bits = decode_pattern(kFirstFlaggedPattern, kSignFlag, record.value);
  const uint32_t bits = flagged_bits.value_or(
      record.value >= 0 && record.value < kIntegerLimit ? static_cast<uint32_t>(record.value) : 0);
  const unsigned age_bit_count = count_age_bits(flagged_bits.has_value());
  return make_context(bits % (1U << age_bit_count), bits >> age_bit_count);
}

}  // namespace stormmesh
