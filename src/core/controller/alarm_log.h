// The alarms that are raised at a site, with a log record for each change.
#pragma once

#include <cstdint>

#include "core/controller/event_log/event_log.h"
#include "core/protocol/record.h"

namespace stormmesh {

class AlarmLog {
 public:
  // A change that the log cannot take still shows in the statuses, and the next call tries to log it.
  void set_alarm(AlarmCode code, bool should_raise, int64_t time_ms, EventLog& log, float measurement = 0,
                 uint8_t actuator_index = 0) {
    const AlarmBits bit = get_alarm_bit(code);
    bits_ = should_raise ? bits_ | bit : bits_ & ~bit;
    if (((bits_ ^ logged_bits_) & bit) != 0 &&
        log.append(make_alarm_record(time_ms, code, should_raise, measurement, actuator_index))) {
      logged_bits_ ^= bit;
    }
  }

  // Before the log is open. The next set_alarm logs it.
  void raise_unlogged_alarm(AlarmCode code) { bits_ |= get_alarm_bit(code); }

  bool is_raised(AlarmCode code) const { return (bits_ & get_alarm_bit(code)) != 0; }
  AlarmBits get_bits() const { return bits_; }

 private:
  AlarmBits bits_ = 0;
  AlarmBits logged_bits_ = 0;
};

}  // namespace stormmesh
