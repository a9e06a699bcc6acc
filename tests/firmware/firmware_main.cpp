// The smallest program that links all of the controller, for measuring its flash and RAM on a
// Cortex-M4. The board functions are declared but left to a board support package.

#include <array>
#include <optional>

#include "controller/controller.h"

namespace stormmesh::board {

struct ReceivedFrame {
  uint8_t neighbour_index;
  std::span<const uint8_t> payload;
  Duration waited;
};

const SiteConfig& get_site_config();
Platform& get_platform();
uint32_t get_boot_count();
RecordKey get_synced_key();
void store_synced_key(RecordKey key);
Instant get_time();
const Sample* poll_sample();
const ReceivedFrame* poll_frame();
std::span<const uint8_t> poll_backhaul();
bool is_own_slot();
void transmit_frame(std::span<const uint8_t> payload);
void send_heartbeat();

}  // namespace stormmesh::board

namespace {
stormmesh::ControllerStorage storage;
std::optional<stormmesh::Controller> controller;
}  // namespace

// The C library's abort() brings in signals and the heap. A board resets instead.
extern "C" void abort() { __builtin_trap(); }

extern "C" [[noreturn]] void run_firmware() {
  using namespace stormmesh;
  SampleFilter filter(board::get_site_config());
  controller.emplace(board::get_site_config(), board::get_platform(), filter, storage.reset(),
                     board::get_time(), board::get_boot_count(), board::get_synced_key());
  for (;;) {
    const Instant now = board::get_time();
    if (const Sample* sample = board::poll_sample();
        sample != nullptr && controller->handle_sample(now, now, *sample).has_heartbeat) {
      board::send_heartbeat();
    }
    board::store_synced_key(controller->get_log().get_last_key());
    if (const board::ReceivedFrame* frame = board::poll_frame()) {
      controller->handle_frame(now, frame->neighbour_index, frame->payload, frame->waited);
    }
    if (const std::span<const uint8_t> message = board::poll_backhaul(); !message.empty()) {
      controller->handle_backhaul(now, message);
    }
    if (board::is_own_slot()) {
      std::array<uint8_t, kMaxPayloadSize> payload{};
      board::transmit_frame(std::span(payload).first(controller->build_frame(now, payload)));
    }
  }
}
