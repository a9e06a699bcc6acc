// Self-contained HTML pages. web/src/data.ts declares the data that each kind of page takes.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <string_view>

namespace stormmesh {

using PageJson = nlohmann::ordered_json;

// An array of `describe(item)` for each of `items`.
PageJson describe_each(const auto& items, const auto& describe) {
  PageJson array = PageJson::array();
  for (const auto& item : items) {
    array.push_back(describe(item));
  }
  return array;
}

// Bytes that are not UTF-8, which a model's names may hold, become U+FFFD.
std::string format_json(const PageJson& json);

// `kind` is a key of MOUNT_FUNCTIONS in web/src/main.ts.
std::string format_page(std::string_view kind, const PageJson& data);

// The differences of consecutive `values` as little-endian 32-bit integers, in zlib format, in base64.
// Series that change slowly shrink to a few bits a value.
std::string encode_column(std::span<const int32_t> values);

}  // namespace stormmesh
