#include "services/historian/orders/order_copy_index.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "services/historian/orders/order_records.h"

namespace stormmesh {

size_t count_required_copies(const Catalogue& catalogue) {
  const auto is_in_service = [](const CatalogueSite& site) { return site.is_gateway && !site.is_retired; };
  return std::ranges::count_if(catalogue, is_in_service) > 2 ? 2 : 1;
}

void OrderCopyIndex::add_copy(SiteIndex gateway, RecordKey key, const StoredOrder& copy) {
  RecordKey& last_key = last_keys_[{get_actuator(copy), copy.id}][gateway];
  last_key = std::max(last_key, key);
}

// A lost disk leaves no hole within an epoch, and a live order gets a new copy daily.
bool OrderCopyIndex::are_copies_outdated(const StoredOrder& order, RecordStore& store) {
  for (size_t site = 0; site < catalogue_.size() && !has_loaded_copies_; ++site) {
    if (catalogue_[site].is_gateway && store.get_keys(site).find_last_hole_end()) {
      load_stored_copies(store);
      has_loaded_copies_ = true;
    }
  }
  const auto keys = last_keys_.find({get_actuator(order), order.id});
  return keys != last_keys_.end() && std::ranges::all_of(keys->second, [&](const auto& copy) {
           return store.get_keys(copy.first).find_last_hole_end() > copy.second;
         });
}

// Adds the copies that earlier boots have stored.
void OrderCopyIndex::load_stored_copies(RecordStore& store) {
  constexpr size_t kMaxRecordCount = 1 << 20;  // Twice a replica's window.
  constexpr uint32_t kKindBits = 1U << static_cast<int>(RecordKind::kOrderCopy);
  store.flush();
  for (size_t site = 0; site < catalogue_.size(); ++site) {
    if (!catalogue_[site].is_gateway) {
      continue;
    }
    const std::vector rows = database_.get_records().read_newest_rows(site, kMaxRecordCount, kKindBits);
    for (const RecordRow& row : std::views::reverse(rows)) {
      const Record& record = row.stored.record;
      if (const std::optional<StoredOrder> copy =
              row.is_damaged()
                  ? std::nullopt
                  : read_order_copy(record, std::bind_front(&RecordStore::find_record, &store, site),
                                    options_.keys.copy_key)) {
        add_copy(site, record.key, *copy);
      }
    }
  }
}

}  // namespace stormmesh
