#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "drivers/datagram.h"

namespace stormmesh::cluster {

inline constexpr const char* kSecretVariable = "STORMMESH_KEY";

// Empty if kSecretVariable is not set. Throws InputError unless it holds 64 hex digits.
std::optional<Secret> read_environment_secret();

// Both draw from the kernel's generator. A nonce is odd.
Secret draw_secret();
uint64_t draw_nonce();

// The first 64 bits of the SHA-256 of `bytes`.
uint64_t compute_fingerprint(std::span<const uint8_t> bytes);

}  // namespace stormmesh::cluster
