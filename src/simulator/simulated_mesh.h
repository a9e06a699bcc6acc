// Every controller, the radio between them and the historian behind them, on virtual time.
#pragma once

#include <cstdint>
#include <vector>

#include "audit/evidence_file.h"
#include "runtime/summary.h"
#include "simulator/district.h"
#include "simulator/simulated_historian.h"

namespace stormmesh {

class SimulatedMesh {
 public:
  // The references outlive this object.
  SimulatedMesh(const City& city, const Commissioning& commissioning, const FaultSchedule& schedule,
                const std::filesystem::path& run_directory, SimulatedPlant& plant, WorkerPool& pool);

  // Runs the sample period that starts at the plant's time.
  void run_period();

  MeshSnapshot take_snapshot() const;
  // The mesh sites that are down or without news.
  std::vector<std::string> list_fallback_sites() const;
  // Whether the historian has committed every site's whole log.
  bool is_drained() const;
  // Flushes the evidence and the historian, and fills in the sites' and the log's figures.
  void finish(RunSummary& summary);

 private:
  void deliver_replies();
  void sweep_districts(const Window& window);
  void collect_outputs();
  SiteActivity get_activity(SiteIndex site) const;
  std::vector<SiteIndex> list_undrained_sites(const Historian& historian) const;
  const SiteHost& get_host(SiteIndex site) const { return sites_.get_host(sites_.get_position(site)); }

  const City& city_;
  const Commissioning& commissioning_;
  std::filesystem::path run_directory_;
  SimulatedPlant& plant_;
  WorkerPool& pool_;
  SiteArray sites_;
  int64_t window_ms_;
  uint32_t window_count_ = 0;
  std::vector<int64_t> wake_times_ms_;
  std::vector<District> districts_;
  SimulatedHistorian historian_;
  SiteEvidence<EvidenceWriter> evidence_;
};

}  // namespace stormmesh
