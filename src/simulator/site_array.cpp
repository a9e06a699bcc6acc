#include "simulator/site_array.h"

#include <algorithm>

namespace stormmesh {

std::vector<SiteIndex> order_depth_first(std::span<const SiteTopology> topology) {
  std::vector<std::vector<SiteIndex>> children(topology.size());
  std::vector<SiteIndex> stack;
  for (size_t site = topology.size(); site-- > 0;) {
    (topology[site].parent == kNoSite ? stack : children[topology[site].parent]).push_back(site);
  }
  std::vector<SiteIndex> order;
  while (!stack.empty()) {
    order.push_back(stack.back());
    stack.pop_back();
    stack.insert(stack.end(), children[order.back()].begin(), children[order.back()].end());
  }
  return order;
}

namespace {

bool has_datagram_faults(const SiteFaultEvent& event) {
  return event.faults_after.datagram_rates != DatagramFaultRates{};
}

}  // namespace

SiteArray::SiteArray(const City& city, const Commissioning& commissioning, const FaultSchedule& schedule,
                     const OrderKey& order_key)
    : seed_(city.scenario.seed),
      sites_(order_depth_first(commissioning.topology)),
      positions_(sites_.size()),
      radio_plans_(plan_radios(city, commissioning.sites)),
      wet_intervals_(find_wet_intervals(city.model)),
      storage_(sites_.size()),
      memory_(allocate_huge_pages(sites_.size() * sizeof(Slot))),
      slots_(static_cast<Slot*>(memory_.get())) {
  for (size_t position = 0; position < sites_.size(); ++position) {
    const SiteIndex site = sites_[position];
    positions_[site] = position;
    actuator_configs_.push_back(commissioning.sites[site].actuators.data());
    const SiteRadioPlan& radio_plan = radio_plans_[site];
    SiteStorage& storage = storage_[position];
    storage.fault_events = schedule.collect_site_events(site);
    storage.link_faults = schedule.collect_link_faults(site, radio_plan.links);
    has_datagram_faults_ |= std::ranges::any_of(storage.fault_events, has_datagram_faults);
    const SiteSetup setup{.config = &commissioning.sites[site],
                          .radio = radio_plan.config,
                          .links = radio_plan.links,
                          .fault_events = storage.fault_events,
                          .link_faults = storage.link_faults,
                          .wet_intervals = wet_intervals_,
                          .order_key = order_key,
                          .seed = seed_};
    std::construct_at(slots_ + position, setup, storage.medium);
  }
  list_listeners();
}

SiteArray::~SiteArray() { std::destroy_n(slots_, sites_.size()); }

void SiteArray::list_listeners() {
  for (const SiteIndex site : sites_) {
    first_listeners_.push_back(listeners_.size());
    for (const RadioLink& link : radio_plans_[site].links) {
      const uint16_t position = positions_[link.neighbour];
      listeners_.push_back({position, slots_[position].host.get_link_filter(link.reverse_index)});
    }
  }
  first_listeners_.push_back(listeners_.size());
}

// The rates are those at the frame's own time: the listener may be ahead or behind within the window.
void SiteArray::deliver_with_faults(Listener listener, const Frame& frame) {
  SiteStorage& storage = storage_[listener.position];
  SiteHost& host = slots_[listener.position].host;
  const auto next_event =
      std::ranges::upper_bound(storage.fault_events, frame.slot_ms, {}, &FaultEvent::time_ms);
  if (next_event == storage.fault_events.begin() || !has_datagram_faults(next_event[-1])) {
    host.hear(listener.filter, frame);
    return;
  }
  const SiteIndex site = sites_[listener.position];
  const std::vector<RadioLink>& links = radio_plans_[site].links;
  storage.faulty_links.resize(links.size());
  std::unique_ptr<FaultyLink>& link = storage.faulty_links[listener.filter.link_index];
  if (!link) {
    link = std::make_unique<FaultyLink>(links[listener.filter.link_index].neighbour, site, seed_);
  }
  for (const Frame& accepted : link->carry(frame, next_event[-1].faults_after.datagram_rates)) {
    host.hear(listener.filter, accepted);
  }
}

SiteStatistics SiteArray::collect_statistics() {
  SiteStatistics total;
  for (size_t position = 0; position < sites_.size(); ++position) {
    slots_[position].host.collect_radio_statistics();
    total.merge(slots_[position].observations.statistics);
    for (const std::unique_ptr<FaultyLink>& link : storage_[position].faulty_links) {
      total.rejected_datagram_count += link ? link->get_rejected_count() : 0;
    }
  }
  return total;
}

}  // namespace stormmesh
