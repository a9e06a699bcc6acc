#include "city/generator.h"

#include "city/generation/layout.h"
#include "city/input_limits.h"
#include "support/input_error.h"
#include "support/text_file.h"

namespace stormmesh {
namespace {

void check_count(std::string_view name, size_t count, size_t min, size_t max) {
  if (count < min || count > max) {
    throw InputError(fmt::format("the {} count is {}; expected {} to {}", name, count, min, max));
  }
}

std::string format_scenario(const GeneratorOptions& options, const generation::Layout& layout,
                            std::string_view storm_name) {
  // A TOML integer has 63 bits and a sign.
  return fmt::format(R"(seed = {}

[network]
model = "city.inp"
sites = "sites.csv"
treatment = ["WWTP"]

[limits]
gate_stroke_s = {}

[storm]
rain = "rain/{}.csv"
duration_h = 24
)",
                     options.seed << 1 >> 1, layout.gate_stroke_s, storm_name);
}

}  // namespace

GeneratedCity generate_city(const GeneratorOptions& options) {
  // Rain stays under what the pipes are sized for, so that streets do not flood without control.
  constexpr double kMaxRainToDesignRatio = 0.9;
  check_count("site", options.site_count, kMinGeneratedSiteCount, kMaxSiteCount);
  check_count("storm", options.storm_count, 1, kMaxGeneratedStormCount);
  const generation::Layout layout = generation::design_layout(options);
  const generation::GaugeGrid gauges(layout.extent);
  GeneratedCity city;
  for (uint32_t index = 0; index < options.storm_count; ++index) {
    const generation::Storm storm =
        draw_storm(gauges, kMaxRainToDesignRatio * layout.design_rain_mm_per_hour, options.seed, index);
    city.storms.push_back({storm.name, format_rain(storm), format_scenario(options, layout, storm.name)});
    if (index == 0) {
      const std::string title = fmt::format("A synthetic combined sewer with {} sites, from seed {}",
                                            options.site_count, options.seed);
      city.texts = {format_model(layout, storm, title), city.storms[0].scenario_toml, format_sites(layout),
                    city.storms[0].rain_csv};
    }
  }
  return city;
}

void write_generated_city(const GeneratedCity& city, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory / "rain");
  write_text_file(directory / "city.inp", city.texts.model_inp);
  write_text_file(directory / "sites.csv", city.texts.sites_csv);
  for (const GeneratedStorm& storm : city.storms) {
    write_text_file(directory / "rain" / (storm.name + ".csv"), storm.rain_csv);
    write_text_file(directory / (storm.name + ".toml"), storm.scenario_toml);
  }
  write_text_file(directory / "scenario.toml", city.texts.scenario_toml);
}

}  // namespace stormmesh
