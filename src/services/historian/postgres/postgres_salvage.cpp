#include "services/historian/postgres/postgres_salvage.h"

#include <array>

namespace stormmesh::postgres {
namespace {

// A range of pages that fails is halved, so there are few subtransactions. The results are PageDamage values.
constexpr const char* kCreateFunctions = R"sql(
CREATE OR REPLACE FUNCTION pg_temp.copy_pages(source REGCLASS, target TEXT, first_page BIGINT, end_page BIGINT)
RETURNS INTEGER LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('INSERT INTO pg_temp.%I SELECT * FROM %s WHERE ctid >= ''(%s,0)'' AND ctid < ''(%s,0)''',
                 target, source, first_page, end_page);
  RETURN 0;
EXCEPTION WHEN internal_error OR io_error THEN
  IF end_page - first_page <= 1 THEN
    RETURN CASE WHEN SQLSTATE = '58030' THEN 2 ELSE 1 END;
  END IF;
  RETURN greatest(pg_temp.copy_pages(source, target, first_page, (first_page + end_page) / 2),
                  pg_temp.copy_pages(source, target, (first_page + end_page) / 2, end_page));
END $$;

CREATE OR REPLACE FUNCTION pg_temp.bypass_pages(name TEXT) RETURNS INTEGER LANGUAGE plpgsql AS $$
DECLARE
  source REGCLASS = name;
BEGIN
  EXECUTE format('SELECT count(*) FROM %s WHERE ctid >= ''(0,0)''', source);
  RETURN 0;
EXCEPTION WHEN internal_error OR io_error THEN
  EXECUTE format('CREATE TEMP TABLE %I (LIKE %s INCLUDING INDEXES)', name, source);
  RETURN pg_temp.copy_pages(source, name, 0, pg_relation_size(source) / current_setting('block_size')::BIGINT);
END $$)sql";

}  // namespace

PageDamage bypass_unreadable_pages(Session& session, const std::string& table) {
  if (session.query("SELECT has_database_privilege(current_database(), 'TEMP')", {}).get_integer(0, 0) == 0) {
    return PageDamage::kNone;
  }
  session.execute(kCreateFunctions);
  return static_cast<PageDamage>(
      session.query("SELECT pg_temp.bypass_pages($1)", std::array{Parameter(std::string_view(table))})
          .get_integer(0, 0));
}

}  // namespace stormmesh::postgres
