// The rain over a city, as its gauges measure it. Commissioning puts each gauge into one of a fixed number of
// zones, and a map holds each zone's highest level. Maps merge at each hop, so their size does not grow with
// the city.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace stormmesh {

// An intensity in 4 bits. A higher level always outranks a lower one, so kUnknownRain is the lowest.
using RainLevel = uint8_t;
inline constexpr RainLevel kUnknownRain = 0;      // No gauge reports.
inline constexpr RainLevel kNoRain = 1;           // For hours.
inline constexpr RainLevel kNoRainSinceBoot = 2;  // The gauge's site cannot tell whether it rained before.
inline constexpr RainLevel kRecentRain = 3;
inline constexpr RainLevel kMaxRainLevel = 15;

// By level: the intensity from which it applies.
inline constexpr std::array<float, kMaxRainLevel + 1> kRainLevelsMmPerH{0,  0,  0,  0,  10, 15, 20, 25,
                                                                        30, 35, 40, 45, 50, 60, 70, 80};

// Never below kRecentRain.
constexpr RainLevel convert_to_rain_level(float intensity_mm_per_h) {
  const auto* const next = std::ranges::upper_bound(kRainLevelsMmPerH, std::max(0.0F, intensity_mm_per_h));
  return static_cast<RainLevel>(next - kRainLevelsMmPerH.begin() - 1);
}

// Whether the rain lets a site hold water. Stored, so never renumbered.
enum class PermitState : uint8_t {
  kNotNeeded,  // The site passes the design storm, and nothing has revoked it.
  kHeld,
  kPending,  // The site has just booted, and awaits its first map.
  kDry,      // The gauges that cover the site have been dry for hours. It drains, and takes nothing over.
  kExpired,  // No gauge that covers the site reports, or they are dry while its runoff shows rain.
  kRevokedByRain,
  kRevokedByRunoff,
  kResting,  // The mesh rests, or the site has woken and awaits its inputs. See docs/rest.md.
};

constexpr bool allows_storage(PermitState state) { return state <= PermitState::kHeld; }
constexpr bool is_revoked(PermitState state) {
  return state == PermitState::kRevokedByRain || state == PermitState::kRevokedByRunoff;
}

inline constexpr size_t kRainZoneCount = 32;
// Bit i stands for zone i.
using RainZoneMask = uint32_t;
inline constexpr RainZoneMask kAllRainZones = UINT32_MAX;

class RainMap {
 public:
  bool operator==(const RainMap&) const = default;

  constexpr RainLevel get_level(size_t zone) const { return bytes_[zone / 2] >> (zone % 2 * 4) & 0x0F; }
  constexpr bool is_empty() const { return *this == RainMap{}; }

  constexpr void raise_level(size_t zone, RainLevel level) {
    const unsigned shift = zone % 2 * 4;
    bytes_[zone / 2] = (bytes_[zone / 2] & ~(0x0F << shift)) | std::max(level, get_level(zone)) << shift;
  }

  constexpr void merge(const RainMap& other) {
    for (size_t index = 0; index < bytes_.size(); ++index) {
      bytes_[index] = std::max<uint8_t>(bytes_[index] & 0xF0, other.bytes_[index] & 0xF0) |
                      std::max<uint8_t>(bytes_[index] & 0x0F, other.bytes_[index] & 0x0F);
    }
  }

  constexpr RainLevel find_max_level(RainZoneMask zones) const {
    const auto words = std::bit_cast<std::array<uint64_t, 2>>(bytes_);
    const std::array selected_words{words[0] & spread_to_nibbles(zones),
                                    words[1] & spread_to_nibbles(zones >> 16)};
    return std::bit_cast<RainMap>(selected_words).find_max_level();
  }

  // Of all zones. The compiler vectorises this.
  constexpr RainLevel find_max_level() const {
    uint8_t high_nibble = 0;
    for (const uint8_t byte : bytes_) {
      high_nibble = std::max({high_nibble, byte, static_cast<uint8_t>(byte << 4)});
    }
    return high_nibble >> 4;
  }

  // Those whose level is not kUnknownRain.
  constexpr RainZoneMask find_known_zones() const {
    RainZoneMask zones = 0;
    for (size_t zone = 0; zone < kRainZoneCount; ++zone) {
      zones |= static_cast<RainZoneMask>(get_level(zone) != kUnknownRain) << zone;
    }
    return zones;
  }

  // Whether a zone is higher than in `previous`, and at `min_level` or more.
  constexpr bool has_risen(const RainMap& previous, RainLevel min_level) const {
    RainMap bound;
    bound.bytes_.fill(0x11 * (std::max<RainLevel>(min_level, 1) - 1));
    bound.merge(previous);
    RainMap merged = bound;
    merged.merge(*this);
    return merged != bound;
  }

 private:
  static_assert(std::endian::native == std::endian::little);

  // Nibble i of the result is 0xF if bit i of `bits` is set, and otherwise 0.
  static constexpr uint64_t spread_to_nibbles(uint16_t bits) {
    uint64_t word = bits;
    word = (word | word << 24) & 0x0000'00FF'0000'00FF;
    word = (word | word << 12) & 0x000F'000F'000F'000F;
    word = (word | word << 6) & 0x0303'0303'0303'0303;
    return ((word | word << 3) & 0x1111'1111'1111'1111) * 0xF;
  }

  std::array<uint8_t, kRainZoneCount / 2> bytes_{};
};

}  // namespace stormmesh
