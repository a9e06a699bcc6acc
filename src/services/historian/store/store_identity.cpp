#include "services/historian/store/store_identity.h"

#include <fmt/format.h>

#include <map>

#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

// Unrelated logs differ within their first records.
constexpr size_t kComparedRowCount = 256;

int32_t compute_id_checksum(int64_t id) { return compute_values_checksum(std::array{SqlValue(id)}); }

std::optional<RecordKey> find_differing_key(Database& first, Database& second, SiteIndex site) {
  std::map<RecordKey, Record> records;
  for (Database* database : {&first, &second}) {
    for (const RecordRow& row : database->get_records().read_rows_after(site, {}, kComparedRowCount)) {
      const Record& record = row.stored.record;
      if (!row.is_damaged() && record.kind != RecordKind::kGap &&
          records.try_emplace(record.key, record).first->second != record) {
        return record.key;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<uint64_t> read_deployment_id(Database& database) {
  Statement query(
      database,
      "SELECT deployment_id, deployment_id_checksum FROM store_state WHERE deployment_id IS NOT NULL");
  if (!query.step()) {
    return std::nullopt;
  }
  const int64_t id = query.get(0);
  // Schema version 5 has no checksum.
  const std::optional<int64_t> checksum = query.get_optional(1);
  return !checksum || checksum == compute_id_checksum(id) ? std::optional(id) : std::nullopt;
}

void check_deployment_id(Database& database, uint64_t deployment_id) {
  if (const uint64_t stored_id = read_deployment_id(database).value_or(deployment_id);
      stored_id != deployment_id) {
    throw InputError(fmt::format("{}: it belongs to another deployment: deployment_id is {}; expected {}",
                                 database.get_connection().get_name(), stored_id, deployment_id));
  }
}

void bind_to_deployment(Database& database, uint64_t deployment_id) {
  check_deployment_id(database, deployment_id);
  Statement(database, "UPDATE store_state SET deployment_id = ?, deployment_id_checksum = ?")
      .run(deployment_id, compute_id_checksum(static_cast<int64_t>(deployment_id)));
}

void check_same_history(Database& database, Database& reference) {
  if (const std::optional<uint64_t> id = read_deployment_id(reference); id && read_deployment_id(database)) {
    check_deployment_id(database, *id);
    return;
  }
  const int64_t site_count = query_integer(reference, "SELECT count(*) FROM sites");
  for (int64_t site = 0; site < site_count; ++site) {
    if (const std::optional<RecordKey> key = find_differing_key(database, reference, site)) {
      throw InputError(
          fmt::format("{}: it belongs to another deployment: the record of site_id {} with epoch {} and "
                      "sequence {} has other contents",
                      database.get_connection().get_name(), site, key->epoch, key->sequence));
    }
  }
}

}  // namespace stormmesh
