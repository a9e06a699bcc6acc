// Crews' orders around partitions of historians that heal one path at a time.
#pragma once

#include <string>

#include "model/city/city.h"
#include "platform/support/random.h"

namespace stormmesh::test {

// Tables for a scenario file. Two outages of the historian with the same start are one partition; see
// HistorianGroup. Every fault and order ends by `end_s`.
std::string draw_partitions(const City& city, double end_s, Random& random);

}  // namespace stormmesh::test
