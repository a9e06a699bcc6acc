#include "runtime/trace_export.h"

#include <fmt/os.h>

#include "audit/evidence_file.h"
#include "runtime/run_directory.h"
#include "support/csv_field.h"

namespace stormmesh {
namespace {

template <typename Row, typename PrintRow>
void export_rows(const std::filesystem::path& run_directory, std::string_view header,
                 const PrintRow& print_row) {
  const std::filesystem::path path =
      run_directory / kTraceDirectoryName / fmt::format("{}.csv", Row::kFileStem);
  fmt::ostream file = fmt::output_file(path.string());
  file.print("{}\n", header);
  for (const Row& row : read_evidence<Row>(run_directory)) {
    print_row(file, row);
  }
  file.close();
}

}  // namespace

void export_trace(const std::filesystem::path& run_directory, const City& city) {
  create_directories(run_directory / kTraceDirectoryName);
  std::vector<std::string> names;
  names.reserve(city.sites.size());
  for (const Site& site : city.sites) {
    names.push_back(escape_csv_field(site.name));
  }
  export_rows<ActuationRow>(run_directory, "time_ms,site,epoch,sequence,asset,value,true_depth_m,data_age_ms",
                            [&](fmt::ostream& file, const ActuationRow& row) {
                              if (row.kind == CommandKind::kSet) {
                                const Link& link =
                                    city.model.links[city.sites[row.site].actuators[row.actuator_index].link];
                                file.print("{},{},{},{},{},{},{},{}\n", row.time_ms, names[row.site],
                                           row.key.epoch, row.key.sequence, escape_csv_field(link.name),
                                           row.value, row.true_depth_m, row.data_age_ms);
                              }
                            });
  export_rows<OfferRow>(run_directory, "time_ms,site,offer_lps",
                        [&](fmt::ostream& file, const OfferRow& row) {
                          file.print("{},{},{}.{:03}\n", row.time_ms, names[row.site], row.offer_mlps / 1000,
                                     row.offer_mlps % 1000);
                        });
  export_rows<HoldingRow>(run_directory, "time_ms,site,branch,flow_lps",
                          [&](fmt::ostream& file, const HoldingRow& row) {
                            file.print("{},{},{},{}.{:03}\n", row.time_ms, names[row.site], names[row.branch],
                                       row.flow_mlps / 1000, row.flow_mlps % 1000);
                          });
  export_rows<ReleaseRow>(run_directory, "time_ms,site,flow_lps,reason",
                          [&](fmt::ostream& file, const ReleaseRow& row) {
                            file.print("{},{},{:.3f},{}\n", row.time_ms, names[row.site], row.flow_lps,
                                       get_reason_name(row.reason));
                          });
}

}  // namespace stormmesh
