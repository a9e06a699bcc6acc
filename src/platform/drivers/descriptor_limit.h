#pragma once

#include <sys/resource.h>

namespace stormmesh {

// To the hard limit. The default soft limit is 1,024.
inline void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace stormmesh
