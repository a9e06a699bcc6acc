#include "fault_search/fault_scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <set>
#include <sstream>

#include "fault_search/device_scenario.h"
#include "fault_search/partition_mix.h"
#include "fault_search/plc_program_mix.h"
#include "fault_search/rain_gauge_mix.h"
#include "fault_search/shared_pipe_town.h"
#include "model/city/generator.h"
#include "platform/support/random.h"

namespace stormmesh::test {
namespace {

constexpr double kLastFaultEndS = kFaultRunDurationH * 3600 - 1200;

// Log-uniform, so that faults shorter than a sample and longer than a lease are both common.
double draw_duration_s(Random& random) {
  return std::round(std::exp(random.draw_between(0, std::log(2400.0))));
}

std::optional<double> draw_value(FaultKind kind, Random& random) {
  switch (kind) {
    case FaultKind::kDiskRollback:
    case FaultKind::kHistorianDiskRollback:
      return draw_duration_s(random);
    case FaultKind::kRadioLoss:
      return std::min(1.0, random.draw_between(0.4, 1.3));
    case FaultKind::kClockJump:
      return std::round(random.draw_between(-7200, 7200));
    case FaultKind::kHistorianClockJump:
      // From a minute to a month.
      return std::round((random.draw_bool(0.5) ? 60 : -60) *
                        std::exp(random.draw_between(0, std::log(43'200.0))));
    case FaultKind::kHistorianClockDrift:
      // chrony's default maxslewrate.
      return std::round(random.draw_between(-83'333, 83'333));
    case FaultKind::kDatagramDuplicate:
    case FaultKind::kDatagramReorder:
    case FaultKind::kDatagramCorrupt:
    case FaultKind::kDatagramForge:
    case FaultKind::kDatagramReplay:
      return random.draw_between(0.05, 0.6);
    case FaultKind::kClockDrift:
      return std::round(random.draw_between(-200, 200));
    case FaultKind::kSensorDrift:
      return random.draw_between(-1, 1);
    case FaultKind::kSensorSpike:
      return random.draw_between(-2, 4);
    case FaultKind::kCrashAtStep:
      return random.draw_index(4);
    default:
      return std::nullopt;
  }
}

std::string draw_sites(const City& city, Random& random) {
  if (random.draw_bool(0.4)) {
    return fmt::format("fraction = {:.2f}\n", std::min(1.0, random.draw_between(0.1, 1.2)));
  }
  std::set<std::string> names;
  for (uint32_t count = 1 + random.draw_index(3); count > 0; --count) {
    names.insert(city.sites[random.draw_index(city.sites.size())].name);
  }
  return fmt::format("sites = [\"{}\"]\n", fmt::join(names, "\", \""));
}

std::string draw_fault(const City& city, FaultKind kind, double start_s, double duration_s, Random& random,
                       const std::string& sites_key = {}) {
  std::string text = fmt::format("\n[[fault]]\nkind = \"{}\"\nstart_s = {:.1f}\nduration_s = {}\n",
                                 get_fault_kind_name(kind), start_s, duration_s);
  if (takes_sites(kind)) {
    text += sites_key.empty() ? draw_sites(city, random) : sites_key;
  }
  if (const std::optional<double> value = draw_value(kind, random)) {
    text += fmt::format("value = {:.2f}\n", *value);
  }
  return text;
}

// The shift gives every override, and crews give the lockouts.
constexpr std::string_view kShift = "shift";
constexpr std::array<std::string_view, 3> kCrews{"crew 1", "crew 2", "crew 3"};

void append_order(std::string& text, const Link& link, std::string_view action, double time_s,
                  std::string_view author) {
  text += fmt::format("\n[[operator]]\naction = \"{}\"\ntime_s = {:.0f}\nasset = \"{}\"\nby = \"{}\"\n",
                      action, time_s, link.name, author);
}

void append_override(std::string& text, const Link& link, double time_s, double setting, double duration_s) {
  append_order(text, link, "override", time_s, kShift);
  text += fmt::format("setting = {}\nfor_s = {}\n", setting, duration_s);
}

// Half of the faults start within two minutes of the previous one, since bugs hide in overlaps.
std::string draw_faults(const City& city, Random& random) {
  std::string text;
  double start_s = random.draw_between(0, kLastFaultEndS);
  for (uint32_t count = 2 + random.draw_index(12); count > 0; --count) {
    const auto kind = static_cast<FaultKind>(random.draw_index(static_cast<uint32_t>(FaultKind::kPlcOutage)));
    const double duration_s = draw_duration_s(random);
    start_s = random.draw_bool(0.5) ? start_s + random.draw_between(0, 120)
                                    : random.draw_between(0, kLastFaultEndS);
    start_s = std::min(start_s, kLastFaultEndS - duration_s);
    text += draw_fault(city, kind, start_s, duration_s, random);
  }
  return text;
}

// At most one override, or one lockout and its release, for each actuator.
std::string draw_orders(const City& city, Random& random) {
  std::string text;
  for (const Site& site : city.sites) {
    if (site.actuators.empty() || !random.draw_bool(0.08)) {
      continue;
    }
    const double duration_s = draw_duration_s(random);
    const double time_s = std::floor(random.draw_between(0, kLastFaultEndS - duration_s));
    const Link& link = city.model.links[site.actuators.front().link];
    if (random.draw_bool(0.5)) {
      append_override(text, link, time_s, random.draw_index(2), duration_s);
    } else {
      append_order(text, link, "lockout", time_s, kCrews[0]);
      append_order(text, link, "release", time_s + duration_s, kCrews[0]);
    }
  }
  return text;
}

// A pause that starts with a sample falls between deciding and acting, and a brief crash returns a
// site while its old leases still run.
std::string draw_races(const City& city, Random& random) {
  constexpr std::array kKinds{FaultKind::kPause,           FaultKind::kCrash,
                              FaultKind::kPowerLoss,       FaultKind::kCrashAtStep,
                              FaultKind::kPartitionOneWay, FaultKind::kHistorianOutage};
  constexpr double kLongestS = 90;
  const auto draw_start_s = [&] { return 5.0 * random.draw_index((kLastFaultEndS - 3 * kLongestS) / 5); };
  std::string text;
  for (int count = 0; count < 30; ++count) {
    const FaultKind kind = kKinds[random.draw_index(kKinds.size())];
    const double start_s = draw_start_s();
    text += draw_fault(city, kind, start_s, 1 + random.draw_index(kLongestS), random);
  }
  for (const Site& site : city.sites) {
    if (!site.actuators.empty() && random.draw_bool(0.3)) {
      const double time_s = draw_start_s();
      const Link& link = city.model.links[site.actuators.front().link];
      append_override(text, link, time_s, 1, 2 * kLongestS);
      append_override(text, link, time_s + 1 + random.draw_index(kLongestS), 0, 2 * kLongestS);
    }
  }
  return text;
}

void append_random_order(std::string& text, const City& city, const Site& site, double time_s,
                         Random& random) {
  const Link& link = city.model.links[site.actuators[random.draw_index(site.actuators.size())].link];
  const std::string_view crew = kCrews[random.draw_index(kCrews.size())];
  const double choice = random.draw_unit();
  if (choice < 0.3) {
    const double setting = link.kind == LinkKind::kPump ? random.draw_index(2) : random.draw_index(17) / 16.0;
    append_override(text, link, time_s, setting, 60 + random.draw_index(3600));
  } else if (choice < 0.4) {
    append_order(text, link, "release", time_s, kShift);
  } else if (choice < 0.65) {
    append_order(text, link, "lockout", time_s, crew);
  } else if (choice < 0.8) {
    append_order(text, link, "release", time_s, crew);
  } else {
    // Without these, the actuator would seldom be free for an override.
    for (const std::string_view owner : kCrews) {
      append_order(text, link, "release", time_s, random.draw_bool(0.5) ? owner : "foreman");
      text += fmt::format("owner = \"{}\"\n", owner);
    }
  }
}

// A disk is lost while orders are on their way to a site that has faults of its own. Returns when all have
// ended.
double append_disk_loss(std::string& text, const City& city, const Site& site, double start_s,
                        bool sets_clock, Random& random) {
  constexpr std::array kSiteKinds{FaultKind::kPause,       FaultKind::kCrash,
                                  FaultKind::kCrashAtStep, FaultKind::kCrashAtStep,
                                  FaultKind::kPartition,   FaultKind::kHistorianOutage};
  constexpr std::array kLossKinds{FaultKind::kDiskLoss, FaultKind::kDiskRollback,
                                  FaultKind::kHistorianDiskLoss, FaultKind::kHistorianDiskRollback};
  constexpr uint32_t kLongestS = 300;
  const std::string site_key = fmt::format("sites = [\"{}\"]\n", site.name);
  double end_s = start_s;
  const auto append_fault = [&](FaultKind kind, const std::string& sites_key) {
    const double time_s = start_s + random.draw_index(kLongestS);
    const double duration_s = 1 + random.draw_index(kLongestS);
    text += draw_fault(city, kind, time_s, duration_s, random, sites_key);
    append_random_order(text, city, site, time_s + 10 - random.draw_index(40), random);
    append_random_order(text, city, site, time_s + duration_s, random);
    end_s = std::max(end_s, time_s + duration_s);
  };
  const FaultKind loss_kind = kLossKinds[random.draw_index(kLossKinds.size())];
  if (loss_kind == FaultKind::kDiskRollback) {
    // The old disk may then hold an override that has been released since.
    const Link& link = city.model.links[site.actuators.front().link];
    append_override(text, link, std::max(0.0, start_s - 200), 1, 3600);
    append_order(text, link, "release", start_s - 60, kShift);
  }
  append_fault(loss_kind, random.draw_bool(0.5) ? site_key : "");
  if (sets_clock) {
    append_fault(FaultKind::kHistorianClockJump, "");
  }
  for (uint32_t count = random.draw_index(4); count > 0; --count) {
    append_fault(kSiteKinds[random.draw_index(kSiteKinds.size())], site_key);
  }
  return end_s;
}

// With a modelled PLC, a site whose wall clock jumps boots again with that date on its I/O clock.
std::string draw_io_clock_steps(const City& city, std::span<const Site> sites, Random& random) {
  std::string text = "\n[plc]\ncloses_connection = true\n";
  for (const Site& site : sites) {
    const double duration_s = 1 + random.draw_index(3600);
    const double start_s = 40 + random.draw_index(kLastFaultEndS - duration_s - 40);
    text += draw_fault(city, FaultKind::kClockJump, start_s, duration_s, random,
                       fmt::format("sites = [\"{}\"]\n", site.name));
    for (const double step_s : {start_s, start_s + duration_s}) {
      append_random_order(text, city, site, step_s - random.draw_index(40), random);
    }
  }
  return text;
}

// Each falls close to an order, and a third of them into a time in which the site is down or cut off.
std::string draw_latch_faults(const City& city, std::span<const Site> sites, Random& random) {
  constexpr std::array kKinds{FaultKind::kLocalLatch, FaultKind::kLocalLatch, FaultKind::kPlcReplacement};
  constexpr std::array kSiteKinds{FaultKind::kCrash, FaultKind::kPause, FaultKind::kPartition};
  std::string text;
  for (uint32_t count = 2 + random.draw_index(6); count > 0; --count) {
    const Site& site = sites[random.draw_index(sites.size())];
    const std::string site_key = fmt::format("sites = [\"{}\"]\n", site.name);
    const FaultKind kind = kKinds[random.draw_index(kKinds.size())];
    const double start_s = 200 + random.draw_index(kLastFaultEndS - 800);
    const double duration_s = kind == FaultKind::kLocalLatch ? 5 + random.draw_index(240) : 0;
    text += draw_fault(city, kind, start_s, duration_s, random, site_key);
    append_random_order(text, city, site, start_s - random.draw_index(120), random);
    append_random_order(text, city, site, start_s + duration_s + 20 - random.draw_index(40), random);
    if (random.draw_bool(1.0 / 3)) {
      const FaultKind site_kind = kSiteKinds[random.draw_index(kSiteKinds.size())];
      const double lead_s = random.draw_index(60);
      text += draw_fault(city, site_kind, start_s - lead_s, 1 + random.draw_index(300), random, site_key);
    }
  }
  return text;
}

std::string draw_orders_and_disk_losses(const City& city, bool has_latch_faults, Random& random) {
  std::vector<Site> sites;
  std::ranges::copy_if(city.sites, std::back_inserter(sites),
                       [](const Site& site) { return !site.actuators.empty(); });
  // Orders conflict only if they share an actuator.
  while (sites.size() > 4) {
    sites.erase(sites.begin() + random.draw_index(sites.size()));
  }
  std::string text;
  if (sites.empty()) {
    return draw_faults(city, random);
  }
  // Half of the seeds keep the historian's clock right, so that overrides are checked to the millisecond.
  const bool sets_clocks = random.draw_bool(0.5);
  for (double time_s = 60 + random.draw_index(1800); time_s + 600 <= kLastFaultEndS;) {
    time_s =
        append_disk_loss(text, city, sites[random.draw_index(sites.size())], time_s, sets_clocks, random) +
        1800;
  }
  constexpr std::array kClockKinds{FaultKind::kHistorianClockJump, FaultKind::kHistorianClockJump,
                                   FaultKind::kHistorianClockDrift, FaultKind::kClockJump,
                                   FaultKind::kClockDrift};
  for (uint32_t count = sets_clocks ? 2 + random.draw_index(6) : 0; count > 0; --count) {
    const FaultKind kind = kClockKinds[random.draw_index(kClockKinds.size())];
    const double duration_s = 1 + random.draw_index(3600);
    text += draw_fault(city, kind, random.draw_between(0, kLastFaultEndS - duration_s), duration_s, random);
  }
  for (int count = 0; count < 60; ++count) {
    const double time_s = random.draw_index(kLastFaultEndS);
    append_random_order(text, city, sites[random.draw_index(sites.size())], time_s, random);
  }
  text += random.draw_bool(0.25) ? draw_io_clock_steps(city, sites, random) : "";
  return has_latch_faults && random.draw_bool(0.5) ? text + draw_latch_faults(city, sites, random) : text;
}

// The sites have no faults, so that every delay and loss is the historians'.
std::string draw_failovers(const City& city, Random& random) {
  constexpr std::array kKinds{FaultKind::kHistorianOutage, FaultKind::kHistorianOutage,
                              FaultKind::kHistorianOutage, FaultKind::kHistorianDiskLoss,
                              FaultKind::kHistorianDiskRollback};
  std::vector<Site> sites;
  std::ranges::copy_if(city.sites, std::back_inserter(sites),
                       [](const Site& site) { return !site.actuators.empty(); });
  sites.resize(std::min<size_t>(sites.size(), 3));
  const bool has_overlaps = random.draw_bool(0.5);
  std::string text;
  for (double start_s = 60 + random.draw_index(1800); start_s + 60 < kLastFaultEndS;) {
    const double duration_s =
        std::min(kLastFaultEndS - start_s,
                 random.draw_bool(0.5) ? draw_duration_s(random) : 300 + random.draw_index(2400));
    text += draw_fault(city, kKinds[random.draw_index(kKinds.size())], start_s, duration_s, random);
    for (const Site& site : sites) {
      for (const double time_s : {start_s, start_s + duration_s / 2, start_s + duration_s}) {
        append_random_order(text, city, site, time_s + 20 - random.draw_index(40), random);
      }
    }
    start_s += has_overlaps ? 1 + random.draw_index(2 * duration_s + 300) : duration_s + 1500;
  }
  return text;
}

// The losses alternate between sites' disks and the historian's. A gateway that loses a full disk could not
// log, so the gateways only crash or lose power.
std::string draw_full_gateways(const City& city, Random& random) {
  std::array<std::vector<std::string>, 2> names;  // Of the other sites, and of the gateways.
  for (const Site& site : city.sites) {
    names[site.is_gateway ? 1 : 0].push_back(site.name);
  }
  const auto draw_key = [&](std::vector<std::string> sites, double fraction) {
    const std::string kept = sites[random.draw_index(sites.size())];
    std::erase_if(sites,
                  [&](const std::string& name) { return name != kept && !random.draw_bool(fraction); });
    return fmt::format("sites = [\"{}\"]\n", fmt::join(sites, "\", \""));
  };
  const double full_s = 60 + random.draw_index(1800);
  std::string text =
      draw_fault(city, FaultKind::kDiskFull, full_s, kLastFaultEndS - full_s, random, draw_key(names[1], 1));
  bool is_historians_turn = random.draw_bool(0.3);
  for (double time_s = full_s + random.draw_index(3600); time_s + 600 <= kLastFaultEndS; time_s += 2400) {
    const bool is_rollback = random.draw_bool(0.3);
    if (is_historians_turn || names[0].empty()) {
      text +=
          draw_fault(city, is_rollback ? FaultKind::kHistorianDiskRollback : FaultKind::kHistorianDiskLoss,
                     time_s, 120 + random.draw_index(180), random);
    } else {
      text += draw_fault(city, is_rollback ? FaultKind::kDiskRollback : FaultKind::kDiskLoss, time_s,
                         1 + random.draw_index(300), random, draw_key(names[0], random.draw_between(0, 1)));
    }
    is_historians_turn = !is_historians_turn;
    const FaultKind kind = random.draw_bool(0.5) ? FaultKind::kPowerLoss : FaultKind::kCrashAtStep;
    const double start_s = time_s + random.draw_index(300);
    const double duration_s = 1 + random.draw_index(300);
    text += draw_fault(city, kind, start_s, duration_s, random, draw_key(names[1], 0.5));
  }
  return text;
}

// Only sites without actuators, so that the city is controlled as in the other mixes.
std::string draw_shadow_modes(const std::string& sites_csv, const City& city, Random& random) {
  std::istringstream lines(sites_csv);
  std::string line;
  std::getline(lines, line);
  std::string text = line + ",mode\n";
  for (const Site& site : city.sites) {
    std::getline(lines, line);
    text += line + (site.actuators.empty() && random.draw_bool(0.7) ? ",shadow\n" : ",mesh\n");
  }
  return text;
}

// With a modelled PLC, a shadow site has no boot counter. In each episode some sites reboot, and later lose
// their disks, while the historian is down or loses its own. Gateways keep theirs, so that every acknowledged
// record keeps a copy. No site's disk rolls back: only the historian can reveal that, and it may be down.
std::string draw_boots_and_disk_losses(const City& city, Random& random) {
  constexpr std::array kHistorianKinds{FaultKind::kHistorianOutage, FaultKind::kHistorianDiskLoss,
                                       FaultKind::kHistorianDiskRollback};
  constexpr std::array kRebootKinds{FaultKind::kCrash, FaultKind::kPowerLoss};
  constexpr double kEpisodeS = 1500;       // Until the historian has started again.
  constexpr double kMaxEpochWaitS = 3600;  // For which it may then withhold its answer from an empty site.
  std::string text = "\n[plc]\ncloses_connection = true\n";
  for (double time_s = 300 + random.draw_index(600); time_s + kEpisodeS + kMaxEpochWaitS <= kLastFaultEndS;
       time_s += kMaxEpochWaitS) {
    std::vector<std::string> names;
    for (const Site& site : city.sites) {
      if (!site.is_gateway && (names.empty() || random.draw_bool(0.2))) {
        names.push_back(site.name);
      }
    }
    const std::string sites_key = fmt::format("sites = [\"{}\"]\n", fmt::join(names, "\", \""));
    const auto append_fault = [&](FaultKind kind, double start_s, uint32_t max_duration_s) {
      const double jitter_s = random.draw_index(300);
      text += draw_fault(city, kind, start_s + jitter_s, 1 + random.draw_index(max_duration_s), random,
                         sites_key);
    };
    append_fault(kRebootKinds[random.draw_index(kRebootKinds.size())], time_s, 60);
    append_fault(kHistorianKinds[random.draw_index(kHistorianKinds.size())], time_s + random.draw_index(600),
                 600);
    append_fault(FaultKind::kDiskLoss, time_s + 600, 120);
  }
  return text;
}

// The inlet and sites with branches die, or are cut off, for up to 3 hours. Brief faults hit the rest as each
// returns, which is when an island rejoins.
std::string draw_islands(const City& city, Random& random) {
  constexpr std::array kLongKinds{FaultKind::kCrash, FaultKind::kPowerLoss, FaultKind::kPause,
                                  FaultKind::kPartition, FaultKind::kPartitionOneWay};
  constexpr std::array kBriefKinds{FaultKind::kCrash, FaultKind::kPowerLoss, FaultKind::kPause,
                                   FaultKind::kRadioLoss};
  constexpr double kMinDurationS = 600;
  constexpr double kMaxDurationS = 3 * 3600;
  constexpr uint32_t kMaxBriefS = 90;
  std::vector<std::string> names{"INLET"};
  for (const Site& site : city.sites) {
    if (site.neighbours.size() > 1) {
      names.push_back(site.name);
    }
  }
  std::string text;
  for (uint32_t count = 1 + random.draw_index(4); count > 0; --count) {
    // The first sites are the inlet, the interceptor and the first regulator.
    const size_t choice_count = random.draw_bool(0.5) ? std::min<size_t>(3, names.size()) : names.size();
    const std::string site_key = fmt::format("sites = [\"{}\"]\n", names[random.draw_index(choice_count)]);
    const double duration_s = std::round(random.draw_between(kMinDurationS, kMaxDurationS));
    const double start_s = random.draw_index(kLastFaultEndS - duration_s - 2 * kMaxBriefS);
    text += draw_fault(city, kLongKinds[random.draw_index(kLongKinds.size())], start_s, duration_s, random,
                       site_key);
    const double brief_start_s = start_s + duration_s - kMaxBriefS + random.draw_index(2 * kMaxBriefS);
    const FaultKind brief_kind = kBriefKinds[random.draw_index(kBriefKinds.size())];
    text += draw_fault(city, brief_kind, brief_start_s, 1 + random.draw_index(kMaxBriefS), random);
  }
  return text;
}

// Few sites at a time, so that their neighbours go on controlling.
std::string draw_plc_outages(const City& city, Random& random) {
  std::string text;
  for (uint32_t count = 4 + random.draw_index(12); count > 0; --count) {
    const bool is_outage = random.draw_bool(0.6);
    const double duration_s = 30 + random.draw_index(random.draw_bool(0.5) ? 300 : 3600);
    const double start_s = 60 + random.draw_index(kLastFaultEndS - duration_s - 60);
    text += draw_fault(
        city, is_outage ? FaultKind::kPlcOutage : FaultKind::kPlcInvalidLevel, start_s, duration_s, random,
        fmt::format("sites = [\"{}\"]\n", city.sites[random.draw_index(city.sites.size())].name));
    text += is_outage ? "" : "value = 1\n";
  }
  return text;
}

}  // namespace

City load_fault_scenario(const CityTexts& texts) {
  return parse_city(texts, {.duration_h = kFaultRunDurationH});
}

CityTexts make_fault_scenario(uint64_t seed, FaultMix mix, const std::string& family) {
  Random random(derive_seed(seed, 0));
  CityTexts texts =
      family == kSharedPipeFamily
          ? generate_shared_pipe_town(seed)
          : generate_city(
                {.site_count = 10 + random.draw_index(50), .seed = seed, .storm_count = 1, .family = family})
                .texts;
  const City city = load_fault_scenario(texts);
  if (mix == FaultMix::kEpochs) {
    texts.sites_csv = draw_shadow_modes(texts.sites_csv, city, random);
    texts.scenario_toml += draw_boots_and_disk_losses(city, random);
  } else if (mix == FaultMix::kDevices) {
    texts.scenario_toml += seed < kFirstLongDeviceFaultSeed ? draw_field_devices(kLastFaultEndS, random)
                                                            : draw_long_device_faults(kLastFaultEndS, random);
    texts.scenario_toml += draw_orders(city, random);
  } else if (mix == FaultMix::kPlcPrograms) {
    texts.scenario_toml += draw_plc_program_faults(kLastFaultEndS, random);
    texts.scenario_toml += draw_orders(city, random);
  } else if (mix == FaultMix::kPlcOutages) {
    texts.scenario_toml += draw_plc_outages(city, random);
  } else if (mix == FaultMix::kSteadyRain) {
    texts.rain_csv = format_steady_rain(city.model);
  } else if (mix == FaultMix::kIslands) {
    texts.scenario_toml += draw_islands(city, random);
  } else if (mix == FaultMix::kFailovers) {
    texts.scenario_toml += draw_failovers(city, random);
  } else if (mix == FaultMix::kPartitions) {
    texts.scenario_toml += draw_partitions(city, kLastFaultEndS - 600, random);
  } else if (mix == FaultMix::kRaces) {
    texts.scenario_toml += draw_races(city, random);
  } else if (mix == FaultMix::kOrders || mix == FaultMix::kOrdersWithIntactPlcs) {
    texts.scenario_toml += draw_orders_and_disk_losses(city, mix == FaultMix::kOrders, random);
  } else if (mix == FaultMix::kFullGateways) {
    texts.scenario_toml += draw_full_gateways(city, random);
  } else {
    texts.scenario_toml += draw_faults(city, random);
    texts.scenario_toml += draw_orders(city, random);
  }
  if (mix == FaultMix::kRainGauges || mix == FaultMix::kShortCells) {
    texts.scenario_toml += draw_rain_gauge_faults(kLastFaultEndS, random);
  }
  if (mix == FaultMix::kShortCells) {
    texts.rain_csv = draw_short_cells(city.model, kLastFaultEndS, random);
  }
  return texts;
}

}  // namespace stormmesh::test
