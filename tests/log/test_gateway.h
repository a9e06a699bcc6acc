// Feeds chosen items to a historian, as gateway 0.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "historian/historian.h"
#include "protocol/link_frame.h"

namespace stormmesh::test {

class TestGateway {
 public:
  void send_item(Historian& historian, std::span<const uint8_t> item) {
    std::array<uint8_t, kMaxBackhaulSize> message{};
    LinkFrameWriter frame({0, kNoSite, 1, next_index_, next_index_ + 1}, message);
    frame.add_item({next_index_++, item});
    historian.handle_message(0, 0, frame.get_frame());
  }

  void send_records(Historian& historian, SiteIndex origin, std::span<const Record> records) {
    while (!records.empty()) {
      ItemBuffer buffer;
      RecordBatchWriter batch(origin, buffer);
      while (!records.empty() && batch.add_record(records.front())) {
        records = records.subspan(1);
      }
      send_item(historian, batch.finish(false));
    }
  }

 private:
  uint32_t next_index_ = 0;
};

}  // namespace stormmesh::test
