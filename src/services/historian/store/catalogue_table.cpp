#include "services/historian/store/catalogue_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "platform/support/input_error.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/integrity/row_repair.h"
#include "services/historian/integrity/table_checks.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

void insert_names(Database& database) {
  database.execute("DELETE FROM kinds; DELETE FROM details");
  Statement insert_kind(database, "INSERT INTO kinds VALUES(?, ?)");
  Statement insert_detail(database, "INSERT INTO details VALUES(?, ?, ?)");
  for (uint8_t index = 0; index <= static_cast<uint8_t>(kLastRecordKind); ++index) {
    const RecordKind kind{index};
    insert_kind.run(kind, get_record_kind_name(kind));
    for (uint8_t detail = 0; get_detail_name(kind, detail) != nullptr; ++detail) {
      insert_detail.run(kind, detail, get_detail_name(kind, detail));
    }
  }
}

const std::string& get_stored_fields(const std::string& actuator) { return actuator; }
auto get_stored_fields(const CatalogueTotaliser& totaliser) {
  return std::tie(totaliser.node, totaliser.is_river);
}

size_t count_common_assets(const auto& stored_assets, const auto& assets) {
  const auto is_same = [](const auto& left, const auto& right) {
    return get_stored_fields(left) == get_stored_fields(right);
  };
  return std::ranges::mismatch(stored_assets, assets, is_same).in1 - stored_assets.begin();
}

// Whether a record or an order names an asset that `entry` lacks, or has at another index. None does if the
// asset was announced by a change that never reached the site.
bool drops_used_asset(Database& database, SiteIndex site, const CatalogueSite& stored,
                      const CatalogueSite& entry) {
  const size_t actuator_count = count_common_assets(stored.actuators, entry.actuators);
  const size_t totaliser_count = count_common_assets(stored.totalisers, entry.totalisers);
  if (actuator_count == stored.actuators.size() && totaliser_count == stored.totalisers.size()) {
    return false;
  }
  bool is_used =
      query_integer(database, fmt::format("SELECT count(*) FROM orders WHERE site_id = {} AND asset_id >= {}",
                                          site, actuator_count)) > 0;
  database.get_records().scan_rows({.first_site = site, .last_site = site}, [&](const RecordRow& row) {
    const Record& record = row.stored.record;
    const bool names_actuator = record.kind == RecordKind::kCommand || record.kind == RecordKind::kShadow ||
                                record.kind == RecordKind::kOrderState;
    is_used |= (names_actuator && record.asset >= actuator_count) ||
               (record.kind == RecordKind::kOverflow && record.asset >= totaliser_count);
  });
  return is_used;
}

void delete_dropped_assets(Database& database, const Catalogue& catalogue) {
  for (size_t site = 0; const CatalogueSite& stored : read_stored_catalogue(database)) {
    const auto delete_assets = [&](const char* table, const auto& stored_assets, const auto& assets) {
      if (const size_t count = count_common_assets(stored_assets, assets); count < stored_assets.size()) {
        database.execute(
            fmt::format("DELETE FROM {} WHERE site_id = {} AND asset_id >= {}", table, site, count));
      }
    };
    delete_assets("actuators", stored.actuators, catalogue[site].actuators);
    delete_assets("totalisers", stored.totalisers, catalogue[site].totalisers);
    ++site;
  }
}

void insert_catalogue_rows(Database& database, const Catalogue& catalogue) {
  const auto prepare_insert = [&](std::string_view table, std::string_view parameters) {
    return Statement(database, fmt::format("INSERT INTO {}({}) VALUES({}) ON CONFLICT DO NOTHING", table,
                                           get_checked_table(table).columns, parameters));
  };
  Statement insert_site = prepare_insert("sites", "?, ?, ?, ?, ?");
  Statement insert_actuator = prepare_insert("actuators", "?, ?, ?, ?");
  Statement insert_totaliser = prepare_insert("totalisers", "?, ?, ?, ?, ?, ?");
  for (size_t site = 0; site < catalogue.size(); ++site) {
    const CatalogueSite& entry = catalogue[site];
    insert_site.run_with_checksum(site, entry.name, entry.is_gateway, entry.is_retired);
    for (size_t index = 0; index < entry.actuators.size(); ++index) {
      insert_actuator.run_with_checksum(site, index, entry.actuators[index]);
    }
    for (size_t index = 0; index < entry.totalisers.size(); ++index) {
      insert_totaliser.run_with_checksum(site, index, entry.totalisers[index].node,
                                         entry.totalisers[index].is_river, 0);
    }
  }
}

void write_catalogue(Database& database, const Catalogue& catalogue) {
  check_catalogue(database, catalogue);
  delete_dropped_assets(database, catalogue);
  insert_catalogue_rows(database, catalogue);
  Statement update_site(
      database,
      "UPDATE sites SET name = ?2, is_gateway = ?3, is_retired = ?4, checksum = ?5 WHERE site_id = ?1");
  for (size_t site = 0; site < catalogue.size(); ++site) {
    update_site.run_with_checksum(site, catalogue[site].name, catalogue[site].is_gateway,
                                  catalogue[site].is_retired);
  }
}

}  // namespace

void check_catalogue(Database& database, const Catalogue& catalogue) {
  const Catalogue stored = read_stored_catalogue(database);
  const std::string name = database.get_connection().get_name();
  if (std::ranges::mismatch(stored, catalogue, {}, &CatalogueSite::name, &CatalogueSite::name).in1 !=
      stored.end()) {
    throw InputError(fmt::format("{}: the database belongs to another city", name));
  }
  for (size_t site = 0; site < stored.size(); ++site) {
    if (drops_used_asset(database, site, stored[site], catalogue[site])) {
      throw InputError(
          fmt::format("{}: the database belongs to another city, or site '{}' has lost an actuator or a "
                      "meter that has records or orders",
                      name, stored[site].name));
    }
  }
}

void prepare_database(Database& database, const Catalogue& catalogue, uint64_t deployment_id) {
  Transaction transaction(database);
  database.get_connection().create_schema();
  if (repair_damaged_rows(database)) {
    insert_catalogue_rows(database, catalogue);
  }
  if (find_inconsistent_table(database.get_connection())) {
    database.get_connection().reject_malformed_store();
  }
  insert_names(database);
  write_catalogue(database, catalogue);
  bind_to_deployment(database, deployment_id);
  transaction.commit();
}

Catalogue read_stored_catalogue(Database& database) {
  for (const char* table : {"sites", "actuators", "totalisers"}) {
    verify_table(database, table);
  }
  Catalogue catalogue;
  for (Statement query(database, "SELECT name, is_gateway, is_retired FROM sites ORDER BY site_id");
       query.step();) {
    catalogue.push_back(
        {.name = query.get_text(0), .is_gateway = query.get<bool>(1), .is_retired = query.get<bool>(2)});
  }
  for (Statement query(database, "SELECT site_id, name FROM actuators ORDER BY site_id, asset_id");
       query.step();) {
    catalogue.at(query.get(0)).actuators.push_back(query.get_text(1));
  }
  for (Statement query(database, "SELECT site_id, name, is_river FROM totalisers ORDER BY site_id, asset_id");
       query.step();) {
    catalogue.at(query.get(0)).totalisers.push_back({query.get_text(1), query.get<bool>(2)});
  }
  return catalogue;
}

}  // namespace stormmesh
