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

class PeerRowCopier {
 public:
  // The last that restart_peer has stored, or 0.
  int64_t read_restore_id(size_t peer_index, Database& database);
  // Starts again at the first table of a peer whose rows may have other keys now, as after its boot. The next
  // pass reads every level that the store may lack. The open requests must get no answer.
  void restart_peer(size_t peer_index, const LevelSummary& levels, Database& database);
  // For each summary, after restart_peer and before restart_pass.
  void set_level_summary(int64_t now_ms, size_t peer_index, const LevelSummary& levels);
  // Over this historian's clock, of each peer that has answered in this boot.
  std::vector<int64_t> list_clock_leads_ms() const;
  // Starts a pass over the tables, or returns to the first, so that a new alarm action does not wait for
  // years of levels. `now_ms` is on the deployment's clock.
  void restart_pass(int64_t now_ms, size_t peer_index, Database& database);
  bool has_open_pass(size_t peer_index) const;
  // The next request of the pass, without its id. Empty if it has ended or waits for answers.
  std::optional<RowRequest> take_due_request(size_t peer_index);
  // Call it once for each request. Returns whether a table has ended.
  bool handle_answer(size_t peer_index, const RowRequest& request, const RowAnswer& answer);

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
    int64_t horizon_ms = 0;     // The peer's.
    int64_t clock_lead_ms = 0;  // Of the peer's clock.
    // The ends of the levels of this pass. If they moved, a slow link would never give an empty answer.
    int64_t recent_end_ms = 0;
    int64_t final_end_ms = 0;
  };

  struct Batch {
    uint8_t table_index = 0;
    std::vector<uint8_t> rows;
  };

  void store_alarm_action(Database& database, const StoreTable& table, std::span<const SqlValue> row);

  std::map<size_t, Position> cursors_;     // By peer.
  std::map<size_t, int64_t> restore_ids_;  // Likewise.
  std::vector<Batch> batches_;
  std::set<std::vector<uint8_t>> known_actions_;  // The stored ones up to `last_action_id_`, without ids.
  int64_t last_action_id_ = 0;
};

}  // namespace stormmesh
