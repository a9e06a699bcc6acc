#include "fault_search/partition_mix.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace stormmesh::test {
namespace {

// One more than a PLC has slots. They take turns, so no lockout may be refused.
constexpr uint32_t kCrewCount = 5;
constexpr double kMaxEpisodeS = 2400;

std::string format_fault(std::string_view kind, double start_s, double duration_s) {
  return fmt::format("\n[[fault]]\nkind = \"{}\"\nstart_s = {}\nduration_s = {}\n", kind, start_s,
                     duration_s);
}

// Each job of a crew is a lockout, which it may repeat, and a release.
std::string draw_jobs(const Link& link, double start_s, double end_s, Random& random) {
  std::string text;
  double time_s = start_s;
  const auto append_order = [&](std::string_view action, std::string_view author) {
    text += fmt::format("\n[[operator]]\naction = \"{}\"\ntime_s = {}\nasset = \"{}\"\nby = \"{}\"\n", action,
                        time_s, link.name, author);
    time_s += 1 + random.draw_index(random.draw_bool(0.7) ? 40 : 150);
  };
  uint32_t crew_index = random.draw_index(kCrewCount);
  while (time_s < end_s) {
    if (random.draw_bool(0.4)) {
      append_order("override", "shift");
      text += fmt::format("setting = {}\nfor_s = {}\n", random.draw_index(2), 60 + random.draw_index(7200));
      if (random.draw_bool(0.3)) {
        append_order("release", "shift");
      }
      continue;
    }
    const std::string crew = fmt::format("crew {}", 1 + crew_index++ % kCrewCount);
    for (uint32_t count = 1 + random.draw_index(3); count > 0; --count) {
      append_order("lockout", crew);
    }
    append_order("release", crew);
  }
  return text;
}

}  // namespace

std::string draw_partitions(const City& city, double end_s, Random& random) {
  std::vector<Site> sites;
  std::ranges::copy_if(city.sites, std::back_inserter(sites),
                       [](const Site& site) { return !site.actuators.empty(); });
  sites.resize(std::min<size_t>(sites.size(), 3));
  std::string text;
  for (double start_s = 300 + random.draw_index(600); start_s + kMaxEpisodeS <= end_s;
       start_s += kMaxEpisodeS) {
    // A gateway does not drop a historian for a short one.
    const double duration_s = 15 + random.draw_index(random.draw_bool(0.3) ? 40 : 900);
    for (int path_index = 0; path_index < 2; ++path_index) {
      text += format_fault("historian_outage", start_s,
                           duration_s + (random.draw_bool(0.4) ? random.draw_index(400) : 0));
    }
    for (uint32_t index = 0, count = random.draw_index(4); index < count; ++index) {
      text += format_fault("historian_outage", start_s + 1 + index + 4 * random.draw_index(duration_s / 4),
                           5 + random.draw_index(random.draw_bool(0.7) ? 60 : 900));
    }
    for (const Site& site : sites) {
      if (!site.is_gateway && random.draw_bool(0.3)) {
        text += format_fault("crash", start_s - 200 + random.draw_index(duration_s + 400),
                             100 + random.draw_index(800));
        text += fmt::format("sites = [\"{}\"]\n", site.name);
      }
      text += draw_jobs(city.model.links[site.actuators.front().link], start_s + 10 - random.draw_index(100),
                        start_s + duration_s + 100 - random.draw_index(200), random);
    }
  }
  return text;
}

}  // namespace stormmesh::test
