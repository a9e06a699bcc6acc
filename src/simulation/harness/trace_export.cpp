#include "simulation/harness/trace_export.h"

#include <fcntl.h>
#include <fmt/compile.h>

#include <algorithm>
#include <string>
#include <vector>

#include "platform/support/csv_field.h"
#include "platform/support/text_file.h"
#include "simulation/audit/evidence_rows.h"
#include "simulation/audit/manifest.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

// format_row(output, row) appends the row's line to the iterator `output`.
template <typename Row, typename FormatRow>
void export_rows(const std::filesystem::path& run_directory, std::string_view header,
                 const FormatRow& format_row, std::string_view file_stem = Row::kFileStem) {
  constexpr size_t kBufferBytes = size_t{128} << 10;
  const std::filesystem::path path = run_directory / kTraceDirectoryName / fmt::format("{}.csv", file_stem);
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  fmt::memory_buffer text;
  const auto flush_text = [&] {
    write_all(file, std::as_bytes(std::span(text.data(), text.size())), path);
    text.clear();
  };
  fmt::format_to(fmt::appender(text), "{}\n", header);
  scan_evidence<Row>(run_directory, [&](const Row& row) {
    format_row(fmt::appender(text), row);
    if (text.size() >= kBufferBytes) {
      flush_text();
    }
  });
  flush_text();
}

// What an outside checker needs to derive P4's exemptions by itself.
void export_true_state(const std::filesystem::path& run_directory, std::span<const std::string> names) {
  export_rows<ReleaseRow>(
      run_directory,
      "time_ms,site,depth_m,peak_depth_m,downstream_freeboard_m,gate_opening,uncontrolled_fraction",
      [&](fmt::appender output, const ReleaseRow& row) {
        fmt::format_to(output, FMT_COMPILE("{},{},{},{},{},{},{}\n"), row.time_ms, names[row.site],
                       row.depth_m, row.depth_m + row.peak_height_cm / 100.0F,
                       row.downstream_freeboard_cm / 100.0F, row.gate_opening_percent / 100.0F,
                       row.uncontrolled_percent / 100.0F);
      },
      "release_states");
  export_rows<DepthRow>(
      run_directory, "time_ms,site,depth_m", [&](fmt::appender output, const DepthRow& row) {
        fmt::format_to(output, FMT_COMPILE("{},{},{}\n"), row.time_ms, names[row.site], row.depth_m);
      });
  export_rows<RunoffRow>(
      run_directory, "time_ms,site,flow_lps", [&](fmt::appender output, const RunoffRow& row) {
        fmt::format_to(output, FMT_COMPILE("{},{},{}\n"), row.time_ms, names[row.site], row.flow_lps);
      });
  std::string limits =
      "site,max_depth_m,full_depth_m,flood_flow_lps,is_overflow,overflow_share_lps,draw_threshold_lps,"
      "is_left_to_model\n";
  for (const AuditedSite& site : read_audit_manifest(std::span(&run_directory, 1)).sites) {
    const bool is_left_to_model =
        !site.actuators.empty() && std::ranges::all_of(site.actuators, &AuditedActuator::is_left_to_model);
    limits += fmt::format("{},{},{},{},{:d},{},{},{:d}\n", escape_csv_field(site.name), site.max_depth_m,
                          site.full_depth_m, site.flood_flow_lps, site.is_overflow, site.overflow_share_lps,
                          site.draw_threshold_lps, is_left_to_model);
  }
  write_text_file(run_directory / kTraceDirectoryName / "limits.csv", limits);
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
      [&](fmt::appender output, const ActuationRow& row) {
        const Link& link = city.model.links[city.sites.at(row.site).actuators.at(row.actuator_index).link];
        if (row.kind == CommandKind::kSet) {
          fmt::format_to(output, FMT_COMPILE("{},{},{},{},{},{},{},{}\n"), row.time_ms, names[row.site],
                         row.key.epoch, row.key.sequence, escape_csv_field(link.name), row.value,
                         row.true_depth_m, row.data_age_ms);
        }
      });
  export_rows<OfferRow>(run_directory, "time_ms,site,offer_lps",
                        [&](fmt::appender output, const OfferRow& row) {
                          fmt::format_to(output, FMT_COMPILE("{},{},{}.{:03}\n"), row.time_ms,
                                         names[row.site], row.offer_mlps / 1000, row.offer_mlps % 1000);
                        });
  export_rows<AllocationRow>(
      run_directory, "time_ms,site,branch,flow_lps", [&](fmt::appender output, const AllocationRow& row) {
        fmt::format_to(output, FMT_COMPILE("{},{},{},{}.{:03}\n"), row.time_ms, names[row.site],
                       names[row.branch], row.flow_mlps / 1000, row.flow_mlps % 1000);
      });
  export_rows<OverflowDrawRow>(run_directory, "time_ms,site,flow_lps",
                               [&](fmt::appender output, const OverflowDrawRow& row) {
                                 fmt::format_to(output, FMT_COMPILE("{},{},{}\n"), row.time_ms,
                                                names[row.site], row.flow_mlps / 1000.0);
                               });
  export_true_state(run_directory, names);
  export_rows<AcknowledgementRow>(run_directory, "time_ms,site,epoch,first_sequence,last_sequence",
                                  [&](fmt::appender output, const AcknowledgementRow& row) {
                                    if (row.site != kNoSite) {
                                      fmt::format_to(output, FMT_COMPILE("{},{},{},{},{}\n"), row.time_ms,
                                                     names[row.site], row.first_key.epoch,
                                                     row.first_key.sequence, row.last_sequence);
                                    }
                                  });
  export_rows<MissingLeasesRow>(
      run_directory, "time_ms,end_ms,site", [&](fmt::appender output, const MissingLeasesRow& row) {
        fmt::format_to(output, FMT_COMPILE("{},{},{}\n"), row.time_ms, row.end_ms, names[row.site]);
      });
  export_rows<ReleaseRow>(run_directory, "time_ms,site,flow_lps,reason",
                          [&](fmt::appender output, const ReleaseRow& row) {
                            fmt::format_to(output, FMT_COMPILE("{},{},{:.3f},{}\n"), row.time_ms,
                                           names[row.site], row.flow_lps, get_reason_name(row.reason));
                          });
}

}  // namespace stormmesh
