#include "operations/dashboard/request_guard.h"

#include <arpa/inet.h>
#include <strings.h>

#include <algorithm>

namespace stormmesh {

RequestGuard::RequestGuard(std::vector<std::string> host_names) : host_names_(std::move(host_names)) {
  host_names_.emplace_back("localhost");
}

std::optional<HttpResponse> RequestGuard::find_refusal(const HttpRequest& request) const {
  // DNS rebinding gives a foreign page this server's address, but its requests still carry its own name.
  if (!is_known_host(request.host)) {
    return make_text_response(403, "unknown Host; start `stormmesh watch` with --host-name to accept it");
  }
  if (!request.origin.empty() && !request.origin.ends_with("://" + request.host)) {
    return make_text_response(403, "cross-origin requests are refused");
  }
  return std::nullopt;
}

bool RequestGuard::is_known_host(const std::string& host_header) const {
  const bool is_ipv6 = host_header.starts_with('[');
  const std::string name = is_ipv6 ? host_header.substr(1, host_header.find(']') - 1)
                                   : host_header.substr(0, host_header.find(':'));
  const std::string suffix = host_header.substr(name.size() + (is_ipv6 ? 1 : 0));
  if (is_ipv6 && suffix != "]" && !suffix.starts_with("]:")) {
    return false;
  }
  in6_addr address{};
  return inet_pton(is_ipv6 ? AF_INET6 : AF_INET, name.c_str(), &address) == 1 ||
         std::ranges::any_of(host_names_, [&](const std::string& known) {
           return strcasecmp(known.c_str(), name.c_str()) == 0;
         });
}

}  // namespace stormmesh
