#include "historian/status_table.h"

#include <algorithm>

namespace stormmesh {
namespace {

// A commit changes most sites, so they are stored in blocks: a row for each would cost more than the records.
constexpr size_t kBlockSiteCount = 128;
constexpr size_t kMaxRowSize = 20 + kMaxItemSize;

size_t count_sites(Database& database) { return query_integer(database, "SELECT count(*) FROM sites"); }

void write_row(WireWriter& writer, const StatusRow& row) {
  writer.write_varint(row.last_received_ms.value_or(-1) + 1);
  writer.write_varint(row.final_epoch);
  writer.write<uint8_t>(row.is_complete ? 1 : 0);
  ItemBuffer buffer;
  const auto item = row.status ? encode_status(0, *row.status, false, buffer) : std::span<const uint8_t>();
  writer.write<uint8_t>(item.size());
  writer.write_bytes(item);
}

StatusRow read_row(WireReader& reader) {
  StatusRow row;
  if (const auto code = static_cast<int64_t>(reader.read_varint(INT64_MAX)); code > 0) {
    row.last_received_ms = code - 1;
  }
  row.final_epoch = reader.read_varint();
  row.is_complete = reader.read<uint8_t>() != 0;
  if (WireReader item(reader.read_bytes(reader.read<uint8_t>())); !item.is_at_end()) {
    read_item_header(item);
    row.status = read_status(item);
  }
  return row;
}

}  // namespace

void write_status_rows(Database& database, std::span<const StatusRow> rows,
                       std::span<const SiteIndex> changed_sites) {
  Statement replace(database, "INSERT OR REPLACE INTO statuses VALUES(?, ?)");
  std::vector<uint8_t> block(kBlockSiteCount * kMaxRowSize);
  size_t end = 0;
  for (const SiteIndex site : changed_sites) {
    if (site >= end) {
      const size_t begin = site / kBlockSiteCount * kBlockSiteCount;
      end = std::min(begin + kBlockSiteCount, rows.size());
      WireWriter writer(block);
      for (const StatusRow& row : rows.subspan(begin, end - begin)) {
        write_row(writer, row);
      }
      replace.run(begin, writer.get_written());
    }
  }
}

std::vector<StatusRow> read_status_rows(Database& database) {
  std::vector<StatusRow> rows(count_sites(database));
  for (Statement query(database, "SELECT first_site_id, block FROM statuses"); query.step();) {
    WireReader reader(query.get_bytes(1));
    for (auto site = query.get<size_t>(0); !reader.is_at_end(); ++site) {
      rows.at(site) = read_row(reader);
    }
  }
  return rows;
}

std::vector<std::vector<int64_t>> read_totals_ml(Database& database) {
  std::vector<std::vector<int64_t>> totals_ml(count_sites(database));
  for (Statement query(database, "SELECT site_id, total_ml FROM totalisers ORDER BY site_id, asset_id");
       query.step();) {
    totals_ml.at(query.get(0)).push_back(query.get(1));
  }
  return totals_ml;
}

}  // namespace stormmesh
