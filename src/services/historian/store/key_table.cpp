#include "services/historian/store/key_table.h"

#include <fmt/format.h>

#include "services/historian/integrity/checked_tables.h"

namespace stormmesh {

std::vector<KeySet> read_key_table(Database& database, std::string_view table, size_t site_count) {
  verify_table(database, table);
  std::vector<KeySet> keys(site_count);
  Statement query(database, fmt::format("SELECT * FROM {} WHERE site_id >= 0 AND site_id < ?", table));
  for (query.bind(site_count); query.step();) {
    const auto epoch = query.get<uint32_t>(1);
    keys[query.get(0)].insert({{epoch, query.get<uint32_t>(2)}, {epoch, query.get<uint32_t>(3)}});
  }
  return keys;
}

void insert_key_rows(Database& database, std::string_view table, SiteIndex site,
                     std::span<const KeyRange> ranges) {
  Statement insert(database, fmt::format("INSERT INTO {} VALUES(?, ?, ?, ?, ?)", table));
  for (const auto& [first, last] : ranges) {
    insert.run_with_checksum(site, first.epoch, first.sequence, last.sequence);
  }
}

}  // namespace stormmesh
