#include "services/historian/backup/merge_source.h"

#include <fmt/format.h>

#include "platform/support/input_error.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/integrity/table_checks.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

// A merge reads the whole of an SQLite store whose scan fails, and keeps what it has read until the failure.
StoreScan scan_source(Database& store) {
  try {
    return scan_store(store);
  } catch (const std::runtime_error&) {
    if (std::holds_alternative<PostgresUri>(store.get_location())) {
      throw;  // The connection is closed.
    }
    StoreScan scan{scan_tables(store)};
    scan.has_record_without_checksum = true;
    return scan;
  }
}

}  // namespace

std::string describe_omitted_rows(std::string_view table) {
  return fmt::format("damaged rows of the table `{}` were left out", table);
}

MergeSource open_merge_source(const StoreLocation& location, const Catalogue& catalogue,
                              uint64_t deployment_id, Database& reference,
                              std::vector<std::string>& warnings) {
  Database store(location, StoreAccess::kSalvage);
  for (const std::string& table : store.get_connection().bypass_damaged_pages()) {
    warnings.push_back(describe_omitted_rows(table));
  }
  store.get_connection().bypass_damaged_indexes();
  check_deployment_id(store, deployment_id);
  if (!read_deployment_id(store)) {
    check_catalogue_tables(store.get_connection());
    check_catalogue(store, catalogue);
  } else if (const int64_t count = query_integer(store, "SELECT count(*) FROM sites");
             count > std::ssize(catalogue)) {
    throw InputError(fmt::format(
        "the store has {} sites, and this copy of the deployment's directory {}; use the newest copy", count,
        catalogue.size()));
  }
  // A reference that names this deployment is right, whatever the store holds.
  read_deployment_id(reference) ? check_same_history(store, reference) : check_same_history(reference, store);
  StoreScan scan = scan_source(store);
  for (const std::string_view table : hide_damaged_rows(store, scan.damaged_tables)) {
    warnings.push_back(describe_omitted_rows(table));
  }
  return {std::move(store), std::move(scan)};
}

}  // namespace stormmesh
