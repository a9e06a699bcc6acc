#include "services/historian/integrity/damage_reports.h"

#include "services/historian/store/store_alarms.h"

namespace stormmesh {

DamageReports read_damage_reports(Database& database) {
  DamageReports reports;
  for (Statement query(database, "SELECT DISTINCT site_id, damage_key FROM damage_reports ORDER BY 2");
       query.step();) {
    reports[query.get<SiteIndex>(0)].push_back(query.get(1));
  }
  return reports;
}

void insert_damage_report(Database& database, SiteIndex site, int64_t damage_key) {
  Statement(database, "INSERT INTO damage_reports VALUES(?, ?)").run(site, damage_key);
}

void delete_damage_reports(Database& database, SiteIndex site) {
  Statement(database, "DELETE FROM damage_reports WHERE site_id = ?").run(site);
}

void report_damaged_site(const StoreLocation& location, SiteIndex site, int64_t now_ms, int64_t damage_key) {
  Database database(location, StoreAccess::kReadWrite);
  Transaction transaction(database);
  insert_store_alarm(database, {StoreAlarmKind::kDamagedRecords, site, now_ms});
  insert_damage_report(database, site, damage_key);
  transaction.commit();
}

}  // namespace stormmesh
