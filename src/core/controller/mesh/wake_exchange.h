// Agrees on when the mesh rests. A site with a cause to be awake postpones its rest time, and floods the new
// one along the control tree. Every site then rests by its own timer, so there is no leader and no message
// that ends the traffic. docs/rest.md explains it.
//
// Fault model: as in mesh_node.h. A rest time is repeated until each peer has answered with one as late.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/controller/mesh/timing.h"
#include "core/protocol/control_frame.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

class WakeExchange {
 public:
  // A site that takes part in control boots awake.
  WakeExchange(const SiteConfig& config, Instant now);

  // From then on the site leaves its actuators to the hardware. Instant::max() if it never rests.
  Instant get_rest_time() const { return rest_time_; }
  // From then on it sends no downstream state, report or rain map. The rest times of neighbours differ a
  // little, and none may lose its downstream state while it controls.
  Instant get_silence_time() const {
    return delay_ == delay_.zero() ? rest_time_ : rest_time_ + kSilenceDelay;
  }

  // The site has a cause, so nothing is to rest within ControlTuning::rest_delay_s.
  void postpone_rest(Instant now);
  void handle_frame(const SiteConfig& config, Instant now, Instant built_at, uint8_t neighbour_index,
                    FrameWake wake);

  Instant get_due() const { return due_; }
  // Empty unless a FrameWake is due, or so nearly that it should share a frame that is built at `now`.
  std::optional<FrameWake> take_frame_part(const SiteConfig& config, Instant now);

 private:
  static constexpr Duration kSilenceDelay = std::chrono::minutes(2);

  // Longer than the delay, so that a lasting cause floods only once in a third of it.
  Duration get_max_wake_time() const { return delay_ + delay_ / 3; }
  void adopt_rest_time(Instant now, Instant rest_time, uint32_t uninformed_mask);
  void schedule_frame(Instant now) { due_ = std::min(due_, now + repeat_ / 3); }

  Instant rest_time_ = kDistantPast;
  Instant due_ = Instant::max();
  ShortDuration delay_;
  ShortDuration repeat_;
  uint32_t peer_mask_ = 0;     // A bit for each neighbour that must know the rest time.
  uint32_t pending_mask_ = 0;  // Those that have not confirmed it.
  bool is_answer_due_ = false;
};

}  // namespace stormmesh
