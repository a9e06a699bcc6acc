// What the controller program needs of the machine that it runs on. A device module exports
// `ControllerDevices* stormmesh_open_controller_devices(LinkPort&, std::span<const std::string>)`.
#pragma once

#include <optional>
#include <string>

#include "core/node/devices.h"
#include "core/plc/config_mark.h"
#include "platform/configuration/controller_config.h"

namespace stormmesh {

// The devices of one boot. The getters are valid once start_boot has returned a state.
class BootDevices : public BootCounter {
 public:
  virtual ~BootDevices() = default;

  virtual Clock& get_clock() = 0;
  virtual FieldIo& get_field_io() = 0;
  virtual Radio& get_radio() = 0;
  virtual Disk& get_disk() = 0;
  // Null if there is none besides the program's own.
  virtual Observer* find_observer() { return nullptr; }
  // The rate of get_clock(), as a multiple of that of the program's port. Valid before start_boot too.
  virtual double get_clock_ratio() { return 1; }

  // By how much the machine's date has been set since this boot, if a new boot must replace it. Otherwise 0.
  virtual int64_t read_clock_step_ms() { return 0; }
  // Why the PLC may not be driven, as of its last response. See BootState::may_drive.
  virtual std::optional<std::string> find_plc_defect() { return std::nullopt; }
  // See PlcIo.
  virtual void replace_config_mark(ConfigMark /*mark*/) {}
  // Whether the water has stopped for good, so that the site should close and deliver its log.
  virtual bool is_run_over() { return false; }

  // Sends what is queued on the program's port. Returns when a device has input, when `controller` may
  // transmit, or after `timeout` on the port's clock. The messages that no device takes go to
  // `handle_message`. `controller` is null before the boot.
  virtual void wait_for_input(const Controller* controller, Duration timeout,
                              const LinkPort::Handler& handle_message) = 0;
};

class ControllerDevices {
 public:
  virtual ~ControllerDevices() = default;

  virtual Disk& get_boot_count_disk() = 0;
  // At most one result exists at a time. Both arguments outlive it.
  virtual std::unique_ptr<BootDevices> open_boot_devices(const ControllerConfig& config,
                                                         const SiteConfig& site) = 0;
};

}  // namespace stormmesh
