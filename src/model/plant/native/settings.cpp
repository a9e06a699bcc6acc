#include "model/plant/native/settings.h"

#include <algorithm>
#include <limits>

namespace stormmesh::native {
namespace {

constexpr float kAtOnce = std::numeric_limits<float>::infinity();

}  // namespace

Settings::Settings(const Model& model)
    : model_(model),
      settings_(model.links.size(), 1),
      authorities_(model.links.size()),
      motions_(model.links.size()) {
  for (size_t link = 0; link < model.links.size(); ++link) {
    if (model.links[link].kind == LinkKind::kPump && !model.links[link].pump.is_initially_on) {
      settings_[link] = motions_[link].target = motions_[link].rule_target = 0;
    }
  }
}

void Settings::set_control(uint32_t link, const LinkControl& control) {
  settings_[link] = control.setting;
  authorities_[link] = control.authorities;
  motions_[link].switch_time_ms = control.switch_time_ms;
  motions_[link].rule_target = control.rule_target;
  start_motion(link, control.target, control.rate_per_s);
}

void Settings::release(uint32_t link) {
  if ((authorities_[link] & kDriverAuthority) == 0) {
    return;
  }
  authorities_[link] &= ~kDriverAuthority;
  const Link& asset = model_.links[link];
  Motion& motion = motions_[link];
  if (asset.kind != LinkKind::kPump) {
    start_motion(link, motion.rule_target, motion.rate_per_s);
    return;
  }
  // Between its start and stop depths a pump keeps running, or resting.
  if (follows_depths(link) && (asset.pump.startup_depth_m > 0 || asset.pump.shutoff_depth_m > 0)) {
    motion.rule_target = settings_[link] > 0 ? 1 : 0;
  }
  start_motion(link, motion.rule_target, kAtOnce);
}

void Settings::apply_rule_action(uint32_t link, float target) {
  authorities_[link] |= kRuleAuthority;
  motions_[link].rule_target = target;
  if ((authorities_[link] & kDriverAuthority) == 0 && target != motions_[link].target) {
    const double stroke_s = model_.links[link].orifice.stroke_s;
    start_motion(link, target, stroke_s > 0 ? static_cast<float>(1 / stroke_s) : kAtOnce);
  }
}

void Settings::switch_pump(uint32_t link, bool is_on, int64_t time_ms) {
  motions_[link].target = motions_[link].rule_target = is_on ? 1 : 0;
  set_setting(link, motions_[link].target, time_ms);
}

std::span<const uint32_t> Settings::move(int64_t time_ms, float step_s) {
  moved_links_.swap(moving_links_);
  moving_links_.clear();
  for (const uint32_t link : moved_links_) {
    Motion& motion = motions_[link];
    const float travel = motion.rate_per_s * step_s;
    set_setting(link, std::clamp(motion.target, settings_[link] - travel, settings_[link] + travel), time_ms);
    motion.is_listed = settings_[link] != motion.target && travel > 0;
    if (motion.is_listed) {
      moving_links_.push_back(link);
    }
  }
  return moved_links_;
}

void Settings::set_setting(uint32_t link, float setting, int64_t time_ms) {
  if ((setting > 0) != (settings_[link] > 0)) {
    motions_[link].switch_time_ms = time_ms;
  }
  settings_[link] = setting;
}

}  // namespace stormmesh::native
