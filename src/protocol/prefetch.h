// A simulator cycles through more controllers than its cache holds, and asks for each one's state
// shortly before its turn. On a microcontroller these functions compile to nothing.
#pragma once

#include <cstddef>

namespace stormmesh {

inline constexpr size_t kCacheLineSize = 64;

// `kSize` bytes from `first`, which need not be aligned.
template <size_t kSize>
[[gnu::always_inline]] inline void prefetch_bytes(const void* first) {
  const char* bytes = static_cast<const char*>(first);
#pragma GCC unroll 16
  for (size_t offset = 0; offset < kSize - 1; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + kSize - 1);
}

}  // namespace stormmesh
