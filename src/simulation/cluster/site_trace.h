// The evidence of one site, as its controller process records it for the audit.
//
// SIGKILL loses nothing that had any effect: the process appends rows to a file, publishes the lease
// tracer in a mapped page, and only then sends. A power loss may drop the newest rows, and a replaced machine
// has none. Such a span is reported as missing, never guessed.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "simulation/cluster/site_timing.h"
#include "simulation/cluster/state_files.h"
#include "simulation/harness/site_devices.h"

namespace stormmesh::cluster {

struct SiteProgress {
  SiteHistory history;
  SiteStatistics statistics;
  uint64_t row_count = 0;      // Of the trace file.
  int64_t deadline_count = 0;  // The samples that were due while the controller had a process.
  int64_t wake_count = 0;
  int64_t late_frame_count = 0;  // They reached the process after the end of their hop delay.
  // Not 0 while the rows depend on leases that a lost tracer knew: the earliest end of that span.
  int64_t min_missing_end_ms = 0;
  bool has_tracer = false;      // Whether history.leases continues the rows of the file.
  bool is_in_fallback = false;  // At the latest sample of the storm.
};

// A mapped file, which starts as zeros.
struct SiteStatusPage {
  std::atomic<bool> is_ready;
  std::atomic<int64_t> earliest_boot_ms;  // Keeps a site down after a crash_at_step fault.
  // The process fills the other copy and then switches, so this one is whole whenever the process dies.
  std::atomic<uint32_t> current_index;
  std::array<SiteProgress, 2> copies;
  SiteTiming timing;  // The page of an earlier release ends before it, and is extended with zeros.

  SiteProgress& get_progress() { return copies[current_index % 2]; }
};

struct TraceRow {
  enum class Kind : uint8_t {
    kOffer,
    kAllocation,
    kUnsyncedCommand,
    kComplete,
    kMissing,
    kOverflowDraw,  // Only in the traces of earlier releases.
    kSync,
    kDiskDamage,
    kEpoch,  // Precedes a row whose epoch does not fit in `detail`, and holds it in `value`.
    kBoot,   // Holds the epoch of the next kDiskKey row's boot in `value`.
    kDiskKey,
    kHandover,
  };

  int64_t time_ms = 0;  // kComplete: every earlier row precedes this one. kMissing: the end of the span.
  uint32_t value = 0;   // A flow in ml/s, or a record's sequence.
  uint16_t detail = 0;  // The site of an allocation, or the low bits of a record's epoch.
  Kind kind = Kind::kOffer;
  uint8_t version = kFormatVersion;
};

class SiteTraceWriter {
 public:
  // Continues after the last commit of the site's previous process.
  SiteTraceWriter(const StatePaths& paths, const SiteConfig& config);

  SiteStatusPage& get_page() { return *page_; }
  // The working copy, which commit() publishes.
  SiteProgress& get_progress() { return progress_; }

  // Call before the controller boots, and commit() right after.
  void begin_boot(int64_t now_ms, uint32_t epoch);
  void append(const OfferRow& row);
  void append(const AllocationRow& row);
  void append(const HandoverRow& row);
  void append(const UnsyncedCommandRow& row);
  // P2: the disk itself has reported the record of `key` durable.
  void record_sync(int64_t now_ms, RecordKey key);
  // P2: records a violation if the record of `exported_key` is of this boot and has not been synced. That row
  // survives a power loss, so without one an uploaded record that a disk lacks proves damage.
  void check_upload(int64_t now_ms, RecordKey exported_key);
  // After begin_boot: records the highest key on `disk`, and damage if that is under the last synced key, as
  // after a rollback that no fault scheduled.
  void check_disk(int64_t now_ms, Disk& disk);
  // Every row before `now_ms` has been appended. It cannot fail, so a full disk stops no controller.
  void commit(int64_t now_ms);

 private:
  void append_keyed_row(int64_t time_ms, RecordKey key, TraceRow::Kind kind);
  void write_pending_rows();

  const SiteConfig& config_;
  std::filesystem::path path_;
  FileDisk file_;
  std::shared_ptr<SiteStatusPage> page_;
  SiteProgress progress_;
  std::vector<TraceRow> pending_rows_;
  RecordKey synced_key_;
  RecordKey exported_key_;
  uint32_t epoch_ = 0;
  bool is_first_boot_ = false;
  bool needs_sync_ = false;         // The pending rows hold a violation.
  int64_t max_missing_end_ms_ = 0;  // A controller that inherits leases for longer is audited all the same.
  int64_t complete_ms_ = 0;
};

// A time that the site's last process had reached; 0 if it has no trace.
int64_t read_last_traced_ms(const StatePaths& paths, SiteIndex site);

// For a launcher that starts: whether the kernel has run without a break since the last one did, and no
// copy has been put back. The files then hold every write, synced or not.
bool has_kernel_kept_files(const StatePaths& paths);
// For a launcher that starts. After a power loss it trusts no tracer.
void reset_site_status(SiteStatusPage& page, bool has_kept_files);
// Once every site's status has been reset.
void record_kernel_boot(const StatePaths& paths);

// Rewrites the evidence files of this machine from the traces of `sites`, whose processes have ended.
void export_site_traces(const StatePaths& paths, std::span<const SiteIndex> sites);

}  // namespace stormmesh::cluster
