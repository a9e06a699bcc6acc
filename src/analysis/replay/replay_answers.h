// What a replay answers, and what qualifies the answer. docs/replay.md defines each figure.
#pragma once

#include <string>
#include <vector>

#include "analysis/replay/replay_model.h"
#include "analysis/replay/replay_run.h"
#include "operations/page/page.h"

namespace stormmesh {

// `mesh` has an outcome for each seed, and the others one. The first of each has peaks, and that of
// `operated` has the sampled depths.
struct ReplayOutcomes {
  std::vector<ReplayOutcome> passive;
  std::vector<ReplayOutcome> operated;  // With the recorded settings.
  std::vector<ReplayOutcome> mesh;      // With every site in control.
  FrameGrid grid;
  size_t commandable_site_count = 0;  // Under `mesh`.
  size_t controlled_site_count = 0;   // Under `operated`.
};

// The content of replay.json.
PageJson describe_replay(const RecordedPeriod& period, const ReplayModel& model,
                         const ReplayOutcomes& outcomes);

// `ReplaySeries` in web/src/replay/data.ts.
PageJson describe_replay_series(const ReplayModel& model, const ReplayOutcomes& outcomes);

// The closing summary, from the content of replay.json.
std::string format_replay_text(const PageJson& replay);

}  // namespace stormmesh
