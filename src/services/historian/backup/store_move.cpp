#include "services/historian/backup/store_move.h"

#include <fmt/format.h>

#include "services/historian/backup/history_merge.h"
#include "services/historian/backup/merge_source.h"
#include "services/historian/backup/record_merger.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/replication/peer_rows.h"
#include "services/historian/sqlite/sqlite_files.h"

namespace stormmesh {
namespace {

// A status is dated by its site, and may have waited in a gateway.
constexpr int64_t kMaxStatusDelayMs = 86'400'000;

std::vector<StoreLocation> list_sources(const StoreLocation& location) {
  std::vector<StoreLocation> sources;
  if (const auto* path = std::get_if<std::filesystem::path>(&location)) {
    std::ranges::copy(sqlite::list_malformed_files(follow_links(*path)), std::back_inserter(sources));
  }
  sources.push_back(location);
  return sources;
}

int64_t count_levels_before(Database& database, int64_t time_ms) {
  return query_integer(database, fmt::format("SELECT count(*) FROM level_rows WHERE time_ms < {}", time_ms));
}

void merge_tables(Database& source, Database& target) {
  Transaction transaction(target);
  // Once the historian has run on `target`, its heartbeat no longer dates the backup.
  const int64_t target_ms = read_heartbeat_ms(target);
  const int64_t from_ms = target_ms - kMaxStatusDelayMs;
  // A site's clock may be further behind than that.
  const bool has_older_levels = target_ms <= read_heartbeat_ms(source) &&
                                count_levels_before(source, from_ms) == count_levels_before(target, from_ms);
  merge_history_tables(source, target, has_older_levels ? from_ms : INT64_MIN);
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
      Database source = open_merge_source(source_location, catalogue, keys.deployment_id, *target, warnings);
      merge_tables(source, *target);
      const int64_t heartbeat_ms = read_heartbeat_ms(*target);
      target.reset();
      RecordMerger merger(location, catalogue, keys, heartbeat_ms);
      merger.merge_records(source);
      if (!merger.finish()) {
        warnings.push_back(describe_omitted_rows("record_rows"));
      }
      is_complete &= !source.get_connection().has_failed_read();
    });
  }
  return is_complete;
}

}  // namespace stormmesh
