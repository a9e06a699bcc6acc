#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace stormmesh {

// Throws InputError if `path` is not a readable regular file of at most `max_size_bytes`.
std::string read_text_file(const std::filesystem::path& path, size_t max_size_bytes);

// Replaces `path` in one step, so that a reader never sees it half written.
void write_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace stormmesh
