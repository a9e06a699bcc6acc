// Copies a site's own durable records into its spool, and tells the log when the historian has them.
#pragma once

#include <cstdint>

#include "controller/event_log/event_log.h"
#include "controller/uplink/commit_markers.h"
#include "controller/uplink/spool.h"

namespace stormmesh {

class LogExporter {
 public:
  LogExporter(SiteIndex site, Arena& arena, EventLog& log)
      : log_(log), markers_(arena.create<CommitMarkers<LogCursor>>()), site_(site) {}

  // Resumes from the acknowledged cursor of a recovered log.
  void start() { rewind(log_.get_acknowledged_cursor()); }

  uint32_t get_unexported_count() const { return log_.count_records_after(cursor_); }
  bool has_records() const { return get_unexported_count() > 0; }
  void export_records(Spool& spool, bool is_urgent);
  void handle_commit(uint32_t committed_end);
  // Exports again every record after `key` that the ring still holds, if they were believed committed.
  void handle_resend_request(RecordKey key);

  // Unlike the log's own cursor, this moves backwards on a resend request.
  RecordKey get_acknowledged_key() const { return acknowledged_key_; }

 private:
  void rewind(const LogCursor& cursor);
  bool export_batch(Spool& spool, bool is_urgent);

  EventLog& log_;
  CommitMarkers<LogCursor>& markers_;
  LogCursor cursor_;
  RecordKey acknowledged_key_;
  SiteIndex site_;
  bool has_markers_ = false;  // Spares a relayed commit the cache miss.
};

}  // namespace stormmesh
