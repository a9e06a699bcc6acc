#include "site_service/meter_tracker.h"

namespace stormmesh {

MeterTracker::MeterTracker(FieldIo& io, Disk& disk, size_t totaliser_count)
    : io_(io), disk_(disk), meters_(totaliser_count), totals_ml_(totaliser_count) {
  disk_.reserve(get_meter_bytes().size());
  disk_.read(0, get_meter_bytes());
}

const TimedSample* MeterTracker::read_sample() {
  const TimedSample* sample = io_.read_sample();
  if (sample == nullptr) {
    return nullptr;
  }
  for (size_t index = 0; index < meters_.size(); ++index) {
    Meter& meter = meters_[index];
    const int64_t reading_ml = sample->sample.totalisers_ml[index];
    // A smaller fall is noise, or a value that was read while the PLC changed it.
    if (reading_ml < meter.highest_reading_ml / 2) {
      meter = {reading_ml, meter.carried_ml + meter.highest_reading_ml, meter.highest_reading_ml};
      is_saved_ = false;
    } else if (reading_ml > meter.highest_reading_ml) {
      // A PLC that is starting may show 0 before it has restored the count, which is no reset.
      if (meter.highest_reading_ml == 0 && reading_ml >= meter.last_carry_ml) {
        meter.carried_ml -= meter.last_carry_ml;
      }
      meter.highest_reading_ml = reading_ml;
      is_saved_ = false;
    }
    totals_ml_[index] = meter.carried_ml + meter.highest_reading_ml;
  }
  is_saved_ = is_saved_ || (disk_.write(0, get_meter_bytes()) && disk_.sync());
  sample_ = *sample;
  sample_.sample.totalisers_ml = totals_ml_;
  return &sample_;
}

}  // namespace stormmesh
