#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>

#include "cluster/system/file.h"

namespace stormmesh::cluster {

// A child that cannot outlive this object or, even after SIGKILL, the thread that created it.
class ChildProcess {
 public:
  // `arguments[0]` is the program's path, and `environment` holds NAME=VALUE entries. The child blocks
  // SIGINT, so that Ctrl-C in the terminal leaves the order of stopping to its parent.
  ChildProcess(std::span<const std::string> arguments, std::span<const std::string> environment);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  // Does not block. Once the child has ended: its exit status, or 128 plus the number of the fatal signal.
  std::optional<int> poll_exit_status();

 private:
  pid_t pid_ = 0;
  std::optional<int> exit_status_;
};

// The pid of some child of this process that has ended and has not been polled, without reaping it.
std::optional<pid_t> find_exited_child();

// Blocks SIGINT, SIGTERM and SIGHUP in this thread and in threads that it starts, and reports them instead.
class StopSignals {
 public:
  StopSignals();

  bool poll_stop_request() const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace stormmesh::cluster
