// The container of the files in which `commission` and `apply` keep the model. It is binary, because TOML
// cannot hold a name that is not UTF-8.
#pragma once

#include <filesystem>

#include "platform/configuration/config_entry.h"
#include "platform/crypto/keys.h"
#include "platform/support/input_error.h"
#include "platform/support/serialiser.h"

namespace stormmesh {

struct AppliedFile {
  uint32_t format_version = 0;
  uint64_t checksum = 0;
  std::vector<uint8_t> payload;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.format_version, self.checksum, self.payload);
  }
};

template <typename Content>
void save_applied_file(const std::filesystem::path& path, uint32_t format_version, const Content& content) {
  AppliedFile file{.format_version = format_version, .payload = encode_message(content)};
  file.checksum = compute_fingerprint(file.payload);
  const std::vector<uint8_t> bytes = encode_message(file);
  write_private_file(path, std::string(bytes.begin(), bytes.end()));
}

// Throws InputError if the file is damaged or has another `format_version`.
template <typename Content>
Content load_applied_file(const std::filesystem::path& path, uint32_t format_version) {
  constexpr size_t kMaxFileBytes = size_t{4} << 30;
  const std::string bytes = read_text_file(path, kMaxFileBytes);
  const auto file = decode_message<AppliedFile>(view_as_octets(std::as_bytes(std::span(bytes))));
  if (file && file->format_version == format_version &&
      file->checksum == compute_fingerprint(file->payload)) {
    if (std::optional<Content> content = decode_message<Content>(file->payload)) {
      return std::move(*content);
    }
  }
  throw InputError(
      fmt::format("{}: the file is damaged, or its format version is not {}; `stormmesh apply` rewrites it",
                  path.string(), format_version));
}

}  // namespace stormmesh
