// What a board provides to the site loop, besides the Disk of controller/platform.h. No call may throw.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/controller.h"

namespace stormmesh {

class Clock {
 public:
  // Monotonic, and counts pauses and suspension.
  virtual Instant read_time() = 0;

 protected:
  ~Clock() = default;
};

// What the I/O module keeps for a controller across its boots and the loss of its disk.
struct BootState {
  uint32_t epoch = 0;
  RecordKey synced_key;   // From a module whose samples can lack readings: at least each actuator's last key.
  bool may_drive = true;  // Otherwise the host runs this boot in shadow mode. See PlcIo::get_defect.
};

class BootCounter {
 public:
  // Whether the I/O module keeps the count. Otherwise start_boot only adds 1 to `last_epoch`.
  virtual bool has_boot_counter() = 0;
  // Whether no fault can reset that count. A simulated plant's is so, and no PLC's.
  virtual bool is_counter_permanent() { return false; }
  // The highest epoch that the I/O module holds, or 0. Empty if it does not answer.
  virtual std::optional<uint32_t> read_last_epoch() { return 0; }
  // Raises the count above both its value and `last_epoch`. Empty if the I/O module does not answer.
  virtual std::optional<BootState> start_boot(uint32_t last_epoch) = 0;

 protected:
  ~BootCounter() = default;
};

struct TimedSample {
  Sample sample;
  Instant sampled_at;  // No later than the moment at which the readings were taken.
  std::optional<uint32_t> program_start_count{};  // Of the PLC, if its control block has been read.
  bool needs_higher_epoch = false;                // A test of the PLC has used this one.
};

class FieldIo {
 public:
  // The next sample, valid until the next call. Null if none is due. See Sample::has_readings.
  virtual const TimedSample* read_sample() = 0;
  // These three refer to the last sample, and may be lost. A heartbeat must not arrive without the commands
  // that precede it.
  virtual void send_command(const Command& command) = 0;
  virtual void store_synced_key(RecordKey key) = 0;
  virtual void send_heartbeat() = 0;

 protected:
  ~FieldIo() = default;
};

struct RadioFrame {
  uint8_t neighbour_index = 0;
  std::span<const uint8_t> payload;
  Duration age;  // No less than the time since the sender built the frame, pauses included.
};

class Radio {
 public:
  // The next authenticated frame, valid until the next call.
  virtual std::optional<RadioFrame> receive_frame() = 0;
  // Whether the site may transmit now.
  virtual bool can_transmit() = 0;
  virtual std::span<uint8_t, kMaxPayloadSize> get_transmit_buffer() = 0;
  // Broadcasts `payload`, which is the start of that buffer.
  virtual void transmit_frame(Instant built_at, std::span<const uint8_t> payload) = 0;

 protected:
  ~Radio() = default;
};

struct BackhaulMessage {
  std::span<const uint8_t> payload;
  Duration age;  // As in RadioFrame.
};

// Gateways only. Messages may be lost, duplicated or reordered.
class Backhaul {
 public:
  // The next message, valid until the next call.
  virtual std::optional<BackhaulMessage> receive_message() = 0;
  virtual void send_message(std::span<const uint8_t> message) = 0;

 protected:
  ~Backhaul() = default;
};

// Holds the site's own keys, and no others.
class KeyStore : public LogAuthenticator {
 public:
  virtual bool verify_order(const Order& order, const OrderTag& tag) = 0;

 protected:
  ~KeyStore() = default;
};

// For diagnostics and evidence. It returns nothing and cannot fail, so control never depends on it.
class Observer {
 public:
  // After each sample with readings, before its heartbeat.
  virtual void observe_cycle(const Controller& controller, const CycleResult& result) noexcept = 0;
  // After each frame or message that was received, and before each frame is transmitted.
  virtual void observe_traffic(const Controller& controller) noexcept = 0;

 protected:
  ~Observer() = default;
};

}  // namespace stormmesh
