// A disk that tears, drops and fails writes. It shares no code with the hosts' disks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "core/controller/platform.h"
#include "platform/support/random.h"

namespace stormmesh::test {

class TestDisk final : public Disk {
 public:
  bool read(uint64_t offset, std::span<uint8_t> output) override {
    ++read_count;
    if (is_unreadable(offset, output.size())) {
      return false;
    }
    std::ranges::fill(output, 0);
    if (offset < bytes.size()) {
      std::copy_n(&bytes[offset], std::min(output.size(), bytes.size() - offset), output.begin());
    }
    return true;
  }

  bool write(uint64_t offset, std::span<const uint8_t> input) override {
    if (is_failing || is_write_failing || (fails_unreadable_writes && is_unreadable(offset, input.size())) ||
        !reserve(offset + input.size())) {
      return false;
    }
    if (offset < unwritable_page_offset + 4096 && offset + input.size() > unwritable_page_offset) {
      if (caches_unwritable_page) {
        std::ranges::copy(input, &bytes[offset]);
      }
      return false;
    }
    undo_log_.push_back({offset, {&bytes[offset], &bytes[offset] + input.size()}});
    std::ranges::copy(input, &bytes[offset]);
    return true;
  }

  bool sync() override {
    if (is_failing || is_sync_failing) {
      return false;
    }
    undo_log_.clear();
    ++sync_count;
    return true;
  }

  bool reserve(uint64_t size) override {
    if (size > bytes.size() && !is_full) {
      bytes.resize(size);
    }
    return size <= bytes.size();
  }

  // Undoes a random range of each unsynced write: none of it, all of it, or a part anywhere in it.
  void lose_power(Random& random) {
    for (; !undo_log_.empty(); undo_log_.pop_back()) {
      const auto& [offset, old_bytes] = undo_log_.back();
      const auto size = static_cast<uint32_t>(old_bytes.size());
      const uint32_t begin = random.draw_bool(0.5) ? 0 : random.draw_index(size + 1);
      const uint32_t end = random.draw_bool(0.5) ? size : begin + random.draw_index(size - begin + 1);
      std::copy(old_bytes.begin() + begin, old_bytes.begin() + end, &bytes[offset] + begin);
    }
  }

  // As in Linux, which reads a page before it writes a part of it.
  void fail_page(uint64_t offset) {
    unreadable_offset = offset / 4096 * 4096;
    unreadable_size = 4096;
    fails_unreadable_writes = true;
  }

  std::vector<uint8_t> bytes;
  uint64_t unreadable_offset = UINT64_MAX;
  uint64_t unreadable_size = 1;
  uint64_t second_unreadable_offset = UINT64_MAX;  // Of one byte.
  bool fails_unreadable_writes = false;
  uint64_t unwritable_page_offset = INT64_MAX;  // It can be read.
  bool caches_unwritable_page = false;          // Reads return what a failed write has left in memory.
  bool is_failing = false;
  bool is_write_failing = false;
  bool is_sync_failing = false;
  bool is_full = false;
  uint32_t sync_count = 0;
  size_t read_count = 0;

 private:
  bool is_unreadable(uint64_t offset, size_t size) const {
    return (unreadable_offset < offset + size && unreadable_offset + unreadable_size > offset) ||
           (offset <= second_unreadable_offset && second_unreadable_offset < offset + size);
  }

  std::vector<std::pair<uint64_t, std::vector<uint8_t>>> undo_log_;
};

}  // namespace stormmesh::test
