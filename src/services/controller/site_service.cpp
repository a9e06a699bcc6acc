#include "services/controller/site_service.h"

#include <fcntl.h>

#include <memory>
#include <random>

#include "core/controller/uplink/replica_store.h"
#include "core/node/boot_sequencer.h"
#include "core/node/site_loop.h"
#include "platform/configuration/managed_program.h"
#include "platform/drivers/heap_arena.h"
#include "platform/drivers/ring_key_store.h"
#include "platform/support/extended_message.h"
#include "services/controller/link_radio.h"
#include "services/controller/site_observer.h"
#include "services/controller/system_devices.h"

namespace stormmesh {
namespace {

// In real time. A rehearsal's faster clock does not make a historian start sooner.
constexpr Duration kHistorianStartTime{3000};
// The historian reads the replicas, and reserves epoch 1 on them, before it answers a site without a count.
constexpr Duration kEpochWarningDelay{60'000};

std::vector<MeterConfig> list_meters(const ControllerConfig& config) {
  const RegisterMap map = config.make_register_map();
  if (config.site.has_exact_meters) {
    return map.list_meters(config.river_totalisers);
  }
  std::vector<MeterConfig> meters = map.list_meters(config.river_totalisers, kMaxTotalisers);
  for (MeterConfig& meter : meters) {
    meter.id = map.compute_meter_id(config.modbus.get_connection().format_name(), meter.totaliser_index);
  }
  return meters;
}

// All that a reboot replaces.
struct Boot {
  Boot(ControllerConfig boot_config, ControllerDevices& machine, LinkPort& port)
      : config(std::move(boot_config)),
        meters(list_meters(config)),
        site(config.make_site_config()),
        devices(machine.open_boot_devices(config, site)),
        backhaul(port, devices->get_clock_ratio()),
        filter(site) {
    site.meters = meters;
  }

  // For ManagedProgram::serve.
  void exchange_datagrams(Duration timeout, const LinkPort::Handler& handle_message) {
    devices->wait_for_input(node ? &node->get_controller() : nullptr, timeout, handle_message);
  }

  ControllerConfig config;
  std::vector<MeterConfig> meters;
  SiteConfig site;
  std::unique_ptr<BootDevices> devices;
  LinkBackhaul backhaul;
  SampleFilter filter;
  HeapArena storage{ControllerStorage::kSize + meters.size() * sizeof(MeterLogger)};
  bool may_drive = true;
  bool is_ending = false;  // The next boot starts once the PLC has the actuators.
  // These three exist once the boot has an epoch.
  std::optional<SiteObserver> observer;
  std::optional<Board> board;
  std::optional<SiteLoop<Board>> node;
};

class SiteService {
 public:
  SiteService(const SiteServiceOptions& options, ProcessControl& process)
      : program_(options.config_path, process, std::bind_front(&SiteService::handle_change, this)),
        devices_(options.devices.path.empty()
                     ? open_system_devices(program_.get_directory() / program_.get_config().state_directory,
                                           program_.get_config(), program_.get_port())
                     : options.devices.load_devices<ControllerDevices>("stormmesh_open_controller_devices",
                                                                       program_.get_port())),
        sequencer_(devices_->get_boot_count_disk(), std::random_device()(),
                   duration_cast<Duration>(kHistorianStartTime *
                                           program_.get_config().program.calendar.clock_speed)),
        keys_(program_.get_config().keys),
        trace_file_(options.lease_trace_path.empty()
                        ? FileDescriptor()
                        : open_file(options.lease_trace_path, O_WRONLY | O_CREAT | O_APPEND)) {
    program_.set_restart_handler([this] { shut_down_node(); });
    if (options.last_epoch) {
      sequencer_.set_last_epoch(*options.last_epoch);
    }
  }

  void run() {
    while (!ProcessControl::is_stop_requested()) {
      if (needs_reboot_) {
        shut_down_node();
        needs_reboot_ = false;
        replace_boot();
        cycle_count_at_change_ = 0;
        connect_historians();
      }
      if (boot_->devices->read_clock_step_ms() != 0) {
        log_line("the wall clock has been set; booting again to date records by it");
        needs_reboot_ = true;
        continue;
      }
      run_node();
      const Duration uptime = read_uptime();
      if (std::optional<EpochRequest> request = sequencer_.take_request(uptime)) {
        request->config_version = program_.get_config().program.version;
        request->is_config_installed = program_.is_config_installed();
        for (const size_t index : list_historian_indices(program_.get_config().links)) {
          program_.get_port().send(get_historian_id(index), Channel::kEpoch, encode_message(*request));
        }
      }
      program_.serve(*boot_, sequencer_.get_timeout(uptime, boot_->node.has_value()), get_readiness(),
                     std::bind_front(&SiteService::handle_message, this));
    }
    shut_down_node();
  }

 private:
  // A file in mode `shadow` that its PLC shows to be withdrawn must not keep lockouts from that PLC. So the
  // next boot uses the control block, as in mode `local`, but may not drive.
  void replace_boot() {
    ControllerConfig config = program_.get_config();
    has_withdrawn_shadow_file_ =
        config.site.mode == SiteMode::kShadow && boot_ &&
        (has_withdrawn_shadow_file_ || boot_->config.site.mode == SiteMode::kShadow) &&
        boot_->config.program.version == config.program.version && config.modbus.control_block &&
        boot_->devices->find_plc_defect();
    config.site.mode = has_withdrawn_shadow_file_ ? SiteMode::kLocal : config.site.mode;
    boot_.reset();  // A serial line can be open only once.
    boot_ = std::make_unique<Boot>(std::move(config), *devices_, program_.get_port());
  }

  void shut_down_node() {
    if (boot_ && boot_->node) {
      boot_->node->shut_down(boot_->devices->read_clock_step_ms());
      boot_->node.reset();
      needs_reboot_ = true;
    }
  }

  // A gateway's controller reserves the first historian's replica itself.
  void connect_historians() {
    const std::vector<size_t> indices = list_historian_indices(program_.get_config().links);
    boot_->backhaul.set_historians(indices);
    if (boot_->site.is_gateway && indices.size() > 1) {
      reserve_replica(boot_->site.log, boot_->devices->get_disk(), std::ranges::max(indices));
    }
  }

  void handle_change(const ControllerConfig& previous) {
    keys_ = RingKeyStore(program_.get_config().keys);
    connect_historians();
    const ControllerConfig& config = program_.get_config();
    const uint32_t version = config.program.version;
    // P1: a file that is reloaded from the disk may be a withdrawn one, so it lowers no retained version.
    const bool may_be_withdrawn = !program_.is_config_installed() && version != previous.program.version &&
                                  (version < previous.program.version || find_defect());
    if (program_.is_config_installed()) {
      latest_config_version_ = version;
    }
    latest_config_version_ = std::max(latest_config_version_, version);
    // Before the reboot, since a boot in shadow mode writes nothing.
    if (version != previous.program.version && !may_be_withdrawn) {
      boot_->devices->replace_config_mark(ConfigMark::make(config.program.deployment_id, version));
    }
    if (config.needs_reboot_from(previous) || may_be_withdrawn) {
      // The next boot could send no command, so the watchdog would end a pump's run.
      const bool ends_control = config.site.mode == SiteMode::kShadow ||
                                config.state != ServiceState::kActive || is_config_withdrawn();
      (ends_control && boot_->node ? boot_->is_ending : needs_reboot_) = true;
    } else if (boot_->observer) {
      cycle_count_at_change_ = boot_->observer->get_cycle_count();
    }
  }

  Duration read_uptime() { return Duration(program_.get_port().read_time_us() / 1000); }

  void run_node() {
    Boot& boot = *boot_;
    const ServiceState state = program_.get_config().state;
    if (!boot.node && state != ServiceState::kStandby) {
      try_boot();
    }
    if (boot.node) {
      if (state == ServiceState::kRetired) {
        boot.node->close_log_at_final_record();
      }
      if ((state == ServiceState::kRetired && (is_revoked_ || boot.node->end_control())) ||
          boot.devices->is_run_over()) {
        boot.node->decommission();
      }
      boot.node->poll();
      needs_reboot_ = (boot.is_ending && boot.node->end_control()) || boot.node->needs_reboot() ||
                      (!boot.is_ending && boot.may_drive == find_defect().has_value()) ||
                      (boot.config.site.mode == SiteMode::kShadow && boot.devices->find_plc_defect());
      const EventLog& log = boot.node->get_controller().get_log();
      program_.set_last_key(pack_key(log.get_last_key()));
      // A receipt also reaches a site that has no direct path to the historian.
      if (log.get_receipt_key() > log.get_last_key()) {
        handle_epoch_answer({log.get_receipt_key().epoch});
      }
    }
  }

  bool is_config_withdrawn() const {
    return !program_.is_config_installed() && program_.get_config().program.version < latest_config_version_;
  }

  // Why the site must stay out of control.
  std::optional<std::string> find_defect() const {
    std::optional<std::string> defect = boot_->devices->find_plc_defect();
    if (!defect && is_config_withdrawn()) {
      defect = fmt::format(
          "the site has run version {} of its file, so version {} is withdrawn; run `stormmesh apply`",
          latest_config_version_, program_.get_config().program.version);
    }
    return defect;
  }

  void try_boot() {
    Boot& boot = *boot_;
    BootDevices& devices = *boot.devices;
    std::optional<BootState> state =
        sequencer_.try_boot(read_uptime(), boot.config.program.calendar.read_wall_ms(), devices);
    report_blocker();
    if (state) {
      log_line("site {} booted into epoch {}", boot.config.name, state->epoch);
      boot.may_drive = state->may_drive =
          state->may_drive && !is_config_withdrawn() && !has_withdrawn_shadow_file_;
      const std::string defect = boot.may_drive ? "" : find_defect().value_or("");
      program_.set_plc_defect(defect);
      if (!boot.may_drive) {
        log_line("warning: {}, so the site runs in shadow mode", defect);
        // P4: in shadow mode a site without actuators would still grant, by shares that may be withdrawn.
        boot.site.mode = boot.site.actuators.empty() ? SiteMode::kLocal : SiteMode::kShadow;
      }
      SiteObserver& observer = boot.observer.emplace(devices.get_clock(), devices.find_observer(),
                                                     trace_file_, boot.site, state->epoch);
      Board& board =
          boot.board.emplace(Board{devices.get_clock(), devices.get_field_io(), devices.get_radio(),
                                   boot.backhaul, devices.get_disk(), keys_, observer});
      SiteLoop<Board>& node = boot.node.emplace(boot.site, board, boot.filter, boot.storage.reset(), *state);
      observer.observe_traffic(node.get_controller());
    }
  }

  // The PLC's driver reports its own faults.
  void report_blocker() {
    const BootSequencer::Blocker blocker = sequencer_.get_blocker();
    if (blocker == BootSequencer::Blocker::kCounterDisk) {
      boot_faults_.report_fault("the boot counter cannot be written or read");
    } else if (sequencer_.needs_epoch() && read_uptime() > kEpochWarningDelay) {
      boot_faults_.report_fault(
          "neither the disk nor a PLC has a boot count, so the site waits for the historian or --last-epoch");
    } else {
      boot_faults_.clear_fault();
    }
  }

  void handle_message(const LinkMessage& message) {
    if (message.channel == Channel::kRevocation) {
      handle_revocation(message.payload);
    } else if (find_historian_index(message.peer) && message.channel == Channel::kBackhaul && boot_->node) {
      boot_->backhaul.accept_message(message);
    } else if (find_historian_index(message.peer) && message.channel == Channel::kEpoch) {
      if (const auto answer = decode_extended_message<EpochAnswer>(message.payload, sizeof(EpochAnswer))) {
        latest_config_version_ = std::max(latest_config_version_, answer->config_version);
        handle_epoch_answer(*answer);
      }
    }
  }

  void handle_epoch_answer(const EpochAnswer& answer) {
    if (sequencer_.handle_answer(answer) && boot_->node) {
      log_line(
          "the historian knows another boot of this site with the same epoch or a higher one; booting again");
      needs_reboot_ = true;
    }
  }

  // A retired site stops its commands and its heartbeat, also after a reboot with no peer in reach.
  void handle_revocation(std::span<const uint8_t> notice) {
    if (const ControllerConfig& config = program_.get_config();
        config.state != ServiceState::kRetired && is_revocation_notice(config.keys, notice)) {
      log_line("warning: this controller has been revoked; it leaves its actuators to the PLC");
      is_revoked_ = true;
      ControllerConfig retired = config;
      retired.state = ServiceState::kRetired;
      program_.impose_config(std::move(retired));
    }
  }

  Readiness get_readiness() const {
    Boot& boot = *boot_;
    if (needs_reboot_ || !boot.node || !boot.observer ||
        boot.observer->get_cycle_count() <= cycle_count_at_change_) {
      return Readiness::kStarting;
    }
    if (boot.is_ending) {
      return Readiness::kWorking;
    }
    const Controller& controller = boot.node->get_controller();
    if (program_.get_config().state == ServiceState::kRetired) {
      return controller.get_log().is_delivered() ? Readiness::kSettled : Readiness::kWorking;
    }
    // A site under the local rule takes no leases, so only time shows that its equipment has followed.
    const bool may_be_moving =
        boot.site.mode == SiteMode::kLocal && !boot.site.actuators.empty() &&
        boot.observer->get_cycle_count() * kSamplePeriod < boot.site.mesh.settling_time + 4 * kActionPeriod;
    return may_be_moving || controller.get_mesh().get_leases().inherits_allocation ? Readiness::kWorking
                                                                                   : Readiness::kSettled;
  }

  ManagedProgram<ControllerConfig> program_;
  std::unique_ptr<ControllerDevices> devices_;
  BootSequencer sequencer_;
  RingKeyStore keys_;
  FileDescriptor trace_file_;
  FaultLog boot_faults_{"boot"};
  bool needs_reboot_ = true;
  bool is_revoked_ = false;
  bool has_withdrawn_shadow_file_ = false;                                  // For this boot.
  uint32_t latest_config_version_ = program_.get_config().program.version;  // Also by any EpochAnswer.
  int64_t cycle_count_at_change_ = 0;
  std::unique_ptr<Boot> boot_;
};

}  // namespace

void run_site_service(const SiteServiceOptions& options, ProcessControl& process) {
  SiteService(options, process).run();
}

}  // namespace stormmesh
