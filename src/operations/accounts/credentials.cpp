#include "operations/accounts/credentials.h"

#include <sodium.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>

#include "platform/drivers/entropy.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr size_t kMinPasswordLength = 12;
constexpr size_t kMaxPasswordBytes = 1000;

void initialise_sodium() {
  if (sodium_init() < 0) {
    throw std::runtime_error("sodium_init failed");
  }
}

// One hash at a time: each takes 64 MiB and a core, and `watch` shares its machine with a historian.
std::unique_lock<std::mutex> lock_hasher() {
  static std::mutex mutex;
  initialise_sodium();
  return std::unique_lock(mutex);
}

// In NFC, since keyboards differ in how they encode an accent. Empty if `password` is not UTF-8.
std::string normalise_password(const std::string& password) {
  utf8proc_uint8_t* composed = nullptr;
  const utf8proc_ssize_t size =
      utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(password.data()), std::ssize(password),
                   &composed, static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(composed, &std::free);
  return size < 0 ? "" : std::string(reinterpret_cast<const char*>(composed), size);
}

std::string compute_hash(const std::string& password) {
  const std::unique_lock lock = lock_hasher();
  std::array<char, crypto_pwhash_STRBYTES> hash{};
  if (crypto_pwhash_str(hash.data(), password.data(), password.size(), crypto_pwhash_OPSLIMIT_INTERACTIVE,
                        crypto_pwhash_MEMLIMIT_INTERACTIVE) != 0) {
    throw std::runtime_error("crypto_pwhash_str is out of memory");
  }
  return hash.data();
}

}  // namespace

void validate_password(const std::string& password) {
  const std::string normalised = password.size() > kMaxPasswordBytes ? "" : normalise_password(password);
  const size_t length = std::ranges::count_if(normalised, [](char byte) { return (byte & 0xC0) != 0x80; });
  if (length < kMinPasswordLength) {
    throw InputError(fmt::format("a password needs at least {} characters, and at most {} bytes of UTF-8",
                                 kMinPasswordLength, kMaxPasswordBytes));
  }
}

std::string hash_password(const std::string& password) {
  validate_password(password);
  return compute_hash(normalise_password(password));
}

bool is_password_valid(const std::string& hash, const std::string& password) {
  if (password.size() > kMaxPasswordBytes) {
    return false;
  }
  const std::string normalised = normalise_password(password);
  if (hash.empty()) {
    compute_hash(normalised);
    return false;
  }
  const std::unique_lock lock = lock_hasher();
  return crypto_pwhash_str_verify(hash.c_str(), normalised.data(), normalised.size()) == 0;
}

std::string generate_token() {
  std::array<uint8_t, 32> bytes{};
  draw_random_bytes(bytes);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string hash_token(std::string_view token) {
  initialise_sodium();
  std::array<uint8_t, crypto_generichash_BYTES> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const uint8_t*>(token.data()), token.size(),
                     nullptr, 0);
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

}  // namespace stormmesh
