#include "simulation/cluster/site_trace.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/mesh/timing.h"
#include "platform/drivers/kernel_boot_id.h"
#include "simulation/audit/evidence_file.h"

namespace stormmesh::cluster {
namespace {

using Kind = TraceRow::Kind;

// How far before a power loss a missing span may start, besides the rows that were not synced.
constexpr int64_t kCompleteRowPeriodMs = 60'000;
// The leases of a lost boot stay in force for up to 360 s, and a slow gate needs longer to follow.
constexpr int64_t kLostLeaseLifetimeMs = 600'000;
constexpr int64_t kEndOfRunMs = INT64_MAX / 2;

// A power loss can leave a page of zeros before rows that survived. Those then follow a hole, and do not
// count.
std::vector<TraceRow> read_trace(const std::filesystem::path& path) {
  const std::vector<std::byte> bytes = exists(path) ? read_file_bytes(path) : std::vector<std::byte>();
  std::vector<TraceRow> rows(bytes.size() / sizeof(TraceRow));
  std::ranges::copy(std::span(bytes).first(rows.size() * sizeof(TraceRow)),
                    std::as_writable_bytes(std::span(rows)).begin());
  rows.erase(std::ranges::find_if(rows, [](const TraceRow& row) { return row.version != kFormatVersion; }),
             rows.end());
  return rows;
}

RecordKey decode_key(std::span<const TraceRow> rows, size_t index) {
  const bool has_epoch_row = index > 0 && rows[index - 1].kind == Kind::kEpoch;
  return {has_epoch_row ? rows[index - 1].value : rows[index].detail, rows[index].value};
}

// Empty if a read fails, which shows no damage.
std::optional<RecordKey> find_highest_key(Disk& disk, const LogConfig& config) {
  RecordKey key;
  std::array<uint8_t, 1024 * kLogSlotSize> bytes{};
  for (uint64_t offset = get_log_offset(config); offset < get_disk_size(config); offset += bytes.size()) {
    const std::span chunk =
        std::span(bytes).first(std::min<uint64_t>(bytes.size(), get_disk_size(config) - offset));
    if (!disk.read(offset, chunk)) {
      return std::nullopt;
    }
    for (size_t index = 0; index < chunk.size(); index += kLogSlotSize) {
      if (const std::optional<LogSlot> slot = decode_log_slot(chunk.subspan(index).first<kLogSlotSize>())) {
        key = std::max(key, slot->record.key);
      }
    }
  }
  return key;
}

// A copy either loses the times of its files, and so this one of the boot id, or sets them, which leaves a
// trace with a later time of change than of modification.
const std::filesystem::file_time_type kBootIdTime =
    std::chrono::file_clock::from_sys(std::chrono::sys_seconds());

bool is_directory_a_copy(const StatePaths& paths) {
  const auto is_copied_trace = [&](const std::filesystem::path& path) {
    struct stat status {};
    return path.extension() == paths.get_site_trace(0).extension() && stat(path.c_str(), &status) == 0 &&
           std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec) !=
               std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  };
  if (!exists(paths.get_kernel_boot_id())) {
    return false;
  }
  return last_write_time(paths.get_kernel_boot_id()) != kBootIdTime ||
         std::ranges::any_of(std::filesystem::directory_iterator(paths.get_sites_directory()),
                             is_copied_trace);
}

class EvidenceExporter {
 public:
  explicit EvidenceExporter(const std::filesystem::path& run_directory)
      : offers_(run_directory),
        allocations_(run_directory),
        overflow_draws_(run_directory),
        handovers_(run_directory),
        unsynced_commands_(run_directory),
        missing_(run_directory),
        disk_damage_(run_directory, "sites"),
        disk_keys_(run_directory) {
    for_each_writer([](auto& writer) { writer.truncate_rows(0); });
  }

  void operator()(const OfferRow& row) { offers_.append(row); }
  void operator()(const AllocationRow& row) { allocations_.append(row); }

  void export_site(SiteIndex site, std::span<const TraceRow> rows, SiteProgress progress) {
    complete_ms_ = 0;
    progress.has_tracer &= rows.size() >= progress.row_count;
    for (size_t index = 0; index < (progress.has_tracer ? progress.row_count : rows.size()); ++index) {
      export_row(site, rows[index], decode_key(rows, index));
    }
    if (progress.has_tracer) {
      progress.history.leases.advance(kEndOfRunMs, *this);
    }
    if (!progress.has_tracer || progress.min_missing_end_ms != 0) {
      missing_.append({complete_ms_, kEndOfRunMs, site});
    }
  }

  void sync() {
    for_each_writer([](auto& writer) { writer.sync(); });
  }

