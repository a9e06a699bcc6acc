#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace stormmesh {

struct ProcessJob {
  std::string name;
  std::function<nlohmann::json()> compute_result;
};

struct JobOutcome {
  size_t job_id = 0;
  nlohmann::json result;
  std::string loss;  // Empty, or how the job's process ended without a result.
};

// `reply` has one of the keys "result", "input_error" and "error", or none if the job was lost. Throws the
// two errors as InputError and std::runtime_error.
JobOutcome parse_job_reply(size_t job_id, const std::string& job_name, const nlohmann::json& reply);

// Jobs in forked processes, none of which outlives the pool or its thread. The caller has no other threads.
class ProcessPool {
 public:
  ProcessPool();
  ProcessPool(const ProcessPool&) = delete;
  ProcessPool& operator=(const ProcessPool&) = delete;
  ~ProcessPool();

  size_t get_job_count() const { return processes_.size(); }
  void start_job(const ProcessJob& job, size_t job_id);
  void kill_jobs();
  // Returns nothing after `timeout_ms`, which is -1 for no limit. Rethrows a job's exception.
  std::optional<JobOutcome> wait_for_outcome(int timeout_ms);

 private:
  class Process;

  std::vector<std::unique_ptr<Process>> processes_;
};

// Runs each job in a forked process, for libraries with process-wide state, such as EPA SWMM's model. At most
// `process_count` run at a time, and none outlives the caller. Returns the results in the order of
// `jobs`. The first failure stops the rest and is rethrown as InputError or std::runtime_error.
std::vector<nlohmann::json> run_process_jobs(std::span<const ProcessJob> jobs, size_t process_count,
                                             bool shows_progress);

}  // namespace stormmesh
