#include "services/historian/reading_spans.h"

#include <cstdlib>
#include <utility>

#include "core/protocol/meter_config.h"
#include "core/protocol/reading_context.h"

namespace stormmesh {
namespace {

// Whether `span` of another totaliser overlaps the step of `source` from `before` to `after`.
bool overlaps_step(const ReadingSpan& span, const ReadingSource& source, const MeterLedger& before,
                   const MeterLedger& after) {
  if (!span.starts_before({source, after.epoch, after.time_ms})) {
    return false;
  }
  // After a gap in its log, `before` has no epoch.
  const bool has_epochs = span.source.site == source.site && before.epoch <= after.epoch;
  return has_epochs ? span.epoch > before.epoch : !before.has_reading() || span.last_ms > before.time_ms;
}

// Of the spans that satisfy `is_selected` and overlap that step, the one that ends last.
const ReadingSpan* find_overlap(const ReadingSource& source, std::span<const ReadingSpan> spans,
                                const MeterLedger& before, const MeterLedger& after,
                                const auto& is_selected) {
  const ReadingSpan* last = nullptr;
  for (const ReadingSpan& span : spans) {
    if (span.source != source && overlaps_step(span, source, before, after) && is_selected(span) &&
        (last == nullptr ||
         (span.source.site == last->source.site ? span.epoch > last->epoch : span.last_ms > last->last_ms))) {
      last = &span;
    }
  }
  return last;
}

// Replaces the volume of `record`, which `ledger` has just taken.
int64_t replace_volume(int64_t stored_ml, const Record& record, const MeterLedger& before,
                       MeterLedger& ledger) {
  ledger.total_ml = before.total_ml;
  ledger.unknown_time_ms = before.unknown_time_ms;
  ledger.add_volume(stored_ml, record.time_ms);
  return stored_ml;
}

// Continues from the last reading of `other`. Only equal readings are exact, or a reading that `is_unchanged`
// on another site's own scale soon after. A rise is water only if `other` has the same node and revision, and
// the site has no scale of its own from earlier readings.
int64_t take_over_count(const ReadingSource& source, const Record& record, const ReadingSpan& other,
                        bool is_unchanged, const MeterLedger& before, MeterLedger& ledger) {
  const bool has_same_node = other.source.node_number == source.node_number;
  const bool is_move = has_same_node && other.source.site != source.site;
  // If the other site has read on, its higher last reading shows no fall.
  const int64_t previous_ml =
      other.source.site != source.site && other.last_ms > ledger.time_ms && !is_unchanged
          ? std::min(other.last_ml, ledger.reading_ml)
          : other.last_ml;
  ledger = before;
  ledger.add_record(make_overflow_record(other.last_ms, record.asset, SpillPhase::kWrap, previous_ml));
  ledger.drop_ml = other.ledger.drop_ml;
  ledger.has_risen = other.ledger.has_risen;
  ledger.old_readings_ml = other.ledger.old_readings_ml;
  ledger.is_stalled = other.ledger.is_stalled;
  ledger.unread_ms = std::max(before.unread_ms, other.ledger.unread_ms);
  const bool is_suspect = ledger.is_suspect = before.is_suspect || other.ledger.is_suspect;
  const int64_t step_ml = ledger.add_record(record);
  const bool is_exact =
      !ledger.is_stalled &&
      (ledger.reading_ml == other.last_ml
           ? step_ml == 0
           : is_unchanged && is_move && ledger.time_ms - other.last_ms <= kMaxMeterSilenceMs);
  // If the other site has read on through a fall, `other.last_ml` is not the count before this reading.
  const bool can_precede_fall = std::ranges::any_of(
      other.fall_times_ms, [&](int64_t fall_ms) { return fall_ms >= ledger.time_ms - kMaxClockOffsetMs; });
  const int64_t volume_ml =
      before.has_reading() || can_precede_fall || !is_move || other.source.revision != source.revision
          ? 0
          : std::clamp<int64_t>(ledger.reading_ml, 0, get_booked_volume_ml(step_ml));
  ledger.is_suspect = is_suspect;
  return replace_volume(is_exact ? 0 : encode_lower_bound(volume_ml), record, before, ledger);
}

// Whether a span of another site starts within a rise by `rise_ml`, and ends at its `reading_ml`. Any other
// overlap of the counts may be the result of a reset or a wrap.
bool is_rise_shared(const ReadingSource& source, std::span<const ReadingSpan> spans, int64_t rise_ml,
                    int64_t reading_ml) {
  return std::ranges::any_of(spans, [&](const ReadingSpan& span) {
    return span.source.shares_count_with(source) && reading_ml - rise_ml <= span.first_ml &&
           span.first_ml < reading_ml && span.last_ml == reading_ml;
  });
}

// Whether the count of `source` has wrapped or started again around `time_ms`, so that its values may repeat.
// A site that starts below another's last reading shows that only at 0 or less: its clock may be ahead.
bool can_repeat_counts(const ReadingSource& source, std::span<const ReadingSpan> spans, int64_t time_ms) {
  const auto is_near = [&](int64_t other_ms) {
    return std::abs(other_ms - time_ms) <= 2 * kMaxClockOffsetMs;
  };
  return std::ranges::any_of(spans, [&](const ReadingSpan& span) {
    const auto is_higher_predecessor = [&](const ReadingSpan& other) {
      return other.source.shares_count_with(span.source) && other.starts_before(span) &&
             other.last_ml > span.first_ml && std::ranges::any_of(spans, [&](const ReadingSpan& first) {
               return first.source == other.source && first.first_ml <= 0;
             });
    };
    return span.source.meter_number == source.meter_number &&
           (std::ranges::any_of(span.fall_times_ms, is_near) ||
            (span.first_ml <= 0 && is_near(span.first_ms) &&
             std::ranges::any_of(spans, is_higher_predecessor)));
  });
}

// The part of the step to `after` that lies above every count that another site books, whatever the clocks
// say. Of two boots that saw the same counts, the one that began at the higher count books them.
int64_t compute_unshared_rise_ml(const ReadingSpan& own, std::span<const ReadingSpan> spans, int64_t rise_ml,
                                 const MeterLedger& before, const MeterLedger& after) {
  for (const ReadingSpan& span : spans) {
    const bool has_priority = before.epoch != after.epoch || span.first_ml > own.first_ml ||
                              (span.first_ml == own.first_ml && own.starts_before(span));
    const bool is_near = span.first_ms <= after.time_ms + kMaxClockOffsetMs &&
                         (!before.has_reading() || span.first_ms >= before.time_ms - kMaxClockOffsetMs);
    if (span.source.shares_count_with(own.source) && has_priority && is_near &&
        span.first_ml < after.reading_ml && after.reading_ml - span.initial_max_ml < rise_ml &&
        !can_repeat_counts(own.source, spans, span.first_ms)) {
      rise_ml = std::max<int64_t>(0, after.reading_ml - span.initial_max_ml);
    }
  }
  return rise_ml;
}

// Whether a meter's first reading is moving or near 0, under an `offset` of 0.
bool can_be_first_spill(const Record& record) {
  return has_flag(record, ReadingFlag::kHasZeroOffset) && has_flag(record, ReadingFlag::kCanHideFall);
}

// As add_shared_record, if the clocks agree. `own` is the span of `record`, or null.
int64_t add_record_by_time(const ReadingSource& source, const ReadingSpan* own, const Record& record,
                           bool has_offset, std::span<const ReadingSpan> spans, MeterLedger& ledger) {
  const MeterLedger before = ledger;
  int64_t stored_ml = ledger.add_record(record);
  if (record.kind != RecordKind::kOverflow) {
    return stored_ml;
  }
  const auto has_same_meter = [&](const ReadingSpan& span) {
    return span.source.meter_number == source.meter_number;
  };
  if (record.key.epoch != before.epoch) {
    // A span that continues the count of this one follows it, whatever the two clocks say.
    const auto can_precede = [&](const ReadingSpan& span) {
      const bool is_successor = own != nullptr && span.source.shares_count_with(source) &&
                                own->first_ml < own->last_ml && own->last_ml == span.first_ml;
      return has_same_meter(span) && !is_successor;
    };
    const auto has_other_meter = [&](const ReadingSpan& span) {
      return span.source.node_number == source.node_number && !has_same_meter(span);
    };
    const bool replaces_meter = find_overlap(source, spans, before, ledger, has_other_meter) != nullptr;
    if (const ReadingSpan* other = find_overlap(source, spans, before, ledger, can_precede)) {
      stored_ml = take_over_count(source, record, *other, stored_ml == 0, before, ledger);
    } else if ((source.revision != 0 || (has_offset && SpillPhase{record.detail} != SpillPhase::kStart)) &&
               !before.has_reading() && get_booked_volume_ml(stored_ml) > 0) {
      // Nothing shows that this count started from 0.
      const bool is_booked = source.revision == 0 && can_be_first_spill(record);
      stored_ml = replace_volume(encode_lower_bound(is_booked ? get_booked_volume_ml(stored_ml) : 0), record,
                                 before, ledger);
    }
    if (is_rise_shared(source, spans, get_booked_volume_ml(stored_ml), ledger.reading_ml)) {
      stored_ml = replace_volume(encode_lower_bound(0), record, before, ledger);
    }
    // Nothing shows what the node spilled between the readings of two meters.
    return replaces_meter ? replace_volume(encode_lower_bound(0), record, before, ledger) : stored_ml;
  }
  // While two sites see the meter move, the one that booted last books it.
  const auto has_priority = [&](const ReadingSpan& span) {
    return has_same_meter(span) && own->starts_before(span) &&
           (span.first_ml != span.last_ml ||
            (!span.fall_times_ms.empty() && span.fall_times_ms.back() > span.first_ms));
  };
  return get_booked_volume_ml(stored_ml) > 0 && own != nullptr &&
                 find_overlap(source, spans, before, ledger, has_priority) != nullptr
             ? replace_volume(encode_lower_bound(0), record, before, ledger)
             : stored_ml;
}

}  // namespace

int64_t add_shared_record(const ReadingSource& source, const Record& record, bool has_offset,
                          std::span<const ReadingSpan> spans, MeterLedger& ledger) {
  const auto own = std::ranges::find_if(spans, [&](const ReadingSpan& span) {
    return span.source == source && span.epoch == record.key.epoch;
  });
  if (own == spans.end()) {
    return add_record_by_time(source, nullptr, record, has_offset, spans, ledger);
  }
  const MeterLedger before = ledger;
  const int64_t stored_ml = add_record_by_time(source, &*own, record, has_offset, spans, ledger);
  const int64_t booked_ml = get_booked_volume_ml(stored_ml);
  const int64_t unshared_ml =
      booked_ml > 0 ? compute_unshared_rise_ml(*own, spans, booked_ml, before, ledger) : 0;
  return unshared_ml < booked_ml ? replace_volume(encode_lower_bound(unshared_ml), record, before, ledger)
                                 : stored_ml;
}

}  // namespace stormmesh
