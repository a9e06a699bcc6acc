#pragma once

#include <fmt/format.h>

#include <exception>
#include <span>

namespace stormmesh {

// The body of main() for a program that `stormmesh cluster` starts with `argument_count` arguments.
inline int run_daemon(int argc, char** argv, int argument_count, void (*run)(std::span<char*> arguments)) {
  if (argc != argument_count + 1 || argv[1][0] == '-') {
    fmt::print(stderr, "{} is started by `stormmesh cluster`\n", argv[0]);
    return 2;
  }
  const std::span<char*> arguments(argv + 1, argument_count);
  try {
    run(arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {} {}: {}\n", argv[0], fmt::join(arguments, " "), error.what());
    return 1;
  }
  return 0;
}

}  // namespace stormmesh
