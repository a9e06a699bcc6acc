#include "operations/dashboard/http_client.h"

// Boost 1.74's Asio uses std::exchange without including this header.
#include <utility>
//
#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <regex>

#include "operations/dashboard/http_server.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::beast::tcp_stream;
using boost::system::error_code;
using boost::system::system_error;

constexpr std::chrono::seconds kConnectTimeout{5};
constexpr size_t kMaxUrlBytes = 2000;

// Only Beast's asynchronous operations have timeouts.
void run_operation(asio::io_context& context, const auto& start_operation) {
  error_code result;
  start_operation([&](error_code error, const auto&...) { result = error; });
  context.restart();
  context.run();
  if (result) {
    throw system_error(result);
  }
}

// Each address has its own timeout, since one for all would end at the first that is silent.
void connect_to_first_server(asio::io_context& context, tcp_stream& stream,
                             const asio::ip::tcp::resolver::results_type& endpoints) {
  for (size_t remaining_count = endpoints.size(); const auto& entry : endpoints) {
    try {
      stream.close();
      stream.expires_after(kConnectTimeout);
      run_operation(context, [&](auto finish) { stream.async_connect(entry.endpoint(), finish); });
      return;
    } catch (const system_error&) {
      if (--remaining_count == 0) {
        throw;
      }
    }
  }
}

HttpClient::Response exchange_messages(asio::io_context& context, auto& stream,
                                       const http::request<http::string_body>& request) {
  run_operation(context, [&](auto finish) { http::async_write(stream, request, finish); });
  boost::beast::flat_buffer buffer;
  http::response<http::string_body> response;
  run_operation(context, [&](auto finish) { http::async_read(stream, buffer, response, finish); });
  return {response.result_int(), std::move(response.body())};
}

asio::ssl::context make_tls_context(const std::filesystem::path& authority_path) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.set_verify_mode(asio::ssl::verify_peer);
  if (authority_path.empty()) {
    context.set_default_verify_paths();
  } else if (SSL_CTX_load_verify_file(context.native_handle(), authority_path.c_str()) != 1) {
    throw InputError(
        fmt::format("--ca-file {} is no readable PEM file of certificates", authority_path.string()));
  }
  return context;
}

// The certificate must name `host`.
void set_server_name(SSL* connection, const std::string& host) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(connection), host.c_str()) != 1 &&
      (SSL_set1_host(connection, host.c_str()) != 1 ||
       SSL_set_tlsext_host_name(connection, host.c_str()) != 1)) {
    throw InputError(fmt::format("'{}' is no valid host name", host));
  }
}

}  // namespace

HttpClient::HttpClient(const std::string& url, std::filesystem::path authority_path)
    : url_(url), authority_path_(std::move(authority_path)) {
  const std::regex pattern(
      R"(http(s?)://((?:\[([0-9a-f:.]+)\]|([\w.-]+))(?::(\d{1,5}))?)((?:/[\w.~%-]+)*)/?)", std::regex::icase);
  std::smatch match;
  if (url.size() > kMaxUrlBytes || !std::regex_match(url, match, pattern) ||
      (match[5].matched && std::stoi(match[5]) > UINT16_MAX)) {
    throw InputError("the URL must have the form https://HOST[:PORT][/PATH]");
  }
  is_tls_ = match.length(1) > 0;
  host_header_ = match[2];
  host_ = match[3].str() + match[4].str();
  const char* default_port = is_tls_ ? "443" : "80";
  port_ = match[5].matched ? match[5].str() : default_port;
  path_prefix_ = match[6];
  if (!is_tls_ && host_ != "localhost" && !is_loopback_address(host_)) {
    throw InputError(fmt::format("{}: a login goes to another machine only over https", url));
  }
}

std::vector<HttpClient> HttpClient::split_by_address() const {
  asio::io_context context;
  error_code ignored;  // send_request reports it.
  std::vector<HttpClient> clients;
  size_t v4_count = 0;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host_, port_, ignored)) {
    const std::string address = entry.endpoint().address().to_string();
    if (std::ranges::count(clients, address, &HttpClient::address_) == 0) {
      HttpClient& client = clients.emplace_back(*this);
      client.address_ = address;
      client.url_ = fmt::format("{} at {}", url_, address);
      v4_count += entry.endpoint().address().is_v4() ? 1 : 0;
    }
  }
  return v4_count > 1 || clients.size() - v4_count > 1 ? clients : std::vector{*this};
}

HttpClient::Response HttpClient::send_request(std::string_view path, const std::string& authorization,
                                              const std::string& body,
                                              std::chrono::milliseconds timeout) const {
  http::request<http::string_body> request(body.empty() ? http::verb::get : http::verb::post,
                                           path_prefix_ + std::string(path), 11, body);
  request.set(http::field::host, host_header_);
  request.set(http::field::authorization, authorization);
  request.set(http::field::content_type, "application/json");
  request.prepare_payload();

  asio::io_context context;
  asio::ssl::context tls_context = make_tls_context(authority_path_);
  boost::beast::ssl_stream<tcp_stream> tls_stream(context, tls_context);
  tcp_stream& stream = tls_stream.next_layer();
  try {
    const auto endpoints =
        asio::ip::tcp::resolver(context).resolve(address_.empty() ? host_ : address_, port_);
    connect_to_first_server(context, stream, endpoints);
    if (is_tls_) {
      set_server_name(tls_stream.native_handle(), host_);
      run_operation(context,
                    [&](auto finish) { tls_stream.async_handshake(asio::ssl::stream_base::client, finish); });
    }
  } catch (const system_error& error) {
    const long verdict = SSL_get_verify_result(tls_stream.native_handle());
    throw std::runtime_error(
        fmt::format("cannot connect to {}: {}", url_,
                    verdict == X509_V_OK ? error.code().message()
                                         : fmt::format("its certificate is not trusted: {}; see --ca-file",
                                                       X509_verify_cert_error_string(verdict))));
  }
  try {
    stream.expires_after(timeout);
    return is_tls_ ? exchange_messages(context, tls_stream, request)
                   : exchange_messages(context, stream, request);
  } catch (const system_error& error) {
    throw std::runtime_error(fmt::format("{} did not answer: {}", url_, error.code().message()));
  }
}

}  // namespace stormmesh
