#include "services/historian/ingest/gaps.h"

#include <algorithm>

#include "core/protocol/clock_epochs.h"

namespace stormmesh {
namespace {

// Bounds the rows that one jump of a faulty boot counter can add. The first epochs of the jump get them.
constexpr uint32_t kMaxMissingEpochCount = 1000;

// `next` is the first stored record after `previous_key`, and not its successor.
void append_gaps(RecordStore& store, SiteIndex site, RecordKey previous_key, const Record& next) {
  const auto append_gap = [&](RecordKey key, uint32_t missing_count, GapCause cause) {
    store.append(
        {site, {key, next.time_ms, RecordKind::kGap, static_cast<uint8_t>(cause), 0, 0, missing_count}});
  };
  if (next.key.epoch == previous_key.epoch) {
    append_gap(get_next_key(previous_key), next.key.sequence - previous_key.sequence - 1, GapCause::kLost);
    return;
  }
  const bool is_lost = next.kind != RecordKind::kBoot || shows_lost_records(next, previous_key);
  if (is_lost && previous_key.epoch != 0 && previous_key.sequence != UINT32_MAX) {
    append_gap(get_next_key(previous_key), 0, GapCause::kLost);
  }
  const uint32_t missing_epoch_count =
      std::min(next.key.epoch - previous_key.epoch - 1,
               next.key.epoch >= kFirstClockEpoch ? kUnseenEpochCount : kMaxMissingEpochCount);
  for (uint32_t index = 1; index <= missing_epoch_count; ++index) {
    append_gap({previous_key.epoch + index, 1}, 0, is_lost ? GapCause::kLost : GapCause::kEmptyEpoch);
  }
  if (next.key.sequence > 1) {
    append_gap({next.key.epoch, 1}, next.key.sequence - 1, GapCause::kLost);
  }
}

}  // namespace

bool shows_lost_records(const Record& boot, RecordKey previous_key) {
  return boot.detail != 0 || unpack_key(boot.amount) != previous_key;
}

void insert_end_gap(RecordStore& store, SiteIndex site, const Record& last) {
  store.append(
      {site,
       {get_next_key(last.key), last.time_ms, RecordKind::kGap, static_cast<uint8_t>(GapCause::kLost)}});
}

void insert_gaps(RecordStore& store, SiteIndex site) {
  RecordKey previous_key;
  for (const KeyRange& range : store.get_keys(site).get_ranges()) {
    if (range.first != get_next_key(previous_key)) {
      append_gaps(store, site, previous_key, store.find_record(site, range.first).value());
    }
    previous_key = range.last;
  }
}

}  // namespace stormmesh
