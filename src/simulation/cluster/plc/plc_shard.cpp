#include "simulation/cluster/plc/plc_shard.h"

#include <algorithm>

namespace stormmesh::cluster {
namespace {

constexpr int64_t kPeriodMs = kSamplePeriod.count();

std::vector<SocketAddress> list_addresses(std::span<const ModelledPlc> plcs) {
  std::vector<SocketAddress> addresses;
  for (const ModelledPlc& plc : plcs) {
    if (std::ranges::find(addresses, plc.bind_address) == addresses.end()) {
      addresses.push_back(plc.bind_address);
    }
  }
  return addresses;
}

}  // namespace

PlcShard::PlcShard(PlantContext& context, BackgroundCommitter& committer, std::span<const ModelledPlc> plcs)
    : context_(context),
      committer_(committer),
      addresses_(list_addresses(plcs)),
      server_(addresses_, std::bind_front(&PlcShard::handle_request, this)),
      process_start_ms_(context.clock.read_simulated_ms()),
      period_start_ms_(context.plant->get_time_ms()) {
  for (const ModelledPlc& model : plcs) {
    const size_t address_index = std::ranges::find(addresses_, model.bind_address) - addresses_.begin();
    plcs_.emplace(std::pair(address_index, model.unit), Plc{model, PlcRegisters(model.map)});
  }
}

void PlcShard::serve_period(int64_t time_ms) {
  period_start_ms_ = time_ms;
  receive_until(time_ms + kPeriodMs);
}

void PlcShard::receive_until(int64_t time_ms) {
  do {
    server_.serve(context_.get_wait_us(time_ms, server_.has_waiting_requests()));
  } while (context_.clock.read_wait_us(time_ms) > 0 && !context_.clock.is_finished());
}

ModbusResult PlcShard::handle_request(const ModbusRequest& request) {
  const auto entry = plcs_.find({request.listener_index, request.unit});
  if (entry == plcs_.end()) {
    return ModbusResult::kUnknownUnit;
  }
  return request.is_write ? write_registers(entry->second, request) : read_registers(entry->second, request);
}

ModbusResult PlcShard::read_registers(Plc& plc, const ModbusRequest& request) {
  const std::span<const uint16_t> registers = plc.registers.find_registers(request);
  if (registers.empty()) {
    return ModbusResult::kIllegalAddress;
  }
  // A plant that has fallen behind the clock must not pass an old period off as the present.
  if (read_clock_ms() >= period_start_ms_ + kPeriodMs) {
    return ModbusResult::kNotYet;
  }
  if (std::exchange(plc.image_time_ms, period_start_ms_) != period_start_ms_) {
    encode_readings(plc);
  }
  if (!committer_.poll_commit(plc.commit_id)) {
    return ModbusResult::kNotYet;
  }
  const SiteIndex site = plc.model.site;
  plc.registers.encode_control_block(
      context_.plant->read_sample(site),
      {context_.plant->get_boot_count(site), context_.plant->get_synced_key(site)},
      std::clamp(read_clock_ms(), period_start_ms_, period_start_ms_ + kPeriodMs - 1));
  std::ranges::copy(registers, request.registers.begin());
  return ModbusResult::kDone;
}

void PlcShard::encode_readings(Plc& plc) {
  std::vector<int64_t> totals_ml;
  totals_ml.reserve(plc.model.totalisers.size());
  for (const TotaliserSource& source : plc.model.totalisers) {
    totals_ml.push_back(
        source.site == kNoSite ? 0 : context_.plant->read_sample(source.site).totalisers_ml[source.index]);
  }
  Sample sample = context_.plant->read_sample(plc.model.site);
  sample.totalisers_ml = totals_ml;
  if (const int64_t sum_ml = sum_totalisers_ml(sample);
      std::exchange(plc.totaliser_sum_ml, sum_ml) != sum_ml) {
    plc.commit_id = std::max(plc.commit_id, context_.advance_commit_id);
  }
  plc.registers.encode_readings(sample);
}

ModbusResult PlcShard::write_registers(Plc& plc, const ModbusRequest& request) {
  const SiteIndex site = plc.model.site;
  const int64_t now_ms = read_clock_ms();
  const PlcWrite write = plc.registers.decode_write(request, now_ms);
  if (const auto* boot = std::get_if<BootCountWrite>(&write)) {
    context_.journal.raise_boot_count(site, boot->boot_count);
    plc.commit_id = committer_.get_next_commit_id();
  } else if (const auto* key = std::get_if<RecordKey>(&write)) {
    context_.journal.record_synced_key(site, *key);
  } else if (const auto* heartbeat = std::get_if<HeartbeatWrite>(&write)) {
    if (now_ms < heartbeat->not_after_ms) {
      context_.journal.record_heartbeat(site);
    }
    context_.record_latency(std::min(now_ms, heartbeat->not_after_ms - kActionPeriod.count()), now_ms);
  } else if (const auto* stamp = std::get_if<TestStampWrite>(&write)) {
    plc.registers.set_test_stamp(stamp->test_stamp);
  } else if (const auto* command = std::get_if<Command>(&write)) {
    apply_command(plc, *command);
  } else {
    return ModbusResult::kIllegalAddress;
  }
  return ModbusResult::kDone;
}

void PlcShard::apply_command(Plc& plc, Command command) {
  // P1: an earlier process may have shown a state that was never committed, so answers to it count as lost.
  if (command.sample_time_ms <= process_start_ms_ || context_.plant->is_finished()) {
    return;
  }
  command.downstream_state_tag -= context_.clock.get_first_sample_tag();
  context_.journal.apply_command(plc.model.site, command, read_clock_ms() + 1);  // Rounded up.
  plc.commit_id = committer_.get_next_commit_id();
}

}  // namespace stormmesh::cluster
