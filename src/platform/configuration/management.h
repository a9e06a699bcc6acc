// What `stormmesh apply` and a running program say to each other on Channel::kManagement. The client repeats
// each request until it is answered, and a repeat has no further effect.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "core/protocol/endpoint.h"
#include "core/protocol/units.h"
#include "platform/support/serialiser.h"

namespace stormmesh {

struct ManagementRequest {
  enum class Kind : uint8_t { kStatus, kInstall, kRestart };
  static constexpr size_t kMaxChunkBytes = 1200;

  Kind kind = Kind::kStatus;
  // kInstall and kRestart take effect only while these two are as the client last saw them.
  uint64_t process_nonce = 0;
  uint64_t running_digest = 0;
  // kInstall: a part of the text whose digest is `new_digest`.
  uint64_t new_digest = 0;
  uint64_t total_size = 0;
  uint64_t offset = 0;
  std::string chunk;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.kind, self.process_nonce, self.running_digest, self.new_digest,
                    self.total_size, self.offset, self.chunk);
  }
};

enum class Readiness : uint8_t {
  kStarting,
  kWorking,  // A controller has handled a sample since its boot; a historian has opened its store.
  // No flow that an earlier configuration allowed remains. A retired site has delivered its log. A
  // historian's replicas are complete.
  kSettled,
};

// The answer to every request.
struct ProgramStatus {
  uint64_t process_nonce = 0;
  uint64_t answer_count = 0;  // Of this process, which orders its answers.
  uint64_t running_digest = 0;
  uint64_t received_digest = 0;  // Of the text that is being received.
  uint64_t received_size = 0;
  Readiness readiness = Readiness::kStarting;
  std::string software_version;
  std::string refusal;           // Why the text with `received_digest` was not installed.
  uint32_t running_version = 0;  // ProgramConfig::version.
  int64_t last_key = 0;          // Of a site's log; see pack_key. 0 until it has been recovered.
  int64_t reserved = 0;          // Keeps the offsets of release c804446.
  // Why a site that has booted runs in shadow mode against its configuration. Release 839d36b sends none.
  std::string plc_defect;
  // See Historian::list_copied_boot_ids. All are 0 without an open store. Release c804446 sends none.
  std::array<uint32_t, kMaxHistorianCount> copied_boot_ids{};

  static constexpr size_t kAppendedSize = sizeof(uint16_t) + sizeof(copied_boot_ids);

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.process_nonce, self.answer_count, self.running_digest, self.received_digest,
                    self.received_size, self.readiness, self.software_version, self.refusal,
                    self.running_version, self.last_key, self.reserved, self.plc_defect,
                    self.copied_boot_ids);
  }
};

// A request to the historian on Channel::kStoredKeys, and its answer.
struct StoredKeys {
  static constexpr size_t kMaxSiteCount = 128;

  std::vector<SiteIndex> sites;
  std::vector<int64_t> last_keys;  // In the answer: up to which the store has each log; see pack_key.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.sites, self.last_keys);
  }
};

}  // namespace stormmesh
