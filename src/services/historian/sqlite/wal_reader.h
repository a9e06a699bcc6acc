// Reads a -wal file: https://sqlite.org/fileformat.html#the_write_ahead_log.
#pragma once

#include <endian.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <span>
#include <vector>

namespace stormmesh::sqlite {

inline constexpr uint32_t kMinPageSize = 512;
inline constexpr uint32_t kMaxPageSize = 65'536;

// Their integers are big-endian.
struct WalHeader {
  uint32_t magic = 0;
  uint32_t format_version = 0;
  uint32_t page_size = 0;
  uint32_t checkpoint_count = 0;
  std::array<uint32_t, 2> salts{};
  std::array<uint32_t, 2> checksum{};

  bool operator==(const WalHeader&) const = default;
};

struct FrameHeader {
  uint32_t page_number = 0;
  uint32_t database_page_count = 0;  // 0 unless the frame ends a transaction.
  std::array<uint32_t, 2> salts{};
  std::array<uint32_t, 2> checksum{};
};

// Reads the frames that SQLite would.
class WalReader {
 public:
  explicit WalReader(const std::filesystem::path& path) : file_(path.string() + "-wal", std::ios::binary) {
    read_bytes(std::span(&header_, 1));
    sums_ = {be32toh(header_.checksum[0]), be32toh(header_.checksum[1])};
    page_.resize(std::min(be32toh(header_.page_size), kMaxPageSize) / sizeof(uint32_t));
  }

  const WalHeader& get_header() const { return header_; }

  // False after the last valid frame.
  bool read_frame() {
    if (page_.size() * sizeof(uint32_t) < kMinPageSize || !read_bytes(std::span(&frame_, 1)) ||
        frame_.salts != header_.salts || !read_bytes(std::span(page_))) {
      return false;
    }
    add_to_checksum(std::array{frame_.page_number, frame_.database_page_count});
    add_to_checksum(page_);
    return sums_ == std::array{be32toh(frame_.checksum[0]), be32toh(frame_.checksum[1])};
  }

  uint32_t get_database_page_count() const { return be32toh(frame_.database_page_count); }
  int64_t get_page_end() const { return int64_t{be32toh(frame_.page_number)} * be32toh(header_.page_size); }
  uint32_t get_page_number() const { return be32toh(frame_.page_number); }
  std::span<const uint8_t> get_page() const {
    return {reinterpret_cast<const uint8_t*>(page_.data()), page_.size() * sizeof(uint32_t)};
  }
  bool has_failed_read() const { return file_.bad(); }

 private:
  bool read_bytes(auto values) {
    return file_
        .read(reinterpret_cast<char*>(values.data()), static_cast<std::streamsize>(values.size_bytes()))
        .good();
  }

  void add_to_checksum(std::span<const uint32_t> words) {
    const bool is_big_endian = (be32toh(header_.magic) & 1) != 0;
    for (size_t index = 0; index < words.size(); ++index) {
      sums_[index % 2] +=
          (is_big_endian ? be32toh(words[index]) : le32toh(words[index])) + sums_[1 - index % 2];
    }
  }

  std::ifstream file_;
  WalHeader header_;
  FrameHeader frame_;
  std::vector<uint32_t> page_;
  std::array<uint32_t, 2> sums_{};
};

}  // namespace stormmesh::sqlite
