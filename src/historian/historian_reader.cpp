#include "historian/historian_reader.h"

#include "historian/order_queue.h"
#include "historian/record_store.h"
#include "historian/schema.h"
#include "historian/status_rows.h"
#include "support/input_error.h"

namespace stormmesh {

const char* get_order_state_name(OrderState state) {
  switch (state) {
    case OrderState::kPending:
      return "pending";
    case OrderState::kAcknowledged:
      return "acknowledged";
    case OrderState::kSuperseded:
      return "superseded";
    case OrderState::kExpired:
      return "expired";
  }
  return "unknown";
}

HistorianReader::HistorianReader(const std::filesystem::path& path) {
  try {
    database_ = std::make_unique<Database>(path, Database::Access::kReadOnly);
    check_schema_version(*database_);
  } catch (const std::runtime_error& error) {
    throw InputError(error.what());
  }
  // Mapped pages are not copied, and the readers of all threads share them.
  database_->execute("PRAGMA mmap_size = 2147418112");
}

HistorianReader::~HistorianReader() = default;

Catalogue HistorianReader::read_catalogue() const { return read_stored_catalogue(*database_); }

void HistorianReader::scan_records(const RecordVisitor& visit) const {
  scan_stored_records(*database_, {}, visit);
}

void HistorianReader::scan_records_of_kind(RecordKind kind, const RecordVisitor& visit) const {
  scan_stored_records(*database_, {.kind = kind}, visit);
}

void HistorianReader::scan_site_records(SiteIndex first_site, SiteIndex last_site,
                                        const RecordVisitor& visit) const {
  scan_stored_records(*database_, {.first_site = first_site, .last_site = last_site}, visit);
}

uint64_t HistorianReader::count_records() const {
  return query_integer(*database_, "SELECT sum(row_count) FROM runs");
}

std::vector<RecordConflict> HistorianReader::read_conflicts() const {
  std::vector<RecordConflict> conflicts;
  for (Statement query(*database_,
                       "SELECT DISTINCT site_id, epoch, sequence FROM conflicts ORDER BY 1, 2, 3");
       query.step();) {
    conflicts.push_back({query.get<SiteIndex>(0), {query.get<uint32_t>(1), query.get<uint32_t>(2)}});
  }
  return conflicts;
}

std::vector<std::vector<int64_t>> HistorianReader::read_spill_totals() const {
  return read_totals_ml(*database_);
}

std::vector<SiteStatus> HistorianReader::read_statuses() const {
  std::vector<SiteStatus> statuses;
  for (const StatusRow& row : read_status_rows(*database_)) {
    statuses.push_back(describe_status_row(row));
  }
  return statuses;
}

std::vector<StatusSample> HistorianReader::read_status_history(SiteIndex site, int64_t from_ms) const {
  return read_history(*database_, site, from_ms);
}

std::vector<StoredOrder> HistorianReader::read_orders() const { return read_stored_orders(*database_); }

}  // namespace stormmesh
