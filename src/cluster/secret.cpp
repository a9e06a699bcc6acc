#include "cluster/secret.h"

#include <fmt/format.h>
#include <mbedtls/sha256.h>
#include <unistd.h>

#include <bit>
#include <charconv>
#include <cstdlib>

#include "support/file.h"
#include "support/input_error.h"

namespace stormmesh::cluster {
namespace {

uint64_t get_first_word(const std::array<uint8_t, 32>& bytes) {
  return std::bit_cast<std::array<uint64_t, 4>>(bytes)[0];
}

Secret parse_secret(std::string_view text) {
  Secret secret;
  if (text.size() != 2 * secret.size() || text.find_first_not_of("0123456789abcdefABCDEF") != text.npos) {
    throw InputError(fmt::format("{} must be {} hex digits, such as the output of `openssl rand -hex {}`",
                                 kSecretVariable, 2 * secret.size(), secret.size()));
  }
  for (size_t i = 0; i < secret.size(); ++i) {
    std::from_chars(&text[2 * i], &text[2 * i] + 2, secret[i], 16);
  }
  return secret;
}

}  // namespace

std::optional<Secret> read_environment_secret() {
  const char* text = std::getenv(kSecretVariable);
  return text == nullptr ? std::nullopt : std::optional(parse_secret(text));
}

Secret draw_secret() {
  Secret secret;
  check_system_call(getentropy(secret.data(), secret.size()), "getentropy");
  return secret;
}

uint64_t draw_nonce() { return get_first_word(draw_secret()) | 1; }

uint64_t compute_fingerprint(std::span<const uint8_t> bytes) {
  std::array<uint8_t, 32> digest;
  mbedtls_sha256_ret(bytes.data(), bytes.size(), digest.data(), 0);
  return get_first_word(digest);
}

}  // namespace stormmesh::cluster
