#include "services/historian/sqlite/page_file.h"

#include <bit>
#include <set>

#include "services/historian/sqlite/wal_reader.h"

namespace stormmesh::sqlite {
namespace {

// A read beyond the end gives nothing, and sets `has_overrun`.
struct BigEndianReader {
  std::span<const uint8_t> read_bytes(uint64_t size) {
    has_overrun |= size > bytes.size();
    const std::span<const uint8_t> result = bytes.first(has_overrun ? 0 : size);
    bytes = bytes.subspan(result.size());
    return result;
  }

  uint64_t read_unsigned(size_t size) {
    uint64_t value = 0;
    for (const uint8_t byte : read_bytes(size)) {
      value = value << 8 | byte;
    }
    return value;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int index = 0; index < 8; ++index) {
      const uint64_t byte = read_unsigned(1);
      value = value << 7 | (byte & 0x7F);
      if (byte < 0x80) {
        return value;
      }
    }
    return value << 8 | read_unsigned(1);
  }

  std::span<const uint8_t> bytes;
  bool has_overrun = false;
};

uint32_t read_unsigned_at(std::span<const uint8_t> page, size_t offset, size_t size) {
  return static_cast<uint32_t>(BigEndianReader{page.subspan(offset)}.read_unsigned(size));
}

SqlValue decode_value(uint64_t serial_type, BigEndianReader& body) {
  if (serial_type >= 12) {
    const std::span<const uint8_t> bytes = body.read_bytes((serial_type - 12) / 2);
    return serial_type % 2 == 0 ? SqlValue(bytes) : SqlValue(view_as_text(bytes));
  }
  if (serial_type >= 1 && serial_type <= 6) {
    const size_t size = std::array<size_t, 6>{1, 2, 3, 4, 6, 8}[serial_type - 1];
    const size_t shift = 64 - 8 * size;  // Extends the sign.
    return static_cast<int64_t>(body.read_unsigned(size) << shift) >> shift;
  }
  if (serial_type == 7) {
    return std::bit_cast<double>(body.read_unsigned(8));
  }
  return serial_type == 8 || serial_type == 9 ? SqlValue(static_cast<int64_t>(serial_type - 8)) : SqlValue();
}

// Empty unless the values fill `payload` exactly.
std::vector<SqlValue> decode_values(std::span<const uint8_t> payload) {
  BigEndianReader body{payload};
  BigEndianReader header{body.read_bytes(BigEndianReader{payload}.read_varint())};
  header.read_varint();
  std::vector<SqlValue> values;
  while (!header.bytes.empty() && !header.has_overrun) {
    values.push_back(decode_value(header.read_varint(), body));
  }
  if (header.has_overrun || body.has_overrun || !body.bytes.empty()) {
    values.clear();
  }
  return values;
}

// The part of a payload that is not on overflow pages.
uint64_t compute_local_size(uint64_t payload_size, uint64_t page_size, bool has_row_id) {
  const uint64_t max_size = has_row_id ? page_size - 35 : (page_size - 12) * 64 / 255 - 23;
  if (payload_size <= max_size) {
    return payload_size;
  }
  const uint64_t min_size = (page_size - 12) * 32 / 255 - 23;
  const uint64_t size = min_size + (payload_size - min_size) % (page_size - 4);
  return size <= max_size ? size : min_size;
}

}  // namespace

PageFile::PageFile(sqlite3_file& database, const std::filesystem::path& path) : database_(database) {
  const uint32_t stored_size = read_unsigned_at(read_page(1), 16, 2);
  if (const uint32_t size = stored_size == 1 ? kMaxPageSize : stored_size;
      std::has_single_bit(size) && size >= kMinPageSize) {
    page_size_ = size;
  }
  sqlite3_int64 file_size = 0;
  has_failed_read_ |= database.pMethods->xFileSize(&database, &file_size) != SQLITE_OK;
  page_count_ = static_cast<uint32_t>((file_size + page_size_ - 1) / page_size_);
  WalReader log(path);
  for (decltype(logged_pages_) transaction; log.read_frame() && log.get_page().size() == page_size_;) {
    transaction[log.get_page_number()].assign(log.get_page().begin(), log.get_page().end());
    if (log.get_database_page_count() != 0) {
      page_count_ = log.get_database_page_count();
      for (auto& [number, page] : transaction) {
        logged_pages_[number] = std::move(page);
      }
      transaction.clear();
    }
  }
  has_failed_read_ |= log.has_failed_read();
}

uint32_t PageFile::read_user_version() { return read_unsigned_at(read_page(1), 60, 4); }

