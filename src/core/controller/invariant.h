// Assertions that stay on in production.
//
// A failed check does not stop the program, because a gate must first be made safe. It is recorded, and
// Controller collects it before any command, heartbeat or control frame leaves; see Controller::get_failure.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <source_location>
#include <utility>

namespace stormmesh {

struct InvariantFailure {
  const char* file_name = nullptr;
  uint32_t line = 0;
  bool is_failed_read = false;     // No defect; see report_failed_read. `values` are the offset and the size.
  std::array<double, 2> values{};  // The offending values, as given to check_invariant.
};

namespace detail {
// As with errno, each thread has its own. A bare board has one thread and no thread-local storage.
#ifdef __linux__
inline constinit thread_local std::optional<InvariantFailure> pending_failure;
#else
inline constinit std::optional<InvariantFailure> pending_failure;
#endif
}  // namespace detail

// Returns `is_satisfied`, so that the caller can skip an operation that would be undefined:
//
//   check_invariant(granted_mlps <= offer_mlps, granted_mlps, offer_mlps);
//   if (!check_invariant(index < size, index, size)) { return; }
//
// It is for defects. No frame, sample or disk content may be able to make a check fail.
template <typename First = int, typename Second = int>
bool check_invariant(bool is_satisfied, First first_value = {}, Second second_value = {},
                     std::source_location location = std::source_location::current()) {
  if (!is_satisfied && (!detail::pending_failure || detail::pending_failure->is_failed_read)) [[unlikely]] {
    detail::pending_failure = {location.file_name(),
                               location.line(),
                               false,
                               {static_cast<double>(first_value), static_cast<double>(second_value)}};
  }
  return is_satisfied;
}

// For stored state that a boot cannot read. A defect takes precedence over it.
inline void report_failed_read(uint64_t offset, size_t size,
                               std::source_location location = std::source_location::current()) {
  if (!detail::pending_failure) {
    detail::pending_failure = {location.file_name(),
                               location.line(),
                               true,
                               {static_cast<double>(offset), static_cast<double>(size)}};
  }
}

inline bool has_invariant_failure() { return detail::pending_failure.has_value(); }

// The first failure on this thread since the last call.
inline std::optional<InvariantFailure> take_invariant_failure() {
  return std::exchange(detail::pending_failure, std::nullopt);
}

}  // namespace stormmesh
