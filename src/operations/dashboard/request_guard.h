// Decides which requests the dashboard answers. A browser that can reach it also runs other sites' scripts.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "operations/dashboard/http_server.h"

namespace stormmesh {

class RequestGuard {
 public:
  // IP addresses and "localhost" are always accepted as the Host; `host_names` are accepted too.
  explicit RequestGuard(std::vector<std::string> host_names);

  // Empty if `request` may proceed.
  std::optional<HttpResponse> find_refusal(const HttpRequest& request) const;

 private:
  bool is_known_host(const std::string& host_header) const;

  std::vector<std::string> host_names_;
};

}  // namespace stormmesh
