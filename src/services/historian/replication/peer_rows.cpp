#include "services/historian/replication/peer_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "core/protocol/wire.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {
namespace {

struct CopiedTable {
  std::string_view name;
  std::string_view key_columns;
  size_t key_column_count = 0;
  size_t column_count = 0;
  bool has_checksum = true;  // In its last column.
};

// In the order of a pass, so that five years of levels hold up nothing else. The cursor of kRecentLevels
// follows the present, and that of kLevels finds the rows that reached the peer behind it.
enum TableIndex : uint8_t { kAlarmActions, kClockSteps, kUnverifiedRows, kRecentLevels, kLevels };
constexpr CopiedTable kLevelTable{"level_rows", "time_ms, site_id, asset_id", 3, 6};
constexpr auto kTables = std::to_array<CopiedTable>({
    {"alarm_actions", "action_id", 1, 9},
    {"clock_steps", "site_id, epoch", 2, 5},
    {"unverified_rows", "site_id, major_key, minor_key", 3, 4, false},
    kLevelTable,
    kLevelTable,
});
// The columns of `alarm_actions` before `action_id`.
constexpr size_t kActionContentCount = 7;

// A status has reached every historian that it will reach by then, in the slow mode too.
constexpr int64_t kLevelDelayMs = 1'800'000;
constexpr int kMaxRowCount = 80;

enum class ValueType : uint8_t { kNull, kInteger, kNegativeInteger, kText };

void write_value(WireWriter& writer, const SqlValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    writer.write(*integer < 0 ? ValueType::kNegativeInteger : ValueType::kInteger);
    writer.write_varint(*integer < 0 ? ~*integer : *integer);
  } else if (const auto* text = std::get_if<std::string_view>(&value)) {
    writer.write(ValueType::kText);
    writer.write_varint(text->size());
    writer.write_bytes(view_as_octets(std::as_bytes(std::span(*text))));
  } else {
    writer.write(ValueType::kNull);
  }
}

SqlValue read_value(WireReader& reader) {
  switch (reader.read<ValueType>()) {
    case ValueType::kInteger:
      return static_cast<int64_t>(reader.read_varint(INT64_MAX));
    case ValueType::kNegativeInteger:
      return ~static_cast<int64_t>(reader.read_varint(INT64_MAX));
    case ValueType::kText:
      return view_as_text(reader.read_bytes(reader.read_varint()));
    default:
      return {};
  }
}

std::vector<SqlValue> read_values(const Row& row, size_t first_column, size_t count) {
  std::vector<SqlValue> values;
  values.reserve(count);
  for (size_t column = first_column; column < first_column + count; ++column) {
    values.push_back(row.get_value(static_cast<int>(column)));
  }
  return values;
}

bool is_damaged(const CopiedTable& table, std::span<const SqlValue> row) {
  const auto* checksum = std::get_if<int64_t>(&row.back());
  return table.has_checksum &&
         (checksum == nullptr ||
          (*checksum != kNoChecksum && *checksum != compute_values_checksum(row.first(row.size() - 1))));
}

std::vector<uint8_t> encode_action(std::span<const SqlValue> row) {
  std::vector<uint8_t> bytes(kMaxPeerContentSize);
  WireWriter writer(bytes);
  std::ranges::for_each(row.first(kActionContentCount), std::bind_front(write_value, std::ref(writer)));
  return {writer.get_written().begin(), writer.get_written().end()};
}

void run_statement(Cursor& statement, std::span<const SqlValue> values) {
  statement.bind(values);
  statement.run();
}

std::string format_parameters(size_t count) {
  return fmt::to_string(fmt::join(std::vector<std::string_view>(count, "?"), ", "));
}

// Gives the action the next id.
void append_action(Database& database, std::span<const SqlValue> content) {
  std::vector<SqlValue> row(content.begin(), content.end());
  row.emplace_back(query_integer(database, "SELECT max(action_id) FROM alarm_actions") + 1);
  row.emplace_back(int64_t{compute_values_checksum(row)});
  run_statement(*database.get_connection().prepare(kInsertAlarmAction), row);
}

}  // namespace

std::optional<RowAnswer> answer_row_request(Database& database, const RowRequest& request) {
  if (request.table_index >= kTables.size() ||
      request.last_key.size() != kTables[request.table_index].key_column_count) {
    return std::nullopt;
  }
  const CopiedTable& table = kTables[request.table_index];
  const std::unique_ptr<Cursor> query = database.get_connection().prepare(
      fmt::format("SELECT {1}, {0}.* FROM {0} WHERE ({1}) > ({2}) AND {3} < ? ORDER BY {1} LIMIT {4}",
                  table.name, table.key_columns, format_parameters(table.key_column_count),
                  table.key_columns.substr(0, table.key_columns.find(',')), kMaxRowCount));
  std::vector<SqlValue> parameters(request.last_key.begin(), request.last_key.end());
  parameters.emplace_back(request.end_value);
  query->bind(parameters);
  RowAnswer answer{request.id, {}, std::vector<uint8_t>(kMaxPeerContentSize)};
  WireWriter writer(answer.rows);
  size_t size = 0;
  while (query->step()) {
    if (const std::vector row = read_values(*query, table.key_column_count, table.column_count);
        !is_damaged(table, row)) {
      std::ranges::for_each(row, std::bind_front(write_value, std::ref(writer)));
    }
    // A row that fits no message is passed over.
    if (writer.is_valid() || answer.last_key.empty()) {
      answer.last_key.resize(table.key_column_count);
      for (size_t column = 0; column < table.key_column_count; ++column) {
        answer.last_key[column] = query->get_integer(static_cast<int>(column));
      }
    }
    if (!writer.is_valid()) {
      break;
    }
    size = writer.get_size();
  }
  answer.rows.resize(size);
  return answer;
}

