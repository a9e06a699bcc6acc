// How credentials are written in HTTP headers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "operations/dashboard/http_server.h"

namespace stormmesh {

struct PasswordCredentials {
  std::string name;
  std::string password;
};

// These two return nullopt for an Authorization header of another scheme.
std::optional<std::string> parse_bearer_token(std::string_view authorization);
std::optional<PasswordCredentials> parse_basic_credentials(std::string_view authorization);
std::string format_basic_credentials(const PasswordCredentials& credentials);

// Browsers share cookies between the ports of a host, so a cookie's name is `kind` and the request's port.
// Empty if absent.
std::string find_cookie(const HttpRequest& request, std::string_view kind);
// No script can read the cookie. A `lifetime_s` of 0 deletes it.
void set_cookie(const HttpRequest& request, std::string_view kind, const std::string& value,
                int64_t lifetime_s, HttpResponse& response);

}  // namespace stormmesh
