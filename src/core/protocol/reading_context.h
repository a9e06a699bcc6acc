// P3: what an overflow record states about its reading, in its `value`. The .cpp file has the format.
#pragma once

#include <cstdint>

#include "core/protocol/meter_config.h"
#include "core/protocol/record.h"

namespace stormmesh {

// A coarse meter's spill lasts while its counts come at least as often as this flow would give them.
inline constexpr int64_t kMinFlowMlPerMs = 2;

// The first five concern the time since the totaliser's previous record. Stored, so never renumbered.
enum class ReadingFlag : uint8_t {
  kCanHideFall,    // The count may have fallen unobserved, and have risen to this reading. With kJump: the
                   // reading is 0 or no count.
  kCanHideWrap,    // The count may have passed through its whole range unobserved.
  kHasWrapped,     // The site has taken a fall for a wrap, and has added the range to this reading.
  kIsStalled,      // The meter was not counting: it showed no count, or stood still during an overflow.
  kFollowsOutage,  // The meter was not read for a while. A street's has it only at a boot.
  kAtOrigin,       // The reading differs from 0 by no more than the rounding of the meter's offset.
  // On a boot's first reading. Adding the old count to the offset after a reset makes it 0 or positive.
  kHasNegativeOffset,
  kHasZeroOffset,
};

using ReadingFlags = uint8_t;
constexpr ReadingFlags get_flag_bit(ReadingFlag flag, bool is_set = true) {
  return is_set ? 1U << static_cast<unsigned>(flag) : 0;
}

// No first reading has both flags. A later one has them if the count has moved onto 0 or a sentinel.
inline constexpr ReadingFlags kPlaceholderFlags =
    get_flag_bit(ReadingFlag::kHasNegativeOffset) | get_flag_bit(ReadingFlag::kHasZeroOffset);

// The defaults encode as 0, which takes no space in an upload.
struct ReadingContext {
  // Times in a log never fall, so a record that waited for its confirmation states its age.
  int64_t age_ms = 0;
  float max_flow_m3s = kUnboundedFlowM3s;  // Rounded up to an integer or a power of 0.75.
  ReadingFlags flags = 0;
  // Of a boot's first reading: how long the meter may take to show water. Encoding rounds it up to minutes,
  // and keeps a longer one than the default only at an age of up to 5 minutes.
  int64_t refresh_ms = kDefaultMeterRefresh.count();
};

// About 22 hours, or 5 with flags.
int64_t get_max_encoded_age_ms(ReadingFlags flags);
float encode_reading_context(const ReadingContext& context);
ReadingContext decode_reading_context(const Record& record);

inline bool has_flag(const Record& record, ReadingFlag flag) {
  return (decode_reading_context(record).flags & get_flag_bit(flag)) != 0;
}

inline bool has_placeholder_flags(const Record& record) {
  return (decode_reading_context(record).flags & kPlaceholderFlags) == kPlaceholderFlags;
}

// When the meter showed the reading of an overflow record.
inline int64_t get_reading_time_ms(const Record& record) {
  return record.time_ms - decode_reading_context(record).age_ms;
}

}  // namespace stormmesh
