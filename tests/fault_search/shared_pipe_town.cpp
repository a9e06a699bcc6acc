#include "fault_search/shared_pipe_town.h"

#include <fmt/format.h>

#include <string>

#include "platform/support/random.h"

namespace stormmesh::test {
namespace {

constexpr const char* kInlet = R"([OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
END_TIME 12:00
[RAINGAGES]
RG INTENSITY 0:01 1 TIMESERIES NoRain
[TIMESERIES]
NoRain 0:00 0
[STORAGE]
Inlet 10 5 0 FUNCTIONAL 0 0 100
[OUTFALLS]
Plant 9 FREE
River 9 FREE
[CONDUITS]
Works Inlet Plant 50 0.013 0 0 0 0.8
[WEIRS]
Overflow Inlet River TRANSVERSE 2.2 1.84
[XSECTIONS]
Works CIRCULAR 1 0 0 0
Overflow RECT_OPEN 1 8 0 0
)";

std::string format_catchment(const std::string& node, double area_ha) {
  return fmt::format(
      "[SUBCATCHMENTS]\nC{0} RG {0} {1:.2f} 100 {2:.0f} 1 0\n[SUBAREAS]\nC{0} 0.015 0.2 1 5 25 OUTLET\n"
      "[DWF]\n{0} FLOW 0.003\n",
      node, area_ha, 70 * area_ha);
}

// The manhole `node` and its pipe to `next`.
std::string format_manhole(const std::string& node, double invert_m, const std::string& next, double length_m,
                           double diameter_m, double outlet_offset_m) {
  return fmt::format(
      "[JUNCTIONS]\n{0} {1} 3\n[CONDUITS]\nP{0} {0} {2} {3:.0f} 0.013 0 {5}\n[XSECTIONS]\nP{0} CIRCULAR "
      "{4:.2f} 0 0 0\n",
      node, invert_m, next, length_m, diameter_m, outlet_offset_m);
}

}  // namespace

CityTexts generate_shared_pipe_town(uint64_t seed) {
  Random random(derive_seed(seed, 2));
  CityTexts texts{.model_inp = kInlet + format_catchment("Inlet", 55),
                  .scenario_toml = fmt::format(
                      "seed = {}\n[network]\nmodel = \"city.inp\"\nsites = \"sites.csv\"\n"
                      "treatment = [\"Plant\"]\n[storm]\nrain = \"rain.csv\"\nrain_hold_s = 86400\n",
                      seed),
                  .sites_csv = "node,actuators,max_depth_m,gateway,rain_gauge\nInlet,,3.2,true,RG\n",
                  .rain_csv = fmt::format("minute,RG\n0,{:.1f}\n{},0\n", random.draw_between(6, 9),
                                          80 + random.draw_index(40))};
  const uint32_t junction_count = 1 + random.draw_index(3);
  for (uint32_t index = 0; index < junction_count; ++index) {
    const std::string name = fmt::format("J{}", index);
    const double length_m = random.draw_between(100, 500);
    const double diameter_m = random.draw_between(0.4, 0.55);
    texts.model_inp +=
        format_manhole(name, 13 + index, index == 0 ? "Inlet" : fmt::format("J{}", random.draw_index(index)),
                       length_m, diameter_m, index == 0 ? 2.3 : 0);
    texts.model_inp += random.draw_bool(0.5) ? format_catchment(name, random.draw_between(0.5, 3)) : "";
    texts.sites_csv += random.draw_bool(0.25) ? name + ",,2.7,false,\n" : "";
  }
  const uint32_t tank_count = 2 + random.draw_index(4);
  for (uint32_t index = 0; index < tank_count; ++index) {
    const std::string name = fmt::format("T{}", index);
    texts.model_inp += fmt::format(
        "[STORAGE]\n{0} 19 4 0 FUNCTIONAL 0 0 {1:.0f}\n[ORIFICES]\nG{0} {0} {0}Out SIDE 0 0.65\n"
        "[XSECTIONS]\nG{0} RECT_CLOSED 0.5 0.5 0 0\n",
        name, random.draw_between(100, 400));
    texts.model_inp += format_manhole(name + "Out", 18, fmt::format("J{}", random.draw_index(junction_count)),
                                      100, 0.9, 0.3);
    texts.model_inp += format_catchment(name, random.draw_between(4, 10) / tank_count);
    texts.sites_csv += fmt::format("{0},G{0},3.5,false,\n", name);
  }
  return texts;
}

}  // namespace stormmesh::test
