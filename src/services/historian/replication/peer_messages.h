// What the historians of one deployment ask of each other, on Channel::kPeers. An answer depends only on its
// request and the store, so the one that answers keeps no state, and any message may be lost or repeated.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "core/protocol/record.h"
#include "platform/support/serialiser.h"

namespace stormmesh {

// The bytes of sites, ranges, items or rows in one message, which then fits a datagram.
inline constexpr size_t kMaxPeerContentSize = 1120;

// An answer repeats that of its request.
struct PeerRequestId {
  uint32_t boot_id = 0;
  uint32_t serial = 0;

  bool operator==(const PeerRequestId&) const = default;
};

struct [[gnu::packed]] SiteSummary {
  int64_t last_key = 0;     // See pack_key.
  uint32_t key_digest = 0;  // See compute_key_digest.
  uint32_t last_epoch = 0;  // Stored or announced.
  uint8_t has_copies = 0;   // Of a gateway: the historian has every copy of an order that its log confirmed.
};

struct SummaryRequest {
  PeerRequestId id;
  uint32_t first_site = 0;
  int64_t restore_id = 0;  // The last that the historian that asks has stored for the other.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.id, self.first_site, self.restore_id);
  }
};

// Of the historian that answers; see LevelHorizon.
struct LevelSummary {
  int64_t restore_id = 0;
  int64_t earliest_horizon_ms = 0;  // Since the `restore_id` of the request.
  int64_t horizon_ms = 0;
  int64_t now_ms = 0;
};

struct SummaryAnswer {
  PeerRequestId id;
  uint32_t boot_id = 0;     // Of the historian that answers.
  uint16_t round_hash = 0;  // See StatusCollector::get_round.
  int64_t round_age_ms = 0;
  std::vector<SiteSummary> sites;  // From `first_site` on. Empty past the last site.
  LevelSummary levels;
  bool is_catching_up = false;
  bool may_lack_levels = false;  // See CatchUp.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.id, self.boot_id, self.round_hash, self.round_age_ms, self.sites,
                    self.levels, self.is_catching_up, self.may_lack_levels);
  }
};

struct RecordRequest {
  PeerRequestId id;
  SiteIndex site = 0;
  std::vector<KeyRange> missing_ranges;  // Ascending. A range may span epochs.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.id, self.site, self.missing_ranges);
  }
};

struct RecordAnswer {
  PeerRequestId id;
  uint32_t boot_id = 0;
  SiteIndex site = 0;
  RecordKey last_key;          // The request has been served up to this key.
  std::vector<uint8_t> items;  // See item_block.h.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.id, self.boot_id, self.site, self.last_key, self.items);
  }
};

struct RowRequest {
  PeerRequestId id;
  uint8_t table_index = 0;        // Of the cursor at the historian that asks.
  std::vector<int64_t> last_key;  // The rows follow this key.
  int64_t end_value = INT64_MAX;  // The first column of their keys is below it.
  std::string table_name;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.id, self.table_index, self.last_key, self.end_value, self.table_name);
  }
};

struct RowAnswer {
  PeerRequestId id;
  std::vector<int64_t> last_key;  // Of the last row that was read. Empty if there was none.
  std::vector<uint8_t> rows;
  bool has_last_row = false;  // Of the request's range.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.id, self.last_key, self.rows, self.has_last_row);
  }
};

using PeerMessage =
    std::variant<SummaryRequest, SummaryAnswer, RecordRequest, RecordAnswer, RowRequest, RowAnswer>;

}  // namespace stormmesh
