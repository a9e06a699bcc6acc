#include "services/historian/replication/record_copy.h"

#include <algorithm>
#include <utility>

#include "services/historian/replication/key_ranges.h"

namespace stormmesh {
namespace {

// About a dozen answers, of which the last is not full.
constexpr uint32_t kStripeKeyCount = 1024;
// Each empty stripe costs one credit, so they take at most about a fifth of the requests.
constexpr double kCreditPerAnswer = 0.25;

}  // namespace

std::vector<KeyRange> RecordCopy::take_due_ranges(const KeySet& stored_keys, bool is_buffer_full) {
  while (!due_keys_.empty()) {
    const RecordKey end_key = *due_keys_.begin();
    Stripe& stripe = stripes_.at(end_key);
    if (is_buffer_full && (end_key != stripes_.begin()->first || !stripe.answers.empty())) {
      break;
    }
    due_keys_.erase(due_keys_.begin());
    std::vector<KeyRange> ranges = list_missing_ranges(stored_keys, stripe.last_key);
    std::erase_if(ranges, [&](const KeyRange& range) { return range.first > end_key; });
    if (!ranges.empty()) {
      ranges.back().last = std::min(ranges.back().last, end_key);
      return ranges;
    }
    stripe.last_key = end_key;
  }
  return {};
}

void RecordCopy::handle_answer(const RecordRequest& request, const RecordAnswer& answer,
                               size_t max_stripe_count) {
  auto& [end_key, stripe] = *stripes_.lower_bound(request.missing_ranges.front().first);
  stripe.last_key = std::clamp(answer.last_key, stripe.last_key, end_key);
  if (!answer.items.empty()) {
    stripe.answers.push_back(answer.items);
    stripe.has_records = true;
    ++buffered_count_;
    stripe_credit_ += kCreditPerAnswer;
  } else if (!stripe.has_records) {
    stripe_credit_ = std::max(stripe_credit_ - 1, 0.0);
  }
  if (stripe.last_key < end_key) {
    due_keys_.insert(end_key);
  }
  if (stripe.last_key < end_key && end_key == kMaxRecordKey) {
    stripe_credit_ = std::min(stripe_credit_, static_cast<double>(max_stripe_count));
    cut_stripes(static_cast<size_t>(stripe_credit_));
  }
}

// From the start of the last stripe.
void RecordCopy::cut_stripes(size_t max_count) {
  Stripe& last_stripe = stripes_.rbegin()->second;
  for (size_t count = 0; count < max_count; ++count) {
    const RecordKey end_key{last_stripe.last_key.epoch, last_stripe.last_key.sequence + kStripeKeyCount};
    if (end_key < last_stripe.last_key || end_key >= peer_last_key_) {
      return;
    }
    stripes_.emplace(end_key, std::exchange(last_stripe, {end_key}));
    due_keys_.insert(end_key);
  }
}

std::optional<std::vector<uint8_t>> RecordCopy::take_items() {
  for (; !stripes_.empty(); stripes_.erase(stripes_.begin())) {
    auto& [end_key, stripe] = *stripes_.begin();
    if (!stripe.answers.empty()) {
      std::vector<uint8_t> items = std::move(stripe.answers.front());
      stripe.answers.pop_front();
      --buffered_count_;
      return items;
    }
    if (stripe.last_key < end_key) {
      break;
    }
  }
  return std::nullopt;
}

}  // namespace stormmesh
