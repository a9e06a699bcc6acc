// The memory that a controller's parts take while it boots, in amounts that depend only on its
// commissioning record. Nothing is allocated later, and nothing is freed before the next boot.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>
#include <utility>

namespace stormmesh {

inline constexpr size_t kArenaAlignment = 64;

// A bump allocator. Exhausting it is a defect of the build, and traps.
class Arena {
 public:
  // `bytes` is aligned to kArenaAlignment. `buffer_arena` may be null, and otherwise outlives this arena.
  explicit Arena(std::span<std::byte> bytes, Arena* buffer_arena = nullptr)
      : bytes_(bytes), buffer_arena_(buffer_arena) {}

  // For the log and the uplink, whose buffers are most of a controller's memory and are seldom used.
  Arena& get_buffer_arena() { return buffer_arena_ != nullptr ? *buffer_arena_ : *this; }

  template <typename Value, typename... Arguments>
  Value& create(Arguments&&... arguments) {
    static_assert(std::is_trivially_destructible_v<Value>);
    return *std::construct_at(reserve<Value>(1), std::forward<Arguments>(arguments)...);
  }

  // The elements are value-initialised.
  template <typename Value>
  std::span<Value> create_array(size_t count) {
    static_assert(std::is_trivially_destructible_v<Value>);
    const std::span<Value> values(reserve<Value>(count), count);
    std::uninitialized_value_construct(values.begin(), values.end());
    return values;
  }

  // Uninitialised storage, for std::construct_at.
  template <typename Value>
  Value* reserve(size_t count) {
    static_assert(alignof(Value) <= kArenaAlignment);
    // NOLINTNEXTLINE(bugprone-sizeof-expression): `Value` may be a pointer.
    return reinterpret_cast<Value*>(reserve_bytes(count * sizeof(Value), alignof(Value)).data());
  }

  std::span<std::byte> reserve_bytes(size_t size, size_t alignment = kArenaAlignment) {
    const size_t offset = (used_size_ + alignment - 1) / alignment * alignment;
    used_size_ = offset + size;
    if (used_size_ > bytes_.size()) {
      __builtin_trap();
    }
    return bytes_.subspan(offset, size);
  }

  size_t get_used_size() const { return used_size_; }

 private:
  std::span<std::byte> bytes_;
  Arena* buffer_arena_;
  size_t used_size_ = 0;
};

// Enough for the largest commissioning record.
class ControllerStorage {
 public:
  static constexpr size_t kSize = size_t{31} * 1024 + 320;

  // For a new boot: it hands out the same bytes again.
  Arena& reset() { return arena_ = Arena(bytes_); }

 private:
  alignas(kArenaAlignment) std::array<std::byte, kSize> bytes_;
  Arena arena_{bytes_};
};

}  // namespace stormmesh
