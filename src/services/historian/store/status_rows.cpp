#include "services/historian/store/status_rows.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <map>

#include "core/protocol/checksum.h"
#include "core/protocol/upload_item.h"

namespace stormmesh {
namespace {

// Starts a block of version 2. A block of version 1 starts with a varint, which never has this form.
constexpr std::array<uint8_t, 3> kBlockHeader{0x80, 0, 2};
constexpr size_t kMaxRowSize = 810 + kMaxStatusEntrySize;
// In a row's list of alarms. Another number is that of a raised AlarmCode, from 1.
constexpr uint8_t kClearedAlarmNumber = 255;
// Added to an AlarmCode for its StatusRow::logged_start_ms, from schema version 5 on.
constexpr uint8_t kFirstLoggedStartNumber = 128;
constexpr uint8_t kClockLeadNumber = 254;  // Likewise from that version on.
constexpr uint8_t kClockLagNumber = 253;   // A negative lead, from version 6 on.
constexpr uint8_t kReturnNumber = 252;     // StatusRow::returned_ms, from version 8 on.
// A sample is stored under the time of its commit. A site's clock may be this far ahead of the historian's.
constexpr int64_t kMaxClockLeadMs = 600'000;

size_t count_sites(Database& database) { return query_integer(database, "SELECT count(*) FROM sites"); }

// Blocks of schema version 4 and earlier have no checksum.
bool matches_checksum(std::span<const uint8_t> block, size_t first_site, std::optional<int64_t> checksum) {
  return !checksum || *checksum == compute_crc32c(block, first_site);
}

void write_time(WireWriter& writer, std::optional<int64_t> time_ms) {
  writer.write_varint(std::max<int64_t>(time_ms.value_or(-1) + 1, 0));
}

std::optional<int64_t> read_time(WireReader& reader) {
  const auto code = static_cast<int64_t>(reader.read_varint(INT64_MAX));
  return code > 0 ? std::optional(code - 1) : std::nullopt;
}

// An entry as on the radio, without a tag.
std::span<const uint8_t> encode_stored_status(SiteIndex site, int64_t time_ms, const Status& status,
                                              StatusEntryBuffer& buffer) {
  const size_t size = encode_status_entry({site, time_ms, status}, false, buffer);
  buffer[0] = size;
  return std::span(buffer).first(size);
}

std::span<const uint8_t> read_stored_status(WireReader& reader) {
  return reader.read_bytes(std::max<size_t>(WireReader(reader).read<uint8_t>(), 1));
}

// 0 for kComplete, which the rows of earlier releases imply. The function is its own inverse.
uint8_t get_remaining_stage_count(CatchUpStage stage) {
  return static_cast<uint8_t>(CatchUpStage::kComplete) - static_cast<uint8_t>(stage);
}

void write_row(WireWriter& writer, const StatusRow& row) {
  write_time(writer, row.last_received_ms);
  writer.write_varint(row.final_epoch);
  writer.write<uint8_t>((row.is_complete ? 1 : 0) | get_remaining_stage_count(row.catch_up_stage) << 1);
  StatusEntryBuffer buffer{1};
  writer.write_bytes(row.sampled_ms ? encode_stored_status(0, *row.sampled_ms, row.status, buffer)
                                    : std::span(buffer).first(1));
  for (size_t code = 0; code < row.alarm_raised_ms.size(); ++code) {
    if (row.alarm_raised_ms[code]) {
      writer.write<uint8_t>(code + 1);
      write_time(writer, row.alarm_raised_ms[code]);
    }
    if (row.logged_start_ms[code]) {
      writer.write<uint8_t>(kFirstLoggedStartNumber + code);
      write_time(writer, row.logged_start_ms[code]);
    }
  }
  if (row.clock_lead_ms != 0) {
    writer.write(row.clock_lead_ms > 0 ? kClockLeadNumber : kClockLagNumber);
    write_time(writer, std::abs(row.clock_lead_ms));
  }
  if (row.returned_ms) {
    writer.write(kReturnNumber);
    write_time(writer, row.returned_ms);
  }
  for (const auto& [alarm, raised_ms, cleared_ms] : row.cleared_alarms) {
    writer.write(kClearedAlarmNumber);
    writer.write<uint8_t>(alarm.size());
    writer.write_bytes({reinterpret_cast<const uint8_t*>(alarm.data()), alarm.size()});
    write_time(writer, raised_ms);
    write_time(writer, cleared_ms);
  }
  writer.write<uint8_t>(0);
  write_time(writer, row.backlog_since_ms);
  writer.write(row.reachability);
  if (row.reachability != Reachability::kReachable) {
    write_time(writer, row.unreachable_since_ms);
    write_time(writer, row.reported_ms);
    writer.write(row.cause);
  }
}

void read_row_alarm(WireReader& reader, uint8_t number, StatusRow& row) {
  if (number == kClearedAlarmNumber) {
    const std::span<const uint8_t> name = reader.read_bytes(reader.read<uint8_t>());
    row.cleared_alarms.push_back(
        {{name.begin(), name.end()}, read_time(reader).value_or(0), read_time(reader).value_or(0)});
    return;
  }
  if (number == kClockLeadNumber || number == kClockLagNumber) {
    row.clock_lead_ms = read_time(reader).value_or(0) * (number == kClockLeadNumber ? 1 : -1);
    return;
  }
  if (number == kReturnNumber) {
    row.returned_ms = read_time(reader);
    return;
  }
  if (number >= kFirstLoggedStartNumber && number < kFirstLoggedStartNumber + kAlarmCodeCount) {
    row.logged_start_ms.at(number - kFirstLoggedStartNumber) = read_time(reader);
    return;
  }
  if (number > row.alarm_raised_ms.size()) {
    reader.invalidate();
    return;
  }
  const auto code = static_cast<AlarmCode>(number - 1);
  std::optional<int64_t>& raised_ms = row.alarm_raised_ms.at(number - 1) = read_time(reader);
  // Schema version 3 kept the time of raising after an alarm had cleared.
  if (raised_ms && (row.status.condition.alarm_bits & get_alarm_bit(code)) == 0) {
    row.cleared_alarms.push_back({get_alarm_name(code), *raised_ms, row.sampled_ms.value_or(*raised_ms)});
    raised_ms.reset();
  }
}

void read_row_status(WireReader& reader, StatusRow& row) {
  if (const std::optional<StatusEntry> entry = decode_status_entry(read_stored_status(reader));
      entry && std::holds_alternative<Status>(entry->body)) {
    row.sampled_ms = entry->time_ms;
    row.status = std::get<Status>(entry->body);
  }
  while (const auto number = reader.read<uint8_t>()) {
    read_row_alarm(reader, number, row);
  }
  row.backlog_since_ms = read_time(reader);
  row.reachability = reader.read<Reachability>();
  if (row.reachability != Reachability::kReachable) {
    row.unreachable_since_ms = read_time(reader).value_or(0);
    row.reported_ms = read_time(reader).value_or(0);
    row.cause = reader.read<SiteIndex>();
  }
}

void read_version_1_status(WireReader& block, StatusRow& row) {
  WireReader reader(block.read_bytes(block.read<uint8_t>()));
  if (reader.is_at_end()) {
    return;
  }
  reader.read_bytes(1 + sizeof(SiteIndex));
  row.sampled_ms = reader.read_varint() * kSamplePeriod.count();
  Status& status = row.status;
  status.depth_mm = reader.read_varint();
  const uint64_t condition = reader.read_varint();
  status.condition = {static_cast<OperatingMode>(condition & 7), static_cast<uint8_t>(condition >> 3)};
  status.progress.emplace().backlog_count = reader.read_varint();
  read_key(reader);
  while (!reader.is_at_end() && status.actuator_count < kMaxActuators) {
    status.position_percents.at(status.actuator_count++) = reader.read<uint8_t>();
  }
}

bool is_outage_valid(const StatusRow& row, size_t site_count) {
  return row.reachability <= Reachability::kSilent &&
         (row.cause < site_count || (row.cause == kNoSite && row.reachability != Reachability::kCutOff));
}

// Returns false if `block` is malformed. It has no rows of the sites that were added after it was written.
bool read_block(std::span<const uint8_t> block, size_t site_count, std::span<StatusRow> rows) {
  const bool is_version_1 = WireReader(block).read<std::array<uint8_t, 3>>() != kBlockHeader;
  WireReader reader(block.subspan(is_version_1 ? 0 : sizeof kBlockHeader));
  for (size_t index = 0; index < rows.size() && !reader.is_at_end(); ++index) {
    StatusRow& row = rows[index];
    row.last_received_ms = read_time(reader);
    row.final_epoch = reader.read_varint();
    const auto flags = reader.read<uint8_t>();
    row.is_complete = (flags & 1) != 0;
    row.catch_up_stage = CatchUpStage{get_remaining_stage_count(static_cast<CatchUpStage>(flags >> 1))};
    (is_version_1 ? read_version_1_status : read_row_status)(reader, row);
    if (row.catch_up_stage > CatchUpStage::kComplete || !is_outage_valid(row, site_count)) {
      return false;
    }
  }
  return reader.is_valid() && reader.is_at_end();
}

StatusSample make_sample(int64_t time_ms, const Status& status) {
  StatusSample sample{time_ms,
                      status.depth_mm == kUnknownDepthMm ? NAN : static_cast<float>(status.depth_mm) / 1000};
  for (const uint8_t percent : std::span(status.position_percents).first(status.actuator_count)) {
    sample.positions.push_back(percent == kUnknownPositionPercent ? NAN : static_cast<float>(percent) / 100);
  }
  sample.is_fast = status.condition.is_storm;
  sample.has_suspect_depth = has_suspect_depth(status);
  return sample;
}

}  // namespace

void write_status_rows(Database& database, std::span<const StatusRow> rows, size_t first_site) {
  std::array<uint8_t, sizeof kBlockHeader + kBlockSiteCount * kMaxRowSize> block;
  WireWriter writer(block);
  writer.write(kBlockHeader);
  for (const StatusRow& row : rows.subspan(first_site, std::min(kBlockSiteCount, rows.size() - first_site))) {
    write_row(writer, row);
  }
  Statement(database,
            "INSERT INTO statuses VALUES(?1, ?2, ?3) ON CONFLICT(first_site_id) DO UPDATE SET block = ?2, "
            "checksum = ?3")
      .run(first_site, writer.get_written(), compute_crc32c(writer.get_written(), first_site));
}

std::vector<StatusRow> read_status_rows(Database& database) {
  std::vector<StatusRow> rows(count_sites(database));
  for (Statement query(database, "SELECT first_site_id, block, checksum FROM statuses"); query.step();) {
    const auto first_site = std::min(query.get<size_t>(0), rows.size());
    const std::span block_rows =
        std::span(rows).subspan(first_site, std::min(kBlockSiteCount, rows.size() - first_site));
    if (first_site % kBlockSiteCount == 0 &&
        (!matches_checksum(query.get_bytes(1), first_site, query.get_optional(2)) ||
         !read_block(query.get_bytes(1), rows.size(), block_rows))) {
      std::ranges::fill(block_rows, StatusRow{.catch_up_stage = CatchUpStage::kUnknown, .is_damaged = true});
    }
  }
  return rows;
}

SiteStatus describe_status_row(const StatusRow& row) {
  StatusSample sample = make_sample(0, row.status);
  SiteStatus site{.last_received_ms = row.last_received_ms,
                  .time_ms = row.sampled_ms,
                  .epoch = row.status.progress.value_or(UploadProgress{}).last_key.epoch,
                  .depth_m = sample.depth_m,
                  .mode = row.status.condition.mode,
                  .alarm_bits = row.status.condition.alarm_bits,
                  .spill_doubts = row.status.condition.spill_doubts,
                  .backlog_count = row.status.progress.value_or(UploadProgress{}).backlog_count,
                  .positions = std::move(sample.positions),
                  .left_to_model_bits = row.status.left_to_model_bits,
                  .is_complete = row.is_complete,
                  .alarm_raised_ms = row.alarm_raised_ms,
                  .logged_start_ms = row.logged_start_ms,
                  .clock_lead_ms = row.clock_lead_ms,
                  .reachability = row.reachability,
                  .backlog_since_ms = row.backlog_since_ms,
                  .cleared_alarms = row.cleared_alarms,
                  .catch_up_stage = row.catch_up_stage};
  site.returned_ms = row.returned_ms;
  if (row.reachability != Reachability::kReachable) {
    site.unreachable_since_ms = row.unreachable_since_ms;
  }
  if (row.reachability == Reachability::kCutOff) {
    site.blocking_site = row.cause;
  } else if (row.reachability == Reachability::kDown && row.cause != kNoSite) {
    site.witnesses = {row.cause};
  }
  return site;
}

void append_history_sample(std::vector<uint8_t>& history, SiteIndex site, int64_t time_ms,
                           const Status& status, bool is_fast) {
  StatusEntryBuffer buffer;
  const AlarmBits alarm_bits = status.condition.alarm_bits & get_alarm_bit(AlarmCode::kSuspectSensor);
  const Status reading{status.depth_mm,
                       {.alarm_bits = alarm_bits, .is_storm = is_fast},
                       status.actuator_count,
                       status.position_percents};
  const std::span<const uint8_t> bytes = encode_stored_status(site, time_ms, reading, buffer);
  history.insert(history.end(), bytes.begin(), bytes.end());
}

void write_history(Database& database, int64_t now_ms, size_t first_site, std::span<const uint8_t> history) {
  Statement(database, "INSERT INTO status_history VALUES(?, ?, ?, ?)")
      .run(first_site, now_ms, history, compute_crc32c(history, first_site));
}

void delete_history_before(Database& database, int64_t time_ms) {
  Statement(database, "DELETE FROM status_history WHERE end_ms < ?").run(time_ms);
}

std::vector<StatusSample> read_history(Database& database, SiteIndex site, int64_t from_ms) {
  // A status may arrive twice, and after a newer one.
  std::map<int64_t, Status> statuses;
  const size_t first_site = site / kBlockSiteCount * kBlockSiteCount;
  Statement query(database,
                  "SELECT block, checksum FROM status_history WHERE end_ms >= ? AND first_site_id = ?");
  for (query.bind(std::max<int64_t>(from_ms, 0) - kMaxClockLeadMs, first_site); query.step();) {
    if (!matches_checksum(query.get_bytes(0), first_site, query.get_optional(1))) {
      continue;
    }
    for (WireReader reader(query.get_bytes(0)); !reader.is_at_end();) {
      const std::optional<StatusEntry> entry = decode_status_entry(read_stored_status(reader));
      if (entry && entry->origin == site && entry->time_ms >= from_ms &&
          std::holds_alternative<Status>(entry->body)) {
        statuses[entry->time_ms] = std::get<Status>(entry->body);
      }
    }
  }
  std::vector<StatusSample> samples;
  samples.reserve(statuses.size());
  for (const auto& [time_ms, status] : statuses) {
    samples.push_back(make_sample(time_ms, status));
  }
  return samples;
}

}  // namespace stormmesh
