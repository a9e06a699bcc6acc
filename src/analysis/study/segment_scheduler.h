// Keeps an executor busy with the segments that a study needs, longest first, and stores their results.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "analysis/study/record_cuts.h"
#include "analysis/study/segment_executor.h"

namespace stormmesh {

// Runs the hydrology pass in a process beside the segments.
class HydrologyWorker {
 public:
  // The references outlive this object.
  HydrologyWorker(const City& city, std::span<const int64_t> cut_times_ms, const StudyDirectory& directory,
                  size_t thread_count);

  // Starts the pass after its last stored state, unless it is running or complete.
  void ensure_progress();
  void kill_process() { pool_.kill_jobs(); }
  // Whether the segment that starts at this cut has its state.
  bool is_ready(int64_t cut_ms) const { return cut_ms <= cut_times_ms_[ready_index_]; }
  size_t get_ready_count() const { return ready_index_; }

 private:
  void run_pass() const;

  const City& city_;
  std::span<const int64_t> cut_times_ms_;  // Without the end of the record.
  const StudyDirectory& directory_;
  size_t thread_count_;
  size_t ready_index_ = 0;
  int loss_count_ = 0;
  ProcessPool pool_;
};

class SegmentScheduler {
 public:
  using SegmentLister = std::function<std::vector<Segment>()>;

  // The references outlive this object.
  SegmentScheduler(SegmentExecutor& executor, HydrologyWorker& hydrology, const CostEstimator& estimator,
                   const StudyDirectory& directory, SegmentResults& results);

  // Adds to `results` until `list_missing_segments` returns none. Throws std::runtime_error if a segment
  // fails, or if it loses its worker time and again. `observe_progress` gets the finished fraction of the
  // work.
  void run_segments(const SegmentLister& list_missing_segments,
                    const std::function<void(double)>& observe_progress);

 private:
  using Clock = std::chrono::steady_clock;

  struct Job {
    Segment segment;
    Clock::time_point start_time;
  };

  double estimate_cost(const Segment& segment) const;
  double compute_finished_fraction(std::span<const Segment> missing_segments) const;
  void start_segments(std::span<const Segment> missing_segments);
  void record_outcome(const JobOutcome& outcome);
  void restart_stalled_jobs();

  SegmentExecutor& executor_;
  HydrologyWorker& hydrology_;
  const CostEstimator& estimator_;
  const StudyDirectory& directory_;
  SegmentResults& results_;
  std::map<size_t, Job> jobs_;  // Those that are running, by id.
  size_t next_job_id_ = 1;
  std::map<Segment, int> loss_counts_;
  std::map<Policy, double> max_s_per_cost_;
  Clock::time_point progress_time_ = Clock::now();
  size_t ready_count_ = 0;
  double timeout_scale_ = 1;
};

}  // namespace stormmesh
