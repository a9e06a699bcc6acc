#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>

namespace stormmesh {

// Storage for up to `kCapacity` values, of which only the appended ones are constructed. Initialising a whole
// array by actuator would cost a decision more than its one or two elements do.
template <typename Value, size_t kCapacity>
class UninitialisedArray {
  static_assert(std::is_trivially_destructible_v<Value>);

 public:
  // NOLINTNEXTLINE(modernize-use-equals-default): the union would delete a defaulted constructor.
  UninitialisedArray() {}

  // Fewer than `kCapacity` values must have been appended.
  void append(const Value& value) { std::construct_at(elements + size_++, value); }
  std::span<Value> get_values() { return {elements, size_}; }

 private:
  size_t size_ = 0;
  union {
    Value elements[kCapacity];  // NOLINT(modernize-avoid-c-arrays)
  };
};

}  // namespace stormmesh
