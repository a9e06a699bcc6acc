#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/plant/native/layout.h"
#include "model/plant/native/slice.h"
#include "model/plant/native/stores.h"

namespace stormmesh::native {

// The flow in each slot, and the only code that moves water between stores (P3): every transfer is an
// integer that one store loses and another gains. A conduit has a store of its own between its two ends.
class Transfers {
 public:
  Transfers(const Layout& layout, Stores& stores, const Kernels& kernels);

  // For the links to write the flows and transfers of a step of `step_ms`.
  LinkArrays get_arrays(int64_t step_ms);
  float get_flow_m3s(uint32_t slot) const { return flows_m3s_[slot]; }
  void set_flow(uint32_t slot, float flow_m3s) { flows_m3s_[slot] = flow_m3s; }
  std::span<const float> get_flows_m3s() const { return flows_m3s_; }
  int64_t get_middle_volume_ml(uint32_t slot) const { return middle_volumes_ml_[slot]; }
  void set_middle_volume(uint32_t slot, int64_t volume_ml) { middle_volumes_ml_[slot] = volume_ml; }
  // A stopped pump does not write its transfer, so these must follow a change of the flows from outside a
  // step.
  void clear_transfer(uint32_t slot) { from_transfers_ml_[slot] = to_transfers_ml_[slot] = 0; }
  void clear_transfers();
  int64_t sum_middle_volumes_ml() const;
  // The sum of the transfers since reset_totals(). Conduits have none.
  int64_t get_total_ml(uint32_t slot) const { return totals_ml_[slot]; }
  void reset_totals();

  // Does nothing, unless a test has selected a bug that makes links deliver other than what they take.
  void plant_bugs();
  // Applies the transfers, and `intakes_ml`, to the slice's stores. Some may be left negative.
  void apply(Slice slice, const LinkArrays& links, std::span<const int64_t> intakes_ml);
  // Cuts the transfers out of each negative store in `stores` to what it had, and then those of any store
  // that this leaves negative. Appends every store that it changes. A store may thus pass on water in the
  // step in which it arrives, so a tiny node need not hold a step's flow.
  void cut_overdrafts(std::vector<uint32_t>& stores);

  void transfer_state(auto& archive) {
    archive.transfer(flows_m3s_);
    archive.transfer(middle_volumes_ml_);
    archive.transfer(totals_ml_);
  }

 private:
  struct LinkEnd {
    uint32_t slot;
    uint32_t store;
  };

  // Past the last link; its transfers are 0.
  uint32_t get_idle_slot() const { return layout_.get_slot_count(); }
  void cut_outflows(uint32_t store, std::vector<uint32_t>& changed_stores);
  void cut_outflow(uint32_t slot, uint32_t store, int64_t cut_ml, std::vector<uint32_t>& changed_stores);
  int64_t get_outflow_ml(uint32_t slot, uint32_t store) const;

  const Layout& layout_;
  Stores& stores_;
  const Kernels& kernels_;
  std::vector<std::vector<uint32_t>> slots_by_store_;
  std::vector<uint32_t> entering_slots_;  // These two hold each store's first, or the idle slot.
  std::vector<uint32_t> leaving_slots_;
  std::vector<LinkEnd> other_from_ends_;  // These two ascend by store.
  std::vector<LinkEnd> other_to_ends_;
  Partition from_partition_;
  Partition to_partition_;
  AlignedVector<float> flows_m3s_;
  AlignedVector<int64_t> from_transfers_ml_;
  AlignedVector<int64_t> to_transfers_ml_;
  AlignedVector<int64_t> middle_volumes_ml_;
  AlignedVector<int64_t> totals_ml_;
};

}  // namespace stormmesh::native
