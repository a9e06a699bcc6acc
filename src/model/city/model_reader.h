#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "model/city/model.h"
#include "model/city/rain_settings.h"

namespace stormmesh {

struct ModelRain {
  bool is_skipped =
      false;  // Leaves the gauges empty and opens no rain file, for a scenario that replaces it.
  RainSettings settings;
  std::optional<double> duration_s;  // Of the run, in which defects count. By default the model's own.
};

// Reads an EPA SWMM 5 input file. Throws InputError with the file, line and asset.
Model read_model(const std::filesystem::path& path, const ModelRain& rain = {});

// As read_model, from `text`. `path` appears in messages and locates the files that the model names.
Model parse_model(std::string text, const std::filesystem::path& path = "model.inp",
                  const ModelRain& rain = {});

}  // namespace stormmesh