std::set<uint32_t> PageFile::read_free_page_numbers() {
  const std::vector<uint8_t> header = read_page(1);
  std::set<uint32_t> numbers;
  for (uint32_t number = read_unsigned_at(header, 32, 4); number != 0 && numbers.insert(number).second;) {
    const std::vector<uint8_t> trunk = read_page(number);
    const uint32_t leaf_count = std::min(read_unsigned_at(trunk, 4, 4), page_size_ / 4 - 2);
    for (uint32_t index = 0; index < leaf_count; ++index) {
      numbers.insert(read_unsigned_at(trunk, 8 + 4 * index, 4));
    }
    number = read_unsigned_at(trunk, 0, 4);
  }
  return numbers.size() == read_unsigned_at(header, 36, 4) ? numbers : std::set<uint32_t>();
}

std::vector<uint8_t> PageFile::read_page(uint32_t number) {
  if (const auto logged = logged_pages_.find(number); logged != logged_pages_.end()) {
    return logged->second;
  }
  std::vector<uint8_t> page(page_size_);
  if (number >= 1 && number <= page_count_) {
    const int result = database_.pMethods->xRead(&database_, page.data(), static_cast<int>(page_size_),
                                                 int64_t{number - 1} * page_size_);
    if (result != SQLITE_OK && result != SQLITE_IOERR_SHORT_READ) {
      has_failed_read_ = true;
      std::ranges::fill(page, 0);
    }
  }
  return page;
}

std::optional<PageRow> PageFile::read_row(std::span<const uint8_t> cell, bool has_row_id) {
  BigEndianReader reader{cell};
  const uint64_t size = reader.read_varint();
  PageRow row{.row_id = has_row_id ? static_cast<int64_t>(reader.read_varint()) : 0};
  const std::span<const uint8_t> local = reader.read_bytes(compute_local_size(size, page_size_, has_row_id));
  row.payload.assign(local.begin(), local.end());
  std::set<uint32_t> visited;
  for (auto number = static_cast<uint32_t>(reader.read_unsigned(4)); row.payload.size() < size;) {
    if (number == 0 || number > page_count_ || !visited.insert(number).second) {
      return std::nullopt;
    }
    const std::vector<uint8_t> page = read_page(number);
    const auto part =
        std::span(page).subspan(4, std::min<uint64_t>(page_size_ - 4, size - row.payload.size()));
    row.payload.insert(row.payload.end(), part.begin(), part.end());
    number = read_unsigned_at(page, 0, 4);
  }
  row.values = decode_values(row.payload);
  return row.values.empty() ? std::nullopt : std::optional(std::move(row));
}

TreePage PageFile::read_tree_page(uint32_t number) {
  constexpr uint8_t kLeafFlag = 8;
  constexpr uint8_t kIndexType = 2;
  constexpr uint8_t kTableType = 5;
  const std::vector<uint8_t> bytes = read_page(number);
  const auto header = std::span(bytes).subspan(number == 1 ? 100 : 0);
  const int type = header[0] & ~kLeafFlag;
  if (type != kIndexType && type != kTableType) {
    return {};
  }
  const bool is_leaf = (header[0] & kLeafFlag) != 0;
  TreePage page{.has_row_id = type == kTableType};
  if (!is_leaf) {
    page.child_numbers.push_back(read_unsigned_at(header, 8, 4));
  }
  BigEndianReader offsets{header.subspan(is_leaf ? 8 : 12)};
  const uint32_t cell_count = read_unsigned_at(header, 3, 2);
  std::set<uint64_t> cell_offsets;
  for (uint32_t index = 0; index < cell_count; ++index) {
    cell_offsets.insert(offsets.read_unsigned(2));
  }
  page.is_damaged = cell_offsets.size() != cell_count;
  for (const uint64_t offset : cell_offsets) {
    if (offset < bytes.size() - offsets.bytes.size() || offset >= bytes.size()) {
      page.is_damaged = true;
      continue;
    }
    BigEndianReader cell{std::span(bytes).subspan(offset)};
    if (!is_leaf) {
      page.child_numbers.push_back(static_cast<uint32_t>(cell.read_unsigned(4)));
    }
    if (!is_leaf && page.has_row_id) {
      continue;
    }
    if (std::optional<PageRow> row = read_row(cell.bytes, page.has_row_id)) {
      page.rows.push_back(std::move(*row));
    } else {
      page.is_damaged = true;
      if (!page.rows.empty()) {
        page.rows.back().precedes_damage = true;
      }
    }
  }
  return page;
}

}  // namespace stormmesh::sqlite
