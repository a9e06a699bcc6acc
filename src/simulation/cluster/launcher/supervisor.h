#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "simulation/cluster/system/child_process.h"

namespace stormmesh::cluster {

// Keeps a machine's programs in their desired states, and restarts those that end. It must own every
// child of this process. Use it from one thread only: a child dies with the thread that started it.
class Supervisor {
 public:
  using ProgramId = size_t;
  enum class State : uint8_t { kRunning, kPaused, kDown };

  // `environment` holds the NAME=VALUE entries of every child.
  explicit Supervisor(std::vector<std::string> environment) : environment_(std::move(environment)) {}
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor();

  // The program starts in a later poll(), under the name `arguments[0]`.
  ProgramId add_program(std::string path, std::vector<std::string> arguments);
  // Sends SIGSTOP, SIGCONT or SIGKILL at once, as needed.
  void set_state(ProgramId id, State state);
  // Returns false if the program's process is still there after `timeout_us`. Nothing restarts meanwhile.
  bool wait_for_exit(ProgramId id, int64_t timeout_us);

  // Reaps the children that have ended and starts a bounded number. Returns true if more are due.
  bool poll();
  // Whether a program should be running, and has no process or one that has been sent SIGKILL.
  bool has_pending_start() const;

  // How often in a row the program has exited or crashed by itself soon after its start.
  int get_failure_count(ProgramId id) const { return programs_[id].failure_count; }
  // Of the processes that have ended.
  double get_cpu_s(ProgramId id) const { return programs_[id].cpu_s; }

 private:
  struct Program {
    std::string path;
    std::vector<std::string> arguments;
    State state = State::kRunning;
    std::unique_ptr<ChildProcess> process;
    bool is_killed = false;  // `process` has been sent SIGKILL.
    int64_t start_us = 0;    // Of the process or, if there is none, the earliest for the next one.
    int failure_count = 0;
    double cpu_s = 0;
  };

  bool reap_process(Program& program);

  std::vector<std::string> environment_;
  std::vector<Program> programs_;
  std::unordered_map<pid_t, ProgramId> id_by_pid_;
};

}  // namespace stormmesh::cluster
