#include "operations/deployment/period_options.h"

#include <fmt/format.h>

#include <chrono>
#include <cmath>

#include "model/city/iso_time.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

int64_t parse_unix_s(std::string_view option, std::string_view text) {
  const std::optional<IsoTime> time = parse_iso_time(text);
  if (!time) {
    throw InputError(
        fmt::format("{} is '{}'; expected a date or a time such as 2027-01-31, 2027-01-31T06:00 or "
                    "2027-01-31T07:00+01:00",
                    option, text));
  }
  return std::llround(time->local_unix_s - time->offset_s.value_or(0));
}

std::pair<int64_t, int64_t> parse_month_unix_s(const std::string& text) {
  const std::optional<IsoTime> time = text.size() == 7 ? parse_iso_time(text + "-01") : std::nullopt;
  if (!time) {
    throw InputError(fmt::format("--month is '{}'; expected a year and a month such as 2027-01", text));
  }
  using namespace std::chrono;
  const sys_seconds start(seconds(std::llround(time->local_unix_s)));
  const sys_seconds end = sys_days(year_month_day(floor<days>(start)) + months(1));
  return {start.time_since_epoch().count(), end.time_since_epoch().count()};
}

}  // namespace

TimeRange parse_period(const PeriodOptions& options, const Calendar& calendar) {
  const auto convert_to_ms = [&](int64_t unix_s) { return (unix_s - calendar.start_unix_s) * 1000; };
  if (!options.month.empty()) {
    if (!options.from.empty() || !options.to.empty()) {
      throw InputError("--month cannot be combined with --from or --to");
    }
    const auto [from_unix_s, to_unix_s] = parse_month_unix_s(options.month);
    return {convert_to_ms(from_unix_s), convert_to_ms(to_unix_s)};
  }
  const TimeRange period{
      options.from.empty() ? INT64_MIN : convert_to_ms(parse_unix_s("--from", options.from)),
      options.to.empty() ? INT64_MAX : convert_to_ms(parse_unix_s("--to", options.to))};
  if (period.to_ms <= period.from_ms) {
    throw InputError(
        fmt::format("--to is '{}'; expected a later time than --from '{}', since the period ends before it",
                    options.to, options.from));
  }
  return period;
}

void refuse_period_of_run(const PeriodOptions& options) {
  if (!options.is_empty()) {
    throw InputError("--from, --to and --month apply to a deployment, and DIR is not one");
  }
}

}  // namespace stormmesh
