// The options of the commands that read a period of a deployment's history.
#pragma once

#include <CLI/CLI.hpp>

#include "operations/deployment/period_options.h"

namespace stormmesh {

inline void add_period_options(CLI::App& command, PeriodOptions& options) {
  command.add_option(
      "--from", options.from,
      "Start of a deployment's period, such as 2027-01-01 or 2027-01-01T06:00, in UTC unless it has "
      "an offset; default: its first record");
  command.add_option("--to", options.to, "End of that period, which is not part of it; default: now");
  command.add_option("--month", options.month,
                     "A calendar month in UTC, such as 2027-01, in place of --from and --to");
}

}  // namespace stormmesh
