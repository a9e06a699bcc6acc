// Every simulated site, stored in sweep order: depth first along the control tree, so that radio
// neighbours are close in memory and a contiguous range of positions is a district with few outside links.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "city/commissioning/commissioning.h"
#include "runtime/site_host.h"
#include "simulator/faulty_link.h"
#include "support/huge_pages.h"

namespace stormmesh {

// The sites by position in the sweep.
std::vector<SiteIndex> order_depth_first(std::span<const SiteTopology> topology);

// Where a site's transmission is heard.
struct Listener {
  uint16_t position = 0;
  LinkFilter filter;
};

class SiteArray {
 public:
  // The references outlive this object.
  SiteArray(const City& city, const Commissioning& commissioning, const FaultSchedule& schedule,
            const OrderKey& order_key);
  SiteArray(const SiteArray&) = delete;
  SiteArray& operator=(const SiteArray&) = delete;
  ~SiteArray();

  // The settings that all sites have in common.
  const RadioConfig& get_radio_config() const { return radio_plans_.front().config; }
  size_t get_size() const { return sites_.size(); }
  SiteIndex get_site(size_t position) const { return sites_[position]; }
  size_t get_position(SiteIndex site) const { return positions_[site]; }
  SiteHost& get_host(size_t position) { return slots_[position].host; }
  const SiteHost& get_host(size_t position) const { return slots_[position].host; }
  std::span<const Listener> get_listeners(size_t position) const {
    return {listeners_.data() + first_listeners_[position],
            listeners_.data() + first_listeners_[position + 1]};
  }

  // These two read what SiteHost::prefetch_idle_state has fetched.
  [[gnu::always_inline]] void prefetch_frame_state(size_t position) const {
    const Slot& slot = slots_[position];
    slot.host.prefetch_frame_state();
    prefetch_bytes<sizeof(LeaseTracer)>(&slot.observations.leases);
    if (const Controller* controller = slot.host.find_running_controller()) {
      controller->prefetch_frame_state();
    }
  }
  [[gnu::always_inline]] void prefetch_cycle_state(size_t position, int64_t time_ms) const {
    const Slot& slot = slots_[position];
    const Controller* controller = slot.host.find_running_controller();
    if (controller == nullptr || controller->is_idle_at(time_ms)) {
      return;
    }
    controller->prefetch_frame_state();
    controller->prefetch_cycle_state(time_ms);
    __builtin_prefetch(&slot.config);
    if (controller->is_decision_due(time_ms)) {
      prefetch_bytes<sizeof(SiteConfig)>(&slot.config);
      prefetch_bytes<sizeof(ActuatorConfig)>(actuator_configs_[position]);
      prefetch_bytes<kCacheLineSize + 1>(&slot.observations.inlet_sample_ms);
      slot.host.prefetch_frame_state();
    }
  }
  [[gnu::always_inline]] void prefetch_listeners(size_t position) const {
    for (const Listener listener : get_listeners(position)) {
      slots_[listener.position].host.prefetch_receiver(listener.filter);
    }
  }

  // Returns false if the listener has nothing to wake for.
  bool deliver(Listener listener, const Frame& frame) {
    if (has_datagram_faults_) [[unlikely]] {
      deliver_with_faults(listener, frame);
      return true;
    }
    return slots_[listener.position].host.hear(listener.filter, frame);
  }

  SiteStatistics collect_statistics();

 private:
  // What a SiteHost refers to and seldom touches.
  struct SiteStorage {
    std::vector<SiteFaultEvent> fault_events;
    std::vector<LinkFault> link_faults;
    std::vector<std::unique_ptr<FaultyLink>> faulty_links;  // By link; each is made when first needed.
    MemoryMedium medium;
  };

  // All that a site touches in an ordinary cycle, in one run of memory.
  struct Slot {
    SiteObservations observations;
    alignas(64) SiteConfig config;
    SiteHost host;

    Slot(const SiteSetup& setup, DiskMedium& medium)
        : config(*setup.config), host(use_own_config(setup), medium, observations) {}
    SiteSetup use_own_config(SiteSetup setup) const {
      setup.config = &config;
      return setup;
    }
  };

  void list_listeners();
  void deliver_with_faults(Listener listener, const Frame& frame);

  uint64_t seed_;
  bool has_datagram_faults_ = false;
  std::vector<SiteIndex> sites_;
  std::vector<uint16_t> positions_;
  std::vector<SiteRadioPlan> radio_plans_;               // By site.
  std::vector<const ActuatorConfig*> actuator_configs_;  // By position, for prefetching.
  std::vector<TimeInterval> wet_intervals_;
  std::vector<uint32_t> first_listeners_;  // By position.
  std::vector<Listener> listeners_;
  std::vector<SiteStorage> storage_;
  std::unique_ptr<void, FreeDeleter> memory_;
  Slot* slots_;  // In `memory_`; not a vector, because a SiteHost cannot move.
};

}  // namespace stormmesh
