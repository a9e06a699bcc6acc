// The tables that hold a set of record keys for each site: `backup_keys` and `damaged_keys`.
#pragma once

#include <string_view>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

inline constexpr std::string_view kBackupKeyTable = "backup_keys";
inline constexpr std::string_view kDamagedKeyTable = "damaged_keys";

// Indexed by SiteIndex.
std::vector<KeySet> read_key_table(Database& database, std::string_view table, size_t site_count);
// In a transaction.
void insert_key_rows(Database& database, std::string_view table, SiteIndex site,
                     std::span<const KeyRange> ranges);

}  // namespace stormmesh
