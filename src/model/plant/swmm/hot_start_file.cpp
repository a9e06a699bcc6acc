#include "model/plant/swmm/hot_start_file.h"

#include <cstdint>
#include <cstring>
#include <string_view>

namespace stormmesh::swmm {
namespace {

constexpr size_t kStampSize = std::string_view("SWMM5-HOTSTART4").size();
// Each record also has one value for each pollutant.
constexpr size_t kNodeValueCount = 2;
constexpr size_t kLinkValueCount = 3;

// It follows the stamp. The nodes' records and then the links' end the file.
struct Header {
  uint32_t subcatchment_count;
  uint32_t land_use_count;
  uint32_t node_count;
  uint32_t link_count;
  uint32_t pollutant_count;
};

}  // namespace

std::string append_empty_assets(std::string content, size_t node_count, size_t link_count) {
  Header header{};
  if (!(content.starts_with("SWMM5-HOTSTART3") || content.starts_with("SWMM5-HOTSTART4")) ||
      content.size() < kStampSize + sizeof header) {
    return content;
  }
  std::memcpy(&header, &content[kStampSize], sizeof header);
  const size_t link_size = sizeof(float) * (kLinkValueCount + header.pollutant_count);
  if (header.link_count == 0 ||
      header.link_count > (content.size() - kStampSize - sizeof header) / link_size) {
    return content;
  }
  content.insert(content.size() - header.link_count * link_size,
                 node_count * sizeof(float) * (kNodeValueCount + header.pollutant_count), '\0');
  content.append(link_count * link_size, '\0');
  header.node_count += node_count;
  header.link_count += link_count;
  std::memcpy(&content[kStampSize], &header, sizeof header);
  return content;
}

}  // namespace stormmesh::swmm
