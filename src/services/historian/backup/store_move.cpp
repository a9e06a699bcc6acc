#include "services/historian/backup/store_move.h"

#include <fmt/format.h>

#include "services/historian/backup/history_merge.h"
#include "services/historian/backup/merge_source.h"
#include "services/historian/backup/record_merger.h"
#include "services/historian/backup/unlisted_volumes.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/sqlite/sqlite_files.h"
#include "services/historian/store/level_horizon.h"

namespace stormmesh {
namespace {

std::vector<StoreLocation> list_sources(const StoreLocation& location) {
  std::vector<StoreLocation> sources;
  if (const auto* path = std::get_if<std::filesystem::path>(&location)) {
    std::ranges::copy(sqlite::list_malformed_files(follow_links(*path)), std::back_inserter(sources));
  }
  sources.push_back(location);
  return sources;
}

void merge_tables(MergeSource& source, Database& target, const StoreScan& target_scan,
                  const Catalogue& catalogue) {
  Transaction transaction(target);
  merge_history_tables(source, target, target_scan);
  merge_unlisted_volumes(source.database, target, catalogue);
  mark_store_restored(target);
  transaction.commit();
}

}  // namespace

bool can_open_old_store(const StoreLocation& location) {
  try {
    const Database store(location, StoreAccess::kSalvage);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

bool carry_over_history(const StoreLocation& old_location, const StoreLocation& location,
                        const Catalogue& catalogue, const HistorianKeys& keys,
                        std::vector<std::string>& warnings) {
  const std::string target_prefix =
      Database(location, StoreAccess::kHistorian).get_connection().get_name() + ": ";
  bool is_complete = true;
  // The old store's failure may be the reason for the move.
  const auto tolerate_failure = [&](const auto& read_source) {
    try {
      read_source();
    } catch (const std::exception& error) {
      if (std::string_view(error.what()).starts_with(target_prefix)) {
        throw;
      }
      warnings.push_back(fmt::format("its newest history has not been copied yet: {}", error.what()));
      is_complete = false;
    }
  };
  std::vector<StoreLocation> sources;
  tolerate_failure([&] { sources = list_sources(old_location); });
  for (const StoreLocation& source_location : sources) {
    tolerate_failure([&] {
      auto target = std::make_unique<Database>(location, StoreAccess::kHistorian);
      prepare_database(*target, catalogue, keys.deployment_id);
      MergeSource source =
          open_merge_source(source_location, catalogue, keys.deployment_id, *target, warnings);
      const StoreScan target_scan = scan_store(*target);
      merge_tables(source, *target, target_scan, catalogue);
      const int64_t heartbeat_ms = read_heartbeat_ms(*target);
      target.reset();
      RecordMerger merger(location, catalogue, keys, heartbeat_ms);
      merger.merge_records(source, target_scan);
      if (!merger.finish()) {
        warnings.push_back(describe_omitted_rows("record_rows"));
      }
      is_complete &= !source.database.get_connection().has_failed_read();
    });
  }
  return is_complete;
}

}  // namespace stormmesh
