#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <new>

#include "analysis/study/segment_executor.h"
#include "platform/support/worker_pool.h"

namespace stormmesh {
namespace {

// A counter that forked processes share with their parent.
class SharedCounter {
 public:
  explicit SharedCounter(size_t initial_count) {
    void* memory = mmap(nullptr, sizeof *count_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) {
      throw std::bad_alloc();
    }
    count_ = new (memory) std::atomic<size_t>(initial_count);
  }
  SharedCounter(const SharedCounter&) = delete;
  SharedCounter& operator=(const SharedCounter&) = delete;
  ~SharedCounter() { munmap(count_, sizeof *count_); }

  size_t get_count() const { return *count_; }
  void set_count(size_t count) { *count_ = count; }

 private:
  std::atomic<size_t>* count_;
};

// The forked processes share the city and its commissioning with their parent. The last segments divide the
// slots among them as threads.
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
  void set_unfinished_count(size_t segment_count) override {
    thread_count_.set_count(
        std::clamp<size_t>(process_count_ / segment_count, 1, get_default_thread_count()));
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
    const SegmentOutputs outputs =
        run_segment(city_, mesh_commissioning_, segment, std::move(inputs),
                    directory_.prepare_run_directory(segment), [this] { return thread_count_.get_count(); });
    replace_file_durably(directory_.get_water_path(segment.format_name()), outputs.water_state);
    directory_.release_run_directory(segment, outputs.result.has_passed_audit);
    return outputs.result;
  }

  const City& city_;
  std::shared_ptr<const Commissioning> mesh_commissioning_;
  const StudyDirectory& directory_;
  size_t process_count_;
  SharedCounter thread_count_{1};  // Of each segment.
  ProcessPool pool_;
};

}  // namespace

std::unique_ptr<SegmentExecutor> make_local_executor(const City& city,
                                                     std::shared_ptr<const Commissioning> mesh_commissioning,
                                                     const StudyDirectory& directory, size_t process_count) {
  return std::make_unique<LocalExecutor>(city, std::move(mesh_commissioning), directory, process_count);
}

}  // namespace stormmesh
