#include "simulation/simulator/simulated_plc.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "platform/drivers/modbus/register_map.h"
#include "platform/drivers/system_clock.h"

namespace stormmesh {
namespace {

constexpr uint64_t kLinkStream = 0x706C63;  // "plc"
constexpr uint8_t kUnit = 1;

std::vector<const Fault*> list_faults(const Scenario& scenario, SiteIndex site) {
  std::vector<const Fault*> faults;
  for (const Fault& fault : scenario.faults) {
    if (is_field_device_fault(fault.kind) && std::ranges::binary_search(fault.sites, site)) {
      faults.push_back(&fault);
    }
  }
  return faults;
}

}  // namespace

bool SimulatedPlc::is_needed(const Scenario& scenario, SiteIndex site) {
  return scenario.meters != MeterSettings{} || scenario.plc != PlcBehaviour{} ||
         !list_faults(scenario, site).empty();
}

SimulatedPlc::SimulatedPlc(SimulatedPlant& plant, const SiteConfig& config, uint32_t position)
    : plant_(plant),
      site_(config.site),
      position_(position),
      faults_(list_faults(plant.get_scenario(), site_)),
      map_(install_meters(config)),
      registers_(map_),
      link_(plant.get_scenario().plc, faults_,
            derive_seed(derive_seed(plant.get_scenario().seed, kLinkStream), site_),
            std::bind_front(&SimulatedPlc::handle_request, this)),
      arena_(PlcIo::compute_arena_size(map_.get_layout())) {}

// The totalisers that the controller checks get a modelled meter, and the others stay ideal.
RegisterMap SimulatedPlc::install_meters(const SiteConfig& config) {
  RegisterMap map = make_standard_map(config.actuators.size(), config.totaliser_count, config.has_rain_gauge);
  if (config.mode == SiteMode::kShadow) {
    map.control_block.reset();  // As in a deployment.
  }
  const ModelledMeter meter(plant_.get_scenario().meters, faults_);
  for (const MeterConfig& selected : map.list_meters(config.log.is_river_totaliser)) {
    if (std::optional<RegisterPoint>& point = map.totalisers[selected.totaliser_index]) {
      meters_.emplace_back(meter).describe_point(*point);
    }
  }
  meter_configs_ = map.list_meters(config.log.is_river_totaliser);
  return map;
}

void SimulatedPlc::start_period(int64_t wall_clock_offset_ms) {
  wall_clock_offset_ms_ = wall_clock_offset_ms;
  shown_ = plant_.get_sample(position_);
  now_ms_ = shown_.time_ms;
  shown_totals_ml_.assign(shown_.totalisers_ml.begin(), shown_.totalisers_ml.end());
  for (size_t index = 0; index < meters_.size(); ++index) {
    int64_t& total_ml = shown_totals_ml_[meter_configs_[index].totaliser_index];
    total_ml = meters_[index].read_ml(now_ms_, total_ml, plant_.is_finished());
  }
  shown_.totalisers_ml = shown_totals_ml_;
  program_faults_.apply_faults(shown_);
  if (program_faults_.is_restarting()) {
    registers_.restart_program(now_ms_);
  }
  registers_.encode_readings(shown_);
  apply_boot_count();
  link_.start_period(now_ms_);
}

bool SimulatedPlc::has_wrong_date() const {
  return shown_.time_ms + wall_clock_offset_ms_ >= 0 &&
         std::abs(wall_clock_offset_ms_ - clock_error_ms_) > kMaxDateErrorMs;
}

std::optional<uint32_t> SimulatedPlc::read_last_epoch() {
  if (!is_booting_) {
    is_booting_ = true;
    clock_error_ms_ =
        std::max(wall_clock_offset_ms_ / kSamplePeriod.count() * kSamplePeriod.count(), -shown_.time_ms);
    io_.emplace(ModbusClient(link_, *this, ModbusFraming::kTcp, kUnit), map_.get_layout(),
                static_cast<Clock&>(*this), arena_.reset());
  }
  return io_->read_last_epoch();
}

std::optional<BootState> SimulatedPlc::start_boot(uint32_t last_epoch) {
  const std::optional<BootState> state = io_->start_boot(last_epoch);
  is_booting_ = !state;
  return state;
}

const Sample& SimulatedPlc::read_sample() {
  // The driver delays a sample by the millisecond that it rounds each command's time up.
  now_ms_ = std::max(now_ms_, io_->get_next_sample_ms() - clock_error_ms_);
  const Sample& sample = io_->read_sample(shown_.wall_time_ms + now_ms_ - shown_.time_ms)->sample;
  if (sample.has_readings &&
      ((std::isnan(shown_.depth_m) ? sample.depth_m >= 0 : sample.depth_m != shown_.depth_m) ||
       !std::ranges::equal(sample.totalisers_ml, shown_.totalisers_ml))) {
    throw std::logic_error(fmt::format("site {}: the sample at {} s has readings that its PLC never showed",
                                       site_, now_ms_ / 1000));
  }
  read_ = sample;
  read_.clock_error_ms = clock_error_ms_;
  return read_;
}

void SimulatedPlc::send_command(const Command& command, int64_t now_ms) {
  now_ms_ = std::max(now_ms_, now_ms);
  io_->send_command(command);
}

ModbusResult SimulatedPlc::handle_request(const ModbusRequest& request) {
  if (!request.is_write) {
    registers_.encode_control_block(
        shown_, {plant_.get_plant().get_boot_count(site_), plant_.get_synced_key(site_)}, now_ms_);
    const std::span<const uint16_t> registers = registers_.find_registers(request);
    std::ranges::copy(registers, request.registers.begin());
    return registers.empty() ? ModbusResult::kIllegalAddress : ModbusResult::kDone;
  }
  const PlcWrite write = registers_.decode_write(request, now_ms_);
  if (const auto* boot = std::get_if<BootCountWrite>(&write)) {
    written_boot_count_ = boot->boot_count;
    if (!plant_.get_scenario().plc.shows_writes_late) {
      apply_boot_count();
    }
  } else if (const auto* key = std::get_if<RecordKey>(&write)) {
    plant_.record_synced_key(site_, *key);
  } else if (const auto* heartbeat = std::get_if<HeartbeatWrite>(&write)) {
    if (now_ms_ < heartbeat->not_after_ms) {
      plant_.record_heartbeat(position_);
    }
  } else if (const auto* command = std::get_if<Command>(&write)) {
    if (!program_faults_.drops_commands()) {
      plant_.apply_command(site_, *command, now_ms_);
    }
  } else {
    return ModbusResult::kIllegalAddress;
  }
  return ModbusResult::kDone;
}

void SimulatedPlc::apply_boot_count() {
  while (plant_.get_plant().get_boot_count(site_) < written_boot_count_) {
    plant_.increment_boot_count(site_);
  }
}

}  // namespace stormmesh