 private:
  void export_row(SiteIndex site, const TraceRow& row, RecordKey key) {
    switch (row.kind) {
      case Kind::kOffer:
        offers_.append({row.time_ms, row.value, site});
        break;
      case Kind::kAllocation:
        allocations_.append({row.time_ms, row.value, row.detail, site});
        break;
      case Kind::kOverflowDraw:
        overflow_draws_.append({row.time_ms, row.value, site});
        break;
      case Kind::kHandover:
        handovers_.append({.time_ms = row.time_ms,
                           .uninterrupted_s = static_cast<uint16_t>(row.value),
                           .permit = static_cast<PermitState>(row.value >> 16),
                           .site = site,
                           .reboot_age_s = row.detail});
        break;
      case Kind::kUnsyncedCommand:
        unsynced_commands_.append({row.time_ms, key, site});
        break;
      case Kind::kDiskDamage:
        disk_damage_.append({row.time_ms, site});
        break;
      case Kind::kBoot:
        epoch_ = row.value;
        break;
      case Kind::kDiskKey:
        disk_keys_.append({row.time_ms, key, epoch_, site});
        break;
      case Kind::kSync:
      case Kind::kEpoch:
        break;
      case Kind::kComplete:
        complete_ms_ = row.time_ms;
        break;
      case Kind::kMissing:
        missing_.append({complete_ms_, row.time_ms, site});
        break;
    }
  }

  void for_each_writer(auto visit) {
    visit(offers_);
    visit(allocations_);
    visit(overflow_draws_);
    visit(handovers_);
    visit(unsynced_commands_);
    visit(missing_);
    visit(disk_damage_);
    visit(disk_keys_);
  }

  EvidenceWriter<OfferRow> offers_;
  EvidenceWriter<AllocationRow> allocations_;
  EvidenceWriter<OverflowDrawRow> overflow_draws_;
  EvidenceWriter<HandoverRow> handovers_;
  EvidenceWriter<UnsyncedCommandRow> unsynced_commands_;
  EvidenceWriter<MissingLeasesRow> missing_;
  EvidenceWriter<DiskDamageRow> disk_damage_;
  EvidenceWriter<DiskKeyRow> disk_keys_;
  int64_t complete_ms_ = 0;
  uint32_t epoch_ = 0;
};

}  // namespace

SiteTraceWriter::SiteTraceWriter(const StatePaths& paths, const SiteConfig& config)
    : config_(config),
      path_(paths.get_site_trace(config.site)),
      file_(path_),
      page_(map_value<SiteStatusPage>(paths.get_site_status(config.site))),
      progress_(page_->get_progress()) {
  const std::vector<TraceRow> rows = read_trace(path_);
  progress_.has_tracer &= rows.size() >= progress_.row_count;
  progress_.row_count = progress_.has_tracer ? progress_.row_count : rows.size();
  for (size_t index = 0; index < progress_.row_count; ++index) {
    if (rows[index].kind == Kind::kSync) {
      synced_key_ = decode_key(rows, index);
    } else if (rows[index].kind == Kind::kDiskDamage) {
      synced_key_ = {};
    }
  }
  check_system_call(ftruncate(file_.get_file().get(), progress_.row_count * sizeof(TraceRow)),
                    path_.native());
}

void SiteTraceWriter::begin_boot(int64_t now_ms, uint32_t epoch) {
  epoch_ = epoch;
  is_first_boot_ = epoch == 1;
  max_missing_end_ms_ =
      now_ms + (LeasePeriods::make_for_grantor(config_.mesh).waiver + kMaxDownstreamStateAge).count();
  if (!progress_.has_tracer) {
    progress_.has_tracer = true;
    progress_.history.leases = LeaseTracer(config_);
    if (!is_first_boot_) {
      progress_.min_missing_end_ms = now_ms + kLostLeaseLifetimeMs;
    }
    // The page may be of any age, or new.
    progress_.history.inlet_sample_ms = now_ms;
  }
}

void SiteTraceWriter::append(const OfferRow& row) {
  pending_rows_.push_back({row.time_ms, row.offer_mlps, 0, Kind::kOffer});
}

void SiteTraceWriter::append(const AllocationRow& row) {
  pending_rows_.push_back({row.time_ms, row.flow_mlps, row.site, Kind::kAllocation});
}

void SiteTraceWriter::append(const HandoverRow& row) {
  pending_rows_.push_back({row.time_ms, row.uninterrupted_s | static_cast<uint32_t>(row.permit) << 16,
                           row.reboot_age_s, Kind::kHandover});
}

void SiteTraceWriter::append(const UnsyncedCommandRow& row) {
  append_keyed_row(row.time_ms, row.key, Kind::kUnsyncedCommand);
  needs_sync_ = true;
}

