// Files of evidence rows: DIR/evidence/<Row::kFileStem>[.<writer>].bin, each a 16-byte header and
// then the rows. A row torn by a crash at the end of a file is ignored.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "protocol/evidence.h"
#include "support/file.h"

namespace stormmesh {

std::filesystem::path get_evidence_directory(const std::filesystem::path& run_directory);

// The part of evidence files that does not depend on the row type.
class EvidenceFile {
 public:
  enum class Access { kRead, kAppend };

  // Throws InputError if the file is not evidence of this format version and `row_size`.
  EvidenceFile(std::filesystem::path path, size_t row_size, Access access);

  size_t get_row_count() const { return row_count_; }
  // Less than the requested size in a file of an earlier format version.
  size_t get_row_size() const { return row_size_; }
  // The rows as they are now, read-only. The mapping outlives this object.
  std::shared_ptr<const void> map_rows() const;
  void append_rows(std::span<const std::byte> bytes);
  void truncate_rows(size_t row_count);
  void sync();

  static std::filesystem::path make_path(const std::filesystem::path& run_directory, std::string_view stem,
                                         std::string_view writer_name);
  // The files of every writer, in a reproducible order.
  static std::vector<std::filesystem::path> list_paths(std::span<const std::filesystem::path> run_directories,
                                                       std::string_view stem);

 private:
  void check_header(Access access);

  std::filesystem::path path_;
  size_t row_size_;
  size_t row_count_ = 0;
  FileDescriptor file_;
  bool is_path_durable_ = false;
};

// Appends to a new or existing file. Processes that write one row type need distinct `writer_name`s.
// Rows still buffered at destruction are lost, so call flush().
template <typename Row>
class EvidenceWriter {
  static_assert(std::is_trivially_copyable_v<Row>);

 public:
  explicit EvidenceWriter(const std::filesystem::path& run_directory, std::string_view writer_name = {})
      : file_(EvidenceFile::make_path(run_directory, Row::kFileStem, writer_name), sizeof(Row),
              EvidenceFile::Access::kAppend) {}

  void append(const Row& row) { append(std::span(&row, 1)); }
  void append(std::span<const Row> rows) {
    buffer_.insert(buffer_.end(), rows.begin(), rows.end());
    if (buffer_.size() * sizeof(Row) >= kBufferBytes) {
      flush();
    }
  }

  // After this, the rows survive the death of the process.
  void flush() {
    file_.append_rows(std::as_bytes(std::span(buffer_)));
    buffer_.clear();
  }
  // After this, the rows survive a power loss.
  void sync() {
    flush();
    file_.sync();
  }

  size_t get_row_count() const { return file_.get_row_count() + buffer_.size(); }
  // For a plant that resumes from a checkpoint and will produce the later rows again.
  void truncate_rows(size_t row_count) {
    flush();
    file_.truncate_rows(row_count);
  }

 private:
  static constexpr size_t kBufferBytes = size_t{128} << 10;

  EvidenceFile file_;
  std::vector<Row> buffer_;
};

// The rows of all writers in all directories, one file after another. A single file is mapped and not copied.
template <typename Row>
class StoredRows {
 public:
  explicit StoredRows(std::span<const std::filesystem::path> run_directories) {
    const std::vector<std::filesystem::path> paths =
        EvidenceFile::list_paths(run_directories, Row::kFileStem);
    for (const std::filesystem::path& path : paths) {
      const EvidenceFile file(path, sizeof(Row), EvidenceFile::Access::kRead);
      mapping_ = file.map_rows();
      if (file.get_row_size() < sizeof(Row)) {
        for (size_t index = 0; index < file.get_row_count(); ++index) {
          std::memcpy(static_cast<void*>(&joined_rows_.emplace_back()),
                      static_cast<const std::byte*>(mapping_.get()) + index * file.get_row_size(),
                      file.get_row_size());
        }
        continue;
      }
      mapped_rows_ = {static_cast<const Row*>(mapping_.get()), file.get_row_count()};
      if (paths.size() > 1) {
        joined_rows_.insert(joined_rows_.end(), mapped_rows_.begin(), mapped_rows_.end());
      }
    }
  }

  std::span<const Row> get_rows() const { return joined_rows_.empty() ? mapped_rows_ : joined_rows_; }

 private:
  std::shared_ptr<const void> mapping_;
  std::span<const Row> mapped_rows_;
  std::vector<Row> joined_rows_;
};

// The rows of all writers in all directories, by time. Rows of one writer with equal times keep their order.
template <typename Row>
std::vector<Row> read_evidence(std::span<const std::filesystem::path> run_directories) {
  const StoredRows<Row> stored(run_directories);
  std::vector<Row> rows(stored.get_rows().begin(), stored.get_rows().end());
  if (!std::ranges::is_sorted(rows, {}, &Row::time_ms)) {
    std::ranges::stable_sort(rows, {}, &Row::time_ms);
  }
  return rows;
}

template <typename Row>
std::vector<Row> read_evidence(const std::filesystem::path& run_directory) {
  return read_evidence<Row>(std::span(&run_directory, 1));
}

}  // namespace stormmesh
