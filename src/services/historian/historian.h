// P2: receives every site's log through the gateways and stores each record once.
//
// One object is one boot. Destroying it without a commit is a crash: what it has not committed, it has not
// acknowledged. It is not thread-safe, and throws std::runtime_error when the database fails.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/endpoint.h"
#include "core/protocol/record.h"
#include "core/protocol/replica_frame.h"
#include "platform/crypto/keys.h"
#include "services/historian/orders/clock_origin.h"
#include "services/historian/orders/order_submission.h"
#include "services/historian/store/alarm_actions.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/level_retention.h"
#include "services/historian/store/store_location.h"

namespace stormmesh {

struct BackupReport;

struct SiteKeyRange {
  SiteIndex site = 0;
  KeyRange keys;
};

using HistorianBootIds = std::array<uint32_t, kMaxHistorianCount>;

struct HistorianOptions {
  // Must differ from that of every earlier boot, also with an old or empty disk.
  uint32_t boot_id = 1;
  HistorianKeys keys;  // Nothing is accepted from a site without keys.
  // Sends a message of at most 1,200 bytes to a gateway. Any method below that takes `now_ms` may call it.
  std::function<void(SiteIndex gateway, std::span<const uint8_t> message)> send_to_gateway;
  // begin_commit returns at once and leaves the transaction to another thread. No result depends on this. It
  // shortens a simulated day on 8 threads by a fifth, and is off because a run on one thread must not start
  // another. Turn it on with begin_commit and a second core; see journal/log-speed.md.
  bool uses_writer_thread = false;
  // The time of this boot. The historian catches up with every site unless it is 0, before which nothing was
  // logged.
  int64_t boot_ms = 0;
  // For a process that has just closed the store, to change its catalogue: Historian::get_heartbeat_ms then.
  // A store that still has this heartbeat has lost nothing, so the sites that had caught up stay so.
  std::optional<int64_t> resumed_heartbeat_ms;
  // If set, receives the keys of all stored records once they are durable, and before they are acknowledged.
  std::function<void(int64_t now_ms, std::span<const SiteKeyRange>)> handle_commit;
  bool has_readers = true;  // While it runs; see StoreAccess::kSimulation.
  // A multiple of 16, and at most the default. A test lowers it to fill the gateways' replicas, or to 0 for
  // none.
  uint32_t replica_block_count = kReplicaBlockCount;
  int64_t clock_step_ms = 0;  // By how much the clock has been set since the last boot, if the host saw it.
  // For a host whose clock runs during a call, so that a slow commit does not prolong an override.
  std::function<int64_t()> read_clock_ms;
  bool has_unmerged_store = false;  // The old store of a move has not been copied whole yet.
  ClockOrigin clock_origin;
  LevelRetention level_retention;
  size_t historian_index = 0;
  std::vector<size_t> peer_indices;  // Of the deployment's other historians.
  // Sends a message of at most 1,200 bytes to one of them.
  std::function<void(size_t historian_index, std::span<const uint8_t> message)> send_to_peer;
};

// Every `now_ms` is on the I/O clock.
class Historian {
 public:
  // Creates the database or resumes it. Throws InputError if it belongs to another city or version.
  Historian(const StoreLocation& location, Catalogue catalogue, HistorianOptions options);
  ~Historian();

  // Buffers a gateway's message, of at most 1,200 bytes, and confirms its receipt. Ignores a malformed one.
  void handle_message(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> message);
  // Answers another historian's request, or buffers its answer. Ignores a malformed message.
  void handle_peer_message(int64_t now_ms, size_t historian_index, std::span<const uint8_t> message);
  // Whether a gateway has gone on without it, as in a pause or a partition. It then has to catch up as after
  // a boot.
  bool needs_restart() const;

  // Makes everything received durable in one transaction, then acknowledges it. Readers see it from then
  // on. Call it at least every 10 simulated minutes; it costs nothing when nothing has arrived.
  void commit(int64_t now_ms);
  // Acknowledges the commit that the last call began, once it is durable, and begins one of everything
  // received since. Messages can be handled meanwhile; the methods that need the database wait for it.
  void begin_commit(int64_t now_ms);
  // Whether orders, a refill or a backlog would gain from an early commit.
  bool is_commit_awaited(int64_t now_ms) const;
  // Whether what has arrived may confirm an order for which an operator waits.
  bool is_commit_urgent() const;
  // Whether a copy from a peer or a replica has brought all that one commit takes, and waits for it.
  bool has_full_batch() const;

  // Sends pending orders and requests for missing records. Call it about every 5 simulated seconds.
  void handle_tick(int64_t now_ms);

  // Stores the order durably. It is sent until it is in force, and the gateways log a copy: see
  // StoredOrder::is_replicated. Returns nullopt, and stores nothing, while the historian cannot
  // judge it. Throws InputError for a refusal; see order_admission.h.
  std::optional<StoredOrder> submit_order(int64_t now_ms, const OrderRequest& request);
  // Keeps a trace of a refusal that no operator is there to read. The actuator must exist.
  StoredOrder store_refused_order(int64_t now_ms, const OrderRequest& request, const std::string& refusal);
  // submit_order for an operator's program. A refusal is part of the answer. `shadow_sites` can obey no
  // order.
  OrderAnswer answer_submission(int64_t now_ms, const OrderSubmission& submission,
                                std::span<const SiteIndex> shadow_sites = {});

  // Durable when it returns.
  void store_alarm_actions(std::span<const AlarmAction> actions);

  // Likewise. The next boot repairs the damage that it names.
  void store_backup_report(int64_t now_ms, const BackupReport& report);

  // For the announcement of a running boot; see EpochRequest.
  void handle_site_boot(SiteIndex site, uint32_t epoch, int64_t boot_id);
  // Returns the latest version of its file that `site` has announced, this one included; see EpochRequest.
  uint32_t handle_config_version(SiteIndex site, uint32_t version, bool is_installed);
  // The highest epoch that `site` is known to have used. With `needs_epoch`, an upper bound on all that it
  // has used, which is repeated only for the same `boot_id` other than 0. Empty while unknown, and while the
  // site's boot waits for the next commit; see AnnouncedEpochs.
  std::optional<uint32_t> answer_epoch_request(int64_t now_ms, SiteIndex site, bool needs_epoch,
                                               int64_t boot_id = 0);

  // For a rotation or a revocation; see SiteKeyRing.
  void set_keys(HistorianKeys keys);

  int64_t get_heartbeat_ms() const;
  // The last key of the site's committed log with no hole before it that a gap record does not cover.
  RecordKey get_last_key(SiteIndex site) const;
  // The sites whose log has not been committed up to the kFinal record of their newest epoch.
  std::vector<SiteIndex> list_incomplete_sites() const;
  bool is_complete() const;
  // See Replicator.
  bool has_complete_replicas() const;
  // By historian: its last known boot, if this store has all records and rows that the historian had at the
  // start of that boot and it still answers, and otherwise 0. The entry of this historian is its own
  // `boot_id`.
  HistorianBootIds list_copied_boot_ids() const;

  // Call just before the destruction if the store will be opened again. That then waits for no reader.
  void expect_reopening();

  // Writes the committed state to a new SQLite file, which it does not verify.
  void save_copy(const std::filesystem::path& path) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Deletes a closed database and its journal files.
void remove_database(const std::filesystem::path& path);

}  // namespace stormmesh
