#include "model/plant/native/intakes.h"

#include <algorithm>
#include <atomic>

namespace stormmesh::native {

Intakes::Intakes(const LateralInflows& inflows, const Layout& layout, Stores& stores)
    : inflows_(inflows),
      layout_(layout),
      stores_(stores),
      remainders_ml_(layout.get_store_count()),
      step_volumes_ml_(stores.get_volumes_ml().size()) {}

void Intakes::begin_interval() {
  withdrawals_.clear();
  const std::span<const float> flows_m3s = inflows_.get_steady_flows_m3s();
  for (uint32_t node = 0; node < flows_m3s.size(); ++node) {
    if (flows_m3s[node] < 0) {
      add_withdrawal(layout_.store_by_node[node], -flows_m3s[node]);
    }
  }
  rounding_ = {};
}

std::span<const int64_t> Intakes::begin_step(int64_t time_ms, int64_t step_ms, const SliceRunner& runner) {
  const auto ml_per_m3s = static_cast<float>(step_ms * 1000);
  if (step_ms != rounding_.step_ms) {
    std::atomic<int64_t> sum_ml = 0;
    runner.run([&](Slice slice) { sum_ml += round_step_volumes(slice, ml_per_m3s); });
    rounding_ = {step_ms, sum_ml};
  }
  // A local copy stays in registers, where the member might alias a store's volume.
  Totals totals{totals_.added_ml + rounding_.sum_ml, totals_.withdrawn_ml};
  const std::span<int64_t> volumes_ml = stores_.get_volumes_ml();
  const auto exchange = [&](uint32_t store, int64_t volume_ml) {
    const int64_t change_ml = std::max(volume_ml, -volumes_ml[store]);
    volumes_ml[store] += change_ml;
    totals.added_ml += std::max<int64_t>(change_ml, 0);
    totals.withdrawn_ml -= std::min<int64_t>(change_ml, 0);
  };
  inflows_.visit_series_flows((time_ms + step_ms / 2.0) / 1000, [&](uint32_t node, double flow_m3s) {
    exchange(layout_.store_by_node[node], round_to_integer(flow_m3s * ml_per_m3s));
  });
  for (const auto [store, flow_m3s] : withdrawals_) {
    exchange(store, -round_to_integer(flow_m3s * ml_per_m3s));
  }
  totals_ = totals;
  return step_volumes_ml_;
}

int64_t Intakes::round_step_volumes(Slice slice, float ml_per_m3s) {
  const std::span<const float> flows_m3s = inflows_.get_steady_flows_m3s();
  const size_t end = std::min(stores_.get_end(slice), remainders_ml_.size());
  int64_t sum_ml = 0;
  for (size_t store = stores_.get_begin(slice); store < end; ++store) {
    const float exact_ml =
        std::max(flows_m3s[layout_.node_by_store[store]], 0.0F) * ml_per_m3s + remainders_ml_[store];
    const auto rounded_ml = static_cast<int64_t>(exact_ml);
    remainders_ml_[store] = exact_ml - static_cast<float>(rounded_ml);
    step_volumes_ml_[store] = rounded_ml;
    sum_ml += rounded_ml;
  }
  return sum_ml;
}

}  // namespace stormmesh::native