void SiteTraceWriter::append_keyed_row(int64_t time_ms, RecordKey key, Kind kind) {
  if (key.epoch > UINT16_MAX) {
    pending_rows_.push_back({time_ms, key.epoch, 0, Kind::kEpoch});
  }
  pending_rows_.push_back({time_ms, key.sequence, static_cast<uint16_t>(key.epoch), kind});
}

void SiteTraceWriter::record_sync(int64_t now_ms, RecordKey key) {
  if (key > synced_key_) {
    synced_key_ = key;
    append_keyed_row(now_ms, key, Kind::kSync);
  }
}

void SiteTraceWriter::check_upload(int64_t now_ms, RecordKey exported_key) {
  if (exported_key.epoch == epoch_ && exported_key > std::max(synced_key_, exported_key_)) {
    exported_key_ = exported_key;
    append(UnsyncedCommandRow{now_ms, exported_key, config_.site});
  }
}

void SiteTraceWriter::check_disk(int64_t now_ms, Disk& disk) {
  const std::optional<RecordKey> key = is_first_boot_ ? std::nullopt : find_highest_key(disk, config_.log);
  if (!key) {
    return;
  }
  pending_rows_.push_back({now_ms, epoch_, 0, Kind::kBoot});
  append_keyed_row(now_ms, *key, Kind::kDiskKey);
  if (*key < synced_key_) {
    synced_key_ = {};
    pending_rows_.push_back({.time_ms = now_ms, .kind = Kind::kDiskDamage});
  }
}

void SiteTraceWriter::commit(int64_t now_ms) {
  // A first boot finds the commissioned shares, which have stood since the start however late it comes.
  if (std::exchange(is_first_boot_, false)) {
    for (TraceRow& row : pending_rows_) {
      row.time_ms = 0;
    }
  }
  if (progress_.min_missing_end_ms != 0 &&
      (!progress_.history.leases.inherits_leases() || now_ms >= max_missing_end_ms_)) {
    pending_rows_.push_back({.time_ms = std::max(now_ms, std::exchange(progress_.min_missing_end_ms, 0)),
                             .kind = Kind::kMissing});
  }
  if (progress_.min_missing_end_ms == 0 && now_ms >= complete_ms_ + kCompleteRowPeriodMs) {
    complete_ms_ = now_ms;
    pending_rows_.push_back({.time_ms = now_ms, .kind = Kind::kComplete});
  }
  write_pending_rows();
  const uint32_t next_index = (page_->current_index + 1) % 2;
  page_->copies[next_index] = progress_;
  // Should the process die now, the tracer would be ahead of the file.
  page_->copies[next_index].has_tracer = pending_rows_.empty();
  page_->current_index = next_index;
}

// On a full disk the rows wait in memory, and the next attempt overwrites any part of them that was written.
void SiteTraceWriter::write_pending_rows() {
  const std::span<const std::byte> bytes = std::as_bytes(std::span(pending_rows_));
  if (!bytes.empty() && file_.write(progress_.row_count * sizeof(TraceRow), view_as_octets(bytes))) {
    progress_.row_count += pending_rows_.size();
    pending_rows_.clear();
    needs_sync_ = needs_sync_ && !file_.sync();
  }
}

int64_t read_last_traced_ms(const StatePaths& paths, SiteIndex site) {
  int64_t time_ms = 0;
  for (const TraceRow& row : read_trace(paths.get_site_trace(site))) {
    time_ms = std::max(time_ms, row.kind == Kind::kMissing ? 0 : row.time_ms);
  }
  return time_ms;
}

bool has_kernel_kept_files(const StatePaths& paths) {
  const std::string id = read_kernel_boot_id();
  return !id.empty() && id == read_kernel_boot_id(paths.get_kernel_boot_id()) && !is_directory_a_copy(paths);
}

void reset_site_status(SiteStatusPage& page, bool has_kept_files) {
  page.is_ready = false;
  page.get_progress().has_tracer &= has_kept_files;
}

void record_kernel_boot(const StatePaths& paths) {
  // The file appears with its time or not at all, since another time would pass for a copy. Without the file,
  // the next launcher trusts no tracer.
  const std::filesystem::path partial_path = paths.get_kernel_boot_id() += ".partial";
  std::error_code error;
  remove(paths.get_kernel_boot_id(), error);
  std::ofstream(partial_path) << read_kernel_boot_id();
  last_write_time(partial_path, kBootIdTime, error);
  if (!error) {
    rename(partial_path, paths.get_kernel_boot_id(), error);
  }
}

void export_site_traces(const StatePaths& paths, std::span<const SiteIndex> sites) {
  EvidenceExporter exporter(paths.get_run_directory());
  for (const SiteIndex site : sites) {
    exporter.export_site(site, read_trace(paths.get_site_trace(site)),
                         map_value<SiteStatusPage>(paths.get_site_status(site))->get_progress());
  }
  exporter.sync();
}

}  // namespace stormmesh::cluster
