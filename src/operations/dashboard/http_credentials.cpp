#include "operations/dashboard/http_credentials.h"

#include <fmt/format.h>
#include <sodium.h>

#include <charconv>

#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

constexpr int kBase64Variant = sodium_base64_VARIANT_ORIGINAL;

std::optional<std::string> find_parameter(std::string_view authorization, std::string_view scheme) {
  const size_t space_index = authorization.find(' ');
  if (space_index == std::string_view::npos ||
      !equals_ignoring_case(authorization.substr(0, space_index), scheme)) {
    return std::nullopt;
  }
  return std::string(authorization.substr(authorization.find_last_of(' ') + 1));
}

std::string make_cookie_name(const HttpRequest& request, std::string_view kind) {
  uint16_t port = 0;
  if (const size_t colon_index = request.host.rfind(':'); colon_index != std::string::npos) {
    std::from_chars(&request.host[colon_index] + 1, request.host.data() + request.host.size(), port);
  }
  return fmt::format("stormmesh_{}_{}", kind, port);
}

}  // namespace

std::optional<std::string> parse_bearer_token(std::string_view authorization) {
  return find_parameter(authorization, "Bearer");
}

std::optional<PasswordCredentials> parse_basic_credentials(std::string_view authorization) {
  const std::optional<std::string> encoded = find_parameter(authorization, "Basic");
  if (!encoded) {
    return std::nullopt;
  }
  std::string text(encoded->size(), '\0');
  size_t size = 0;
  const int status = sodium_base642bin(reinterpret_cast<uint8_t*>(text.data()), text.size(), encoded->data(),
                                       encoded->size(), nullptr, &size, nullptr, kBase64Variant);
  text.resize(status == 0 ? size : 0);
  const size_t colon_index = text.find(':');
  return colon_index == std::string::npos
             ? PasswordCredentials{}
             : PasswordCredentials{text.substr(0, colon_index), text.substr(colon_index + 1)};
}

std::string format_basic_credentials(const PasswordCredentials& credentials) {
  const std::string text = credentials.name + ":" + credentials.password;
  std::string encoded(sodium_base64_encoded_len(text.size(), kBase64Variant), '\0');
  return std::string("Basic ") + sodium_bin2base64(encoded.data(), encoded.size(),
                                                   reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                                                   kBase64Variant);
}

std::string find_cookie(const HttpRequest& request, std::string_view kind) {
  const std::string prefix = "; " + make_cookie_name(request, kind) + "=";
  const std::string cookies = "; " + request.cookie;
  const size_t index = cookies.find(prefix);
  if (index == std::string::npos) {
    return {};
  }
  const std::string rest = cookies.substr(index + prefix.size());
  return rest.substr(0, rest.find(';'));
}

void set_cookie(const HttpRequest& request, std::string_view kind, const std::string& value,
                int64_t lifetime_s, HttpResponse& response) {
  const bool is_https = request.is_tls || request.origin.starts_with("https://");
  // Lax, so that a link in a page or a message opens the dashboard. No GET changes anything.
  response.headers.emplace_back(
      "Set-Cookie",
      fmt::format("{}={}; Path=/; Max-Age={}; HttpOnly; SameSite=Lax{}", make_cookie_name(request, kind),
                  value, lifetime_s, is_https ? "; Secure" : ""));
}

}  // namespace stormmesh