RowRequest PeerRowCopier::make_request(int64_t now_ms, size_t peer_index, Database& database) {
  Position& cursor = cursors_[peer_index];
  if (cursor.last_keys.empty()) {
    for (const CopiedTable& table : kTables) {
      cursor.last_keys.emplace_back(table.key_column_count, -1);
    }
    cursor.last_keys[kLevels][0] = query_integer(database, "SELECT peer_levels_ms FROM heartbeat");
    cursor.last_keys[kRecentLevels][0] = now_ms - kLevelDelayMs;
  }
  const int64_t level_end_ms = cursor.table_index == kLevels ? now_ms - kLevelDelayMs : now_ms;
  return {.table_index = cursor.table_index,
          .last_key = cursor.last_keys[cursor.table_index],
          .end_value = cursor.table_index >= kRecentLevels ? level_end_ms : INT64_MAX};
}

void PeerRowCopier::restart_pass(size_t peer_index) {
  if (const auto entry = cursors_.find(peer_index); entry != cursors_.end()) {
    entry->second.table_index = 0;
  }
}

bool PeerRowCopier::handle_answer(size_t peer_index, const RowRequest& request, const RowAnswer& answer) {
  const auto entry = cursors_.find(peer_index);
  if (entry == cursors_.end()) {
    return true;
  }
  Position& cursor = entry->second;
  const bool has_rows = answer.last_key.size() == request.last_key.size();
  if (has_rows) {
    cursor.last_keys[request.table_index] = answer.last_key;
    batches_.push_back({request.table_index, answer.rows});
  } else {
    cursor.table_index = (request.table_index + 1) % kTables.size();
  }
  return has_rows || request.table_index != kLevels;
}

void PeerRowCopier::store_rows(Database& database, size_t peer_count) {
  Transaction transaction(database);
  for (const Batch& batch : std::exchange(batches_, {})) {
    const CopiedTable& table = kTables[batch.table_index];
    const auto insert =
        database.get_connection().prepare(fmt::format("INSERT INTO {} VALUES({}) ON CONFLICT DO NOTHING",
                                                      table.name, format_parameters(table.column_count)));
    std::vector<SqlValue> row(table.column_count);
    for (WireReader reader(batch.rows); !reader.is_at_end();) {
      std::ranges::generate(row, std::bind_front(read_value, std::ref(reader)));
      if (reader.is_valid()) {
        batch.table_index == kAlarmActions ? store_alarm_action(database, row) : run_statement(*insert, row);
      }
    }
  }
  // An old disk has an old cursor too.
  if (cursors_.size() == peer_count) {
    int64_t copied_ms = INT64_MAX;
    for (const auto& [peer_index, cursor] : cursors_) {
      copied_ms = std::min(copied_ms, cursor.last_keys[kLevels][0]);
    }
    Statement(database, "UPDATE heartbeat SET peer_levels_ms = ?").run(copied_ms);
  }
  transaction.commit();
}

// The action with the highest id counts, so those that are later than the copied one are appended again.
void PeerRowCopier::store_alarm_action(Database& database, std::span<const SqlValue> row) {
  const CopiedTable& table = kTables[kAlarmActions];
  Connection& connection = database.get_connection();
  const auto new_actions =
      connection.prepare("SELECT * FROM alarm_actions WHERE action_id > ? ORDER BY action_id");
  for (new_actions->bind(std::array{SqlValue(last_action_id_)}); new_actions->step();) {
    known_actions_.insert(encode_action(read_values(*new_actions, 0, kActionContentCount)));
    last_action_id_ = new_actions->get_integer(kActionContentCount);
  }
  if (known_actions_.contains(encode_action(row))) {
    return;
  }
  append_action(database, row.first(kActionContentCount));
  if (const auto* action = std::get_if<std::string_view>(&row[3]);
      action == nullptr || *action == "acknowledge") {
    return;
  }
  const auto later_actions = connection.prepare(
      "SELECT * FROM alarm_actions WHERE time_ms > ? AND site_id = ? AND alarm = ? AND action != "
      "'acknowledge' ORDER BY action_id DESC LIMIT 1");
  later_actions->bind(row.first(3));
  if (later_actions->step() && !is_damaged(table, read_values(*later_actions, 0, table.column_count))) {
    const std::vector<uint8_t> bytes = encode_action(read_values(*later_actions, 0, kActionContentCount));
    Statement(database, "DELETE FROM alarm_actions WHERE action_id = ?")
        .run(later_actions->get_integer(kActionContentCount));
    WireReader reader(bytes);
    std::vector<SqlValue> content(kActionContentCount);
    std::ranges::generate(content, std::bind_front(read_value, std::ref(reader)));
    append_action(database, content);
  }
}

}  // namespace stormmesh
