#include "platform/support/process_jobs.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>

#include "platform/support/file.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using nlohmann::json;

json compute_reply(const ProcessJob& job) {
  try {
    return {{"result", job.compute_result()}};
  } catch (const InputError& error) {
    return {{"input_error", error.what()}};
  } catch (const std::exception& error) {
    return {{"error", error.what()}};
  }
}

[[noreturn]] void run_child(const ProcessJob& job, int descriptor, pid_t parent_pid) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_pid) {
    _exit(1);
  }
  const std::string reply = compute_reply(job).dump(-1, ' ', false, json::error_handler_t::replace);
  std::FILE* stream = fdopen(descriptor, "w");
  const bool is_sent =
      stream != nullptr && std::fputs(reply.c_str(), stream) >= 0 && std::fclose(stream) == 0;
  _exit(is_sent ? 0 : 1);
}

}  // namespace

class ProcessPool::Process {
 public:
  Process(const ProcessJob& job, size_t job_id) : name_(job.name), job_id_(job_id) {
    std::array<int, 2> ends{};
    check_system_call(pipe(ends.data()), "pipe");
    reply_pipe_ = FileDescriptor(ends[0]);
    const FileDescriptor write_end(ends[1]);
    const pid_t parent_pid = getpid();
    pid_ = static_cast<pid_t>(check_system_call(fork(), "fork"));
    if (pid_ == 0) {
      run_child(job, write_end.get(), parent_pid);
    }
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() {
    if (pid_ > 0) {
      kill(pid_, SIGKILL);
      waitpid(pid_, nullptr, 0);
    }
  }

  int get_descriptor() const { return reply_pipe_.get(); }

  // Returns false at the end of the reply.
  bool read_reply_part() {
    std::array<char, 4096> buffer;
    const ssize_t size = check_system_call(read(reply_pipe_.get(), buffer.data(), buffer.size()), "read");
    reply_.append(buffer.data(), size);
    return size > 0;
  }

  JobOutcome take_outcome() {
    int status = 0;
    waitpid(std::exchange(pid_, 0), &status, 0);
    if (WIFSIGNALED(status)) {
      return {.job_id = job_id_, .loss = fmt::format("{}: killed by signal {}", name_, WTERMSIG(status))};
    }
    return parse_job_reply(job_id_, name_, json::parse(reply_, nullptr, /*allow_exceptions=*/false));
  }

 private:
  std::string name_;
  size_t job_id_;
  pid_t pid_ = 0;
  FileDescriptor reply_pipe_;
  std::string reply_;
};

JobOutcome parse_job_reply(size_t job_id, const std::string& job_name, const json& reply) {
  if (reply.contains("input_error")) {
    throw InputError(reply["input_error"].get<std::string>());
  }
  if (reply.contains("error")) {
    throw std::runtime_error(fmt::format("{}: {}", job_name, reply["error"].get<std::string>()));
  }
  if (!reply.contains("result")) {
    return {.job_id = job_id, .loss = fmt::format("{}: ended without a result", job_name)};
  }
  return {.job_id = job_id, .result = reply["result"]};
}

ProcessPool::ProcessPool() = default;
ProcessPool::~ProcessPool() = default;

void ProcessPool::start_job(const ProcessJob& job, size_t job_id) {
  processes_.push_back(std::make_unique<Process>(job, job_id));
}

void ProcessPool::kill_jobs() { processes_.clear(); }

std::optional<JobOutcome> ProcessPool::wait_for_outcome(int timeout_ms) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(processes_.size());
  for (const std::unique_ptr<Process>& process : processes_) {
    descriptors.push_back({process->get_descriptor(), POLLIN, 0});
  }
  while (true) {
    const int ready_count = poll(descriptors.data(), descriptors.size(), timeout_ms);
    if (ready_count < 0 && errno == EINTR) {
      continue;
    }
    if (check_system_call(ready_count, "poll") == 0) {
      return std::nullopt;
    }
    for (size_t index = 0; index < descriptors.size(); ++index) {
      if (descriptors[index].revents != 0 && !processes_[index]->read_reply_part()) {
        const std::unique_ptr<Process> process = std::move(processes_[index]);
        processes_.erase(processes_.begin() + static_cast<ptrdiff_t>(index));
        return process->take_outcome();
      }
    }
  }
}

std::vector<json> run_process_jobs(std::span<const ProcessJob> jobs, size_t process_count,
                                   bool shows_progress) {
  std::vector<json> results(jobs.size());
  ProcessPool pool;
  size_t started_count = 0;
  for (size_t finished_count = 1; finished_count <= jobs.size(); ++finished_count) {
    for (; started_count < jobs.size() && pool.get_job_count() < process_count; ++started_count) {
      pool.start_job(jobs[started_count], started_count);
    }
    JobOutcome outcome = pool.wait_for_outcome(-1).value();
    if (!outcome.loss.empty()) {
      throw std::runtime_error(outcome.loss);
    }
    results[outcome.job_id] = std::move(outcome.result);
    if (shows_progress) {
      fmt::print(stderr, "[{}/{}] {}\n", finished_count, jobs.size(), jobs[outcome.job_id].name);
    }
  }
  return results;
}

}  // namespace stormmesh
