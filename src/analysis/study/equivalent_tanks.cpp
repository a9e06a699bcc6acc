#include "analysis/study/equivalent_tanks.h"

#include <algorithm>

namespace stormmesh {

// A layer of a tank saves its volume in each event that fills it. Higher layers fill less often, so taking
// the layers of all outfalls in descending order of their fills is optimal.
std::map<uint32_t, int64_t> size_equivalent_tanks(
    const std::map<uint32_t, std::vector<int64_t>>& event_volumes_ml, int64_t saving_ml) {
  struct Layer {
    int64_t fill_count;
    uint32_t outfall;
    int64_t volume_ml;
  };
  std::vector<Layer> layers;
  for (auto [outfall, volumes_ml] : event_volumes_ml) {
    std::ranges::sort(volumes_ml);
    for (int64_t index = 0; index < std::ssize(volumes_ml); ++index) {
      layers.push_back({std::ssize(volumes_ml) - index, outfall,
                        volumes_ml[index] - (index > 0 ? volumes_ml[index - 1] : 0)});
    }
  }
  std::ranges::stable_sort(layers, std::greater(), &Layer::fill_count);
  std::map<uint32_t, int64_t> tanks_ml;
  for (auto layer = layers.begin(); layer != layers.end() && saving_ml > 0; ++layer) {
    const int64_t volume_ml =
        std::min(layer->volume_ml, (saving_ml + layer->fill_count - 1) / layer->fill_count);
    tanks_ml[layer->outfall] += volume_ml;
    saving_ml -= volume_ml * layer->fill_count;
  }
  return tanks_ml;
}

}  // namespace stormmesh
