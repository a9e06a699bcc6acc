// A small HTTP/1.1 server, with TLS by OpenSSL. Boost.Beast stays inside its source file, because it compiles
// slowly.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

namespace stormmesh {

struct HttpRequest {
  std::string method;
  std::string target;
  std::string host;  // From here to `real_ip`: headers, which are empty if absent.
  std::string origin;
  std::string authorization;
  std::string cookie;
  std::string content_type;
  std::string proxy_key;       // X-Proxy-Key
  std::string forwarded_user;  // X-Forwarded-User
  std::string real_ip;         // X-Real-IP
  std::string body;
  std::string peer_address;
  bool is_tls = false;
  std::chrono::steady_clock::time_point arrival_time = std::chrono::steady_clock::now();
  // Whether the client has closed its side of the connection. Call it only until the handler returns.
  std::function<bool()> has_client_closed = [] { return false; };

  std::string_view get_path() const { return std::string_view(target).substr(0, target.find('?')); }
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type;
  std::shared_ptr<const std::string> body;  // Shared, so that viewers do not each copy a snapshot.
  std::vector<std::pair<std::string, std::string>> headers;
};

HttpResponse make_text_response(unsigned status, std::string text);
HttpResponse make_json_response(std::string json);

// Whether `address` is an IPv4 or IPv6 address on loopback.
bool is_loopback_address(const std::string& address);

// Called from several threads at once; it may block. An exception becomes status 500.
using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

struct HttpListener {
  std::string address = "127.0.0.1";
  uint16_t port = 8080;  // The kernel chooses if it is 0.
  // PEM files, which are read again when they change. Both are empty for plain HTTP.
  std::filesystem::path certificate_path;
  std::filesystem::path private_key_path;
  // Whether a GET of this target may wait for the store. Those have threads of their own, and delay no other.
  std::function<bool(std::string_view target)> reads_store = [](std::string_view) { return false; };

  bool is_tls() const { return !certificate_path.empty(); }
};

// Calls `handle_listening` with the bound port, and then serves until SIGINT or SIGTERM. If a handler still
// runs some seconds after that, the process exits with status 0. Throws InputError if it cannot bind, or
// cannot use the certificate.
void serve_http(const HttpListener& listener, const HttpHandler& handler,
                const std::function<void(uint16_t)>& handle_listening);

}  // namespace stormmesh
