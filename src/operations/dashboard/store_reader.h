// The dashboard's connection to the historian's store, which may move or be replaced at any time.
#pragma once

#include <functional>
#include <optional>

#include "operations/dashboard/watch_source.h"

namespace stormmesh {

// Not thread-safe.
class StoreReader {
 public:
  // `source` must outlive this object.
  explicit StoreReader(const WatchSource& source);

  // Calls `read` on one commit of the store, and once more if a connection from an earlier call has failed
  // or the source has selected another store meanwhile.
  // Throws InputError if the store is another deployment's or holds other sites.
  void read_snapshot(const std::function<void(const HistorianReader&)>& read);

 private:
  // Returns whether the source has selected another store.
  bool follow_location();
  void read_once(const std::function<void(const HistorianReader&)>& read);
  void check_store(const HistorianReader& reader) const;

  const WatchSource& source_;
  Catalogue catalogue_;
  StoreLocation location_;
  std::unique_ptr<HistorianReader> reader_;  // Of `location_`, between two reads.
};

}  // namespace stormmesh
