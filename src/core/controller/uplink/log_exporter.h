// Copies a site's own durable records into its spool, tagged, and tells the log when the historian has them.
#pragma once

#include <cstdint>
#include <optional>

#include "core/controller/event_log/event_log.h"
#include "core/controller/uplink/commit_markers.h"
#include "core/controller/uplink/spool.h"
#include "core/protocol/downlink_frame.h"

namespace stormmesh {

// More unexported records than a few items hold are a backlog, which is exported in every cycle.
inline constexpr uint32_t kBacklogRecordCount = 32;

class LogExporter {
 public:
  LogExporter(SiteIndex site, Arena& arena, EventLog& log, LogAuthenticator& authenticator)
      : log_(log),
        authenticator_(authenticator),
        markers_(arena.create<CommitMarkers<Progress>>()),
        site_(site) {}

  // Resumes from the acknowledged cursor of a recovered log.
  void start() { rewind(log_.get_acknowledged_cursor()); }

  uint32_t get_unexported_count() const { return log_.count_records_after(cursor_); }
  bool has_records() const { return get_unexported_count() > 0; }
  // Adds up to `max_item_count` items, in the order of the log. The records after `urgent_start` are urgent,
  // and so are the few before it.
  void export_records(Spool& spool, uint32_t max_item_count, const std::optional<LogCursor>& urgent_start);
  // These two pass a backlog. The historian holds such records until the earlier ones arrive, and acts on
  // their orders meanwhile. export_records sends them again in their turn. Those after `start` that have not
  // been exported.
  void export_urgent_records(Spool& spool, const LogCursor& start);
  // Those that have been logged during a long resend.
  void export_new_records(Spool& spool, bool is_batch_time);
  // See EventLog::has_hidden_slots. Returns whether it has added an item.
  bool export_hidden_records(int64_t now_ms, Spool& spool);
  // A quiet site asks for a receipt by the age of its records. While none comes, it keeps a probe in `spool`,
  // whose commits show handle_commit that the historian runs. Returns whether it has added one.
  bool check_receipt_age(int64_t now_ms, Spool& spool);
  // Returns whether the route has long reported commits while no receipt has answered needs_receipt().
  bool handle_commit(int64_t now_ms, uint32_t committed_end);
  // Ignores a receipt that is for another site or not authentic. A resend request exports again every later
  // record that the ring still holds. Returns whether an earlier resend of them was reported committed.
  bool handle_receipt(int64_t now_ms, const Receipt& receipt, const Spool& spool);
  // A long resend asks for receipts too, because the historian may get those records from a replica.
  bool needs_receipt() const {
    return log_.needs_receipt() || is_receipt_due_ || has_unreadable_record_ ||
           cursor_.position + kLongResendCount < log_.get_acknowledged_cursor().position;
  }

  // Whether the historian waits for a record that the disk cannot read, by its last receipt.
  bool has_unreadable_record() const { return has_unreadable_record_; }
  // Unlike the log's own cursor, this moves backwards on a resend request.
  RecordKey get_acknowledged_key() const { return acknowledged_key_; }
  RecordKey get_exported_key() const { return cursor_.previous_key; }

 private:
  static constexpr uint32_t kLongResendCount = 512;

  struct Progress {
    LogCursor cursor;
    uint32_t item_count = 0;
  };

  void rewind(const LogCursor& cursor);
  bool export_batch(Spool& spool, bool is_urgent);
  bool export_batches(Spool& spool, LogCursor& cursor, bool is_urgent, const auto& read_record);
  bool append_item(Spool& spool, ItemBuffer& buffer, size_t size);

  EventLog& log_;
  LogAuthenticator& authenticator_;
  CommitMarkers<Progress>& markers_;
  LogCursor cursor_;
  LogCursor
      new_cursor_;  // Before the first record that has never been exported, while `cursor_` is behind it.
  RecordKey acknowledged_key_;
  RecordKey resent_key_;          // Of the last resend request that was obeyed,
  int64_t resent_ms_ = kNeverMs;  // and its time.
  int64_t receipt_due_ms_ = INT64_MAX;
  int64_t hidden_read_ms_ = INT64_MIN;  // Of the next attempt.
  uint32_t item_count_ = 0;             // Since the boot.
  uint32_t committed_item_count_ = 0;
  SiteIndex site_;
  uint8_t unanswered_minute_count_ = 0;  // The minutes with a commit since a receipt became due.
  uint8_t last_commit_minute_ = 0;       // Modulo 256.
  bool has_markers_ = false;             // Spares a relayed commit the cache miss.
  bool is_receipt_due_ = false;
  bool are_new_records_due_ = false;
  bool has_unreadable_record_ = false;
  bool has_given_up_record_ = false;  // The unreadable one after `resent_key_`.
};

}  // namespace stormmesh
