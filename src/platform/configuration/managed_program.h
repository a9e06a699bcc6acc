// A program's configuration while it runs, and its socket. A new configuration comes from `stormmesh apply`,
// or from the file after SIGHUP. One that is refused leaves both the running one and its file as they were.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <utility>

#include "platform/configuration/management.h"
#include "platform/configuration/process_control.h"
#include "platform/configuration/program_config.h"
#include "platform/configuration/revocation_message.h"
#include "platform/drivers/diagnostics.h"
#include "platform/drivers/entropy.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"

namespace stormmesh {

// A `Config` has the members `program`, `links` and `revocations`, and the functions parse_text, list_entries
// and find_successor_error.
template <typename Config>
class ManagedProgram {
 public:
  // Called once get_config() returns the new configuration.
  using ChangeHandler = std::function<void(const Config& previous)>;

  ManagedProgram(const std::filesystem::path& path, ProcessControl& process, ChangeHandler handle_change)
      : path_(path),
        process_(process),
        handle_change_(std::move(handle_change)),
        config_(load_config<Config>(path)),
        port_(config_.program.id, get_bind_address(config_.program.address),
              make_link_clock(config_.program.calendar.clock_speed)),
        status_{.process_nonce = draw_nonce(),
                .running_digest = compute_digest(config_.list_entries()),
                .software_version = get_software_version()} {
    port_.set_peers(config_.links, config_.revocations);
    log_line("stormmesh {} with version {} of {}, on {}", get_software_version(), config_.program.version,
             path_.string(), format_address(config_.program.address));
    if (config_.program.calendar.clock_speed != 1) {
      log_line("warning: clock_speed is {:g}, which suits a rehearsal and no real site",
               config_.program.calendar.clock_speed);
    }
  }

  const Config& get_config() const { return config_; }
  // Whether a rollout has sent it, as opposed to the file on the disk.
  bool is_config_installed() const { return is_config_installed_; }
  std::filesystem::path get_directory() const { return absolute(path_).parent_path(); }
  LinkPort& get_port() { return port_; }
  // See ProgramStatus.
  void set_last_key(int64_t last_key) { status_.last_key = last_key; }
  void set_copied_boot_ids(const std::array<uint32_t, kMaxHistorianCount>& boot_ids) {
    status_.copied_boot_ids = boot_ids;
  }
  void set_plc_defect(std::string defect) { status_.plc_defect = std::move(defect); }

  // `prepare_restart` is called just before the process replaces itself, which may fail.
  void set_restart_handler(std::function<void()> prepare_restart) {
    prepare_restart_ = std::move(prepare_restart);
  }

  // One turn of the program's links. `devices.exchange_datagrams` does the waiting, for up to `timeout` on
  // the port's clock. The messages of the other channels go to `handle_message`.
  void serve(auto& devices, Duration timeout, Readiness readiness, const LinkPort::Handler& handle_message) {
    process_.feed_watchdog();
    status_.readiness = readiness;
    if (port_.read_time_us() >= next_maintenance_us_) {
      maintain_links();
    }
    devices.exchange_datagrams(std::min(timeout, kMaintenancePeriod), [&](const LinkMessage& message) {
      if (message.peer == kCommissionerId && message.channel == Channel::kManagement) {
        handle_request(message);
      } else if (!answer_revocation_question(message)) {
        handle_message(message);
      }
    });
    if (ProcessControl::take_reload_request()) {
      try_change([this] { activate(parse_successor(read_text_file(path_, kMaxConfigBytes))); });
    }
    if (std::exchange(must_restart_, false)) {
      prepare_restart_();
      process_.restart();
    }
  }

  // For a change that the program makes by itself. It takes effect even if the file cannot be written.
  void impose_config(Config config) {
    activate(std::move(config));
    try_change([this] { write_private_file(path_, format_entries(config_.list_entries())); });
  }

 private:
  static constexpr Duration kMaintenancePeriod{2000};
  static constexpr int64_t kRejectionReportPeriodUs = 600'000'000;
  // Several keepalives in a row must be lost.
  static constexpr int64_t kSilenceTimeoutUs = 120'000'000;

