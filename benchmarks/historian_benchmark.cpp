// Times the historian from encoded backhaul messages to synced commits, and the audit's P2 check of the
// result. Usage: historian_benchmark DIRECTORY [RECORD_COUNT [RECORDS_PER_COMMIT]]
#include <fmt/format.h>

#include <array>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <vector>

#include "audit/checkers.h"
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

struct Workload {
  std::vector<std::vector<Message>> commits;
  std::vector<ActuationRow> actuations;
  uint64_t record_count = 0;
};

class WorkloadBuilder {
 public:
  // The sites take turns at random, as they do in a storm.
  Workload build(uint64_t record_count, uint64_t records_per_commit) && {
    while (workload_.record_count < record_count) {
      if (workload_.record_count >= workload_.commits.size() * records_per_commit) {
        workload_.commits.emplace_back();
      }
      add_message();
    }
    for (SiteIndex site = 0; site < kSiteCount; ++site) {
      add_final_message(site);
    }
    return std::move(workload_);
  }

 private:
  void add_message() {
    LinkFrameWriter frame = start_frame();
    while (frame.get_frame().size() + kMaxItemSize + 2 <= kMaxBackhaulSize) {
      const auto site = static_cast<SiteIndex>(random_.draw_index(kSiteCount));
      RecordBatchWriter batch(site, item_);
      for (uint32_t count = 0; count < kRecordsPerItem; ++count) {
        add_record(batch, site, make_record(sequences_[site] + 1, random_));
      }
      frame.add_item({item_count_++, batch.finish(false)});
    }
    finish_frame(frame);
  }

  void add_final_message(SiteIndex site) {
    RecordBatchWriter batch(site, item_);
    add_record(batch, site, make_record(sequences_[site] + 1, random_));
    add_record(batch, site, {{1, sequences_[site] + 1}, 0, RecordKind::kFinal});
    LinkFrameWriter frame = start_frame();
    frame.add_item({item_count_++, batch.finish(false)});
    finish_frame(frame);
  }

  void add_record(RecordBatchWriter& batch, SiteIndex site, const Record& record) {
    if (!batch.add_record(record)) {
      return;
    }
    ++sequences_[site];
    ++workload_.record_count;
    if (record.kind == RecordKind::kCommand) {
      workload_.actuations.push_back(
          {.time_ms = record.time_ms, .key = record.key, .value = record.value, .site = site});
    }
  }

  LinkFrameWriter start_frame() { return {{0, kNoSite, 1, item_count_, item_count_}, message_}; }
  void finish_frame(const LinkFrameWriter& frame) {
    workload_.commits.back().emplace_back(frame.get_frame().begin(), frame.get_frame().end());
  }

  Workload workload_;
  Random random_;
  uint32_t item_count_ = 0;
  std::vector<uint32_t> sequences_ = std::vector<uint32_t>(kSiteCount);
  ItemBuffer item_{};
  std::array<uint8_t, kMaxBackhaulSize> message_{};
};

// Creating and closing the database are timed too.
void time_ingest(const std::filesystem::path& path, const Workload& workload) {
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
    for (const std::vector<Message>& messages : workload.commits) {
      for (const Message& message : messages) {
        historian.handle_message(0, 0, message);
      }
      historian.commit(0);
    }
  }
  const double elapsed_s = measure_seconds(start);
  fmt::print("ingest: {} records in {} commits, {:.2f} s, {:.0f} MB, {:.0f} records/s\n",
             workload.record_count, workload.commits.size(), elapsed_s,
             static_cast<double>(file_size(path)) / 1e6,
             static_cast<double>(workload.record_count) / elapsed_s);
}

// Returns the number of violations.
int64_t time_audit(const std::filesystem::path& path, const Workload& workload) {
  AuditManifest manifest;
  manifest.sites.resize(kSiteCount);
  const Clock::time_point start = Clock::now();
  const PromiseReport report = audit::check_log(
      manifest, {.actuations = workload.actuations}, [&](audit::SiteRange range, const RecordVisitor& visit) {
        HistorianReader(path).scan_site_records(range.begin, range.end - 1, visit);
      });
  fmt::print("P2 audit: {} checks, {} violations, {:.2f} s\n", report.checked_count, report.violation_count,
             measure_seconds(start));
  return report.violation_count;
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
  const stormmesh::Workload workload = stormmesh::WorkloadBuilder().build(record_count, records_per_commit);
  stormmesh::time_ingest(path, workload);
  const int64_t violation_count = stormmesh::time_audit(path, workload);
  stormmesh::remove_database(path);
  return violation_count == 0 ? 0 : 1;
}
