// The layouts of a saved plant state, which has no version number.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

namespace stormmesh {

enum class StateLayout : uint8_t {
  kCurrent,
  kShortElements,  // Of release 262807e, in which two structs lack their last fields. It is only read.
};

// Transfers `values`. Under kShortElements each has only its first `short_size` bytes.
template <typename Values>
void transfer_extended_elements(auto& archive, Values& values, StateLayout layout, size_t short_size) {
  if (layout == StateLayout::kCurrent) {
    archive.transfer(values);
  } else if constexpr (!std::is_const_v<Values>) {
    const auto count = archive.template read_value<uint64_t>();
    for (values.clear(); values.size() < count;) {
      auto& value = values.emplace_back();
      for (std::byte& byte : std::as_writable_bytes(std::span(&value, 1)).first(short_size)) {
        archive.transfer(byte);
      }
    }
  }
}

}  // namespace stormmesh
