// The copy of one site's missing records from a peer. An answer holds about a hundred, so a long log is cut
// into stripes of keys, each with one open request. The answers are passed on in the order of their keys, in
// which the store takes them fastest and shows no gap.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "services/historian/replication/peer_messages.h"
#include "services/historian/store/key_set.h"
#include "services/historian/store/record_table.h"

namespace stormmesh {

class RecordCopy {
 public:
  explicit RecordCopy(RecordKey peer_last_key) : peer_last_key_(peer_last_key) {}

  bool has_due_request() const { return !due_keys_.empty(); }
  // The ranges of the next request, or none. With `is_buffer_full`, only if take_items waits for its answer.
  std::vector<KeyRange> take_due_ranges(const KeySet& stored_keys, bool is_buffer_full);
  // `max_stripe_count` bounds the stripes that this answer adds.
  void handle_answer(const RecordRequest& request, const RecordAnswer& answer, size_t max_stripe_count);
  // Those of the next answer in order, if it has arrived.
  std::optional<std::vector<uint8_t>> take_items();

  // Of the answers that take_items has yet to return.
  size_t get_buffered_count() const { return buffered_count_; }
  // Whether every key has been answered, and take_items has returned all and then nothing.
  bool is_finished() const { return stripes_.empty(); }

 private:
  struct Stripe {
    RecordKey last_key;  // Everything up to it has been received.
    std::deque<std::vector<uint8_t>> answers;
    bool has_records = false;
  };

  void cut_stripes(size_t max_count);

  RecordKey peer_last_key_;
  // By their last keys. The last stripe has no end, and so finds the next epoch.
  std::map<RecordKey, Stripe> stripes_{{kMaxRecordKey, {}}};
  std::set<RecordKey> due_keys_{kMaxRecordKey};  // Of the unfinished stripes with no open request.
  // The end of an epoch is unknown, so a stripe may be empty. This many more may be cut at once.
  double stripe_credit_ = 1;
  size_t buffered_count_ = 0;
};

}  // namespace stormmesh
