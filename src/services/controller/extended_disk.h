// A site's disk whose spool has more slots than its log file was created with. The added slots are in a
// second file, so the ring and the replica never move.
#pragma once

#include <filesystem>
#include <optional>

#include "core/protocol/site_config.h"
#include "platform/drivers/file_disk.h"

namespace stormmesh {

class ExtendedDisk final : public Disk {
 public:
  // `log_disk` has the layout of `file_layout`, and this disk that of `site`. If `extension_path` cannot be
  // created, only writes to the added slots fail.
  ExtendedDisk(Disk& log_disk, const LogConfig& file_layout, const SiteConfig& site,
               const std::filesystem::path& extension_path);

  bool read(uint64_t offset, std::span<uint8_t> bytes) override;
  bool write(uint64_t offset, std::span<const uint8_t> bytes) override;
  // Fails only for the log file, since a spool's items have other copies.
  bool sync() override;
  // `size` includes the whole spool.
  bool reserve(uint64_t size) override { return log_disk_.reserve(size - extension_size_); }

 private:
  template <typename Byte>
  bool access_parts(uint64_t offset, std::span<Byte> bytes, bool (Disk::*access)(uint64_t, std::span<Byte>));

  Disk& log_disk_;
  uint64_t extension_offset_;
  uint64_t extension_size_;
  std::optional<FileDisk> extension_;
  bool is_extension_dirty_ = false;
};

}  // namespace stormmesh
