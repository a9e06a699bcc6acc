// A scenario's faults as functions of time. Every process derives the same schedule from the
// scenario, so injecting a fault needs no message. docs/faults.md describes each kind.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/protocol/units.h"
#include "model/city/scenario.h"
#include "model/radio/radio_plan.h"

namespace stormmesh {

inline int64_t convert_to_ms(double time_s) { return std::llround(time_s * 1000); }

// The order of the enumerators is the order of events that have one time.
enum class FaultPhase : uint8_t {
  kSnapshot,  // Rollbacks only: the moment whose disk contents return.
  kStart,
  kEnd,
};

struct FaultEvent {
  int64_t time_ms = 0;
  FaultPhase phase = FaultPhase::kStart;
  uint32_t fault_index = 0;  // Also the id of a rollback's snapshot.
  FaultKind kind = FaultKind::kCrash;

  auto operator<=>(const FaultEvent&) const = default;
};

// The `value` of a crash_at_step fault.
enum class CrashStep : uint8_t {
  kBeforeWrite,  // Decided, nothing written.
  kBeforeSync,   // Written, not synced.
  kBeforeSend,   // Synced, the command not sent.
  kAfterSend,    // Sent, the outcome not logged.
};

// Probabilities for each datagram that a site receives.
struct DatagramFaultRates {
  float duplicate = 0;
  float reorder = 0;
  float corrupt = 0;
  float forge = 0;
  float replay = 0;

  bool operator==(const DatagramFaultRates&) const = default;
};

// The combined effect on one site of the faults in force at one time.
struct ControllerFaults {
  bool is_down = false;
  bool is_paused = false;
  bool is_disk_full = false;
  std::optional<CrashStep> crash_step;
  int32_t clock_drift_ppm = 0;
  int64_t wall_clock_offset_ms = 0;
  DatagramFaultRates datagram_rates;
};

// An entry in one site's own timeline. It is plain data, so a controller's process needs no scenario.
struct SiteFaultEvent : FaultEvent {
  ControllerFaults faults_after;
};

// While it is in force, an incoming radio link has this loss, or the highest of several.
struct LinkFault {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  uint32_t link_index = 0;
  float loss = 0;
};

// Whether a fault of `kind` kills the controller at its start and keeps it down until its end.
bool kills_controller(FaultKind kind);
// Whether its start may destroy records that have not left the site.
bool damages_disk(FaultKind kind);

class FaultSchedule {
 public:
  // `faults` are resolved, and outlive the schedule.
  explicit FaultSchedule(std::span<const Fault> faults);

  // Ascending. A fault is in force from its start up to, but excluding, its end.
  std::span<const FaultEvent> get_events() const { return events_; }
  const Fault& get_fault(const FaultEvent& event) const { return faults_[event.fault_index]; }
  // The events of the faults that list `site`, ascending.
  std::vector<SiteFaultEvent> collect_site_events(SiteIndex site) const;
  // The partitions and radio losses on `links`, which lead to `site`.
  std::vector<LinkFault> collect_link_faults(SiteIndex site, std::span<const RadioLink> links) const;

  bool is_active(FaultKind kind, int64_t time_ms) const;
  bool is_historian_down(int64_t time_ms) const;
  // Killed or paused.
  bool is_plant_down(int64_t time_ms) const;
  // The end of the last fault that starts before `time_ms`, or 0.
  int64_t find_last_end_ms(int64_t time_ms) const;
  // When the drain timeout starts: after the storm and the faults that have begun by `now_ms`, within a
  // bound.
  int64_t find_recovery_ms(int64_t storm_end_ms, int64_t now_ms) const;
  // The first time that is `timeout_ms` past find_recovery_ms of that time. Later faults do not count.
  int64_t find_drain_deadline_ms(int64_t storm_end_ms, int64_t timeout_ms) const;

 private:
  ControllerFaults get_site_faults(SiteIndex site, int64_t time_ms) const;

  std::span<const Fault> faults_;
  std::vector<FaultEvent> events_;
};

}  // namespace stormmesh
