#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/datagram.h"

namespace stormmesh::cluster {

inline constexpr const char* kSecretVariable = "STORMMESH_KEY";

// Takes 64 hex digits. Throws InputError, which names `origin` and never the text.
Secret parse_secret(std::string_view text, std::string_view origin);
std::string format_secret(const Secret& secret);
// Empty if kSecretVariable is not set.
std::optional<Secret> read_environment_secret();

// Both draw from the kernel's generator. A nonce is never 0.
Secret draw_secret();
uint64_t draw_nonce();

// The first 64 bits of the SHA-256 of `text`.
uint64_t compute_fingerprint(std::string_view text);

}  // namespace stormmesh::cluster
