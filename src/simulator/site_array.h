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
  std::span<const Listener> get_listeners(SiteIndex sender) const {
    return {listeners_.data() + first_listeners_[sender], listeners_.data() + first_listeners_[sender + 1]};
  }

  [[gnu::always_inline]] void prefetch_busy_state(size_t position, bool has_cycle) const {
    const Slot& slot = slots_[position];
    slot.host.prefetch_busy_state(has_cycle);
    prefetch_bytes<offsetof(SiteObservations, statistics.news_ages) + 1>(&slot.observations);
    if (has_cycle) {
      prefetch_bytes<sizeof(SiteConfig)>(&slot.config);
    }
  }
  // Reads what prefetch_busy_state has fetched.
  [[gnu::always_inline]] void prefetch_indirect_state(size_t position, bool has_cycle) const {
    const Slot& slot = slots_[position];
    slot.host.prefetch_frames();
    if (has_cycle && !slot.config.actuators.empty()) {
      prefetch_bytes<sizeof(ActuatorConfig)>(slot.config.actuators.data());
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
  std::vector<SiteRadioPlan> radio_plans_;  // By site.
  std::vector<TimeInterval> wet_intervals_;
  std::vector<uint32_t> first_listeners_;  // By site.
  std::vector<Listener> listeners_;
  std::vector<SiteStorage> storage_;
  std::unique_ptr<void, FreeDeleter> memory_;
  Slot* slots_;  // In `memory_`; not a vector, because a SiteHost cannot move.
};

}  // namespace stormmesh
