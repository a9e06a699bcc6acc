#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "model/city/model.h"

namespace stormmesh::native {

// All dynamic state of one link's setting.
struct LinkControl {
  int64_t switch_time_ms;
  float setting;
  float target;
  float rate_per_s;
  float rule_target;
  uint8_t authorities;
};

// The setting of every link, by the model's index, and who moves it. In falling authority: a controller
// that drives the link, a control rule, and a pump's start and stop depths.
class Settings {
 public:
  explicit Settings(const Model& model);

  std::span<const float> get_settings() const { return settings_; }
  float get_setting(uint32_t link) const { return settings_[link]; }
  // Where the model's rules last sent the link, even while it is driven.
  float get_rule_target(uint32_t link) const { return motions_[link].rule_target; }
  // When the link last opened or closed.
  int64_t get_switch_time_ms(uint32_t link) const { return motions_[link].switch_time_ms; }
  bool follows_depths(uint32_t link) const { return authorities_[link] == 0; }

  LinkControl get_control(uint32_t link) const {
    const Motion& motion = motions_[link];
    return {motion.switch_time_ms, settings_[link],    motion.target,
            motion.rate_per_s,     motion.rule_target, authorities_[link]};
  }
  void set_control(uint32_t link, const LinkControl& control);

  // See Hydraulics::drive_link() and Hydraulics::release_link().
  void drive(uint32_t link, float target, float rate_per_s) {
    authorities_[link] |= kDriverAuthority;
    start_motion(link, std::clamp(target, 0.0F, 1.0F), rate_per_s);
  }
  void release(uint32_t link);

  // The action holds the link until clear_rule_action().
  void apply_rule_action(uint32_t link, float target);
  void clear_rule_action(uint32_t link) { authorities_[link] &= ~kRuleAuthority; }
  // For a pump's start and stop depths. Different links may be switched from different threads.
  void switch_pump(uint32_t link, bool is_on, int64_t time_ms);

  // Makes `time_ms` time 0.
  void restart_clock(int64_t time_ms) {
    for (Motion& motion : motions_) {
      motion.switch_time_ms -= time_ms;
    }
  }
  // Moves each link toward its target, and returns those that moved.
  std::span<const uint32_t> move(int64_t time_ms, float step_s);

  void transfer_state(auto& archive) {
    archive.transfer(settings_);
    archive.transfer(authorities_);
    archive.transfer(motions_);
    archive.transfer(moving_links_);
  }

 private:
  static constexpr uint8_t kDriverAuthority = 1;
  static constexpr uint8_t kRuleAuthority = 2;

  struct Motion {
    int64_t switch_time_ms = 0;
    float target = 1;
    float rate_per_s = 0;
    float rule_target = 1;
    uint32_t is_listed = 0;  // In moving_links_. Four bytes wide, so that checkpoints have no padding.
  };

  void start_motion(uint32_t link, float target, float rate_per_s) {
    Motion& motion = motions_[link];
    motion.target = target;
    motion.rate_per_s = rate_per_s;
    if (!motion.is_listed && target != settings_[link]) {
      motion.is_listed = true;
      moving_links_.push_back(link);
    }
  }
  void set_setting(uint32_t link, float setting, int64_t time_ms);

  const Model& model_;
  std::vector<float> settings_;
  std::vector<uint8_t> authorities_;
  std::vector<Motion> motions_;
  std::vector<uint32_t> moving_links_;
  std::vector<uint32_t> moved_links_;
};

}  // namespace stormmesh::native
