#include "analysis/study/segment_scheduler.h"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/study/hydrology_pass.h"
#include "model/plant/warnings.h"

namespace stormmesh {
namespace {

constexpr int kPollTimeoutMs = 20;
// A job that loses its worker this often is the cause, and not the victim, of the failures.
constexpr int kMaxLossCount = 4;
// The running jobs count as stalled when nothing has ended for this multiple of the time that the longest of
// them should take, or for the minimum.
constexpr double kStallFactor = 5;
constexpr double kMinStallTimeoutS = 10;
// A policy whose only running segments stall never gets a rate, and takes this multiple of the other's.
constexpr double kOtherPolicyFactor = 4;

void record_loss(const std::string& loss, int& loss_count) {
  if (++loss_count == kMaxLossCount) {
    throw std::runtime_error(fmt::format("{}, in each of {} attempts", loss, kMaxLossCount));
  }
  print_warnings({loss + "; it runs again."});
}

}  // namespace

HydrologyWorker::HydrologyWorker(const City& city, std::span<const int64_t> cut_times_ms,
                                 const StudyDirectory& directory, size_t thread_count)
    : city_(city),
      cut_times_ms_(cut_times_ms.first(cut_times_ms.size() - 1)),
      directory_(directory),
      thread_count_(thread_count) {}

void HydrologyWorker::ensure_progress() {
  if (const std::optional<JobOutcome> outcome = pool_.wait_for_outcome(0);
      outcome && !outcome->loss.empty()) {
    record_loss(outcome->loss, loss_count_);
  }
  while (ready_index_ + 1 < cut_times_ms_.size() &&
         exists(directory_.get_hydrology_path(cut_times_ms_[ready_index_ + 1]))) {
    ++ready_index_;
    loss_count_ = 0;
  }
  if (ready_index_ + 1 < cut_times_ms_.size() && pool_.get_job_count() == 0) {
    const auto compute_result = [this] {
      run_pass();
      return nlohmann::json();
    };
    pool_.start_job({"the hydrology pass", compute_result}, 0);
  }
}

void HydrologyWorker::run_pass() const {
  HydrologyPass pass(city_, thread_count_);
  if (const int64_t cut_ms = cut_times_ms_[ready_index_]; cut_ms > 0) {
    pass.restore_cut(cut_ms, read_file_bytes(directory_.get_hydrology_path(cut_ms)));
  }
  for (const int64_t cut_ms : cut_times_ms_.subspan(ready_index_ + 1)) {
    directory_.write_hydrology(cut_ms, pass.advance_to_cut(cut_ms));
  }
}

SegmentScheduler::SegmentScheduler(SegmentExecutor& executor, HydrologyWorker& hydrology,
                                   const CostEstimator& estimator, const StudyDirectory& directory,
                                   SegmentResults& results)
    : executor_(executor),
      hydrology_(hydrology),
      estimator_(estimator),
      directory_(directory),
      results_(results) {}

void SegmentScheduler::run_segments(const SegmentLister& list_missing_segments,
                                    const std::function<void(double)>& observe_progress) {
  for (std::vector<Segment> missing = list_missing_segments(); !missing.empty();
       missing = list_missing_segments()) {
    // The first segment and the joined ones may each start a serial chain, so they go first.
    std::ranges::stable_sort(missing, std::greater(), [&](const Segment& segment) {
      return std::pair(segment.start_ms == 0 || !segment.source_name.empty(), estimate_cost(segment));
    });
    // Segments that wait for the hydrology pass count too, because other threads would delay that pass.
    executor_.set_unfinished_count(missing.size());
    const double finished_fraction = compute_finished_fraction(missing);
    std::optional<JobOutcome> outcome;
    while (!outcome) {
      hydrology_.ensure_progress();
      restart_stalled_jobs();
      start_segments(missing);
      observe_progress(finished_fraction);
      outcome = executor_.wait_for_outcome(kPollTimeoutMs);
    }
    record_outcome(*outcome);
  }
}

double SegmentScheduler::compute_finished_fraction(std::span<const Segment> missing_segments) const {
  double finished_cost = 0;
  for (const auto& [segment, result] : results_) {
    finished_cost += estimate_cost(segment);
  }
  double total_cost = finished_cost;
  for (const Segment& segment : missing_segments) {
    total_cost += estimate_cost(segment);
  }
  return finished_cost / total_cost;
}

double SegmentScheduler::estimate_cost(const Segment& segment) const {
  return static_cast<double>(kSegmentWarmupMs +
                             estimator_.estimate_cost(segment.policy, segment.start_ms, segment.end_ms));
}

void SegmentScheduler::start_segments(std::span<const Segment> missing_segments) {
  for (const Segment& segment : missing_segments) {
    if (jobs_.size() >= executor_.get_slot_count()) {
      return;
    }
    if (hydrology_.is_ready(segment.start_ms) &&
        std::ranges::none_of(jobs_, [&](const auto& entry) { return entry.second.segment == segment; })) {
      progress_time_ = Clock::now();
      jobs_[next_job_id_] = {segment, progress_time_};
      executor_.start_segment(segment, next_job_id_++);
    }
  }
}

void SegmentScheduler::record_outcome(const JobOutcome& outcome) {
  const auto entry = jobs_.extract(outcome.job_id);
  if (!entry) {
    return;
  }
  const auto& [segment, start_time] = entry.mapped();
  if (!outcome.loss.empty()) {
    record_loss(outcome.loss, loss_counts_[segment]);
    return;
  }
  directory_.write_result(segment, results_[segment] = outcome.result);
  progress_time_ = Clock::now();
  double& max_s_per_cost = max_s_per_cost_[segment.policy];
  max_s_per_cost =
      std::max(max_s_per_cost,
               std::chrono::duration<double>(progress_time_ - start_time).count() / estimate_cost(segment));
}

// A worker that is frozen never reports its loss.
void SegmentScheduler::restart_stalled_jobs() {
  if (std::exchange(ready_count_, hydrology_.get_ready_count()) != hydrology_.get_ready_count()) {
    progress_time_ = Clock::now();
  }
  double timeout_s = kMinStallTimeoutS;
  for (const auto& [job_id, job] : jobs_) {
    if (max_s_per_cost_.empty()) {
      return;
    }
    const auto rate = max_s_per_cost_.find(job.segment.policy);
    const double s_per_cost =
        rate != max_s_per_cost_.end() ? rate->second : kOtherPolicyFactor * max_s_per_cost_.begin()->second;
    timeout_s = std::max(timeout_s, kStallFactor * s_per_cost * estimate_cost(job.segment));
  }
  timeout_s *= timeout_scale_;
  if (std::chrono::duration<double>(Clock::now() - progress_time_).count() < timeout_s) {
    return;
  }
  print_warnings(
      {executor_.get_slot_count() == 0
           ? "the cluster has no worker; the study waits for one."
           : fmt::format("no segment has ended for {:.0f} s; the unfinished ones run again.", timeout_s)});
  executor_.abandon_segments();
  hydrology_.kill_process();
  jobs_.clear();
  progress_time_ = Clock::now();
  timeout_scale_ *= 2;
}

}  // namespace stormmesh
