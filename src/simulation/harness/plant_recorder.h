// Writes what the plant knows into a run's directory: its evidence rows, the time series, the tables and its
// part of the summary.
#pragma once

#include <filesystem>
#include <memory>

#include "model/plant/plant.h"
#include "simulation/audit/evidence_file.h"
#include "simulation/harness/run_options.h"
#include "simulation/harness/summary.h"
#include "simulation/harness/time_series.h"

namespace stormmesh {

// Throws InputError if the city cannot run on options.plant.
std::unique_ptr<Plant> make_plant(const City& city, const RunOptions& options,
                                  std::span<const SiteIndex> site_order = {});

// Continues existing files, and replaces the rows that a resumed plant produces again.
class PlantRecorder {
 public:
  PlantRecorder(const std::filesystem::path& run_directory, const City& city);

  bool is_frame_due(int64_t time_ms) const { return time_series_.is_due(time_ms); }
  // Call after the warm-up and after each advance. `mesh` is used only if a frame is due.
  void record(Plant& plant, MeshSnapshot mesh = {});
  // After this, the rows survive the death of the process.
  void flush();
  // After this, the rows survive a power loss.
  void sync();

 private:
  std::filesystem::path run_directory_;
  const City& city_;
  EvidenceWriter<ActuationRow> actuations_;
  EvidenceWriter<HoldingBackRow> holding_back_;
  EvidenceWriter<ReleaseRow> releases_;
  EvidenceWriter<LedgerRow> ledger_;
  EvidenceWriter<DepthRow> depths_;
  EvidenceWriter<RunoffRow> runoff_;
  EvidenceWriter<GaugeErrorRow> gauge_errors_;
  TimeSeriesWriter time_series_;
};

// A summary without the sites' statistics, the log's metrics, the audit and the wall time.
RunSummary summarise_plant(const City& city, const RunOptions& options, const Plant& plant);

}  // namespace stormmesh
