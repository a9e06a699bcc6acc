// The replicated store: a PostgreSQL database, through libpq.
#pragma once

#include "services/historian/store/connection.h"
#include "services/historian/store/store_location.h"

namespace stormmesh::postgres {

std::unique_ptr<Connection> open_connection(const PostgresUri& uri, StoreAccess access);

}  // namespace stormmesh::postgres
