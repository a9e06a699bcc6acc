#include "runtime/trace_export.h"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <system_error>

#include "audit/evidence_file.h"
#include "runtime/run_directory.h"
#include "support/csv_field.h"

namespace stormmesh {
namespace {

template <typename Row, typename FormatRow>
void export_rows(const std::filesystem::path& run_directory, std::string_view header,
                 const FormatRow& format_row) {
  const std::filesystem::path path =
      run_directory / kTraceDirectoryName / fmt::format("{}.csv", Row::kFileStem);
  std::ofstream file(path, std::ios::binary);
  file << header << '\n';
  for (const Row& row : read_evidence<Row>(run_directory)) {
    file << format_row(row);
  }
  if (!file.flush()) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
}

}  // namespace

void export_trace(const std::filesystem::path& run_directory, const City& city) {
  create_directories(run_directory / kTraceDirectoryName);
  std::vector<std::string> names;
  names.reserve(city.sites.size());
  for (const Site& site : city.sites) {
    names.push_back(escape_csv_field(site.name));
  }
  export_rows<ActuationRow>(
      run_directory, "time_ms,site,epoch,sequence,asset,value,true_depth_m,data_age_ms",
      [&](const ActuationRow& row) {
        const Link& link = city.model.links[city.sites.at(row.site).actuators.at(row.actuator_index).link];
        return row.kind != CommandKind::kSet
                   ? ""
                   : fmt::format("{},{},{},{},{},{},{},{}\n", row.time_ms, names[row.site], row.key.epoch,
                                 row.key.sequence, escape_csv_field(link.name), row.value, row.true_depth_m,
                                 row.data_age_ms);
      });
  export_rows<OfferRow>(run_directory, "time_ms,site,offer_lps", [&](const OfferRow& row) {
    return fmt::format("{},{},{}.{:03}\n", row.time_ms, names[row.site], row.offer_mlps / 1000,
                       row.offer_mlps % 1000);
  });
  export_rows<HoldingRow>(run_directory, "time_ms,site,branch,flow_lps", [&](const HoldingRow& row) {
    return fmt::format("{},{},{},{}.{:03}\n", row.time_ms, names[row.site], names[row.branch],
                       row.flow_mlps / 1000, row.flow_mlps % 1000);
  });
  export_rows<MissingLeasesRow>(run_directory, "time_ms,end_ms,site", [&](const MissingLeasesRow& row) {
    return fmt::format("{},{},{}\n", row.time_ms, row.end_ms, names[row.site]);
  });
  export_rows<ReleaseRow>(run_directory, "time_ms,site,flow_lps,reason", [&](const ReleaseRow& row) {
    return fmt::format("{},{},{:.3f},{}\n", row.time_ms, names[row.site], row.flow_lps,
                       get_reason_name(row.reason));
  });
}

}  // namespace stormmesh
