// Carries status entries, the site's own and relayed ones, one hop toward the historian, and watches the
// sites that route through this one. It uses no disk: a lost status is replaced by the next.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/arena.h"
#include "core/controller/platform.h"
#include "core/controller/status/report_monitor.h"
#include "core/controller/status/report_queue.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

// Control frames follow each sample at once, so other frames start later, at a time that neighbours do not
// share.
constexpr int32_t get_transmit_delay_ms(SiteIndex site) { return 500 + site * 613 % 1500; }

// Every `now_ms` is on the I/O clock.
class StatusLink {
 public:
  StatusLink(const SiteConfig& config, Arena& arena, Platform& platform, uint32_t epoch);

  // Call once, before the others. Expects a report of each neighbour that may route through this site.
  void start(const SiteConfig& config, int64_t now_ms);
  void set_route(SiteIndex next_hop, uint8_t hop_count);
  // A site at rest sends fewer keepalives, from its next report on.
  void set_resting(bool is_resting) { is_resting_ = is_resting; }
  void add_own_entry(const StatusEntry& entry, bool is_urgent, int64_t now_ms);

  // For a report or polls. `sender` is the neighbour that the radio has authenticated: kNoSite for the
  // historian, and nullopt for a site outside the neighbour table. `waited_ms` is the frame's delay.
  void handle_frame(int64_t now_ms, std::optional<SiteIndex> sender, std::span<const uint8_t> frame,
                    int64_t waited_ms);
  int64_t get_transmit_time_ms() const { return std::min({send_ms_, report_ms_, poll_ms_}); }
  // Returns the size of a radio frame, or 0. A gateway's reports go to the backhaul instead.
  size_t build_frame(int64_t now_ms, std::span<uint8_t> payload);

  SiteIndex get_next_hop() const { return next_hop_; }
  ReportingMode get_mode() const { return context_.mode; }
  // The first sample after that of `sample_ms` whose status joins the wave of those from further out.
  int64_t get_status_time_ms(int64_t sample_ms, bool is_fast) const;
  // True once if nothing has come from the next hop for several periods.
  bool take_next_hop_timeout(int64_t now_ms);

 private:
  void handle_report(const ReportHeader& header, std::span<const uint8_t> entries, int64_t sent_ms);
  bool admit_entries(std::span<const uint8_t> entries, EntryPriority min_priority);
  void record_refusal();
  EntryPriority get_min_priority() const;
  void handle_polls(WireReader& reader, std::optional<SiteIndex> sender, int64_t waited_ms);
  void follow_next_hop(ReportingMode mode, int64_t sent_ms);
  // The stamp of `entry`, if it has one, is its age at `sent_ms`.
  void add_entry(std::span<const uint8_t> entry, int64_t sent_ms);
  void report_liveness(ReportMonitor& monitor);
  int64_t get_next_frame_ms() const;
  int64_t get_wave_time_ms(int64_t after_ms, int64_t period_ms) const;
  void schedule_report();
  void schedule_poll();
  void write_polls(WireWriter& writer);
  void write_report(WireWriter& writer);
  size_t send_to_backhaul(std::span<uint8_t> payload);

  MonitorContext context_;
  int64_t send_ms_ = INT64_MAX;      // Of a report outside the period.
  int64_t repeat_ms_ = INT64_MAX;    // Of the urgent reports.
  int64_t announcement_end_ms_ = 0;  // Until then every report also goes to the monitored sites.
  int64_t report_ms_ = INT64_MAX;    // Of the periodic report.
  int64_t poll_ms_ = INT64_MAX;      // The earliest of the monitors'.
  int64_t broadcast_ms_ = 0;         // The next report from then on also goes to the monitored sites.
  int64_t next_hop_ms_ = 0;          // When the next hop built its newest frame.
  int64_t refusal_ms_ = 0;           // Of the last report for which the queue had no space.
  std::span<ReportMonitor> monitors_;
  Platform& platform_;
  // The historian's stamp less this site's, or less if its poll was delayed. Above kStampMask if unknown.
  uint32_t historian_stamp_offset_ = UINT32_MAX;
  int32_t congestion_length_ms_ = 0;  // For how long reports had been refused by then, up to a limit.
  SiteIndex site_;
  SiteIndex next_hop_ = kNoSite;
  AddressBits poller_bits_ = 0;  // The neighbours, other than the next hop, whose polls await an answer.
  uint8_t hop_count_ = 0;
  uint8_t epoch_;
  uint8_t repeat_count_ = 0;  // Of the newest report, once no other is due.
  bool is_repeat_critical_ = false;
  bool is_resting_ = false;
  ReportQueue queue_;
};

}  // namespace stormmesh
