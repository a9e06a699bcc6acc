// Reads a PostgreSQL store around pages that the server cannot read, with no privilege but that for temporary
// tables.
#pragma once

#include <string>

#include "services/historian/postgres/postgres_session.h"

namespace stormmesh::postgres {

enum class PageDamage : uint8_t { kNone, kInvalidPage, kFailedRead };

// In a transaction. If `table` has an unreadable page, a temporary table with the rows of its other pages
// takes its name.
PageDamage bypass_unreadable_pages(Session& session, const std::string& table);

}  // namespace stormmesh::postgres
