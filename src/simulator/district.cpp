#include "simulator/district.h"

#include <algorithm>

namespace stormmesh {

SiteActivity get_activity(const SiteHost& host, int64_t now_ms) {
  if (host.find_running_controller() == nullptr) {
    return SiteActivity::kDown;
  }
  return host.has_news(now_ms) ? SiteActivity::kMesh : SiteActivity::kLocal;
}

District::District(const DistrictSetup& setup, size_t district)
    : plant_(setup.plant),
      first_position_(setup.plan.first_positions[district]),
      sites_(setup.plan.get_district_sites(district)),
      wake_times_ms_(sites_.size()),
      totaliser_sums_ml_(sites_.size()),
      media_(sites_.size()),
      selected_indices_(sites_.size()),
      context_{*this, statistics_, WetWeather(setup.plan.wet_intervals)},
      radio_(setup.plan, district, setup.borders, context_.frames, wake_times_ms_) {
  filters_.reserve(sites_.size());
  for (const SiteIndex site : sites_) {
    add_site(setup, site);
  }
}

// All that the site reads in an ordinary period goes into one run of memory.
void District::add_site(const DistrictSetup& setup, SiteIndex site) {
  const SitePlan& plan = setup.plan.sites[site];
  const size_t index = hosts_.size();
  ControllerMemory& memory = setup.memory.get_memory(*plan.config);
  SiteConfig& config = memory.hot.create<SiteConfig>(*plan.config);
  const std::span actuators = memory.hot.create_array<ActuatorConfig>(config.actuators.size());
  std::ranges::copy(config.actuators, actuators.begin());
  config.actuators = actuators;
  const SiteParts parts{context_, media_[index], memory.hot.create<SiteHistory>(LeaseTracer(config)),
                        radio_.add_site(site, memory.hot), filters_.emplace_back(config)};
  const SiteSetup site_setup{&config, plan.radio.config, plan.fault_events, setup.order_key, setup.plan.seed};
  hosts_.emplace_back(std::construct_at(memory.hot.reserve<SiteHost>(1), site_setup, parts, memory));

  all_indices_.push_back(index);
  (actuators.empty() && plan.fault_events.empty() ? filtered_indices_ : unfiltered_indices_).push_back(index);
  (radio_.is_at_border(index) ? border_indices_ : inner_indices_).push_back(index);
}

template <typename Visitor>
void District::visit_site(size_t index, const Visitor& visit) {
  running_index_ = index;
  SiteHost& host = *hosts_[index];
  visit(host);
  wake_times_ms_[index] = host.get_wake_time_ms();
}

void District::start_period() {
  context_.frames.release_before(plant_.get_time_ms());
  // The I/O module, which gives the sample and the boot count, is part of the plant's process.
  if (plant_.is_reachable()) {
    take_samples(plant_.get_time_ms());
  }
}

void District::take_samples(int64_t now_ms) {
  plant_.sample_sites(first_position_, first_position_ + sites_.size());
  const std::span<const float> depths_m = plant_.get_depth_readings_m().subspan(first_position_);
  const std::span<const int64_t> sums_ml = plant_.get_totaliser_sums_ml().subspan(first_position_);
  const bool is_final = plant_.is_finished();
  size_t count = 0;
  for (const uint16_t index : filtered_indices_) {
    if (is_final || sums_ml[index] != totaliser_sums_ml_[index] ||
        !filters_[index].absorb_reading(now_ms, depths_m[index])) {
      totaliser_sums_ml_[index] = sums_ml[index];
      selected_indices_[count++] = index;
    }
  }
  for (const uint16_t index : unfiltered_indices_) {
    take_sample(index, now_ms);
  }
  for (const uint16_t index : std::span(selected_indices_).first(count)) {
    take_sample(index, now_ms);
  }
}

void District::take_sample(size_t index, int64_t now_ms) {
  visit_site(index, [&](SiteHost& host) {
    const SiteIndex site = sites_[index];
    host.run_until(now_ms);
    if (host.needs_boot()) [[unlikely]] {
      host.boot(now_ms, plant_.increment_boot_count(site), plant_.get_synced_key(site));
    }
    const Sample sample = plant_.get_sample(first_position_ + index);
    if (host.handle_sample(now_ms, sample) && !sample.actuators.empty()) {
      plant_.record_heartbeat(first_position_ + index);
    }
  });
}

void District::run_windows(int64_t first_end_ms, int64_t second_end_ms) {
  radio_.start_step();
  run_woken_sites(all_indices_, first_end_ms);
  run_woken_sites(inner_indices_, second_end_ms);
}

void District::run_border(int64_t second_end_ms) {
  radio_.start_step();
  run_woken_sites(border_indices_, second_end_ms);
}

// The sites are selected first, without a branch, because whether one is woken cannot be predicted.
void District::run_woken_sites(std::span<const uint16_t> indices, int64_t end_ms) {
  size_t count = 0;
  for (const uint16_t index : indices) {
    selected_indices_[count] = index;
    count += wake_times_ms_[index] <= end_ms ? 1 : 0;
  }
  for (const uint16_t index : std::span(selected_indices_).first(count)) {
    visit_site(index, [&](SiteHost& host) { host.run_until(end_ms); });
  }
}

void District::handle_backhaul(size_t index, int64_t now_ms, std::span<const uint8_t> message) {
  visit_site(index, [&](SiteHost& host) { host.handle_backhaul(now_ms, message); });
}

void District::take_snapshot() {
  const int64_t now_ms = plant_.get_time_ms();
  snapshot_.activities.clear();
  snapshot_.news_ages_s.clear();
  for (const auto& host : hosts_) {
    snapshot_.activities.push_back(get_activity(*host, now_ms));
    if (host->is_expecting_news()) {
      snapshot_.news_ages_s.push_back(host->measure_news_age_ms(now_ms) / 1000.0F);
    }
  }
  snapshot_.frame_count = statistics_.frame_count;
  snapshot_.collision_count = statistics_.collision_count;
}

void District::add_statistics(SiteStatistics& total) const {
  total.merge(statistics_);
  radio_.add_statistics(total);
}

}  // namespace stormmesh
