// The command line's requests to `watch`. Boost.Beast stays inside the source file.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

namespace stormmesh {

class HttpClient {
 public:
  struct Response {
    unsigned status = 0;
    std::string body;
  };

  static bool is_url(const std::string& text) { return text.find("://") != std::string::npos; }

  // Trusts the certificates in `authority_path`, or the system's if that is empty. Throws InputError unless
  // `url` is https, or http on loopback.
  HttpClient(const std::string& url, std::filesystem::path authority_path);

  // A POST of JSON, or a GET if `body` is empty. `path` starts with a slash. Throws std::runtime_error if
  // there is no answer within `timeout`.
  Response send_request(std::string_view path, const std::string& authorization, const std::string& body,
                        std::chrono::milliseconds timeout) const;

  // One client for each address of the host, if two have the same IP version. Otherwise this client alone,
  // since a single server often has an address of each version.
  std::vector<HttpClient> split_by_address() const;

 private:
  std::string url_;
  std::filesystem::path authority_path_;
  bool is_tls_ = false;
  std::string host_header_;
  std::string host_;
  std::string address_;  // If set, the only address of `host_` that is used.
  std::string port_;
  std::string path_prefix_;
};

}  // namespace stormmesh