  void maintain_links() {
    const int64_t now_us = port_.read_time_us();
    next_maintenance_us_ = now_us + 1000 * kMaintenancePeriod.count();
    port_.send_keepalives();
    if (port_.get_rejected_count() > reported_rejection_count_ && now_us >= next_rejection_report_us_) {
      next_rejection_report_us_ = now_us + kRejectionReportPeriodUs;
      reported_rejection_count_ = port_.get_rejected_count();
      log_line(
          "warning: {} datagrams rejected so far: duplicates, wrong keys or another link version than {}",
          reported_rejection_count_, kLinkVersion);
    }
    if (const std::vector<LinkPeer> peers = port_.list_silent_peers(kSilenceTimeoutUs); peers.empty()) {
      link_faults_.clear_fault();
    } else {
      link_faults_.report_fault(fmt::format("{} of the peers sent nothing for {} s; the first is id {} at {}",
                                            peers.size(), kSilenceTimeoutUs / 1'000'000, peers.front().id,
                                            format_address(peers.front().address.value_or(SocketAddress{}))));
    }
  }

  // Returns whether `message` is one.
  bool answer_revocation_question(const LinkMessage& message) {
    if (!find_historian_index(message.peer) || message.channel != Channel::kManagement) {
      return false;
    }
    const std::optional<RevocationMessage> question = decode_message<RevocationMessage>(message.payload);
    if (!question || question->is_answer) {
      return false;
    }
    port_.reply(message, encode_message(question->make_answer(config_.revocations)));
    return true;
  }

  void handle_request(const LinkMessage& message) {
    const std::optional<ManagementRequest> request = decode_message<ManagementRequest>(message.payload);
    if (!request) {
      return;
    }
    const bool is_current =
        request->process_nonce == status_.process_nonce && request->running_digest == status_.running_digest;
    if (is_current && request->kind == ManagementRequest::Kind::kInstall) {
      receive_chunk(*request);
    } else if (is_current && request->kind == ManagementRequest::Kind::kRestart) {
      // A file that was damaged by hand since the start would stop the new process.
      try_change([this] {
        parse_successor(read_text_file(path_, kMaxConfigBytes));
        must_restart_ = true;
      });
    }
    ++status_.answer_count;
    status_.running_version = config_.program.version;
    port_.reply(message, encode_message(status_));
    status_.refusal.clear();
  }

  void receive_chunk(const ManagementRequest& request) {
    if (std::exchange(status_.received_digest, request.new_digest) != request.new_digest) {
      received_text_.clear();
    }
    if (request.offset == received_text_.size() && request.total_size <= kMaxConfigBytes) {
      received_text_ += request.chunk;
    }
    if (received_text_.size() >= request.total_size) {
      try_change([this] {
        const std::string text = std::exchange(received_text_, {});
        Config config = parse_successor(text);
        write_private_file(path_, text);
        activate(std::move(config), /*is_installed=*/true);
      });
    }
    status_.received_size = received_text_.size();
  }

  void try_change(const std::function<void()>& change) {
    try {
      change();
    } catch (const std::runtime_error& error) {
      status_.refusal = std::string(error.what()).substr(0, ManagementRequest::kMaxChunkBytes);
      log_line("error: {}; version {} stays in force", error.what(), config_.program.version);
    }
  }

  Config parse_successor(const std::string& text) const {
    Config config = Config::parse_text(text, path_);
    const ProgramConfig& running = config_.program;
    if (config.program.deployment_id != running.deployment_id || config.program.id != running.id ||
        config.program.calendar != running.calendar) {
      throw InputError(fmt::format("{}: program.deployment_id, program.id and program.calendar cannot change",
                                   path_.string()));
    }
    if (const std::string error = config_.find_successor_error(config, get_directory()); !error.empty()) {
      throw InputError(fmt::format("{}: {}", path_.string(), error));
    }
    if (needs_new_socket(config)) {
      const UdpSocket trial(get_bind_address(config.program.address));
    }
    return config;
  }

  bool needs_new_socket(const Config& config) const {
    return get_bind_address(config.program.address) != get_bind_address(config_.program.address);
  }

  void activate(Config config, bool is_installed = false) {
    is_config_installed_ = is_installed;
    must_restart_ = must_restart_ || needs_new_socket(config);
    const Config previous = std::exchange(config_, std::move(config));
    port_.set_peers(config_.links, config_.revocations);
    status_.running_digest = compute_digest(config_.list_entries());
    status_.readiness = Readiness::kStarting;
    log_line("version {} of {} is in force", config_.program.version, path_.string());
    handle_change_(previous);
  }

  std::filesystem::path path_;
  ProcessControl& process_;
  ChangeHandler handle_change_;
  std::function<void()> prepare_restart_ = [] {};
  Config config_;
  LinkPort port_;
  ProgramStatus status_;
  FaultLog link_faults_{"links"};
  std::string received_text_;
  bool must_restart_ = false;
  bool is_config_installed_ = false;
  int64_t next_maintenance_us_ = 0;
  int64_t next_rejection_report_us_ = 0;
  int64_t reported_rejection_count_ = 0;
};

}  // namespace stormmesh
