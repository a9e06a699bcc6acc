#include "core/controller/uplink/log_exporter.h"

#include <utility>

namespace stormmesh {
namespace {

// The historian repeats a request until records arrive, which may take this long.
constexpr int64_t kMinResendIntervalMs = 600'000;
// A record that stays unreadable for this long is given up, so that the later ones can enter the historian's
// view and the ring can be freed. It is still sent if it becomes readable before the next lap.
constexpr int64_t kUnreadableRecordTimeoutMs = 3'600'000;
// A failing sector may take long to answer.
constexpr int64_t kHiddenReadPeriodMs = 300'000;
// Records that a relay has reported committed wait one to two times this long for a receipt, by their site,
// so that a city does not ask at once.
constexpr int64_t kMinReceiptAgeMs = 6 * 3'600'000LL;
constexpr int64_t kReceiptStaggerCount = 8;
// A receipt that takes longer than this may have been discarded.
constexpr int64_t kReceiptTimeoutMs = 600'000;
// A site asks for a receipt every 80 s, and a commit shows that the historian runs.
constexpr uint8_t kMaxUnansweredMinuteCount = 45;

bool is_next_record_unreadable(const EventLog& log, RecordKey key) {
  LogCursor cursor = log.find_cursor_after(key);
  return !log.read_next(cursor) && log.has_read_failed(cursor);
}

// Adds `first_record`, which `next` follows, and as many of those from `read_record` as fit. Returns the
// point after the last that was added.
LogCursor fill_batch(RecordBatchWriter& batch, const Record& first_record, LogCursor next,
                     const auto& read_record) {
  LogCursor end = next;
  for (std::optional record = first_record; record && batch.add_record(*record); record = read_record(next)) {
    end = next;
  }
  return end;
}

}  // namespace

void LogExporter::export_records(Spool& spool, uint32_t max_item_count,
                                 const std::optional<LogCursor>& urgent_start) {
  const uint64_t first_position = cursor_.position;
  const auto is_urgent = [&] {
    return urgent_start && cursor_.position + kBacklogRecordCount >= urgent_start->position;
  };
  for (uint32_t count = 0; count < max_item_count && has_records() && export_batch(spool, is_urgent());) {
    ++count;
  }
  if (cursor_.position != first_position) {
    markers_.add(spool.get_end(), {cursor_, item_count_});
    has_markers_ = true;
  }
}

bool LogExporter::export_batch(Spool& spool, bool is_urgent) {
  // A site with a backlog of its own would otherwise take every slot that is freed, and starve those behind
  // it.
  const bool has_used_share =
      spool.is_congested() && item_count_ - committed_item_count_ >= spool.get_count() / 2;
  if (spool.count_free_slots(is_urgent) < 2 || (has_used_share && !is_urgent)) {
    return false;
  }
  LogCursor next = cursor_;
  std::optional<Record> record = log_.read_next(next);
  // No absence is sent for unreadable slots until they are given up, so the historian holds the later records
  // and asks for these.
  if (!record && log_.has_read_failed(next) && log_.skip_unreadable_slots(next)) {
    const bool is_given_up = has_given_up_record_ && cursor_.previous_key == resent_key_;
    if (is_given_up) {
      log_.hide_slots(cursor_, {next.position, get_next_key(next.previous_key)});
      hidden_read_ms_ = INT64_MIN;
    }
    cursor_ = {next.position, is_given_up ? resent_key_ : next.previous_key};
    record = log_.read_next(next);
  }
  if (!record) {
    cursor_ = next;
    return false;
  }
  ItemBuffer buffer;
  if (!is_next_record(cursor_.previous_key, *record) &&
      !append_item(spool, buffer,
                   encode_absence(site_, {cursor_.previous_key, record->key}, buffer).size())) {
    return false;
  }
  RecordBatchWriter batch(site_, buffer);
  const LogCursor batch_end =
      fill_batch(batch, *record, next, [this](LogCursor& from) { return log_.read_next(from); });
  if (!append_item(spool, buffer, batch.finish(is_urgent).size())) {
    return false;
  }
  cursor_ = batch_end;
  return true;
}

// Advances `cursor`, and returns false if the spool has not taken all that `read_record` gives.
bool LogExporter::export_batches(Spool& spool, LogCursor& cursor, bool is_urgent, const auto& read_record) {
  while (spool.count_free_slots(is_urgent) >= 2) {
    LogCursor next = cursor;
    const std::optional<Record> record = read_record(next);
    if (!record) {
      cursor = next;
      return true;
    }
    ItemBuffer buffer;
    RecordBatchWriter batch(site_, buffer);
    const LogCursor batch_end = fill_batch(batch, *record, next, read_record);
    if (!append_item(spool, buffer, batch.finish(is_urgent).size())) {
      break;
    }
    cursor = batch_end;
  }
  return false;
}

void LogExporter::export_urgent_records(Spool& spool, const LogCursor& start) {
  LogCursor cursor = cursor_.position > start.position ? cursor_ : start;
  export_batches(spool, cursor, true, [this](LogCursor& from) { return log_.read_next(from); });
}

void LogExporter::export_new_records(Spool& spool, bool is_batch_time) {
  are_new_records_due_ =
      (are_new_records_due_ || is_batch_time) && cursor_.position + kLongResendCount < new_cursor_.position &&
      !export_batches(spool, new_cursor_, false, [this](LogCursor& from) { return log_.read_next(from); });
}

// The historian has been told that they are absent, so it never asks for them. It takes them as late copies.
bool LogExporter::export_hidden_records(int64_t now_ms, Spool& spool) {
  if (now_ms < hidden_read_ms_) {
    return false;
  }
  const uint32_t first_item_count = item_count_;
  export_batches(spool, log_.get_hidden_cursor(), false,
                 [this](LogCursor& from) { return log_.read_hidden_record(from); });
  hidden_read_ms_ = log_.has_hidden_slots() ? now_ms + kHiddenReadPeriodMs : INT64_MAX;
  return item_count_ != first_item_count;
}

bool LogExporter::append_item(Spool& spool, ItemBuffer& buffer, size_t size) {
  const bool is_appended = spool.append(authenticator_.append_upload_tag(buffer, size, sizeof(LogTag)));
  item_count_ += is_appended ? 1 : 0;
  return is_appended;
}

// The probe is an absence of no keys. Its commit counts like any other, and an outage leaves only one
// waiting.
bool LogExporter::check_receipt_age(int64_t now_ms, Spool& spool) {
  is_receipt_due_ = now_ms >= receipt_due_ms_;
  ItemBuffer buffer;
  if (now_ms - kReceiptTimeoutMs < receipt_due_ms_ || !markers_.is_empty() || has_records() ||
      !append_item(spool, buffer,
                   encode_absence(site_, {cursor_.previous_key, cursor_.previous_key}, buffer).size())) {
    return false;
  }
  markers_.add(spool.get_end(), {cursor_, item_count_});
  has_markers_ = true;
  return true;
}

bool LogExporter::handle_commit(int64_t now_ms, uint32_t committed_end) {
  if (!has_markers_) {
    return false;
  }
  if (const std::optional<Progress> progress = markers_.take_committed(committed_end)) {
    acknowledged_key_ = progress->cursor.previous_key;
    committed_item_count_ = progress->item_count;
    log_.acknowledge(progress->cursor);
    has_markers_ = !markers_.is_empty();
    if (receipt_due_ms_ == INT64_MAX && acknowledged_key_ > log_.get_receipt_key()) {
      receipt_due_ms_ =
          now_ms + kMinReceiptAgeMs + site_ % kReceiptStaggerCount * kMinReceiptAgeMs / kReceiptStaggerCount;
    }
    if (const auto minute = static_cast<uint8_t>(now_ms / 60'000);
        (log_.needs_receipt() || is_receipt_due_) && std::exchange(last_commit_minute_, minute) != minute) {
      unanswered_minute_count_ = (unanswered_minute_count_ + 1) % kMaxUnansweredMinuteCount;
      return unanswered_minute_count_ == 0;
    }
  }
  return false;
}

bool LogExporter::handle_receipt(int64_t now_ms, const Receipt& receipt, const Spool& spool) {
  if (receipt.site != site_ || !authenticator_.verify_receipt_tag(encode_receipt(receipt), receipt.tag)) {
    return false;
  }
  unanswered_minute_count_ = 0;
  is_receipt_due_ = false;
  receipt_due_ms_ = INT64_MAX;
  log_.release_records(receipt.last_key);
  // A resend skips what the historian has by now.
  if (const RecordKey key = std::min(receipt.last_key, log_.get_acknowledged_cursor().previous_key);
      key > cursor_.previous_key) {
    rewind(log_.find_cursor_after(key));
  }
  const bool was_resent = resent_ms_ != kNeverMs && receipt.last_key == resent_key_;
  has_unreadable_record_ = was_resent && is_next_record_unreadable(log_, receipt.last_key);
  has_given_up_record_ =
      has_unreadable_record_ && (has_given_up_record_ || now_ms - resent_ms_ >= kUnreadableRecordTimeoutMs);
  const bool is_repeat = (has_unreadable_record_ && !has_given_up_record_) ||
                         (was_resent && now_ms - resent_ms_ < kMinResendIntervalMs);
  // Behind back-pressure, unacknowledged records are late and not lost, and duplicates would add to it.
  const RecordKey sent_key = spool.is_congested() ? acknowledged_key_ : cursor_.previous_key;
  if (!receipt.is_resend_request || receipt.last_key >= sent_key || is_repeat) {
    return false;
  }
  const bool has_lost_resend = was_resent && acknowledged_key_ > resent_key_;
  resent_key_ = receipt.last_key;
  resent_ms_ = now_ms;
  rewind(log_.find_cursor_after(receipt.last_key));
  return has_lost_resend;
}

void LogExporter::rewind(const LogCursor& cursor) {
  new_cursor_ = cursor_.position > new_cursor_.position ? cursor_ : new_cursor_;
  cursor_ = cursor;
  acknowledged_key_ = cursor.previous_key;
  committed_item_count_ = item_count_;
  markers_.clear();
}

}  // namespace stormmesh
