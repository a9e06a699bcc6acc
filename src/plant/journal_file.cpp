#include "plant/journal_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <boost/crc.hpp>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <optional>
#include <system_error>

namespace stormmesh {
namespace {

// The last character is the format's version.
constexpr std::array<char, 8> kSignature{'s', 'm', 'p', 'l', 'a', 'n', 't', '1'};

struct FrameHeader {
  uint64_t size;
  uint32_t payload_checksum;
  uint32_t header_checksum;  // Of the fields above. It makes the search for a later frame linear.
};

uint32_t compute_checksum(std::span<const std::byte> bytes) {
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

uint32_t compute_header_checksum(const FrameHeader& header) {
  return compute_checksum(std::as_bytes(std::span(&header, 1)).first(offsetof(FrameHeader, header_checksum)));
}

std::vector<std::byte> encode_frame(std::span<const std::byte> payload) {
  FrameHeader header{payload.size(), compute_checksum(payload), 0};
  header.header_checksum = compute_header_checksum(header);
  std::vector<std::byte> bytes(sizeof header + payload.size());
  std::memcpy(bytes.data(), &header, sizeof header);
  std::ranges::copy(payload, bytes.begin() + sizeof header);
  return bytes;
}

// The payload of the intact frame at the start of `bytes`, if there is one.
std::optional<std::span<const std::byte>> decode_frame(std::span<const std::byte> bytes) {
  FrameHeader header;
  if (bytes.size() < sizeof header) {
    return std::nullopt;
  }
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.header_checksum != compute_header_checksum(header) ||
      header.size > bytes.size() - sizeof header) {
    return std::nullopt;
  }
  const std::span<const std::byte> payload = bytes.subspan(sizeof header, header.size);
  if (compute_checksum(payload) != header.payload_checksum) {
    return std::nullopt;
  }
  return payload;
}

bool contains_frame(std::span<const std::byte> bytes) {
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    if (decode_frame(bytes.subspan(offset))) {
      return true;
    }
  }
  return false;
}

}  // namespace

JournalFile::JournalFile(std::filesystem::path path) : path_(std::move(path)) {}

JournalFile::~JournalFile() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

std::vector<std::vector<std::byte>> JournalFile::recover_frames() {
  if (!std::filesystem::exists(path_)) {
    return {};
  }
  std::vector<std::byte> content(std::filesystem::file_size(path_));
  std::ifstream stream(path_, std::ios::binary);
  check_result(stream.read(reinterpret_cast<char*>(content.data()), content.size()).good(), "read");
  if (content.size() < kSignature.size() ||
      std::memcmp(content.data(), kSignature.data(), kSignature.size()) != 0) {
    throw std::runtime_error(
        fmt::format("{}: not a plant journal of version {}", path_.string(), kSignature.back()));
  }

  std::vector<std::vector<std::byte>> frames;
  std::span<const std::byte> rest = std::span(content).subspan(kSignature.size());
  while (const auto payload = decode_frame(rest)) {
    frames.emplace_back(payload->begin(), payload->end());
    rest = rest.subspan(sizeof(FrameHeader) + payload->size());
  }
  const size_t intact_size = content.size() - rest.size();
  if (frames.empty() || contains_frame(rest)) {
    throw std::runtime_error(
        fmt::format("{}: committed data is damaged at byte {}", path_.string(), intact_size));
  }
  open_file(path_, O_WRONLY | O_APPEND);
  // A killed process may have left its last frame unsynced, and the caller is about to rely on it.
  check_result(ftruncate(descriptor_, intact_size) == 0 && fdatasync(descriptor_) == 0, "truncate");
  return frames;
}

void JournalFile::replace_frames(std::span<const std::byte> frame) {
  const std::filesystem::path new_path = std::filesystem::path(path_) += ".new";
  std::vector<std::byte> content = encode_frame(frame);
  const auto signature = std::as_bytes(std::span(kSignature));
  content.insert(content.begin(), signature.begin(), signature.end());
  open_file(new_path, O_WRONLY | O_CREAT | O_TRUNC);
  write_synced(content);
  std::filesystem::rename(new_path, path_);
  open_file(std::filesystem::absolute(path_).parent_path(), O_RDONLY | O_DIRECTORY);
  check_result(fsync(descriptor_) == 0, "sync of the directory");
  open_file(path_, O_WRONLY | O_APPEND);
}

void JournalFile::append_frame(std::span<const std::byte> frame) { write_synced(encode_frame(frame)); }

void JournalFile::open_file(const std::filesystem::path& path, int flags) {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
  descriptor_ = open(path.c_str(), flags | O_CLOEXEC, 0644);
  check_result(descriptor_ >= 0, "open");
}

void JournalFile::write_synced(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written_count = write(descriptor_, bytes.data(), bytes.size());
    if (written_count < 0 && errno == EINTR) {
      continue;
    }
    check_result(written_count > 0, "write");
    bytes = bytes.subspan(written_count);
  }
  check_result(fdatasync(descriptor_) == 0, "sync");
}

void JournalFile::check_result(bool has_succeeded, const char* operation) const {
  if (has_succeeded) {
    return;
  }
  throw std::system_error(errno, std::generic_category(),
                          fmt::format("{}: {} failed", path_.string(), operation));
}

}  // namespace stormmesh
