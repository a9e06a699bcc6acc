// One period of a deployment's history, from one commit of its store. It reads little outside that period.
#pragma once

#include <memory>
#include <vector>

#include "analysis/report/recorded_rain.h"
#include "analysis/report/renamed_meters.h"
#include "analysis/report/spills.h"
#include "operations/deployment/deployment.h"
#include "operations/deployment/period_options.h"
#include "services/historian/historian_reader.h"

namespace stormmesh {

class DeploymentHistory {
 public:
  // Both throw InputError for a store without records, and for a period that is not in the past.
  DeploymentHistory(const Deployment& deployment, const PeriodOptions& options);
  // `period` is on the I/O clock.
  DeploymentHistory(const StoreLocation& location, const Calendar& calendar, TimeRange period);

  // From the first record if no start was given, and up to now at most.
  TimeRange get_period() const { return period_; }
  // The same with those two ends open, so that it includes the records of a clock that was wrong.
  TimeRange get_record_period() const { return record_period_; }
  int64_t get_now_ms() const { return now_ms_; }
  const Catalogue& get_catalogue() const { return catalogue_; }
  const HistorianReader& get_reader() const { return reader_; }

  RecordDates& get_dates() const { return *dates_; }

  std::vector<GaugeRain> read_rain(TimeRange period) const { return rain_reader_->read_rain(period); }
  // Of each river outfall, by name. They are clipped to the period, and their times count from its start.
  // A name of `renamed_meters` has only the time in which it was in use, and no entry without any.
  // So has the old name of an outfall without a meter, which `is_in_model` rejects.
  std::vector<OutfallSpills> read_spills(std::span<const RenamedMeter> renamed_meters = {},
                                         const NodePredicate& is_in_model = {}) const;

 private:
  void classify_weather(std::span<OutfallSpills> outfalls) const;

  HistorianReader reader_;
  Catalogue catalogue_;
  int64_t first_ms_ = 0;
  int64_t now_ms_ = 0;
  bool is_historian_running_ = false;
  TimeRange period_;
  TimeRange record_period_;
  std::unique_ptr<RecordDates> dates_;
  std::unique_ptr<RainReader> rain_reader_;
};

}  // namespace stormmesh
