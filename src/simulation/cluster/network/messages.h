// What the processes of a run send to each other. All machines run the same version, which the run's
// fingerprint enforces, so fields travel as they lie in memory.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "core/protocol/site_io.h"
#include "simulation/cluster/serialisation.h"

namespace stormmesh::cluster {

// A controller asks its site's I/O module, which the plant models, to advance the boot counter.
struct BootRequest {
  uint64_t nonce = 0;  // Equal in every retry of one boot.
  bool has_empty_disk = false;
};

struct BootReply {
  uint64_t nonce = 0;
  uint32_t epoch = 0;
  RecordKey synced_key;
  uint32_t reserved = 0;
};

// A Sample that owns its readings.
struct SampleMessage {
  Sample sample;  // Its spans are empty.
  std::vector<ActuatorReading> actuators;
  std::vector<int64_t> totalisers_ml;
  RecordKey synced_key;  // As the I/O module has it.

  static SampleMessage copy_sample(const Sample& sample, RecordKey synced_key) {
    SampleMessage message{sample,
                          {sample.actuators.begin(), sample.actuators.end()},
                          {sample.totalisers_ml.begin(), sample.totalisers_ml.end()},
                          synced_key};
    message.sample.actuators = {};
    message.sample.totalisers_ml = {};
    return message;
  }

  Sample get_sample() const {
    Sample complete = sample;
    complete.actuators = actuators;
    complete.totalisers_ml = totalisers_ml;
    return complete;
  }

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.sample.time_ms, self.sample.wall_time_ms, self.sample.depth_m,
                    self.sample.rain_um, self.actuators, self.totalisers_ml, self.synced_key);
  }
};

// The answer to a sample, from a site that has actuators or a newer synced key than the sample's.
// The heartbeat never arrives without the commands of its cycle.
struct SampleReply {
  int64_t sample_time_ms = 0;
  bool has_heartbeat = false;
  std::vector<Command> commands;
  RecordKey synced_key;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.sample_time_ms, self.has_heartbeat, self.commands, self.synced_key);
  }
};

using MessageToPlant = std::variant<BootRequest, SampleReply>;
using MessageFromPlant = std::variant<BootReply, SampleMessage>;

}  // namespace stormmesh::cluster
