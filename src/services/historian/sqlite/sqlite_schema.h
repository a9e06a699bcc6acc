// The tables and views in SQLite, and their migrations.
#pragma once

#include "services/historian/store/connection.h"

namespace stormmesh::sqlite {

// The RecordKind in `record_rows.code`, as an SQL expression.
inline constexpr const char* kKindOfCode = "((code & 15) | ((code >> 19) & 48))";

inline constexpr int kFirstSchemaVersion = 2;
inline constexpr int kApplicationId = 0x53544D48;  // "STMH".

// 0 for an empty database. Throws InputError unless it is a historian's, of a known version.
int64_t read_schema_version(Connection& connection);
// In a transaction. An empty database gets the tables of the first version, and then every migration.
void migrate_schema(Connection& connection, int64_t last_version = kSchemaVersion);

}  // namespace stormmesh::sqlite
