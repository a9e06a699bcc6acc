#include "analysis/export/export.h"
#include "analysis/export/series_table.h"
#include "platform/support/csv_field.h"
#include "services/historian/integrity/log_verification.h"

namespace stormmesh {

std::vector<std::filesystem::path> export_log_verification(const std::filesystem::path& directory,
                                                           Database& store, int64_t start_unix_s,
                                                           TimeRange period) {
  const LogVerification verification = read_log_verification(store, period);
  const auto format_time = [=](int64_t time_ms) { return format_series_time(start_unix_s + time_ms / 1000); };
  SeriesTable ends(directory, "epoch_ends.csv", "site,epoch,sequence,time,state");
  for (const EpochEnd& end : verification.epoch_ends) {
    ends.append_row("{},{},{},{},{}", escape_csv_field(end.site), end.epoch, end.sequence,
                    format_time(end.time_ms), end.state);
  }
  SeriesTable ranges(directory, "unverified_rows.csv", "site,view,row_count,first_time,last_time");
  for (const UnverifiedRange& range : verification.unverified_ranges) {
    ranges.append_row("{},{},{},{},{}", escape_csv_field(range.site), range.view, range.row_count,
                      format_time(range.first_ms), format_time(range.last_ms));
  }
  return {ends.finish(), ranges.finish()};
}

}  // namespace stormmesh
