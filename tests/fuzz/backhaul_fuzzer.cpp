// Feeds a historian arbitrary messages and items, between commits and restarts. It must never fail, and
// must show each site's keys in rising order.
#include <cstdlib>
#include <optional>
#include <utility>

#include "common/files.h"
#include "historian/historian_reader.h"
#include "log/test_gateway.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace stormmesh;
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "historian.sqlite";
  const Catalogue catalogue{{"A", {"gate"}, {{"outfall", true}}, true}, {"B"}};
  const HistorianOptions options{.send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}};
  std::optional<Historian> historian(std::in_place, path, catalogue, options);
  test::TestGateway gateway;
  for (WireReader reader({data, size}); !reader.is_at_end();) {
    const auto control = reader.read<uint8_t>();
    const std::span<const uint8_t> bytes = reader.read_bytes(control & 31);
    if (control >> 5 == 7) {
      historian->handle_message(0, 0, bytes);
    } else {
      gateway.send_item(*historian, bytes);
    }
    if (control >> 5 == 6) {
      historian->commit(0);
      historian->handle_tick(0);
    } else if (control == 0xFF) {
      historian.emplace(path, catalogue, options);
    }
  }
  historian->commit(0);
  std::pair<SiteIndex, RecordKey> previous;
  HistorianReader(path).scan_records([&](const StoredRecord& stored) {
    if (std::pair(stored.site, stored.record.key) <= previous) {
      std::abort();
    }
    previous = {stored.site, stored.record.key};
  });
  return 0;
}
