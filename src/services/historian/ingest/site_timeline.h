// Orders one site's statuses, and converts its dates to the historian's clock. A site's clock may have any
// offset, which changes only at a boot, and only a status with progress names its epoch.
#pragma once

#include <cstdint>
#include <optional>

namespace stormmesh {

class SiteTimeline {
 public:
  enum class Order : uint8_t { kOlder, kRepeat, kNewer };

  // Compares a status with the newest so far. `date_ms` is on the site's clock.
  Order add_status(int64_t received_ms, int64_t date_ms, std::optional<uint32_t> epoch);

  // When something of `date_ms` would have arrived with the shortest delay. Such times of two sites compare.
  int64_t estimate_arrival_ms(int64_t received_ms, int64_t date_ms) const;
  // For the newest status, which is known to have been made no earlier than `earliest_ms`.
  void bound_newest_status(int64_t earliest_ms);
  // `date_ms`, less the lead of a clock that is ahead. A clock that is behind looks like a delay, and data
  // must not seem newer than it is, so only the lag that bound_newest_status has proved is added.
  int64_t correct_date_ms(int64_t received_ms, int64_t date_ms) const;

 private:
  struct Arrival {
    int64_t date_ms = INT64_MIN;
    int64_t lead_ms = 0;  // The date less the time of arrival: the clock's offset less the delay.
    bool has_epoch = true;
  };

  void update_lead(int64_t received_ms, int64_t lead_ms);
  // Whether the clock of the present epoch cannot have given that date, as far as is known.
  bool is_ahead(const Arrival& arrival) const;

  std::optional<uint32_t> epoch_;
  int64_t lead_ms_ = 0;  // The largest recent one of that epoch.
  int64_t lag_ms_ = 0;   // The clock of that epoch is behind by at least this much.
  int64_t lead_received_ms_ = 0;
  int64_t earlier_end_ms_ = INT64_MIN;   // No status of the previous epoch has a later date.
  int64_t trusted_date_ms_ = INT64_MIN;  // Of the newest status that was not ahead.
  Arrival newest_;
};

}  // namespace stormmesh
