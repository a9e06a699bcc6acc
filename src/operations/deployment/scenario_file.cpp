#include "operations/deployment/scenario_file.h"

#include "operations/deployment/applied_file.h"

namespace stormmesh {
namespace {

constexpr uint32_t kScenarioFormatVersion = 1;
constexpr const char* kScenarioFileName = "scenario.bin";

// A saved std::string is limited to 64 KiB.
struct SavedText {
  bool is_present = false;
  std::vector<char> characters;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.is_present, self.characters);
  }
};

constexpr std::array kOptionalTexts{&ScenarioFiles::scenario_toml, &ScenarioFiles::sites_csv,
                                    &ScenarioFiles::rain_csv, &ScenarioFiles::node_limits_csv,
                                    &ScenarioFiles::commissioning_model_inp};

struct SavedScenario {
  std::vector<char> model_inp;
  std::array<SavedText, kOptionalTexts.size()> optional_texts;

  static void transfer_fields(auto& archive, auto& self) {
    archive.transfer(self.model_inp);
    for (auto& text : self.optional_texts) {
      archive.transfer(text);
    }
  }
};

}  // namespace

void save_scenario_files(const Deployment& deployment, const City& city) {
  const ScenarioFiles& files = *city.files;
  SavedScenario saved{.model_inp = {files.model_inp.begin(), files.model_inp.end()}};
  for (size_t index = 0; index < kOptionalTexts.size(); ++index) {
    if (const std::optional<std::string>& text = files.*kOptionalTexts[index]) {
      saved.optional_texts[index] = {true, {text->begin(), text->end()}};
    }
  }
  save_applied_file(deployment.get_directory() / kScenarioFileName, kScenarioFormatVersion, saved);
}

City load_applied_city(const Deployment& deployment) {
  const DeploymentRecord& record = deployment.get_record();
  const CityOverrides overrides{.treatment = record.treatment, .skips_rain = true};
  const std::filesystem::path path = deployment.get_directory() / kScenarioFileName;
  if (!exists(path)) {
    return load_city(record.scenario, overrides);
  }
  const auto saved = load_applied_file<SavedScenario>(path, kScenarioFormatVersion);
  ScenarioFiles files{.model_inp = {saved.model_inp.begin(), saved.model_inp.end()}};
  for (size_t index = 0; const SavedText& text : saved.optional_texts) {
    if (text.is_present) {
      (files.*kOptionalTexts[index]).emplace(text.characters.begin(), text.characters.end());
    }
    ++index;
  }
  return load_city(record.scenario, std::move(files), overrides);
}

}  // namespace stormmesh
