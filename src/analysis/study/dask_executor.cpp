// Dask's client is a Python library, so a child process holds it. python/stormmesh/_study_client.py is that
// process, and describes the lines of JSON that the two exchange.
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <map>

#include "analysis/study/segment_executor.h"
#include "analysis/study/source_checksum.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using nlohmann::json;

[[noreturn]] void execute_client(int descriptor, const std::string& address) {
  const char* interpreter = std::getenv("STORMMESH_PYTHON");
  interpreter = interpreter != nullptr ? interpreter : "/usr/bin/python3";
  check_system_call(dup2(descriptor, STDIN_FILENO), "dup2");
  check_system_call(dup2(descriptor, STDOUT_FILENO), "dup2");
  execlp(interpreter, interpreter, "-m", "stormmesh._study_client", address.c_str(), nullptr);
  throw InputError(fmt::format("--scheduler: cannot run {}: {}", interpreter, std::strerror(errno)));
}

class DaskExecutor final : public SegmentExecutor {
 public:
  DaskExecutor(const City& city, const CityOverrides& overrides, const StudyDirectory& directory,
               const std::string& address)
      : directory_(directory) {
    std::array<int, 2> ends{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
    socket_ = FileDescriptor(ends[0]);
    const FileDescriptor client_end(ends[1]);
    client_.start_job({"the Dask client", [&]() -> json { execute_client(client_end.get(), address); }}, 0);
    json inputs = describe_study_inputs(city);
    inputs["source_checksum"] =
        get_source_checksum();  // Here, a worker of an earlier release compares it too.
    send_request({{"scenario", absolute(city.scenario.path).string()},
                  {"seed", overrides.seed ? json(*overrides.seed) : json()},
                  {"duration_h", overrides.duration_h ? json(*overrides.duration_h) : json()},
                  {"treatment", overrides.treatment},
                  {"inputs", inputs}});
  }

  size_t get_slot_count() const override { return slot_count_; }

  void start_segment(const Segment& segment, size_t job_id) override {
    job_names_[job_id] = segment.format_name();
    send_request(
        {{"job_id", job_id},
         {"segment", segment},
         {"hydrology_path",
          segment.start_ms > 0 ? json(directory_.get_hydrology_path(segment.start_ms)) : json()},
         {"source_water_path",
          segment.source_name.empty() ? json() : json(directory_.get_water_path(segment.source_name))},
         {"final_water_path", directory_.get_water_path(segment.format_name())}});
  }

  std::optional<JobOutcome> wait_for_outcome(int timeout_ms) override {
    const std::optional<json> reply = receive_reply(timeout_ms);
    if (!reply) {
      return std::nullopt;
    }
    if (reply->contains("slot_count")) {
      slot_count_ = (*reply)["slot_count"];
      return std::nullopt;
    }
    const size_t job_id = reply->value("job_id", size_t{0});
    return parse_job_reply(job_id, job_names_[job_id], *reply);
  }

  void abandon_segments() override { send_request({{"cancel", true}}); }

 private:
  // A client that has ended is reported by receive_reply(), after its last words.
  void send_request(const json& request) const {
    const std::string line = request.dump() + "\n";
    send(socket_.get(), line.data(), line.size(), MSG_NOSIGNAL);
  }

  std::optional<json> receive_reply(int timeout_ms) {
    while (received_.find('\n') == std::string::npos) {
      pollfd descriptor{socket_.get(), POLLIN, 0};
      if (poll(&descriptor, 1, timeout_ms) <= 0) {
        return std::nullopt;
      }
      std::array<char, 65'536> buffer;
      const ssize_t size = read(socket_.get(), buffer.data(), buffer.size());
      if (size <= 0) {
        client_.wait_for_outcome(-1);
        throw std::runtime_error(
            "--scheduler: the Dask client has ended. It needs the Python modules stormmesh and distributed; "
            "the "
            "same command resumes the study");
      }
      received_.append(buffer.data(), size);
    }
    const std::string line = received_.substr(0, received_.find('\n') + 1);
    received_.erase(0, line.size());
    return json::parse(line);
  }

  const StudyDirectory& directory_;
  FileDescriptor socket_;
  ProcessPool client_;
  std::string received_;
  std::map<size_t, std::string> job_names_;
  size_t slot_count_ = 0;
};

}  // namespace

std::unique_ptr<SegmentExecutor> make_dask_executor(const City& city, const CityOverrides& overrides,
                                                    const StudyDirectory& directory,
                                                    const std::string& address) {
  return std::make_unique<DaskExecutor>(city, overrides, directory, address);
}

}  // namespace stormmesh
