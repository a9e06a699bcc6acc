#include "city/text.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "city/input_limits.h"

namespace stormmesh {

bool starts_with_ignoring_case(std::string_view text, std::string_view prefix) {
  return equals_ignoring_case(text.substr(0, prefix.size()), prefix);
}

std::string_view trim_whitespace(std::string_view text) {
  const auto is_whitespace = [](char character) { return static_cast<unsigned char>(character) <= ' '; };
  while (!text.empty() && is_whitespace(text.front())) {
    text.remove_prefix(1);
  }
  while (!text.empty() && is_whitespace(text.back())) {
    text.remove_suffix(1);
  }
  return text;
}

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+')) {
    text.remove_prefix(1);
  }
  double value = 0;
  const char* end = text.data() + text.size();
  const auto [last, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc() || last != end || !(std::abs(value) <= kMaxNumberMagnitude)) {
    return std::nullopt;
  }
  return value;
}

size_t NameIndex::Hash::operator()(std::string_view name) const {
  uint64_t hash = 0xCBF29CE484222325;  // FNV-1a.
  for (const char character : name) {
    hash = (hash ^ static_cast<unsigned char>(convert_to_upper(character))) * 0x100000001B3;
  }
  return hash;
}

}  // namespace stormmesh
