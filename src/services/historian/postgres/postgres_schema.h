// The tables and views in PostgreSQL, and their migrations.
#pragma once

#include "services/historian/postgres/postgres_session.h"

namespace stormmesh::postgres {

// 0 for a database without the tables. Throws InputError for an unknown version.
int64_t read_schema_version(Session& session);
// In a transaction. An empty database gets the tables of the first version, and then every migration.
void migrate_schema(Session& session);
// Those that only speed up queries, so a store that is migrated for a merge goes without them.
void create_missing_indexes(Session& session);

}  // namespace stormmesh::postgres
