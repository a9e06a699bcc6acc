#include "services/historian/sqlite/page_file.h"

#include <bit>
#include <set>

#include "services/historian/sqlite/wal_reader.h"

namespace stormmesh::sqlite {
namespace {

constexpr uint8_t kLeafFlag = 8;
constexpr uint8_t kIndexType = 2;
constexpr uint8_t kTableType = 5;
constexpr size_t kMinExtentSize = 4;  // Less free space is a fragment, which the page header only counts.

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

std::optional<PageFile::Extent> PageFile::read_cell(std::span<const uint8_t> cell, uint8_t page_type) {
  const bool has_row_id = (page_type & ~kLeafFlag) == kTableType;
  BigEndianReader reader{cell};
  std::optional<uint32_t> child_number;
  if ((page_type & kLeafFlag) == 0) {
    child_number = static_cast<uint32_t>(reader.read_unsigned(4));
  }
  if (page_type == kTableType) {
    reader.read_varint();
    return reader.has_overrun ? std::nullopt
                              : std::optional(Extent{cell.size() - reader.bytes.size(), child_number});
  }
  const uint64_t size = reader.read_varint();
  PageRow row{.row_id = has_row_id ? static_cast<int64_t>(reader.read_varint()) : 0};
  const std::span<const uint8_t> local = reader.read_bytes(compute_local_size(size, page_size_, has_row_id));
  row.payload.assign(local.begin(), local.end());
  const size_t cell_size = cell.size() - reader.bytes.size() + (local.size() < size ? 4 : 0);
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
  if (row.values.empty()) {
    return std::nullopt;
  }
  return Extent{std::max(cell_size, kMinExtentSize), child_number, std::move(row)};
}

void PageFile::repair_extents(std::span<const uint8_t> bytes, uint8_t page_type, size_t content_offset,
                              Extents& extents) {
  for (auto& [offset, extent] : extents) {
    if (extent.row) {
      extent.row->may_be_stale = offset < content_offset;
    }
  }
  PageRow* previous_row = nullptr;
  for (size_t end = content_offset; end < bytes.size();) {
    auto next = extents.lower_bound(end);
    const size_t next_offset = next == extents.end() ? bytes.size() : next->first;
    for (size_t offset = end; offset < std::min(next_offset, end + kMinExtentSize); ++offset) {
      if (std::optional<Extent> cell = read_cell(bytes.subspan(offset), page_type); cell && cell->row) {
        cell->row->may_be_stale = true;
        next = extents.emplace(offset, std::move(*cell)).first;
        break;
      }
    }
    if (previous_row != nullptr) {
      previous_row->precedes_damage =
          (next == extents.end() ? bytes.size() : next->first) >= end + kMinExtentSize;
    }
    if (next == extents.end()) {
      return;
    }
    auto& [offset, extent] = *next;
    end = offset + extent.size;
    previous_row = extent.row ? &*extent.row : nullptr;
    if (extent.row) {
      extents.erase(std::next(next), extents.lower_bound(end));
    }
  }
}

TreePage PageFile::read_tree_page(uint32_t number) {
  const std::vector<uint8_t> bytes = read_page(number);
  const auto header = std::span(bytes).subspan(number == 1 ? 100 : 0);
  const int type = header[0] & ~kLeafFlag;
  if (type != kIndexType && type != kTableType) {
    return {};
  }
  const bool is_leaf = (header[0] & kLeafFlag) != 0;
  TreePage page{.has_row_id = type == kTableType, .is_damaged = false};
  if (!is_leaf) {
    page.child_numbers.push_back(read_unsigned_at(header, 8, 4));
  }
  BigEndianReader pointers{header.subspan(is_leaf ? 8 : 12)};
  const auto is_in_page = [&, min_offset = bytes.size() - pointers.bytes.size()](size_t offset) {
    return offset >= min_offset && offset + kMinExtentSize <= bytes.size();
  };
  Extents extents;
  for (uint32_t count = read_unsigned_at(header, 3, 2); count > 0; --count) {
    const size_t offset = pointers.read_unsigned(2);
    std::optional<Extent> cell =
        is_in_page(offset) ? read_cell(std::span(bytes).subspan(offset), header[0]) : std::nullopt;
    page.is_damaged |= !cell || !extents.emplace(offset, std::move(*cell)).second;
  }
  for (size_t offset = read_unsigned_at(header, 1, 2); offset != 0;
       offset = read_unsigned_at(bytes, offset, 2)) {
    const size_t size = is_in_page(offset) ? read_unsigned_at(bytes, offset + 2, 2) : 0;
    if (size < kMinExtentSize || !extents.emplace(offset, Extent{size}).second) {
      page.is_damaged = true;
      break;
    }
  }
  // Cells, freeblocks and fragments fill the cell content area of an intact page exactly.
  const uint32_t stored_offset = read_unsigned_at(header, 5, 2);
  const size_t content_offset = stored_offset == 0 ? kMaxPageSize : stored_offset;
  size_t content_size = header[7];
  for (size_t end = content_offset; const auto& [offset, extent] : extents) {
    page.is_damaged |= offset < end;
    end = offset + extent.size;
    content_size += extent.size;
  }
  page.is_damaged |= content_offset + content_size != bytes.size();
  if (page.is_damaged) {
    repair_extents(bytes, header[0], content_offset, extents);
  }
  for (auto& [offset, extent] : extents) {
    if (extent.child_number) {
      page.child_numbers.push_back(*extent.child_number);
    }
    if (extent.row) {
      page.rows.push_back(std::move(*extent.row));
    }
  }
  return page;
}

}  // namespace stormmesh::sqlite
