// Checks what operators were told against what the actuators truly did.
//
// On one actuator, each crew's lockouts and releases form a sequence, and so do the overrides with what ends
// them. At any time each sequence must be in the state that some prefix of it leads to, and that prefix has
// every acknowledged order and none that is still to be sent. The latch holds exactly while some crew's state
// is locked, unless the scenario changes it at the site. OrderModel covers that.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "fault_search/historian_observer.h"
#include "model/city/city.h"

namespace stormmesh::test {

// The first violation of each actuator.
std::vector<std::string> list_order_violations(const City& city, const HistorianObserver& observer,
                                               const OrderModel& model,
                                               const std::filesystem::path& run_directory);

}  // namespace stormmesh::test
