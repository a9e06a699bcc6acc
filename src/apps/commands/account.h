#pragma once

#include <CLI/CLI.hpp>

namespace stormmesh {

// `account` and `token`, which manage the logins of `watch`.
void add_account_commands(CLI::App& app);

}  // namespace stormmesh
