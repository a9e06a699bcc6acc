#include "services/controller/extended_disk.h"

#include <algorithm>
#include <utility>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/uplink/spool.h"
#include "platform/drivers/diagnostics.h"
#include "platform/drivers/heap_arena.h"

namespace stormmesh {

ExtendedDisk::ExtendedDisk(Disk& log_disk, const LogConfig& file_layout, const SiteConfig& site,
                           const std::filesystem::path& extension_path)
    : log_disk_(log_disk),
      extension_offset_(get_log_offset(file_layout)),
      extension_size_(get_log_offset(site.log) - extension_offset_) {
  if (site.log.spool_capacity == file_layout.spool_capacity) {
    return;
  }
  try {
    if (!extension_.emplace(extension_path).reserve(extension_size_)) {
      log_line("warning: cannot reserve {} bytes in {}", extension_size_, extension_path.string());
    }
  } catch (const std::system_error& error) {
    log_line("warning: {}", error.what());
  }
  HeapArena storage(ControllerStorage::kSize);
  Spool(site, storage.reset(), *this).relocate_wrapped_items();
}

template <typename Byte>
bool ExtendedDisk::access_parts(uint64_t offset, std::span<Byte> bytes,
                                bool (Disk::*access)(uint64_t, std::span<Byte>)) {
  // Takes the bytes before `end_offset`. `disk` has them `shift` bytes lower.
  const auto access_part = [&](Disk* disk, uint64_t end_offset, uint64_t shift) {
    if (offset >= end_offset || bytes.empty()) {
      return true;
    }
    const std::span<Byte> part = bytes.first(std::min<uint64_t>(bytes.size(), end_offset - offset));
    bytes = bytes.subspan(part.size());
    const uint64_t part_offset = std::exchange(offset, end_offset) - shift;
    return disk != nullptr && (disk->*access)(part_offset, part);
  };
  return access_part(&log_disk_, extension_offset_, 0) &&
         access_part(extension_ ? &*extension_ : nullptr, extension_offset_ + extension_size_,
                     extension_offset_) &&
         access_part(&log_disk_, UINT64_MAX, extension_size_);
}

bool ExtendedDisk::read(uint64_t offset, std::span<uint8_t> bytes) {
  return access_parts(offset, bytes, &Disk::read);
}

bool ExtendedDisk::write(uint64_t offset, std::span<const uint8_t> bytes) {
  is_extension_dirty_ |=
      offset + bytes.size() > extension_offset_ && offset < extension_offset_ + extension_size_;
  return access_parts(offset, bytes, &Disk::write);
}

bool ExtendedDisk::sync() {
  if (std::exchange(is_extension_dirty_, false) && extension_) {
    extension_->sync();
  }
  return log_disk_.sync();
}

}  // namespace stormmesh
