#include "analysis/study/segment_executor.h"

namespace stormmesh {
namespace {

// The forked processes share the city and its commissioning with their parent.
class LocalExecutor final : public SegmentExecutor {
 public:
  LocalExecutor(const City& city, std::shared_ptr<const Commissioning> mesh_commissioning,
                const StudyDirectory& directory, size_t process_count)
      : city_(city),
        mesh_commissioning_(std::move(mesh_commissioning)),
        directory_(directory),
        process_count_(process_count) {}

  size_t get_slot_count() const override { return process_count_; }
  void start_segment(const Segment& segment, size_t job_id) override {
    pool_.start_job({segment.format_name(), [&] { return compute_result(segment); }}, job_id);
  }
  std::optional<JobOutcome> wait_for_outcome(int timeout_ms) override {
    return pool_.wait_for_outcome(timeout_ms);
  }
  void abandon_segments() override { pool_.kill_jobs(); }

 private:
  nlohmann::json compute_result(const Segment& segment) const {
    SegmentInputs inputs;
    if (segment.start_ms > 0) {
      inputs.hydrology_state = read_file_bytes(directory_.get_hydrology_path(segment.start_ms));
    }
    if (!segment.source_name.empty()) {
      inputs.water_state = read_file_bytes(directory_.get_water_path(segment.source_name));
    }
    const SegmentOutputs outputs = run_segment(city_, mesh_commissioning_, segment, std::move(inputs),
                                               directory_.prepare_run_directory(segment));
    replace_file_durably(directory_.get_water_path(segment.format_name()), outputs.water_state);
    directory_.release_run_directory(segment, outputs.result.has_passed_audit);
    return outputs.result;
  }

  const City& city_;
  std::shared_ptr<const Commissioning> mesh_commissioning_;
  const StudyDirectory& directory_;
  size_t process_count_;
  ProcessPool pool_;
};

}  // namespace

std::unique_ptr<SegmentExecutor> make_local_executor(const City& city,
                                                     std::shared_ptr<const Commissioning> mesh_commissioning,
                                                     const StudyDirectory& directory, size_t process_count) {
  return std::make_unique<LocalExecutor>(city, std::move(mesh_commissioning), directory, process_count);
}

}  // namespace stormmesh
