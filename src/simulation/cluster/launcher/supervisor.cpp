#include "simulation/cluster/launcher/supervisor.h"

#include <algorithm>
#include <chrono>
#include <csignal>
#include <thread>

#include "simulation/cluster/run_clock.h"

namespace stormmesh::cluster {
namespace {

// Starting a process takes about 0.3 ms, so this keeps scheduled faults within about 10 ms of their time.
constexpr int kMaxStartsPerPoll = 32;
// The delay before a restart doubles with each failure, up to 6.4 s.
constexpr int64_t kFirstRestartDelayUs = 50'000;
constexpr int kMaxDoublingCount = 7;
// A process that fails after running this long has not failed for the same reason as the last one.
constexpr int64_t kStableRunUs = 30'000'000;

}  // namespace

// Signalling all before waiting for any lets them exit in parallel.
Supervisor::~Supervisor() {
  for (ProgramId id = 0; id < programs_.size(); ++id) {
    set_state(id, State::kDown);
  }
}

Supervisor::ProgramId Supervisor::add_program(std::string path, std::vector<std::string> arguments) {
  programs_.push_back({.path = std::move(path), .arguments = std::move(arguments)});
  return programs_.size() - 1;
}

void Supervisor::set_state(ProgramId id, State state) {
  Program& program = programs_[id];
  if (program.process && program.state != state) {
    program.process->send_signal(state == State::kRunning  ? SIGCONT
                                 : state == State::kPaused ? SIGSTOP
                                                           : SIGKILL);
    program.is_killed |= state == State::kDown;
  }
  program.state = state;
}

bool Supervisor::wait_for_exit(ProgramId id, int64_t timeout_us) {
  Program& program = programs_[id];
  for (const int64_t start_us = read_monotonic_us(); program.process && !reap_process(program);) {
    if (read_monotonic_us() - start_us >= timeout_us) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  return true;
}

bool Supervisor::poll() {
  while (const std::optional<pid_t> pid = find_exited_child()) {
    const auto entry = id_by_pid_.find(*pid);
    if (entry == id_by_pid_.end() || !reap_process(programs_[entry->second])) {
      break;
    }
  }
  const int64_t now_us = read_monotonic_us();
  int start_count = 0;
  for (ProgramId id = 0; id < programs_.size() && start_count < kMaxStartsPerPoll; ++id) {
    Program& program = programs_[id];
    if (!program.process && program.state == State::kRunning && program.start_us <= now_us) {
      program.process = std::make_unique<ChildProcess>(program.path, program.arguments, environment_);
      program.start_us = now_us;
      id_by_pid_[program.process->get_pid()] = id;
      ++start_count;
    }
  }
  return start_count == kMaxStartsPerPoll;
}

bool Supervisor::has_pending_start() const {
  return std::ranges::any_of(programs_, [](const Program& program) {
    return program.state == State::kRunning && (!program.process || program.is_killed);
  });
}

bool Supervisor::reap_process(Program& program) {
  const std::optional<ProcessExit> exit = program.process->poll_exit();
  if (!exit) {
    return false;
  }
  id_by_pid_.erase(program.process->get_pid());
  program.process.reset();
  program.is_killed = false;
  program.cpu_s += exit->cpu_s;
  const int64_t now_us = read_monotonic_us();
  if (exit->signal_number == SIGKILL || exit->signal_number == SIGTERM) {
    program.failure_count = 0;
    program.start_us = now_us;
  } else {
    program.failure_count = now_us - program.start_us < kStableRunUs ? program.failure_count + 1 : 1;
    program.start_us =
        now_us + (kFirstRestartDelayUs << std::min(program.failure_count - 1, kMaxDoublingCount));
  }
  return true;
}

}  // namespace stormmesh::cluster
