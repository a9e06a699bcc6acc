// The period of a deployment's history that a command covers.
#pragma once

#include <string>

#include "platform/drivers/system_clock.h"
#include "services/historian/store/time_range.h"

namespace stormmesh {

// As the user typed them. A time without an offset is in UTC.
struct PeriodOptions {
  std::string from;
  std::string to;
  std::string month;  // YYYY-MM, in place of the other two.

  bool is_empty() const { return from.empty() && to.empty() && month.empty(); }
};

// On the I/O clock. An end that is not given stays open. Throws InputError.
TimeRange parse_period(const PeriodOptions& options, const Calendar& calendar);

// Throws InputError unless `options` is empty.
void refuse_period_of_run(const PeriodOptions& options);

}  // namespace stormmesh
