// Measures what sites that are full add to the flooding when they hand over.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "model/commissioning/storm_run.h"

namespace stormmesh {

struct RainPhase {
  double intensity_mm_per_h = 0;
  double duration_s = 0;
};

struct HandoverStorm {
  double antecedent_mm_per_h = 0;  // In the hour before the onset.
  std::vector<RainPhase> phases;   // From the onset until the end of the run.
  ReleaseTimes release;
};

// From the onset of a storm until its end.
struct StormVolumes {
  std::vector<double> floods_m3;        // By node.
  std::vector<double> link_volumes_m3;  // By link, in the direction in which it is drawn.
};

class HandoverTrial {
 public:
  // Fills `full_sites`. `city` and `runner` must outlive this object.
  HandoverTrial(const City& city, std::span<const StoringSite> full_sites, StormRunner& runner);

  // Runs `storm` without control, as the baseline of the measurements that follow.
  void select_storm(HandoverStorm storm);
  // The differences from the baseline. No entry of `floods_m3` is negative. `storing_sites` are the
  // `full_sites`, at the same or lower depths.
  StormVolumes measure_added_volumes(std::span<const StoringSite> storing_sites) const;

 private:
  StormVolumes measure_volumes(const StormCheckpoint& checkpoint,
                               std::span<const StoringSite> storing_sites) const;

  const City& city_;
  StormRunner& runner_;
  StormCheckpoint empty_checkpoint_;
  StormCheckpoint full_checkpoint_;
  HandoverStorm storm_;
  StormVolumes baseline_;
};

}  // namespace stormmesh
