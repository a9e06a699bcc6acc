#include "platform/configuration/config_entry.h"

#include <fmt/format.h>

#include <map>

#include "platform/crypto/keys.h"
#include "platform/support/file.h"

namespace stormmesh {

std::string format_entries(std::span<const ConfigEntry> entries) {
  std::string text;
  for (const ConfigEntry& entry : entries) {
    if (!entry.header.empty()) {
      text += fmt::format("\n{}\n", entry.header);
    }
    text += fmt::format("{} = {}\n", entry.key, entry.value);
  }
  return text;
}

uint64_t compute_digest(std::span<const ConfigEntry> entries) {
  const std::string text = format_entries(entries);
  return compute_fingerprint({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
}

std::vector<std::string> describe_changes(std::span<const ConfigEntry> before,
                                          std::span<const ConfigEntry> after) {
  constexpr size_t kMaxShownSize = 40;
  const auto is_shown = [](const ConfigEntry& entry) {
    return !entry.is_secret && entry.path != "program.version";
  };
  std::map<std::string_view, std::string_view> old_values;
  for (const ConfigEntry& entry : before) {
    old_values[entry.path] = entry.value;
  }
  std::vector<std::string> changes;
  for (const ConfigEntry& entry : after) {
    const auto old_entry = old_values.extract(entry.path);
    const std::string_view old_value = old_entry ? old_entry.mapped() : "none";
    if (is_shown(entry) && old_value != entry.value) {
      changes.push_back(entry.value.size() > kMaxShownSize
                            ? entry.path + ": changed"
                            : fmt::format("{}: {} -> {}", entry.path, old_value, entry.value));
    }
  }
  for (const ConfigEntry& entry : before) {
    if (is_shown(entry) && old_values.contains(entry.path)) {
      changes.push_back(entry.path + ": removed");
    }
  }
  return changes;
}

void write_private_file(const std::filesystem::path& path, std::string_view text) {
  if (const std::filesystem::path directory = absolute(path).parent_path(); create_directories(directory)) {
    sync_parent_directory(directory);
  }
  replace_file_durably(path, std::as_bytes(std::span(text)), 0600);
}

}  // namespace stormmesh
