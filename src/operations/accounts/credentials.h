// Passwords and tokens, by libsodium. Only their hashes are stored.
#pragma once

#include <string>
#include <string_view>

namespace stormmesh {

// Throws InputError if `password` is too short or too long, or is not UTF-8.
void validate_password(const std::string& password);
// Argon2id with a new salt. Calls validate_password.
std::string hash_password(const std::string& password);
// Takes the same time if `hash` is empty, which no password matches. Thread-safe.
bool is_password_valid(const std::string& hash, const std::string& password);

// 256 random bits, as hexadecimal digits.
std::string generate_token();
// BLAKE2b, as hexadecimal digits. Comparing these leaks nothing of a token through timing.
std::string hash_token(std::string_view token);

}  // namespace stormmesh
