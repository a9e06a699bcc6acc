#include "core/protocol/upload_item.h"

#include <algorithm>
#include <bit>

namespace stormmesh {
namespace {

constexpr uint8_t kUrgentBit = 0x80;

// A record's first byte holds its kind and says which fields follow. A kind from kKindEscape on is in
// the second byte.
constexpr uint8_t kKindMask = 0x0F;
constexpr uint8_t kKindEscape = kKindMask;
constexpr uint8_t kHasTime = 0x10;
constexpr uint8_t kHasAssetOrDetail = 0x20;
constexpr uint8_t kHasValue = 0x40;
constexpr uint8_t kHasAmount = 0x80;

constexpr int64_t kPeriodMs = kSamplePeriod.count();

void write_item_header(WireWriter& writer, const ItemHeader& header) {
  writer.write<uint8_t>(static_cast<uint8_t>(header.type) | (header.is_urgent ? kUrgentBit : 0));
  writer.write(header.origin);
}

// Whole sample periods forward take an even code, and any other time an odd one.
uint64_t encode_time(int64_t time_ms, int64_t previous_ms) {
  const int64_t delta_ms = time_ms - previous_ms;
  return delta_ms >= 0 && delta_ms % kPeriodMs == 0 ? delta_ms / kPeriodMs * 2 : time_ms * 2 + 1;
}

int64_t decode_time(uint64_t code, int64_t previous_ms) {
  const auto half = static_cast<int64_t>(code / 2);
  return code % 2 == 0 ? previous_ms + half * kPeriodMs : half;
}

}  // namespace

void write_key(WireWriter& writer, RecordKey key) {
  writer.write_varint(key.epoch);
  writer.write_varint(key.sequence);
}

RecordKey read_key(WireReader& reader) {
  return {static_cast<uint32_t>(reader.read_varint()), static_cast<uint32_t>(reader.read_varint())};
}

bool RecordBatchWriter::add_record(const Record& record) {
  const size_t previous_size = writer_.get_size();
  if (previous_size == 0) {
    write_item_header(writer_, {ItemType::kRecords, false, origin_});
    write_key(writer_, record.key);
  } else if (record.key != next_key_) {
    return false;
  }
  const bool has_time = record.time_ms != time_ms_;
  const bool has_asset_or_detail = record.asset != 0 || record.detail != 0;
  const bool has_value = std::bit_cast<uint32_t>(record.value) != 0;
  const auto kind = static_cast<uint8_t>(record.kind);
  writer_.write<uint8_t>(std::min(kind, kKindEscape) | (has_time ? kHasTime : 0) |
                         (has_asset_or_detail ? kHasAssetOrDetail : 0) | (has_value ? kHasValue : 0) |
                         (record.amount != 0 ? kHasAmount : 0));
  if (kind >= kKindEscape) {
    writer_.write(kind);
  }
  if (has_time) {
    writer_.write_varint(encode_time(record.time_ms, time_ms_));
  }
  if (has_asset_or_detail) {
    writer_.write_varint(uint32_t{record.asset} << 8 | record.detail);
  }
  if (has_value) {
    writer_.write(record.value);
  }
  if (record.amount != 0) {
    writer_.write_varint(record.amount);
  }
  if (!writer_.is_valid()) {
    writer_.truncate(previous_size);
    return false;
  }
  next_key_ = get_next_key(record.key);
  time_ms_ = record.time_ms;
  return true;
}

std::span<const uint8_t> RecordBatchWriter::finish(bool is_urgent) {
  const std::span<uint8_t> item = writer_.get_written();
  if (is_urgent && !item.empty()) {
    item[0] |= kUrgentBit;
  }
  return item;
}

RecordBatchReader::RecordBatchReader(WireReader& reader) : reader_(reader), next_key_(read_key(reader)) {}

std::optional<Record> RecordBatchReader::read_record() {
  if (reader_.is_at_end()) {
    return std::nullopt;
  }
  const auto flags = reader_.read<uint8_t>();
  const uint8_t short_kind = flags & kKindMask;
  const RecordKind kind{short_kind == kKindEscape ? reader_.read<uint8_t>() : short_kind};
  if ((flags & kHasTime) != 0) {
    time_ms_ = decode_time(reader_.read_varint(2 * kMaxRecordTimeMs + 1), time_ms_);
  }
  Record record{next_key_, time_ms_, kind};
  if ((flags & kHasAssetOrDetail) != 0) {
    const uint64_t fields = reader_.read_varint(uint32_t{kMaxRecordAsset} << 8 | 0xFF);
    record.asset = fields >> 8;
    record.detail = static_cast<uint8_t>(fields);
  }
  if ((flags & kHasValue) != 0) {
    record.value = reader_.read<float>();
  }
  if ((flags & kHasAmount) != 0) {
    record.amount = static_cast<int64_t>(reader_.read_varint(UINT64_MAX));
  }
  if (record.kind == RecordKind::kGap || record.kind > kLastRecordKind || time_ms_ > kMaxRecordTimeMs ||
      record.key.epoch == 0 || record.key.sequence == 0 || record.key.sequence > kMaxRecordSequence) {
    reader_.invalidate();
  }
  next_key_ = get_next_key(next_key_);
  return reader_.is_valid() ? std::optional(record) : std::nullopt;
}

std::span<const uint8_t> encode_absence(SiteIndex origin, const Absence& absence, ItemBuffer& buffer) {
  WireWriter writer(buffer);
  write_item_header(writer, {ItemType::kAbsence, false, origin});
  write_key(writer, absence.after);
  write_key(writer, absence.before);
  return writer.get_written();
}

ItemHeader read_item_header(WireReader& reader) {
  const auto flags = reader.read<uint8_t>();
  const ItemHeader header{static_cast<ItemType>(flags & ~kUrgentBit), (flags & kUrgentBit) != 0,
                          reader.read<SiteIndex>()};
  if (header.type > ItemType::kAbsence) {
    reader.invalidate();
  }
  return header;
}

Absence read_absence(WireReader& reader) { return {read_key(reader), read_key(reader)}; }

}  // namespace stormmesh
