#include "operations/dashboard/store_reader.h"

#include <algorithm>
#include <utility>

#include "model/city/text.h"
#include "operations/deployment/city_catalogue.h"
#include "platform/support/input_error.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

// Only names give an index its meaning, and `apply` may change their letter case or append a totaliser.
bool has_same_indices(const CatalogueSite& stored, const CatalogueSite& known) {
  const size_t count = std::min(stored.totalisers.size(), known.totalisers.size());
  return equals_ignoring_case(stored.name, known.name) &&
         std::ranges::equal(stored.actuators, known.actuators, equals_ignoring_case) &&
         std::ranges::equal(std::span(stored.totalisers).first(count), known.totalisers, equals_ignoring_case,
                            &CatalogueTotaliser::node, &CatalogueTotaliser::node);
}

}  // namespace

StoreReader::StoreReader(const WatchSource& source)
    : source_(source), catalogue_(make_catalogue(source.get_city())) {}

void StoreReader::read_snapshot(const std::function<void(const HistorianReader&)>& read) {
  follow_location();
  const bool was_connected = reader_ != nullptr;
  try {
    read_once(read);
  } catch (const std::runtime_error&) {
    if (!follow_location() && !was_connected) {
      throw;
    }
    read_once(read);
  }
}

bool StoreReader::follow_location() {
  const StoreLocation location = source_.get_store_location();
  const bool has_changed = std::exchange(location_, location) != location;
  if (has_changed) {
    reader_.reset();
  }
  return has_changed;
}

void StoreReader::read_once(const std::function<void(const HistorianReader&)>& read) {
  std::unique_ptr<HistorianReader> reader =
      reader_ ? std::move(reader_) : std::make_unique<HistorianReader>(location_);
  reader->get_database().get_connection().set_cancellation_check(
      [this] { return source_.get_store_location() != location_; });
  reader->begin_snapshot();  // A site's stage must be of the same commit as the data that it qualifies.
  check_store(*reader);
  read(*reader);
  // A historian may come back with another SQLite file, so that is opened for each read. A new connection to
  // PostgreSQL would wait for each silent host of the URI.
  if (std::holds_alternative<PostgresUri>(location_)) {
    reader->get_database().execute("COMMIT");
    reader_ = std::move(reader);
  }
}

void StoreReader::check_store(const HistorianReader& reader) const {
  if (const std::optional<uint64_t> deployment_id = source_.find_deployment_id()) {
    check_deployment_id(reader.get_database(), *deployment_id);
  }
  if (!std::ranges::equal(reader.read_catalogue(), catalogue_, has_same_indices)) {
    throw InputError("the historian now holds another city or other sites; restart `stormmesh watch`");
  }
}

}  // namespace stormmesh
