// The smallest program that links the site loop and all of the controller, for measuring their flash and RAM
// on a Cortex-M4. The board functions are declared but left to a board support package.

#include <optional>

#include "core/node/boot_sequencer.h"
#include "core/node/site_loop.h"

namespace stormmesh::board {

const SiteConfig& get_site_config();
Board& get_devices();
BootCounter& get_boot_counter();
Disk& get_boot_count_disk();
uint64_t draw_random_bits();
void send_epoch_request(const EpochRequest& request);
std::optional<EpochAnswer> receive_epoch_answer();
int64_t read_wall_ms();
Duration read_uptime();
void wait_for_input_until(Instant time);

}  // namespace stormmesh::board

namespace {
stormmesh::ControllerStorage storage;
std::optional<stormmesh::SiteLoop<stormmesh::Board>> node;
}  // namespace

// The C library's abort() brings in signals and the heap. A board resets instead.
extern "C" void abort() { __builtin_trap(); }

extern "C" [[noreturn]] void run_firmware() {
  using namespace stormmesh;
  SampleFilter filter(board::get_site_config());
  BootSequencer sequencer(board::get_boot_count_disk(), board::draw_random_bits());
  // Returns whether the running boot must be replaced.
  const auto exchange_epochs = [&] {
    if (const std::optional<EpochRequest> request = sequencer.take_request(board::read_uptime())) {
      board::send_epoch_request(*request);
    }
    const std::optional<EpochAnswer> answer = board::receive_epoch_answer();
    return answer && sequencer.handle_answer(*answer);
  };
  for (;;) {
    const std::optional<BootState> state =
        sequencer.try_boot(board::read_uptime(), board::read_wall_ms(), board::get_boot_counter());
    if (!state) {
      exchange_epochs();
      continue;
    }
    node.emplace(board::get_site_config(), board::get_devices(), filter, storage.reset(), *state);
    while (!node->needs_reboot() && !exchange_epochs()) {
      node->poll();
      board::wait_for_input_until(node->get_controller().get_next_transmit_time());
    }
  }
}
