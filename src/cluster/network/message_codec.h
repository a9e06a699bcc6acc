// Messages between the processes of one run are trivially copyable values, sent as they lie in memory. All
// machines run the same version, which the run's fingerprint enforces.
#pragma once

#include <cstddef>
#include <cstring>
#include <optional>
#include <span>

#include "plant/state_archive.h"

namespace stormmesh::cluster {

template <TriviallyCopyable Value>
std::span<const std::byte> encode_value(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

// Empty unless `bytes` has the size of a Value.
template <TriviallyCopyable Value>
std::optional<Value> decode_value(std::span<const std::byte> bytes) {
  if (bytes.size() != sizeof(Value)) {
    return std::nullopt;
  }
  Value value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(Value));
  return value;
}

}  // namespace stormmesh::cluster
