#include "services/controller/system_devices.h"

#include "platform/configuration/plc_requirements.h"
#include "platform/drivers/file_disk.h"
#include "platform/drivers/modbus/modbus_io.h"
#include "services/controller/extended_disk.h"
#include "services/controller/link_radio.h"
#include "services/controller/state_directory.h"

namespace stormmesh {
namespace {

class SystemBoot final : public BootDevices, private FieldIo {
 public:
  SystemBoot(const ControllerConfig& config, const SiteConfig& site, LinkPort& port, Disk& log_disk)
      : calendar_(config.program.calendar),
        port_(port),
        log_disk_(log_disk),
        io_clock_(calendar_),
        clock_(io_clock_.read_time(), calendar_.clock_speed),
        io_(config.modbus.get_connection(), add_plc_requirements(config, config.make_register_map()),
            io_clock_),
        radio_(port, clock_, site.neighbours) {}

  bool has_boot_counter() override { return io_.has_control_block(); }
  std::optional<uint32_t> read_last_epoch() override { return io_.read_last_epoch(); }
  // P1: only after a scan does the PLC's clock show whether its program runs.
  std::optional<BootState> start_boot(uint32_t last_epoch) override {
    const std::optional<BootState> state = io_.start_boot(last_epoch);
    first_sample_ms_ = io_.has_control_block() ? io_clock_.read_ms() + kMaxScanPeriodMs + 2 : kNeverMs;
    return state;
  }
  Clock& get_clock() override { return clock_; }
  FieldIo& get_field_io() override { return *this; }
  Radio& get_radio() override { return radio_; }
  Disk& get_disk() override { return log_disk_; }
  int64_t read_clock_step_ms() override {
    return io_clock_.has_wrong_date() ? io_clock_.read_wall_ms() - io_clock_.read_ms() : 0;
  }
  std::optional<std::string> find_plc_defect() override { return io_.find_defect(); }
  void replace_config_mark(ConfigMark mark) override { io_.replace_config_mark(mark); }

  void wait_for_input(const Controller* controller, Duration timeout,
                      const LinkPort::Handler& handle_message) override {
    if (controller != nullptr) {
      const Instant transmit_time = std::max(controller->get_next_transmit_time(), radio_.get_next_slot());
      const int64_t sample_ms = std::max(io_.get_next_sample_ms(), first_sample_ms_);
      timeout =
          std::min({timeout, Duration(sample_ms - io_clock_.read_ms()), transmit_time - clock_.read_time()});
    }
    port_.exchange_datagrams(calendar_.convert_to_real_us(timeout), [&](const LinkMessage& message) {
      if (message.channel != Channel::kRadio) {
        handle_message(message);
      } else if (controller != nullptr) {
        radio_.accept_message(message);
      }
    });
  }

 private:
  // Moves `sampled_at` from the I/O clock to the controller's. A pause from here on counts on the latter.
  const TimedSample* read_sample() override {
    const Instant start = clock_.read_time();
    const Instant io_start = io_clock_.read_time();
    const TimedSample* sample = io_clock_.read_ms() < first_sample_ms_ ? nullptr : io_.read_sample();
    if (sample == nullptr) {
      return nullptr;
    }
    sample_ = *sample;
    sample_.sampled_at = start - std::max(Duration(0), io_start - sample->sampled_at);
    // A PLC reads its inputs at the start of a scan, and serves them from its end until the end of the next.
    sample_.sample.max_latency_ms = 2 * kMaxScanPeriodMs;
    return &sample_;
  }
  void send_command(const Command& command) override { io_.send_command(command); }
  void store_synced_key(RecordKey key) override { io_.store_synced_key(key); }
  void send_heartbeat() override { io_.send_heartbeat(); }

  Calendar calendar_;
  LinkPort& port_;
  Disk& log_disk_;
  SystemClock io_clock_;
  UnslewedClock clock_;
  ModbusIo io_;
  LinkRadio radio_;
  TimedSample sample_;
  int64_t first_sample_ms_ = kNeverMs;  // On the I/O clock.
};

class SystemDevices final : public ControllerDevices {
 public:
  SystemDevices(const std::filesystem::path& directory, LinkPort& port)
      : port_(port),
        log_path_(directory / kLogFileName),
        log_disk_(log_path_),
        boot_count_disk_(directory / kBootCountFileName) {}

  Disk& get_boot_count_disk() override { return boot_count_disk_; }
  std::unique_ptr<BootDevices> open_boot_devices(const ControllerConfig& config,
                                                 const SiteConfig& site) override {
    move_replica_behind_ring(log_disk_, config.site);
    move_older_lap_to_end(log_path_, config.site.log);
    log_disk_ = FileDisk(log_path_);
    Disk& disk =
        extended_disk_.emplace(log_disk_, config.site.log, site, log_path_.parent_path() / kSpoolFileName);
    return std::make_unique<SystemBoot>(config, site, port_, disk);
  }

 private:
  LinkPort& port_;
  std::filesystem::path log_path_;
  FileDisk log_disk_;
  std::optional<ExtendedDisk> extended_disk_;
  FileDisk boot_count_disk_;
};

}  // namespace

std::unique_ptr<ControllerDevices> open_system_devices(const std::filesystem::path& state_directory,
                                                       const ControllerConfig& config, LinkPort& port) {
  claim_state_directory(state_directory, config);
  return std::make_unique<SystemDevices>(state_directory, port);
}

std::string check_site(const std::filesystem::path& config_path) {
  const auto config = load_config<ControllerConfig>(config_path);
  SystemClock clock(config.program.calendar);
  ModbusIo io(config.modbus.get_connection(), add_plc_requirements(config, config.make_register_map()),
              clock);
  try {
    const Sample& sample = io.poll_sample().sample;
    std::string text = fmt::format("{}: level {:.3f} m\n", config.name, sample.depth_m);
    for (size_t index = 0; const ActuatorReading& reading : sample.actuators) {
      text += fmt::format("{}: position {:.3f}, downstream level {:.3f} m{}\n",
                          config.actuator_names[index++], reading.position, reading.downstream_depth_m,
                          reading.is_locked_out ? ", locked out" : "");
    }
    for (size_t index = 0; index < sample.totalisers_ml.size(); ++index) {
      if (const std::string& name = config.totaliser_names[index];
          config.modbus.totalisers.contains(name) &&
          find_totaliser_index(config.totaliser_names, name) == index) {
        const int64_t total_ml = sample.totalisers_ml[index];
        text += total_ml == kNoReadingMl
                    ? fmt::format("{}: total is not a number\n", name)
                    : fmt::format("{}: total {:.3f} m3\n", name, static_cast<double>(total_ml) / 1e6);
        if (config.modbus.totalisers.at(name).reset_counter) {
          text += fmt::format("{}: reset counter {}\n", name, sample.meter_qualities[index].reset_count);
        }
        if (sample.meter_qualities[index].has_fault) {
          text += fmt::format("{}: the meter reports a fault\n", name);
        }
      }
    }
    if (config.modbus.rain_gauge) {
      text += sample.rain_um == kNoRainReading
                  ? "rain gauge: no reading; the counter is negative, not a number or all ones\n"
                  : fmt::format("rain gauge: total {:.3f} mm\n", static_cast<double>(sample.rain_um) / 1000);
    }
    if (const std::optional<std::string> defect = io.find_defect()) {
      text += fmt::format("warning: {}, so the site runs in shadow mode\n", *defect);
    }
    return text;
  } catch (const ModbusError& error) {
    throw std::runtime_error(
        fmt::format("{}: {}", config.modbus.get_connection().format_name(), error.what()));
  }
}

}  // namespace stormmesh
