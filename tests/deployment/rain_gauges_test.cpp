#include <gmock/gmock.h>

#include <set>

#include "core/plc/rain_counter.h"
#include "operations/deployment/mapped_gauges.h"
#include "operations/deployment/planner.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using testing::HasSubstr;

FieldSettings parse_gauge_settings(const std::string& keys) {
  return FieldSettings::parse_text(
      "[sites.r2.modbus]\ntcp = \"127.0.0.1:5023\"\n[sites.r2.modbus.rain_gauge]\n" + keys, "field.toml");
}

TEST(RainGauges, ADeploymentHasOnlyThoseThatItsSettingsMap) {
  const City city = load_city(STORMMESH_SOURCE_DIRECTORY "/examples/pilot/scenario.toml");
  const FieldSettings settings = parse_gauge_settings("counter = { address = 50 }\ntip_mm = 0.1\n");
  DeploymentRecord record;
  const City mapped_city = keep_mapped_rain_gauges(city, settings);
  for (const ControllerConfig& planned : plan_sites(city, settings, {}, {}, record)) {
    const auto config = ControllerConfig::parse_text(format_entries(planned.list_entries()), "site.toml");
    const bool is_mapped = config.name == "R2";
    EXPECT_EQ(config.site.has_rain_gauge, is_mapped) << config.name;
    EXPECT_EQ(config.make_register_map().rain_gauge.value_or(RainGaugePoints{}).tip_mm, is_mapped ? 0.1 : 0);
    EXPECT_EQ(mapped_city.sites[config.site.site].rain_gauge != kNoIndex, is_mapped) << config.name;
  }
  EXPECT_THAT(describe_mapped_rain_gauges(city, settings),
              testing::AllOf(HasSubstr("maps 1."), HasSubstr("lacks 2"), HasSubstr("N3, N7.")));
}

// A site that misses the rollout keeps its covering zones.
TEST(RainGauges, AddingOneChangesTheZoneOfNoOther) {
  const City city = load_city(STORMMESH_SOURCE_DIRECTORY "/examples/pilot/scenario.toml");
  DeploymentRecord record;
  std::string text;
  std::vector<ControllerConfig> installed;
  uint32_t port = 6000;
  for (const std::string name : {"N7", "N3", "R2"}) {
    text += fmt::format("[sites.{}.modbus]\ntcp = \"127.0.0.1:{}\"\n", name, ++port) +
            "rain_gauge = { counter = { address = 50 }, tip_mm = 0.2 }\n";
    for (ControllerConfig& config : installed) {
      config.modbus.tcp = config.name == name ? SocketAddress{INADDR_LOOPBACK, port} : config.modbus.tcp;
    }
    const std::vector targets =
        plan_sites(city, FieldSettings::parse_text(text, "field.toml"), {}, installed, record);
    std::set<uint8_t> zones;
    for (const ControllerConfig& target : targets) {
      const std::optional<uint8_t> zone = target.site.rain.zone;
      EXPECT_EQ(zone.has_value(), target.site.has_rain_gauge) << target.name;
      EXPECT_TRUE(!zone || zones.insert(*zone).second) << target.name;
      if (!installed.empty() && installed[target.site.site].site.rain.zone) {
        EXPECT_EQ(zone, installed[target.site.site].site.rain.zone) << target.name;
      }
    }
    installed = targets;
  }
}

TEST(RainGauges, ABadMapNamesTheFileAndTheKey) {
  for (const auto& [keys, message] :
       {std::pair("counter = { address = 50 }", "rain_gauge.tip_mm is missing"),
        {"tip_mm = 0.2", "rain_gauge.counter is missing"},
        {"counter = { address = 50 }\ntip_mm = 200", "rain_gauge.tip_mm is 200"},
        {"counter = { address = 50, bit = 1 }\ntip_mm = 0.2", "rain_gauge.counter is a single bit"},
        {"counter = { address = 50, offset = -9 }\ntip_mm = 0.2", "rain_gauge.counter has an offset"},
        {"counter = { address = 50, refresh_s = 60 }\ntip_mm = 0.2",
         "rain_gauge.counter has max_flow_m3s"}}) {
    const std::string text = keys;
    EXPECT_THAT([&] { parse_gauge_settings(text); },
                testing::ThrowsMessage<InputError>(
                    testing::AllOf(testing::StartsWith("field.toml:"), HasSubstr(message))));
  }
}

TEST(RainGauges, EveryRegisterTypeCarriesWholeTipsAndADeadGauge) {
  for (int type = 0; type <= static_cast<int>(RegisterType::kFloat64); ++type) {
    const RainGaugePoints gauge{{.type = static_cast<RegisterType>(type)}, 0.254};
    std::vector<uint16_t> registers(gauge.counter.get_register_count());
    for (const auto& [rain_um, expected_um] : {std::pair<int64_t, int64_t>(0, 0),
                                               {1000, 762},
                                               {254'000, 254'000},
                                               {kNoRainReading, kNoRainReading}}) {
      encode_rain_um(gauge, rain_um, {}, registers);
      EXPECT_EQ(decode_rain_um(gauge, registers, {}), expected_um) << type;
    }
  }
  EXPECT_EQ(decode_rain_um({{.type = RegisterType::kInt16}, 0.2}, std::array<uint16_t, 1>{0x8000}, {}),
            kNoRainReading);
}

}  // namespace
}  // namespace stormmesh
