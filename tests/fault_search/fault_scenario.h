// A small generated city under random faults and operators' orders, as a function of one seed.
#pragma once

#include <cstdint>
#include <string>

#include "model/city/city.h"

namespace stormmesh::test {

inline constexpr double kFaultRunDurationH = 4;

enum class FaultMix : uint8_t {
  kBroad,   // Every kind of fault, of any length.
  kRaces,   // Many brief crashes and pauses, and orders that contradict each other within a minute.
  kOrders,  // Several crews' orders, under wrong clocks and disk losses with 30 minutes between them.
  kOrdersWithIntactPlcs,  // kOrders also sets local latches and replaces PLCs in half of its seeds.
  // The same sequence of disk losses, while the gateways' disks are full and their replicas overwrite
  // themselves.
  kFullGateways,
  kDevices,      // Imperfect meters and PLCs, and their faults.
  kEpochs,       // Sites without a boot counter lose their disks while the historian has faults.
  kPlcPrograms,  // PLCs that restart, lose commands or show invalid levels.
  kPlcOutages,   // Single sites get no valid level for up to an hour, while their controllers run.
  kRainGauges,   // kBroad, and rain gauges that die, block and miscount.
  kShortCells,   // kRainGauges, under cells that revoke permits for minutes.
  kSteadyRain,   // No fault, and rain that must revoke every permit for half an hour.
  kIslands,      // The inlet and relays are gone for hours, and other sites reboot as they return.
  kFailovers,    // Orders around long faults of historians, which overlap in half of the seeds.
  kPartitions,   // Crews repeat and release while a historian is cut off, restarts and returns path by path.
};

// Every fault has ended 20 minutes before the run does, which leaves time for recovery.
CityTexts make_fault_scenario(uint64_t seed, FaultMix mix, const std::string& family);

// Parses `texts` as a run of kFaultRunDurationH.
City load_fault_scenario(const CityTexts& texts);

}  // namespace stormmesh::test
