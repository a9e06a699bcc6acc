#include "services/historian/moved_meters.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "core/protocol/reading_context.h"

namespace stormmesh {
namespace {

// Every totaliser of `catalogue`, by the connected components of the graph of its nodes and meters.
std::map<size_t, std::vector<ReadingSource>> group_linked_totalisers(const Catalogue& catalogue) {
  std::unordered_map<std::string, size_t> numbers;
  std::vector<size_t> parents;
  const auto get_number = [&](std::string_view spelling) {
    const std::string name = make_node_key(spelling);
    if (numbers.emplace(name, parents.size()).second) {
      parents.push_back(parents.size());
    }
    return numbers[name];
  };
  const auto find_root = [&](size_t number) {
    while (parents[number] != number) {
      number = parents[number];
    }
    return number;
  };
  std::vector<ReadingSource> sources;
  for (SiteIndex site = 0; const CatalogueSite& entry : catalogue) {
    for (uint16_t index = 0; const CatalogueTotaliser& totaliser : entry.totalisers) {
      const ReadingSource& source = sources.emplace_back(ReadingSource{
          site, index++, get_number(totaliser.node),
          get_number(totaliser.meter ? *totaliser.meter : totaliser.node), totaliser.revision.value_or(0)});
      parents[find_root(source.node_number)] = find_root(source.meter_number);
    }
    ++site;
  }
  std::map<size_t, std::vector<ReadingSource>> groups;
  for (const ReadingSource& source : sources) {
    groups[find_root(source.node_number)].push_back(source);
  }
  return groups;
}

// The meter and gap records of one totaliser, and how far they have been replayed.
struct Replay {
  std::vector<Record> records;
  size_t record_index = 0;
  size_t span_index = 0;  // Among the spans of the group.
  size_t end_span_index = 0;
  MeterLedger ledger;
  MeterFingerprints fingerprints;
};

// Appends the spans of `source` to `spans`, without their ledgers.
Replay read_replay(const ReadingSource& source, RecordStore& store, std::vector<ReadingSpan>& spans) {
  Replay replay{.span_index = spans.size()};
  store.scan_records(source.site, [&](const StoredRecord& stored) {
    const Record& record = stored.record;
    replay.fingerprints.add_record(record);
    if (record.kind != RecordKind::kGap && !(is_meter_record(record) && record.asset == source.index)) {
      return;
    }
    replay.records.push_back(record);
    if (record.kind == RecordKind::kOverflow) {
      const int64_t time_ms = get_reading_time_ms(record);
      if (spans.size() == replay.span_index || spans.back().epoch != record.key.epoch) {
        const int64_t previous_ml = spans.size() == replay.span_index ? record.amount : spans.back().last_ml;
        spans.push_back({source, record.key.epoch, time_ms, time_ms, record.amount, previous_ml});
      }
      spans.back().extend_to({.reading_ml = record.amount, .time_ms = time_ms});
    }
  });
  replay.end_span_index = spans.size();
  return replay;
}

void replay_next_span(Replay& replay, std::span<ReadingSpan> spans) {
  ReadingSpan& span = spans[replay.span_index++];
  for (; replay.record_index < replay.records.size() &&
         replay.records[replay.record_index].key.epoch <= span.epoch;
       ++replay.record_index) {
    if (const Record& record = replay.records[replay.record_index]; record.kind == RecordKind::kGap) {
      replay.ledger.add_log_gap(record);
    } else {
      add_shared_record(span.source, replay.fingerprints.mark_rescaled_reading(record, replay.ledger),
                        replay.fingerprints.has_configured_offset(record), spans, replay.ledger);
    }
  }
  span.ledger = replay.ledger;
}

}  // namespace

MovedMeters::MovedMeters(const Catalogue& catalogue) {
  for (const auto& [root, group] : group_linked_totalisers(catalogue)) {
    if (group.size() > 1 || group.front().revision != 0) {
      std::ranges::transform(group, std::back_inserter(groups_.emplace_back()),
                             [](const ReadingSource& id) { return Member{id}; });
    }
  }
}

void MovedMeters::record_changes(SiteIndex site, const LogChanges& changes) {
  for (std::vector<Member>& members : groups_) {
    for (Member& member : members) {
      if (member.id.site == site && std::ranges::count(changes.read_totalisers, member.id.index) > 0) {
        member.change =
            std::max(member.change, changes.has_changed_gaps ? Change::kRewritten : Change::kAppended);
      }
    }
  }
}

void MovedMeters::correct_volumes(const LogGetter& get_log, RecordStore& store, MeterTable& table) {
  const auto has_reading = [&](const Member& member) {
    return get_log(member.id.site).get_ledgers()[member.id.index].has_reading();
  };
  const auto has_revised_reading = [&](const Member& member) {
    return member.id.revision != 0 && has_reading(member);
  };
  std::vector<SiteLog*> corrected_logs;
  for (std::vector<Member>& members : groups_) {
    if (std::ranges::count(members, Change::kNone, &Member::change) == std::ssize(members) ||
        (std::ranges::count_if(members, has_reading) < 2 &&
         std::ranges::none_of(members, has_revised_reading))) {
      continue;
    }
    const bool has_stale_volumes = update_spans(members, get_log, store);
    std::vector<ReadingSpan> spans;
    for (const Member& member : members) {
      spans.insert(spans.end(), member.spans.begin(), member.spans.end());
    }
    for (const Member& member : members) {
      SiteLog& log = get_log(member.id.site);
      log.set_reading_spans(member.id, spans);
      if (has_stale_volumes) {
        log.invalidate_volumes();
        for (const uint16_t index : log.store_records(store).read_totalisers) {
          table.write_ledger(member.id.site, index, log.get_ledgers()[index]);
        }
        corrected_logs.push_back(&log);
      }
    }
  }
  std::ranges::for_each(corrected_logs, &SiteLog::save_booked_totals);
}

// A span's ledger inherits from the span before it, so they are replayed in the order of their starts.
void MovedMeters::read_spans(std::vector<Member>& members, RecordStore& store) {
  std::vector<ReadingSpan> spans;
  std::vector<Replay> replays;
  std::ranges::transform(members, std::back_inserter(replays),
                         [&](const Member& member) { return read_replay(member.id, store, spans); });
  const auto is_earlier = [&](const Replay& left, const Replay& right) {
    return left.span_index < left.end_span_index &&
           (right.span_index == right.end_span_index ||
            spans[left.span_index].starts_before(spans[right.span_index]));
  };
  for (size_t count = 0; count < spans.size(); ++count) {
    replay_next_span(*std::ranges::min_element(replays, is_earlier), spans);
  }
  for (Member& member : members) {
    member.spans.clear();
    std::ranges::copy_if(spans, std::back_inserter(member.spans),
                         [&](const ReadingSpan& span) { return span.source == member.id; });
  }
}

// Returns false if the only change is that the newest span has grown beyond all others, in time and in count.
bool MovedMeters::update_spans(std::vector<Member>& members, const LogGetter& get_log, RecordStore& store) {
  bool has_stale_volumes = false;
  bool has_stale_spans = false;
  for (Member& member : members) {
    const MeterLedger& ledger = get_log(member.id.site).get_ledgers()[member.id.index];
    const Change change = std::exchange(member.change, Change::kNone);
    if (change == Change::kAppended && !member.spans.empty() && member.spans.back().epoch == ledger.epoch) {
      has_stale_volumes |= std::ranges::any_of(members, [&](const Member& other) {
        const ReadingSpan& newest = member.spans.back();
        return &other != &member && !other.spans.empty() &&
               (other.spans.back().last_ms >= newest.last_ms ||
                (other.id.shares_count_with(member.id) &&
                 newest.last_ml < std::min(ledger.reading_ml, other.spans.back().first_ml)) ||
                (other.id.shares_count_with(member.id) &&
                 newest.last_ms - newest.first_ms <= kMaxClockOffsetMs &&
                 newest.last_ml < std::min(ledger.reading_ml, other.spans.back().last_ml)));
      });
      member.spans.back().extend_to(ledger);
    } else if (change != Change::kNone) {
      has_stale_spans = true;
    }
  }
  if (has_stale_spans) {
    read_spans(members, store);
  }
  return has_stale_spans || has_stale_volumes;
}

}  // namespace stormmesh
