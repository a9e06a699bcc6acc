#include "model/plant/native/transfers.h"

#include <algorithm>
#include <numeric>

#include "core/protocol/planted_bug.h"

namespace stormmesh::native {

Transfers::Transfers(const Layout& layout, Stores& stores, const Kernels& kernels)
    : layout_(layout),
      stores_(stores),
      kernels_(kernels),
      slots_by_store_(layout.get_store_count()),
      entering_slots_(stores.get_volumes_ml().size(), get_idle_slot()),
      leaving_slots_(entering_slots_),
      flows_m3s_(layout.get_slot_count()),
      from_transfers_ml_(layout.get_slot_count() + 1),
      to_transfers_ml_(layout.get_slot_count() + 1),
      middle_volumes_ml_(layout.get_slot_count()),
      totals_ml_(layout.get_slot_count()) {
  const auto add_end = [&](uint32_t slot, uint32_t store, uint32_t& first_slot,
                           std::vector<LinkEnd>& other_ends) {
    slots_by_store_[store].push_back(slot);
    if (first_slot == get_idle_slot()) {
      first_slot = slot;
    } else {
      other_ends.push_back({slot, store});
    }
  };
  for (uint32_t slot = 0; slot < layout.get_slot_count(); ++slot) {
    if (layout.link_by_slot[slot] != kNoIndex) {
      const uint32_t from_store = layout.from_stores[slot];
      const uint32_t to_store = layout.to_stores[slot];
      add_end(slot, from_store, leaving_slots_[from_store], other_from_ends_);
      add_end(slot, to_store, entering_slots_[to_store], other_to_ends_);
    }
  }
  const auto partition_ends = [&](std::vector<LinkEnd>& ends) {
    std::ranges::stable_sort(ends, {}, &LinkEnd::store);
    return Partition(layout.get_store_count(), ends.size(), [&](size_t index) { return ends[index].store; });
  };
  from_partition_ = partition_ends(other_from_ends_);
  to_partition_ = partition_ends(other_to_ends_);
}

LinkArrays Transfers::get_arrays(int64_t step_ms) {
  return {layout_.from_stores.data(), layout_.to_stores.data(),  stores_.get_signals(),
          flows_m3s_.data(),          from_transfers_ml_.data(), to_transfers_ml_.data(),
          middle_volumes_ml_.data(),  totals_ml_.data(),         static_cast<float>(step_ms * 1000)};
}

int64_t Transfers::sum_middle_volumes_ml() const {
  return std::accumulate(middle_volumes_ml_.begin(), middle_volumes_ml_.end(), int64_t{0});
}

void Transfers::clear_transfers() {
  std::ranges::fill(from_transfers_ml_, 0);
  std::ranges::fill(to_transfers_ml_, 0);
}

void Transfers::reset_totals() { std::ranges::fill(totals_ml_, 0); }

void Transfers::plant_bugs() {
  if (is_bug_planted("drop_millilitre")) {
    const auto transfer =
        std::ranges::find_if(to_transfers_ml_, [](int64_t transfer_ml) { return transfer_ml > 0; });
    if (transfer != to_transfers_ml_.end()) {
      --*transfer;
    }
  }
  if (is_bug_planted("round_transfer_twice")) {
    for (int64_t& transfer_ml : to_transfers_ml_) {
      transfer_ml = (transfer_ml + 5) / 10 * 10;
    }
  }
}

void Transfers::apply(Slice slice, const LinkArrays& links, std::span<const int64_t> intakes_ml) {
  int64_t* volumes_ml = stores_.get_volumes_ml().data();
  kernels_.add_inflows(volumes_ml, {intakes_ml.data(), entering_slots_.data(), leaving_slots_.data()}, links,
                       stores_.get_begin(slice), stores_.get_end(slice));
  for (const auto [slot, store] : from_partition_.select(slice, other_from_ends_)) {
    volumes_ml[store] -= links.from_transfers_ml[slot];
  }
  for (const auto [slot, store] : to_partition_.select(slice, other_to_ends_)) {
    volumes_ml[store] += links.to_transfers_ml[slot];
  }
}

void Transfers::cut_overdrafts(std::vector<uint32_t>& stores) {
  // Every cut shrinks a transfer, so the list stops growing even in a loop of links.
  for (size_t index = 0; index < stores.size(); ++index) {
    const uint32_t store = stores[index];
    if (stores_.get_volumes_ml()[store] < 0 && !stores_.is_outfall(store)) {
      cut_outflows(store, stores);
    }
  }
}

void Transfers::cut_outflows(uint32_t store, std::vector<uint32_t>& changed_stores) {
  const std::span<int64_t> volumes_ml = stores_.get_volumes_ml();
  int64_t uncut_ml = 0;
  for (const uint32_t slot : slots_by_store_[store]) {
    uncut_ml += get_outflow_ml(slot, store);
  }
  for (const uint32_t slot : slots_by_store_[store]) {
    const int64_t outflow_ml = get_outflow_ml(slot, store);
    if (outflow_ml == 0) {
      continue;
    }
    // In proportion to the outflows; the last one takes the remainder.
    const auto cut_ml = static_cast<int64_t>(__int128{-volumes_ml[store]} * outflow_ml / uncut_ml);
    uncut_ml -= outflow_ml;
    cut_outflow(slot, store, cut_ml, changed_stores);
  }
}

void Transfers::cut_outflow(uint32_t slot, uint32_t store, int64_t cut_ml,
                            std::vector<uint32_t>& changed_stores) {
  const std::span<int64_t> volumes_ml = stores_.get_volumes_ml();
  const bool is_forward = layout_.from_stores[slot] == store;
  const int64_t direction = is_forward ? 1 : -1;
  const int64_t outflow_ml = get_outflow_ml(slot, store);
  if (flows_m3s_[slot] * direction > 0) {
    flows_m3s_[slot] *= static_cast<float>(outflow_ml - cut_ml) / static_cast<float>(outflow_ml);
  }
  // The middle store bears what it can of the cut, and the store at the other end the rest.
  const int64_t passed_ml = std::max<int64_t>(cut_ml - middle_volumes_ml_[slot], 0);
  const uint32_t receiver = is_forward ? layout_.to_stores[slot] : layout_.from_stores[slot];
  volumes_ml[store] += cut_ml;
  middle_volumes_ml_[slot] -= cut_ml - passed_ml;
  volumes_ml[receiver] -= passed_ml;
  from_transfers_ml_[slot] -= direction * (is_forward ? cut_ml : passed_ml);
  to_transfers_ml_[slot] -= direction * (is_forward ? passed_ml : cut_ml);
  totals_ml_[slot] -= direction * passed_ml;
  if (passed_ml > 0) {
    changed_stores.push_back(receiver);
  }
}

int64_t Transfers::get_outflow_ml(uint32_t slot, uint32_t store) const {
  return std::max<int64_t>(
      layout_.from_stores[slot] == store ? from_transfers_ml_[slot] : -to_transfers_ml_[slot], 0);
}

}  // namespace stormmesh::native
