#include "operations/scada/node_state_reader.h"

#include "platform/drivers/monotonic_time.h"

namespace stormmesh::scada {

int64_t read_unix_ms() { return read_clock_us(CLOCK_REALTIME) / 1000; }

NodeStateReader::NodeStateReader(std::unique_ptr<WatchSource> source) { replace_source(std::move(source)); }

NodeStateReader::NodeStateReader(const std::filesystem::path& deployment_directory) {
  monitor_.emplace(deployment_directory,
                   [this](std::unique_ptr<WatchSource> source) { replace_source(std::move(source)); });
}

void NodeStateReader::replace_source(std::unique_ptr<WatchSource> source) {
  reader_.emplace(*source);
  source_ = std::move(source);
  state_ = {.statuses = {source_->get_city().sites.size(), {.catch_up_stage = CatchUpStage::kUnknown}}};
}

NodeState NodeStateReader::read_state() {
  const bool is_overdue = pending_state_.valid();
  if (!is_overdue) {
    if (monitor_) {
      monitor_->check_directory();
    }
    pending_state_ = std::async(std::launch::async, &LiveStateReader::read_state, &reader_.value());
  }
  const std::chrono::duration<double> timeout(is_overdue ? 0 : kStallTimeoutS);
  LiveState state = pending_state_.wait_for(timeout) == std::future_status::ready
                        ? pending_state_.get()
                        : LiveState{.problem = fmt::format("a read of the store has not ended within {} s",
                                                           kStallTimeoutS)};
  if (state.problem.empty()) {
    historian_faults_.clear_fault();
  } else {
    historian_faults_.report_fault(state.problem);
  }
  times_.synchronise_clocks(state, read_unix_ms());
  if (state.phase == RunPhase::kWaiting) {
    state_.phase = state.phase;
  } else {
    state_ = std::move(state);
  }
  return make_node_state(state_, source_->get_city(), times_);
}

}  // namespace stormmesh::scada
