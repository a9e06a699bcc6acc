// Times the historian from encoded backhaul messages to synced commits, and the audit's scan of the result.
// Usage: historian_benchmark DIRECTORY [RECORD_COUNT [RECORDS_PER_COMMIT]]
#include <fmt/format.h>

#include <array>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <vector>

#include "historian/historian.h"
#include "historian/historian_reader.h"
#include "protocol/link_frame.h"
#include "support/random.h"

namespace stormmesh {
namespace {

constexpr SiteIndex kSiteCount = 2400;
constexpr uint32_t kRecordsPerItem = 6;

using Message = std::vector<uint8_t>;
using Clock = std::chrono::steady_clock;

double measure_seconds(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

// A boot record, then commands and outcomes, with an overflow reading in place of every tenth record.
Record make_record(uint32_t sequence, Random& random) {
  const int64_t time_ms = int64_t{sequence} * 5000;
  const auto value = static_cast<float>(random.draw_unit());
  Record record{.kind = RecordKind::kBoot};
  if (sequence % 10 == 0) {
    record = make_overflow_record(time_ms, 0, SpillPhase::kContinue, time_ms * 100);
  } else if (sequence % 2 == 0) {
    record = make_command_record({.sample_time_ms = time_ms, .value = value});
  } else if (sequence > 1) {
    record = make_outcome_record(time_ms, 0, {1, sequence - 1}, Outcome::kApplied, value);
  }
  record.key = {1, sequence};
  return record;
}

// The sites take turns at random, as they do in a storm.
class Workload {
 public:
  Message make_message() {
    std::array<uint8_t, kMaxBackhaulSize> message{};
    LinkFrameWriter frame({0, kNoSite, 1, item_count_, item_count_}, message);
    while (frame.get_frame().size() + kMaxItemSize + 2 <= message.size()) {
      const auto site = static_cast<SiteIndex>(random_.draw_index(kSiteCount));
      ItemBuffer buffer;
      RecordBatchWriter batch(site, buffer);
      for (uint32_t count = 0;
           count < kRecordsPerItem && batch.add_record(make_record(sequences_[site] + 1, random_)); ++count) {
        ++sequences_[site];
        ++record_count_;
      }
      frame.add_item({item_count_++, batch.finish(false)});
    }
    return {frame.get_frame().begin(), frame.get_frame().end()};
  }

  uint64_t get_record_count() const { return record_count_; }

 private:
  Random random_;
  uint32_t item_count_ = 0;
  uint64_t record_count_ = 0;
  std::vector<uint32_t> sequences_ = std::vector<uint32_t>(kSiteCount);
};

// Returns the number of records sent. Encoding the messages is not timed; closing the database is.
uint64_t time_ingest(const std::filesystem::path& path, uint64_t record_count, uint64_t records_per_commit) {
  Workload workload;
  std::vector<std::vector<Message>> commits;
  while (workload.get_record_count() < record_count) {
    if (workload.get_record_count() >= commits.size() * records_per_commit) {
      commits.emplace_back();
    }
    commits.back().push_back(workload.make_message());
  }
  Catalogue catalogue;
  for (SiteIndex site = 0; site < kSiteCount; ++site) {
    catalogue.push_back({fmt::format("J{}", site),
                         {fmt::format("G{}", site)},
                         {{fmt::format("O{}", site), true}},
                         site == 0});
  }
  const Clock::time_point start = Clock::now();
  {
    Historian historian(path, catalogue, {.send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}});
    for (const std::vector<Message>& messages : commits) {
      for (const Message& message : messages) {
        historian.handle_message(0, 0, message);
      }
      historian.commit(0);
    }
  }
  const double elapsed_s = measure_seconds(start);
  fmt::print("ingest: {} records in {} commits, {:.2f} s, {:.0f} MB, {:.0f} records/s\n",
             workload.get_record_count(), commits.size(), elapsed_s,
             static_cast<double>(file_size(path)) / 1e6,
             static_cast<double>(workload.get_record_count()) / elapsed_s);
  return workload.get_record_count();
}

// Returns the number of records that follow their predecessor or start a site's log.
uint64_t time_scan(const std::filesystem::path& path) {
  const Clock::time_point start = Clock::now();
  uint64_t ordered_count = 0;
  std::vector<uint32_t> sequences(kSiteCount);
  HistorianReader(path).scan_records([&](const StoredRecord& stored) {
    ordered_count += stored.record.key.sequence == ++sequences.at(stored.site) ? 1 : 0;
  });
  fmt::print("scan: {} records in order, {:.2f} s\n", ordered_count, measure_seconds(start));
  return ordered_count;
}

}  // namespace
}  // namespace stormmesh

int main(int argument_count, char** arguments) {
  const uint64_t record_count = argument_count > 2 ? std::strtoull(arguments[2], nullptr, 10) : 10'000'000;
  const uint64_t records_per_commit = argument_count > 3 ? std::strtoull(arguments[3], nullptr, 10) : 100'000;
  if (argument_count < 2 || record_count == 0 || records_per_commit == 0) {
    fmt::print(stderr, "usage: historian_benchmark DIRECTORY [RECORD_COUNT [RECORDS_PER_COMMIT]]\n");
    return 2;
  }
  const std::filesystem::path path = std::filesystem::path(arguments[1]) / "historian_benchmark.sqlite";
  stormmesh::remove_database(path);
  const uint64_t sent_count = stormmesh::time_ingest(path, record_count, records_per_commit);
  const uint64_t ordered_count = stormmesh::time_scan(path);
  stormmesh::remove_database(path);
  return ordered_count == sent_count ? 0 : 1;
}
