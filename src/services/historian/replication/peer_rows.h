// Copies between historians the rows that no log holds; see TableKind. Each table is read in the order of its
// key, behind a cursor. The large tables are split into ranges, each with a cursor and one open request.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "services/historian/replication/peer_messages.h"
#include "services/historian/store/store_tables.h"

namespace stormmesh {

// Leaves out damaged rows. Empty for a malformed request.
std::optional<RowAnswer> answer_row_request(Database& database, const RowRequest& request);

// For a store that has gained levels behind its peers' cursors. It belongs in the same transaction.
void mark_store_restored(Database& database);
// It changes with each mark_store_restored, and is 0 before the first.
int64_t read_restore_id(Database& database);

class PeerRowCopier {
 public:
  // Starts again at the first table of a peer that has booted, whose rows may have other keys now.
  // After a new `restore_id` it also starts at the first level. The open requests must get no answer.
  void restart_peer(size_t peer_index, int64_t restore_id, Database& database);
  // Starts a pass over the tables, or returns to the first, so that a new alarm action does not wait for
  // years of levels. `now_ms` is on the deployment's clock.
  void restart_pass(int64_t now_ms, size_t peer_index, Database& database);
  bool has_open_pass(size_t peer_index) const;
  // The next request of the pass, without its id. Empty if it has ended or waits for answers.
  std::optional<RowRequest> take_due_request(int64_t now_ms, size_t peer_index);
  // Call it once for each request.
  void handle_answer(size_t peer_index, const RowRequest& request, const RowAnswer& answer);

  bool has_rows() const { return !batches_.empty(); }
  // Stores the rows that have arrived and that `database` lacks, in a transaction of its own.
  void store_rows(Database& database, size_t peer_count);

 private:
  struct KeyCursor {
    std::vector<int64_t> last_key;
    bool is_requested = false;
    bool is_at_end = false;  // In this pass.
  };

  // By the last keys of their ranges. The last range has no end, and outlasts the pass.
  using TableCursors = std::map<std::vector<int64_t>, KeyCursor>;

  struct Position {
    size_t table_index = 0;  // Past the last between passes.
    std::vector<TableCursors> tables;
    int64_t next_rescan_ms = 0;
  };

  struct Batch {
    uint8_t table_index = 0;
    std::vector<uint8_t> rows;
  };

  void store_alarm_action(Database& database, const StoreTable& table, std::span<const SqlValue> row);

  std::map<size_t, Position> cursors_;  // By peer.
  std::vector<Batch> batches_;
  std::set<std::vector<uint8_t>> known_actions_;  // The stored ones up to `last_action_id_`, without ids.
  int64_t last_action_id_ = 0;
};

}  // namespace stormmesh
