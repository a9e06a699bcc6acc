// Where segments run: in processes on this machine, or on the workers of a Dask cluster.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "analysis/study/study_directory.h"
#include "platform/support/process_jobs.h"

namespace stormmesh {

class SegmentExecutor {
 public:
  virtual ~SegmentExecutor() = default;

  // How many segments can run at a time. It may change.
  virtual size_t get_slot_count() const = 0;
  // The segment's hydrology state must be in the study's directory, which gets its final water. Its result is
  // a SegmentResult.
  virtual void start_segment(const Segment& segment, size_t job_id) = 0;
  // Of the segments that run or wait to start. It is positive. Each may use its share of the slots.
  virtual void set_unfinished_count(size_t /*segment_count*/) {}
  // As ProcessPool::wait_for_outcome(). An abandoned job may still have an outcome.
  virtual std::optional<JobOutcome> wait_for_outcome(int timeout_ms) = 0;
  virtual void abandon_segments() = 0;
};

// The references outlive the result.
std::unique_ptr<SegmentExecutor> make_local_executor(const City& city,
                                                     std::shared_ptr<const Commissioning> mesh_commissioning,
                                                     const StudyDirectory& directory, size_t process_count);

// `overrides` are those that `city` was loaded with.
std::unique_ptr<SegmentExecutor> make_dask_executor(const City& city, const CityOverrides& overrides,
                                                    const StudyDirectory& directory,
                                                    const std::string& address);

}  // namespace stormmesh
