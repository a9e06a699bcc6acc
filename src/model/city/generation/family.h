#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A family of cities is a set of independent traits, each of which changes one aspect of the standard city.
namespace stormmesh::generation {

// The first three pairs are mutually exclusive. Any trait also keeps every site within 10 hops of a gateway,
// and each pump station small beside its regulator.
enum class Trait : uint8_t {
  kDeep,              // A trunk of 20 to 80 sites, with a gate about every 8 to 30.
  kShallow,           // Small, balanced districts.
  kSteep,             // Sewer slopes times 4.
  kFlat,              // Sewer slopes times 0.3.
  kFewGates,          // An eighth of the gates in branches.
  kManyGates,         // A gate at every larger branch.
  kBypassWeirs,       // A fixed weir around most gates, below the site's limit.
  kInterceptorGates,  // Gates in the interceptor.
  kPumpedInlet,       // A lift station at the treatment plant.
  kVariablePumps,     // SWMM's pump types 4 and 5.
  kSeriesPumps,       // Lift stations at most regulators and interceptor manholes.
  kOfflineTanks,      // A tank at each regulator, which empties by gate or pump.
  kTides,             // Flap gates at most overflows, with a high tide above the crest.
  kReversedPipes,     // A fifth of the conduits are drawn backwards.
  kDense,             // About 60% paved, with larger pipes, smaller districts and groundwater inflow.
  kSmallChambers,     // Gate chambers of 3 to 7 times the pipe's height squared; small regulators and wells.
  kLowLimits,         // Most sewer sites' limits lie at or under the pipe's crown.
  kLowWeirs,          // Regulators' crests lie under the trunk's crown.
  kSeriesGates,       // Gates with a 180 s stroke, at most manholes of a short trunk.
  kConduitGates,      // Most sewer gates are gates on conduits.
  kDirectOutlets,     // Regulators and pumps discharge into the next manhole, which can drown a gate.
  kBoxTrunks,         // Large sewers are boxes with two to three times the needed capacity.
  kEggTrunks,         // Large sewers are egg-shaped.
  kSiphons,           // Inverted siphons in some trunks and most interceptor pipes.
  kDutyAssist,        // Stations have a small duty pump, and an assist pump of over twice its flow.
  kSinglePumps,       // One pump a station: stepped by depth, or large and with no start and stop depths.
  kPlantOutage,       // From about 2 h on, for 3 to 6 h, a rule halves treatment or stops an inlet pump.
};

class Family {
 public:
  // `name` is "standard", "mixed" (traits drawn from `seed`), or names of traits and town types joined by
  // '+'. Throws InputError for an unknown name or mutually exclusive traits.
  Family(std::string_view name, uint64_t seed);

  bool has_trait(Trait trait) const { return (trait_bits_ >> static_cast<int>(trait) & 1) != 0; }
  bool is_standard() const { return trait_bits_ == 0; }
  // The trait names joined by '+', or "standard".
  std::string format_name() const;

 private:
  uint32_t trait_bits_ = 0;
};

// Describes the names that Family accepts.
std::string describe_family_names();

}  // namespace stormmesh::generation
