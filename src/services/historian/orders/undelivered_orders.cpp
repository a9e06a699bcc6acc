#include "services/historian/orders/undelivered_orders.h"

#include <algorithm>
#include <utility>

#include "core/protocol/order_log.h"
#include "services/historian/store/record_table.h"

namespace stormmesh {

std::set<uint32_t> find_doubtful_orders(Database& database, SiteIndex site,
                                        std::span<const UndeliveredOrder> orders) {
  RecordKey key = orders.front().end_key;
  RecordKey end_key;
  for (const UndeliveredOrder& undelivered : orders) {
    key = std::min(key, undelivered.order->start_key);
    end_key = std::max(end_key, undelivered.end_key);
  }
  std::set<uint32_t> received_ids;
  std::set<uint32_t> doubtful_ids;
  while (key < end_key) {
    const RecordKey first_key = std::exchange(key, end_key);
    for (const RecordRow& row : database.get_records().read_rows_after(site, first_key, kReadAheadCount)) {
      const Record& record = row.stored.record;
      key = std::max(record.key, get_next_key(first_key));
      const bool is_loss = row.is_damaged() || record.kind == RecordKind::kGap ||
                           (record.kind == RecordKind::kBoot && record.detail != 0);
      const bool is_setting =
          record.kind == RecordKind::kCommand && Reason{record.detail} == Reason::kOverride;
      const bool is_order_command = record.kind == RecordKind::kLatch;
      if (record.kind == RecordKind::kOrder && OrderAction{record.detail} == OrderAction::kOverride) {
        received_ids.insert(get_low_half(record.amount));
      }
      if (!is_loss && !is_setting && !is_order_command) {
        continue;
      }
      for (const auto& [order, order_end_key] : orders) {
        const bool is_its_command = is_order_command ? record.amount == order->id
                                                     : received_ids.contains(order->id) &&
                                                           record.asset == order->actuator_index &&
                                                           record.value == order->setting;
        if (record.key > order->start_key && record.key < order_end_key && (is_loss || is_its_command)) {
          doubtful_ids.insert(order->id);
        }
      }
    }
  }
  return doubtful_ids;
}

}  // namespace stormmesh
