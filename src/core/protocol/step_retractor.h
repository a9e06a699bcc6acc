// P3: takes back the volume of a meter's step when a later one shows that it may have been a wrong
// value. Until then it had the readings of a spill, so MeterLedger has booked it.
#pragma once

#include <cstdint>
#include <optional>

#include "core/protocol/meter_ledger.h"
#include "core/protocol/spike_matcher.h"

namespace stormmesh {

class StepRetractor {
 public:
  // Call after `ledger`, which was `before`, has booked `stored_ml` for `record`. Returns the key of an
  // earlier record whose volume is unknown from now on, and has taken that volume off `ledger`.
  std::optional<RecordKey> add_record(const Record& record, int64_t stored_ml, const MeterLedger& before,
                                      MeterLedger& ledger);
  // Whether a record has put in doubt a step from before the construction. Only a replay can judge that.
  bool needs_replay() const { return needs_replay_; }

 private:
  struct Step {
    RecordKey key;
    int64_t time_ms = 0;
    int64_t old_reading_ml = 0;
    int64_t booked_ml = 0;
    bool is_isolated = false;  // It starts a spill or a boot.
    bool ends_on_placeholder = false;
    bool has_wrapped = false;
  };

  bool is_trickle(const Record& record, int64_t booked_ml) const;
  // Returns the last step if `record` puts it in doubt.
  std::optional<Step> update_last_step(const Record& record, int64_t stored_ml, const MeterLedger& before,
                                       const MeterLedger& ledger);

  SpikeMatcher spikes_;
  std::optional<Step> last_step_;      // The last change of the reading.
  std::optional<bool> is_spill_open_;  // At the last reading.
  bool has_first_reading_ = false;     // Of the totaliser, so no step is unseen.
  bool needs_replay_ = false;
};

}  // namespace stormmesh
