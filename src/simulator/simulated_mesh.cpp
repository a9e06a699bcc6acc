#include "simulator/simulated_mesh.h"

#include <algorithm>

#include "historian/historian_reader.h"
#include "runtime/run_directory.h"
#include "support/worker_pool.h"

namespace stormmesh {
namespace {

// Simulated operators and sites are in one process, so their key need not be secret.
constexpr OrderKey kOrderKey{};
// A district must have about this many sites and this long a window to repay a barrier.
constexpr size_t kMinDistrictSize = 32;
constexpr int64_t kMinParallelWindowMs = 250;

// The least time that a frame takes to arrive. Carrier sense needs each slot finished before the next begins.
int64_t choose_window_ms(const RadioConfig& radio) {
  const int64_t lookahead_ms =
      radio.slot_ms + (radio.access == RadioAccess::kCsma ? 0 : radio.min_hop_delay_ms);
  return std::min(lookahead_ms, kSamplePeriod.count());
}

}  // namespace

SimulatedMesh::SimulatedMesh(const City& city, const Commissioning& commissioning,
                             const FaultSchedule& schedule, const std::filesystem::path& run_directory,
                             SimulatedPlant& plant, WorkerPool& pool)
    : city_(city),
      commissioning_(commissioning),
      run_directory_(run_directory),
      plant_(plant),
      pool_(pool),
      sites_(city, commissioning, schedule, kOrderKey),
      window_ms_(choose_window_ms(sites_.get_radio_config())),
      wake_times_ms_(sites_.get_size()),
      historian_(city, run_directory, schedule, kOrderKey),
      evidence_(run_directory, run_directory, run_directory, run_directory) {
  const bool is_parallel =
      window_ms_ >= kMinParallelWindowMs && city.scenario.radio.access == RadioAccess::kSlots;
  const size_t size = sites_.get_size();
  const size_t count =
      std::clamp<size_t>(size / kMinDistrictSize, 1, is_parallel ? pool.get_thread_count() : 1);
  districts_.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    districts_.emplace_back(sites_, plant, wake_times_ms_, size * index / count, size * (index + 1) / count);
  }
}

void SimulatedMesh::run_period() {
  const int64_t start_ms = plant_.get_time_ms();
  const int64_t end_ms = start_ms + kSamplePeriod.count();
  historian_.advance(start_ms, plant_.is_finished());
  deliver_replies();
  for (int64_t time_ms = start_ms; time_ms < end_ms; time_ms += window_ms_) {
    sweep_districts({std::min(time_ms + window_ms_, end_ms), window_count_++, time_ms == start_ms});
    collect_outputs();
  }
}

void SimulatedMesh::sweep_districts(const Window& window) {
  if (districts_.size() == 1) {
    districts_.front().sweep(window, districts_);
    return;
  }
  pool_.run_on_each_thread([&](size_t index) {
    if (index < districts_.size()) {
      districts_[index].sweep(window, districts_);
    }
  });
}

void SimulatedMesh::deliver_replies() {
  historian_.get_replies().drain([&](SiteIndex gateway, std::span<const uint8_t> message) {
    const size_t position = sites_.get_position(gateway);
    sites_.get_host(position).handle_backhaul(plant_.get_time_ms(), message);
    wake_times_ms_[position] = sites_.get_host(position).get_wake_time_ms();
  });
}

// Districts are in sweep order, so the outputs are in the same order for any number of them.
void SimulatedMesh::collect_outputs() {
  const auto write_rows = [&]<typename Row>(RowBuffer<Row>& rows) {
    if (!rows.empty()) {
      std::get<EvidenceWriter<Row>>(evidence_).append(rows);
      rows.clear();
    }
  };
  for (District& district : districts_) {
    historian_.receive(plant_.get_time_ms(), district.get_backhaul());
    std::apply([&](auto&... buffers) { (write_rows(buffers), ...); }, district.get_evidence());
  }
}

SiteActivity SimulatedMesh::get_activity(SiteIndex site) const {
  const SiteHost& host = get_host(site);
  if (host.find_running_controller() == nullptr) {
    return SiteActivity::kDown;
  }
  return host.has_news(plant_.get_time_ms()) ? SiteActivity::kMesh : SiteActivity::kLocal;
}

MeshSnapshot SimulatedMesh::take_snapshot() const {
  MeshSnapshot snapshot;
  std::vector<float> news_ages_s;
  for (const SiteConfig& config : commissioning_.sites) {
    const SiteHost& host = get_host(config.site);
    snapshot.site_activities.push_back(get_activity(config.site));
    snapshot.frame_count += host.get_radio_statistics().frame_count;
    snapshot.collision_count += host.get_radio_statistics().collision_count;
    if (expects_news(config)) {
      news_ages_s.push_back(host.measure_news_age_ms(plant_.get_time_ms()) / 1000.0F);
    }
  }
  if (!news_ages_s.empty()) {
    std::ranges::sort(news_ages_s);
    snapshot.median_news_age_s = news_ages_s[news_ages_s.size() / 2];
    snapshot.max_news_age_s = news_ages_s.back();
  }
  return snapshot;
}

std::vector<std::string> SimulatedMesh::list_fallback_sites() const {
  std::vector<std::string> names;
  for (const SiteConfig& config : commissioning_.sites) {
    const SiteActivity activity = get_activity(config.site);
    if (activity == SiteActivity::kDown || (activity == SiteActivity::kLocal && expects_news(config))) {
      names.push_back(city_.sites[config.site].name);
    }
  }
  return names;
}

std::vector<SiteIndex> SimulatedMesh::list_undrained_sites(const Historian& historian) const {
  const std::vector<SiteIndex> incomplete_sites = historian.list_incomplete_sites();
  std::vector<SiteIndex> sites;
  for (const SiteConfig& config : commissioning_.sites) {
    const Controller* controller = get_host(config.site).find_running_controller();
    if (std::ranges::binary_search(incomplete_sites, config.site) ||
        (controller != nullptr &&
         historian.get_last_key(config.site) < controller->get_log().get_last_key())) {
      sites.push_back(config.site);
    }
  }
  return sites;
}

bool SimulatedMesh::is_drained() const {
  const Historian* historian = historian_.find_historian();
  return historian != nullptr && historian->is_complete() && list_undrained_sites(*historian).empty();
}

void SimulatedMesh::finish(RunSummary& summary) {
  std::apply([](auto&... writers) { (writers.flush(), ...); }, evidence_);
  for (const SiteIndex site : list_undrained_sites(historian_.finish(plant_.get_time_ms()))) {
    summary.undrained_sites.push_back(city_.sites[site].name);
  }
  summary.sites = sites_.collect_statistics();
  for (const District& district : districts_) {
    summary.sites.news_ages.merge(district.get_news_ages());
  }
  summary.record_count = HistorianReader(run_directory_ / kHistorianFileName).count_records();
}

}  // namespace stormmesh
