#include "analysis/replay/qualifications.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

// A controller's restart leaves a shorter gap, in which little rain can fall.
constexpr int64_t kMinRainGapS = 300;
// Modelled spill may differ from metered spill by this fraction of the larger, or by the minimum.
constexpr double kMaxSpillErrorFraction = 0.2;
constexpr double kMinSpillErrorMl = 10e6;
// Of the saving.
constexpr double kMaxHeldFraction = 0.1;

std::string join_names(std::vector<std::string> names) {
  constexpr size_t kMaxListedCount = 8;
  if (const size_t count = names.size(); count > kMaxListedCount) {
    names.resize(kMaxListedCount);
    names.push_back(fmt::format("and {} more", count - kMaxListedCount));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

std::vector<std::string> select_names(const PageJson& rows, const char* key, const auto& is_selected) {
  std::vector<std::string> names;
  for (const PageJson& row : rows) {
    if (is_selected(row)) {
      names.push_back(row[key]);
    }
  }
  return names;
}

// A meter with a gap gives a lower bound, which can only show that the model spills too little.
std::string describe_spill_error(const PageJson& outfalls) {
  double metered_ml = 0;
  double modelled_ml = 0;
  for (const PageJson& outfall : outfalls) {
    if (outfall["is_metered_in_full"] == true || outfall["metered_ml"] > outfall["operated_ml"]) {
      metered_ml += outfall["metered_ml"].get<double>();
      modelled_ml += outfall["operated_ml"].get<double>();
    }
  }
  return std::abs(modelled_ml - metered_ml) <=
                 std::max(kMinSpillErrorMl, kMaxSpillErrorFraction * std::max(modelled_ml, metered_ml))
             ? ""
             : fmt::format("the model spills {:.0f} m3 where the meters counted {:.0f} m3.",
                           modelled_ml / 1e6, metered_ml / 1e6);
}

std::string describe_held_water(const PageJson& replay) {
  const bool is_hypothetical = replay["controlled_site_count"] == 0;
  const PageJson& passive = replay["cases"]["passive"];
  const PageJson& controlled = replay["cases"][is_hypothetical ? "mesh" : "operated"];
  const double held_ml =
      controlled["final_storage_ml"].get<double>() - passive["final_storage_ml"].get<double>();
  const double saving_ml =
      passive["river_spill_ml"].get<double>() - controlled["river_spill_ml"].get<double>();
  return saving_ml < kMinSpillErrorMl || held_ml <= std::max(kMinSpillErrorMl, kMaxHeldFraction * saving_ml)
             ? ""
             : fmt::format(
                   "control {} {:.0f} m3 when the period ends, so the saving may yet fall or rise. End it "
                   "later.",
                   is_hypothetical ? "would still hold" : "still holds", held_ml / 1e6);
}

}  // namespace

PageJson list_qualifications(const PageJson& replay) {
  PageJson qualifications = PageJson::array();
  const auto add_text = [&](const char* kind, const std::string& text) {
    if (!text.empty()) {
      qualifications.push_back({{"kind", kind}, {"text", text}});
    }
  };
  const auto add_names = [&](const char* kind, const char* text_format,
                             const std::vector<std::string>& names) {
    add_text(kind, names.empty() ? "" : fmt::format(fmt::runtime(text_format), join_names(names)));
  };
  const PageJson& sites = replay["sites"];
  add_names("poor_fit",
            "the model fits the measured level poorly at {}. Check those gauges, or calibrate the model.",
            select_names(sites, "name", [](const PageJson& site) {
              return !site["fit"].is_null() && site["fit"]["is_poor"] == true;
            }));
  add_names("no_levels", "no level was recorded at {}, so the model is unproven there.",
            select_names(sites, "name", [](const PageJson& site) { return site["fit"].is_null(); }));
  add_text("spill_mismatch", describe_spill_error(replay["outfalls"]));
  add_names("rain_gap",
            "the rain record has gaps at {}. The other gauges fill them where they can, and the rest counts "
            "as dry.",
            select_names(replay["gauges"], "site",
                         [](const PageJson& gauge) { return gauge["gap_s"] >= kMinRainGapS; }));
  add_names(
      "interruption",
      "control was interrupted in wet weather at {}. The saving allows for that, and takes a PLC that was "
      "not read to have run its own logic.",
      select_names(sites, "name", [](const PageJson& site) {
        return site["has_interruption"] == true && site["mode"] != "shadow" && site["mode"] != "local";
      }));
  add_names("expired_series", "the model's time series {} do not cover the period.",
            replay["expired_series"]);
  add_names(
      "missing_assets",
      "the model lacks {}, whose records are left out. Pass the scenario of that period with --scenario.",
      replay["missing_assets"]);
  add_text("held_water", describe_held_water(replay));
  return qualifications;
}

}  // namespace stormmesh
