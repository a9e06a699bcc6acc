#pragma once

#include <fmt/format.h>

#include <string>

#include "model/city/city.h"
#include "model/plant/plant.h"

namespace stormmesh::test {

// TANK drains through GATE, and WELL through PUMP, to JOIN and the plant. TANK overflows at 3 m.
// Both receive a steady inflow, and TANK also the runoff of 2 ha.
inline constexpr const char* kSmallModel = R"([OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
SURCHARGE_METHOD SLOT
START_DATE 06/01/2026
END_DATE 06/01/2026
END_TIME 03:00:00
ROUTING_STEP 1
WET_STEP 00:01:00
[RAINGAGES]
GAUGE INTENSITY 0:05 1 TIMESERIES DRY
[TIMESERIES]
DRY 0:00 0
[SUBCATCHMENTS]
ROOFS GAUGE TANK 2 100 200 1 0
[SUBAREAS]
ROOFS 0.012 0.1 0 0 100 OUTLET
[INFILTRATION]
ROOFS 60 10 4 7 0
[JUNCTIONS]
JOIN 9 6 0 0 0
[OUTFALLS]
PLANT 8 FREE NO
RIVER 10 FREE NO
[STORAGE]
TANK 10 5 0 FUNCTIONAL 0 0 20 0 0
WELL 5 5 0 FUNCTIONAL 0 0 10 0 0
[CONDUITS]
MAIN JOIN PLANT 100 0.013 0 0 0 0
[PUMPS]
PUMP WELL JOIN RATE OFF 1.5 0.5
[ORIFICES]
GATE TANK JOIN SIDE 0 0.65 NO 0
[WEIRS]
SPILLWAY TANK RIVER TRANSVERSE 3 1.84 NO 0 0
[XSECTIONS]
MAIN CIRCULAR 0.8 0 0 0 1
GATE RECT_CLOSED 0.2 0.2 0 0
SPILLWAY RECT_OPEN 1 3 0 0
[CURVES]
RATE Pump4 0 0.05
RATE 5 0.05
[DWF]
TANK FLOW 0.02
WELL FLOW 0.01
)";

inline constexpr SiteIndex kTankSite = 0;
inline constexpr SiteIndex kWellSite = 1;
inline constexpr SiteIndex kJoinSite = 2;

// 60 mm/h from minute 10 to minute 40: 600 m3.
inline constexpr const char* kSmallStorm = "minute,GAUGE\n0,0\n10,60\n40,0\n";

// `scenario_tables` follow the [network] table.
inline CityTexts make_small_city_texts(const std::string& scenario_tables = "",
                                       const std::string& rain_csv = "") {
  return {.model_inp = kSmallModel,
          .scenario_toml = "[network]\ntreatment = [\"PLANT\"]\n" + scenario_tables,
          .sites_csv =
              "node,actuators,max_depth_m,gateway\nTANK,GATE,2.0,true\nWELL,PUMP,3.0,false\nJOIN,,4.0,true\n",
          .rain_csv = rain_csv};
}

inline std::string format_fault(const char* kind, const char* site, int start_s, int duration_s,
                                const char* extra = "") {
  return fmt::format("[[fault]]\nkind = \"{}\"\nsites = [\"{}\"]\nstart_s = {}\nduration_s = {}\n{}\n", kind,
                     site, start_s, duration_s, extra);
}

// A valid command for the current sample, with a key above all that this function gave out earlier.
inline Command make_command(const Plant& plant, float value, CommandKind kind = CommandKind::kSet) {
  const int64_t time_ms = plant.get_time_ms();
  return {.key = {1, static_cast<uint32_t>(time_ms / kSamplePeriod.count() + 1)},
          .sample_time_ms = time_ms,
          .not_after_ms = time_ms + kActionPeriod.count(),
          .value = value,
          .order = {.order_id = 1, .operand = kind == CommandKind::kRelease ? 1U : 0U},
          .kind = kind};
}

enum class Heartbeats : uint8_t { kSent, kMissing };

inline void advance_until(Plant& plant, int64_t time_s, Heartbeats heartbeats = Heartbeats::kSent) {
  while (plant.get_time_ms() < time_s * 1000 && !plant.is_finished()) {
    for (size_t site = 0; site < plant.get_site_count() && heartbeats == Heartbeats::kSent; ++site) {
      plant.record_heartbeat(site);
    }
    plant.advance();
  }
}

inline void run_to_end(Plant& plant) { advance_until(plant, INT32_MAX); }

}  // namespace stormmesh::test
