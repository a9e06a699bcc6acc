#include "services/historian/replication/peer_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "core/protocol/wire.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/store/alarm_actions.h"
#include "services/historian/store/level_horizon.h"

namespace stormmesh {
namespace {

// The levels have three cursors.
enum class LevelPeriod : uint8_t {
  kNone,
  kRecent,  // It follows the present, and misses the rows that reach the peer out of order.
  kFuture,  // Only in the first pass. Such rows stay when a clock is set back.
  kFinal,   // It follows the peer's LevelHorizon, and misses none.
};

struct CopiedTable {
  const StoreTable* layout = nullptr;
  std::vector<std::string> key_columns;  // The integers with which the primary key starts.
  LevelPeriod period = LevelPeriod::kNone;
};

// In the order of a pass.
std::vector<CopiedTable> select_copied_tables() {
  std::vector<CopiedTable> tables;
  for (const StoreTable& table : list_store_tables()) {
    if (table.kind < TableKind::kHistory || table.kind > TableKind::kLevels) {
      continue;
    }
    tables.push_back({&table});
    for (const size_t index : table.key_indices) {
      if (!table.is_integer(index)) {
        break;
      }
      tables.back().key_columns.push_back(table.columns[index]);
    }
  }
  tables.back().period = LevelPeriod::kRecent;
  for (const LevelPeriod period : {LevelPeriod::kFuture, LevelPeriod::kFinal}) {
    tables.push_back(tables.back());
    tables.back().period = period;
  }
  return tables;
}

const std::vector<CopiedTable>& list_copied_tables() {
  static const std::vector<CopiedTable> kTables = select_copied_tables();
  return kTables;
}

// The columns of `alarm_actions` before `action_id`.
constexpr size_t kActionContentCount = 7;

constexpr int kMaxRowCount = 80;
// A range is split while it needs more answers than this, since its last is not full.
constexpr int64_t kMaxRangeAnswerCount = 16;
// The levels of a whole city may share one time, and a shorter range would probably be empty.
constexpr int64_t kMinLevelRangeMs = 4000;
// So that the arithmetic on a peer's key cannot overflow.
constexpr int64_t kMaxSplitValue = INT64_MAX / 64;

enum class ValueType : uint8_t { kNull, kInteger, kNegativeInteger, kText, kReal };

void write_value(WireWriter& writer, const SqlValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    writer.write(*integer < 0 ? ValueType::kNegativeInteger : ValueType::kInteger);
    writer.write_varint(*integer < 0 ? ~*integer : *integer);
  } else if (const auto* text = std::get_if<std::string_view>(&value)) {
    writer.write(ValueType::kText);
    writer.write_varint(text->size());
    writer.write_bytes(view_as_octets(std::as_bytes(std::span(*text))));
  } else if (const auto* real = std::get_if<double>(&value)) {
    writer.write(ValueType::kReal);
    writer.write(std::bit_cast<uint64_t>(*real));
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
    case ValueType::kReal:
      return std::bit_cast<double>(reader.read<uint64_t>());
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

bool is_damaged(const StoreTable& table, std::span<const SqlValue> row) {
  const auto* checksum = std::get_if<int64_t>(&row.back());
  return table.columns.back() == "checksum" &&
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

// For a range that ends at `end_key`: a key after `answer`, in the first of two columns that has space for
// one. The lowest ranges are requested first, so the stored cursor stays near the open requests.
std::optional<std::vector<int64_t>> find_split_key(const RowRequest& request, const RowAnswer& answer,
                                                   const std::vector<int64_t>& end_key) {
  const TableKind kind = list_copied_tables()[request.table_index].layout->kind;
  if (kind < TableKind::kUnverifiedRows || answer.rows.size() < kMaxPeerContentSize / 2) {
    return std::nullopt;
  }
  const std::vector<int64_t>& last_key = answer.last_key;
  for (size_t column = 0; column < 2; ++column) {
    if (request.last_key[column] < -kMaxSplitValue || last_key[column] > kMaxSplitValue) {
      break;
    }
    const int64_t step = last_key[column] - request.last_key[column];
    const int64_t min_size = std::max(kMaxRangeAnswerCount * step,
                                      column == 0 && kind == TableKind::kLevels ? kMinLevelRangeMs : 1);
    const int64_t end_value = column == 0 ? std::min(end_key[0], request.end_value)
                                          : (end_key[0] == last_key[0] ? end_key[1] : INT64_MAX);
    if (end_value == INT64_MAX || end_value - last_key[column] > min_size) {
      std::vector<int64_t> key = last_key;
      key[column] += end_value == INT64_MAX ? min_size : (end_value - last_key[column]) / 2;
      std::ranges::fill(std::span(key).subspan(column + 1), -1);
      return key;
    }
    if (step > 0) {
      break;
    }
  }
  return std::nullopt;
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
  const auto copied = std::ranges::find(list_copied_tables(), request.table_name,
                                        [](const CopiedTable& entry) { return entry.layout->name; });
  const size_t key_column_count = request.last_key.size();
  if (copied == list_copied_tables().end() || copied->key_columns.size() != key_column_count) {
    return std::nullopt;
  }
  const StoreTable& table = *copied->layout;
  const std::unique_ptr<Cursor> query = database.get_connection().prepare(fmt::format(
      "SELECT {1}, {0}.* FROM {0} WHERE ({1}) > ({2}) AND {3} < CAST(? AS BIGINT) ORDER BY {1} LIMIT {4}",
      table.name, fmt::to_string(fmt::join(copied->key_columns, ", ")), format_parameters(key_column_count),
      copied->key_columns.front(), kMaxRowCount));
  std::vector<SqlValue> parameters(request.last_key.begin(), request.last_key.end());
  parameters.emplace_back(request.end_value);
  query->bind(parameters);
  RowAnswer answer{request.id, {}, std::vector<uint8_t>(kMaxPeerContentSize)};
  WireWriter writer(answer.rows);
  size_t size = 0;
  int row_count = 0;
  std::vector<int64_t> previous_key;  // The last that differs from `answer.last_key`.
  for (std::vector<int64_t> key(key_column_count); query->step(); ++row_count) {
    if (const std::vector row = read_values(*query, key_column_count, table.columns.size());
        !is_damaged(table, row)) {
      std::ranges::for_each(row, std::bind_front(write_value, std::ref(writer)));
    }
    for (size_t column = 0; column < key_column_count; ++column) {
      key[column] = query->get_integer(static_cast<int>(column));
    }
    if (!writer.is_valid()) {
      // A row that fits no message is passed over. Rows that share `key` are all sent in the next answer.
      if (answer.last_key.empty() || key == answer.last_key) {
        answer.last_key = previous_key.empty() ? key : previous_key;
      }
      break;
    }
    if (key != answer.last_key) {
      previous_key = std::exchange(answer.last_key, key);
    }
    size = writer.get_size();
  }
  answer.rows.resize(size);
  answer.has_last_row = writer.is_valid() && row_count < kMaxRowCount;
  return answer;
}

int64_t PeerRowCopier::read_restore_id(size_t peer_index, Database& database) {
  if (!restore_ids_.contains(peer_index)) {
    restore_ids_[peer_index] = query_integer(
        database, fmt::format("SELECT restore_id FROM peer_restores WHERE historian_index = {}", peer_index));
  }
  return restore_ids_[peer_index];
}

void PeerRowCopier::restart_peer(size_t peer_index, const LevelSummary& levels, Database& database) {
  cursors_.erase(peer_index);
  Transaction transaction(database);
  Statement(
      database,
      "INSERT INTO peer_restores VALUES(?1, ?2) ON CONFLICT(historian_index) DO UPDATE SET restore_id = ?2")
      .run(peer_index, levels.restore_id);
  Statement(database, "UPDATE heartbeat SET peer_levels_ms = ?1 WHERE peer_levels_ms > ?1")
      .run(levels.earliest_horizon_ms);
  transaction.commit();
  restore_ids_[peer_index] = levels.restore_id;
}

void PeerRowCopier::set_level_summary(int64_t now_ms, size_t peer_index, const LevelSummary& levels) {
  cursors_[peer_index].horizon_ms = levels.horizon_ms;
  cursors_[peer_index].clock_lead_ms = levels.now_ms - now_ms;
}

std::vector<int64_t> PeerRowCopier::list_clock_leads_ms() const {
  std::vector<int64_t> leads_ms;
  leads_ms.reserve(cursors_.size());
  for (const auto& [peer_index, position] : cursors_) {
    leads_ms.push_back(position.clock_lead_ms);
  }
  return leads_ms;
}

void PeerRowCopier::restart_pass(int64_t now_ms, size_t peer_index, Database& database) {
  const std::vector<CopiedTable>& tables = list_copied_tables();
  Position& position = cursors_[peer_index];
  // The peer dates levels by the sites' clocks if its own is wrong, so the later of the two clocks counts.
  position.recent_end_ms = now_ms + std::max<int64_t>(position.clock_lead_ms, 0);
  position.final_end_ms = position.horizon_ms;
  if (position.tables.empty()) {
    for (const CopiedTable& table : tables) {
      std::vector<int64_t>& last_key = position.tables.emplace_back()[{INT64_MAX}].last_key;
      last_key.assign(table.key_columns.size(), -1);
      if (table.layout->kind == TableKind::kLevels) {
        last_key[0] = table.period == LevelPeriod::kRecent ? position.horizon_ms
                      : table.period == LevelPeriod::kFuture
                          ? position.recent_end_ms
                          : query_integer(database, "SELECT peer_levels_ms FROM heartbeat");
      }
    }
  }
  position.table_index = 0;
  const bool is_rescan_due = now_ms >= position.next_rescan_ms;
  position.next_rescan_ms = is_rescan_due ? now_ms + kLevelDelayMs : position.next_rescan_ms;
  for (size_t index = 0; index < tables.size(); ++index) {
    KeyCursor& cursor = position.tables[index].rbegin()->second;
    cursor.is_at_end &= tables[index].period == LevelPeriod::kFuture;
    // New rows of these tables may have any key.
    if (is_rescan_due && tables[index].layout->kind == TableKind::kHistory) {
      std::ranges::fill(cursor.last_key, -1);
    }
  }
}

bool PeerRowCopier::has_open_pass(size_t peer_index) const {
  const auto entry = cursors_.find(peer_index);
  return entry != cursors_.end() && entry->second.table_index < entry->second.tables.size();
}

std::optional<RowRequest> PeerRowCopier::take_due_request(size_t peer_index) {
  if (!has_open_pass(peer_index)) {
    return std::nullopt;
  }
  Position& position = cursors_.at(peer_index);
  const CopiedTable& table = list_copied_tables()[position.table_index];
  const int64_t table_end_value = table.period == LevelPeriod::kRecent  ? position.recent_end_ms
                                  : table.period == LevelPeriod::kFinal ? position.final_end_ms
                                                                        : INT64_MAX;
  for (auto& [end_key, cursor] : position.tables[position.table_index]) {
    if (!cursor.is_at_end && !std::exchange(cursor.is_requested, true)) {
      // A request can bound only the first column, so its answer may run into the next range.
      const int64_t end_value =
          end_key[0] != INT64_MAX ? end_key[0] + (end_key[1] < 0 ? 0 : 1) : table_end_value;
      return RowRequest{.table_index = static_cast<uint8_t>(position.table_index),
                        .last_key = cursor.last_key,
                        .end_value = end_value,
                        .table_name = table.layout->name};
    }
  }
  return std::nullopt;
}

bool PeerRowCopier::handle_answer(size_t peer_index, const RowRequest& request, const RowAnswer& answer) {
  Position& position = cursors_.at(peer_index);
  TableCursors& cursors = position.tables[request.table_index];
  const auto entry = cursors.upper_bound(request.last_key);
  auto& [end_key, cursor] = *entry;
  cursor.is_requested = false;
  // A rescan has moved the cursor.
  if (cursor.last_key != request.last_key) {
    return false;
  }
  const bool has_rows = answer.last_key.size() == request.last_key.size();
  // A damaged key proves no end. The range waits for the peer's next boot, which follows its repair.
  if (has_rows && (answer.last_key <= request.last_key || answer.last_key[0] >= request.end_value)) {
    cursor.is_requested = true;
    return false;
  }
  if (has_rows) {
    cursor.last_key = answer.last_key;
    batches_.push_back({request.table_index, answer.rows});
  }
  if (has_rows && !answer.has_last_row && cursor.last_key < end_key) {
    if (const std::optional<std::vector<int64_t>> split_key = find_split_key(request, answer, end_key)) {
      cursors.emplace(*split_key, cursor);
      cursor.last_key = *split_key;
    }
  } else if (end_key[0] == INT64_MAX) {
    cursor.is_at_end = true;
  } else {
    cursors.erase(entry);
  }
  const size_t table_index = position.table_index;
  while (has_open_pass(peer_index) && position.tables[position.table_index].begin()->second.is_at_end) {
    ++position.table_index;
  }
  return position.table_index != table_index;
}

void PeerRowCopier::store_rows(Database& database, size_t peer_count) {
  Transaction transaction(database);
  for (const Batch& batch : std::exchange(batches_, {})) {
    const StoreTable& table = *list_copied_tables()[batch.table_index].layout;
    const auto insert =
        database.get_connection().prepare(fmt::format("INSERT INTO {} VALUES({}) ON CONFLICT DO NOTHING",
                                                      table.name, format_parameters(table.columns.size())));
    std::vector<SqlValue> row(table.columns.size());
    for (WireReader reader(batch.rows); !reader.is_at_end();) {
      std::ranges::generate(row, std::bind_front(read_value, std::ref(reader)));
      for (size_t column = 0; column < row.size(); ++column) {
        if (const auto* text = std::get_if<std::string_view>(&row[column]);
            text != nullptr && table.types[column] == "BLOB") {
          row[column] = view_as_octets(std::as_bytes(std::span(*text)));
        }
      }
      if (reader.is_valid()) {
        table.kind == TableKind::kAlarmActions ? store_alarm_action(database, table, row)
                                               : run_statement(*insert, row);
      }
    }
  }
  // An old disk has an old cursor too.
  if (cursors_.size() == peer_count) {
    int64_t copied_ms = INT64_MAX;
    for (const auto& [peer_index, position] : cursors_) {
      copied_ms = std::min(copied_ms, position.tables.back().begin()->second.last_key[0]);
    }
    Statement(database, "UPDATE heartbeat SET peer_levels_ms = ?").run(copied_ms);
  }
  transaction.commit();
}

// The action with the highest id counts, so those that are later than the copied one are appended again.
void PeerRowCopier::store_alarm_action(Database& database, const StoreTable& table,
                                       std::span<const SqlValue> row) {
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
  if (later_actions->step() && !is_damaged(table, read_values(*later_actions, 0, table.columns.size()))) {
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
