#include "operations/dashboard/http_server.h"

// Boost 1.74's Asio uses std::exchange without including this header.
#include <utility>
//
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <csignal>
#include <future>
#include <list>
#include <optional>

#include "platform/drivers/descriptor_limit.h"
#include "platform/drivers/diagnostics.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::get_lowest_layer;
using boost::beast::tcp_stream;
using boost::system::error_code;
using TlsStream = boost::beast::ssl_stream<tcp_stream>;

// Enough to acknowledge 10,000 occurrences of alarms at once.
constexpr size_t kMaxBodySize = 750'000;
// Single sign-on can add cookies of several kilobytes each.
constexpr uint32_t kMaxHeaderSize = 65'536;
constexpr std::chrono::seconds kTransferTimeout{60};
// After a failed accept, as when descriptors run out.
constexpr std::chrono::milliseconds kAcceptRetryPeriod{100};
// Lets an order that has arrived reach the historian. One that waits for its site may take much longer.
constexpr std::chrono::seconds kShutdownTimeout{5};

// Follows the renewals of a certificate.
class TlsContextLoader {
 public:
  explicit TlsContextLoader(const HttpListener& listener) : listener_(listener) { reload_changed_files(); }

  // A stream holds its own reference to the context.
  asio::ssl::context& obtain_context() {
    try {
      reload_changed_files();
      faults_.clear_fault();
    } catch (const InputError& error) {
      faults_.report_fault(fmt::format("{}; the last certificate stays in use", error.what()));
    }
    return *context_;
  }

 private:
  void reload_changed_files() {
    std::error_code ignored;  // A missing file has the lowest time.
    const std::array write_times{last_write_time(listener_.certificate_path, ignored),
                                 last_write_time(listener_.private_key_path, ignored)};
    if (context_ && write_times == write_times_) {
      return;
    }
    auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
    SSL_CTX_set_cipher_list(context->native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
    // OpenSSL would ask the terminal for the passphrase of an encrypted key.
    SSL_CTX_set_default_passwd_cb(context->native_handle(), [](char*, int, int, void*) { return -1; });
    ERR_clear_error();
    if (SSL_CTX_use_certificate_chain_file(context->native_handle(), listener_.certificate_path.c_str()) !=
            1 ||
        SSL_CTX_use_PrivateKey_file(context->native_handle(), listener_.private_key_path.c_str(),
                                    SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context->native_handle()) != 1) {
      throw InputError(fmt::format("cannot use the certificate {} with the key {}: {}",
                                   listener_.certificate_path.string(), listener_.private_key_path.string(),
                                   describe_tls_error(ERR_get_error())));
    }
    context_ = std::move(context);
    write_times_ = write_times;
  }

  static std::string describe_tls_error(unsigned long error) {
    const char* reason = ERR_reason_error_string(error);
    return reason != nullptr ? reason : std::strerror(ERR_GET_REASON(error));
  }

  const HttpListener& listener_;
  std::unique_ptr<asio::ssl::context> context_;
  std::array<std::filesystem::file_time_type, 2> write_times_;
  FaultLog faults_{"TLS"};
};

// A POST may wait seconds for another process, so each has a thread of its own, and none delays a
// viewer or a lockout.
struct HandlerPools {
  const HttpHandler& handler;
  const HttpListener& listener;
  // A few may wait for the store, while the others answer from a snapshot.
  asio::thread_pool store_readers{16};
  asio::thread_pool other_readers{4};
  std::list<std::future<void>> writers;  // Only the I/O thread changes the list.
};

// Alternates between reading a request and writing its response. Only the handler runs off the I/O thread.
template <typename Stream>
class Connection : public std::enable_shared_from_this<Connection<Stream>> {
 public:
  using std::enable_shared_from_this<Connection>::shared_from_this;

  Connection(Stream stream, HandlerPools& pools) : stream_(std::move(stream)), pools_(pools) {
    error_code ignored;  // The peer has gone, and the first read fails.
    peer_address_ = get_lowest_layer(stream_).socket().remote_endpoint(ignored).address().to_string();
    // Otherwise each TLS record after the first waits for a delayed acknowledgement.
    get_lowest_layer(stream_).socket().set_option(tcp::no_delay(true), ignored);
  }

  void start_session() {
    if constexpr (kIsTls) {
      get_lowest_layer(stream_).expires_after(kTransferTimeout);
      stream_.async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](error_code error) {
        if (!error) {
          self->read_request();
        }
      });
    } else {
      read_request();
    }
  }

 private:
  static constexpr bool kIsTls = std::is_same_v<Stream, TlsStream>;

  void read_request() {
    parser_.emplace().body_limit(kMaxBodySize);
    parser_->header_limit(kMaxHeaderSize);
    get_lowest_layer(stream_).expires_after(kTransferTimeout);
    http::async_read(stream_, buffer_, *parser_, [self = shared_from_this()](error_code error, size_t) {
      if (!error) {
        self->dispatch_request();
      } else if (error != http::error::end_of_stream && error != boost::beast::error::timeout) {
        self->write_response(
            make_text_response(error == http::error::body_limit ? 413 : 400, error.message()), false);
      }
    });
  }

  void dispatch_request() {
    auto respond = [self = shared_from_this(), arrival_time = std::chrono::steady_clock::now()]() mutable {
      const HttpResponse response = self->call_handler(arrival_time);
      const auto executor = self->stream_.get_executor();
      asio::post(executor, [self = std::move(self), response] {
        self->write_response(response, self->parser_->get().keep_alive());
      });
    };
    if (parser_->get().method() == http::verb::get) {
      const bool reads_store = pools_.listener.reads_store(std::string(parser_->get().target()));
      asio::post(reads_store ? pools_.store_readers : pools_.other_readers, std::move(respond));
      return;
    }
    pools_.writers.remove_if([](const std::future<void>& writer) {
      return writer.wait_for(std::chrono::seconds()) == std::future_status::ready;
    });
    try {
      pools_.writers.push_back(std::async(std::launch::async, std::move(respond)));
    } catch (const std::system_error& error) {
      write_response(make_text_response(503, error.what()), false);
    }
  }

  HttpResponse call_handler(std::chrono::steady_clock::time_point arrival_time) {
    const auto& request = parser_->get();
    try {
      return pools_.handler({.method = std::string(request.method_string()),
                             .target = std::string(request.target()),
                             .host = std::string(request[http::field::host]),
                             .origin = std::string(request[http::field::origin]),
                             .authorization = std::string(request[http::field::authorization]),
                             .cookie = std::string(request[http::field::cookie]),
                             .content_type = std::string(request[http::field::content_type]),
                             .proxy_key = std::string(request["X-Proxy-Key"]),
                             .forwarded_user = std::string(request["X-Forwarded-User"]),
                             .real_ip = std::string(request["X-Real-IP"]),
                             .body = request.body(),
                             .peer_address = peer_address_,
                             .is_tls = kIsTls,
                             .arrival_time = arrival_time,
                             .has_client_closed = [this] { return has_client_closed(); }});
    } catch (const std::exception& error) {
      return make_text_response(500, error.what());
    }
  }

  bool has_client_closed() {
    pollfd entry{.fd = get_lowest_layer(stream_).socket().native_handle(), .events = POLLRDHUP};
    return poll(&entry, 1, 0) > 0;
  }

  void write_response(const HttpResponse& response, bool keeps_alive) {
    body_ = response.body;
    response_ = {};
    response_.result(response.status);
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set(http::field::x_frame_options, "DENY");
    response_.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) {
      response_.insert(name, value);
    }
    response_.keep_alive(keeps_alive);
    response_.content_length(body_->size());
    if (parser_->get().method() != http::verb::head) {
      response_.body() = {body_->data(), body_->size()};
    }
    get_lowest_layer(stream_).expires_after(kTransferTimeout);
    http::async_write(stream_, response_, [self = shared_from_this(), keeps_alive](error_code error, size_t) {
      if (!error && keeps_alive) {
        self->read_request();
      } else if constexpr (kIsTls) {
        self->stream_.async_shutdown([self](error_code) {});
      }
    });
  }

  Stream stream_;
  HandlerPools& pools_;
  std::string peer_address_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  std::shared_ptr<const std::string> body_;
  http::response<http::span_body<const char>> response_;
};

void accept_connections(tcp::acceptor& acceptor, asio::steady_timer& retry_timer, HandlerPools& pools,
                        std::optional<TlsContextLoader>& tls) {
  acceptor.async_accept([&](error_code error, tcp::socket socket) {
    if (!error && tls) {
      std::make_shared<Connection<TlsStream>>(TlsStream(std::move(socket), tls->obtain_context()), pools)
          ->start_session();
    } else if (!error) {
      std::make_shared<Connection<tcp_stream>>(tcp_stream(std::move(socket)), pools)->start_session();
    }
    retry_timer.expires_after(error ? kAcceptRetryPeriod : std::chrono::milliseconds());
    retry_timer.async_wait([&](error_code) { accept_connections(acceptor, retry_timer, pools, tls); });
  });
}

tcp::acceptor bind_acceptor(asio::io_context& context, const std::string& address, uint16_t port) {
  try {
    return {context, {asio::ip::make_address(address), port}};
  } catch (const boost::system::system_error& error) {
    const std::string message =
        fmt::format("cannot listen on address {}, port {}: {}", address, port, error.code().message());
    // These two can pass, so a supervisor must start the program again.
    if (error.code() == asio::error::address_in_use ||
        error.code() == boost::system::errc::address_not_available) {
      throw std::runtime_error(message);
    }
    throw InputError(message);
  }
}

}  // namespace

HttpResponse make_text_response(unsigned status, std::string text) {
  return {status, "text/plain; charset=utf-8", std::make_shared<const std::string>(std::move(text) + "\n")};
}

HttpResponse make_json_response(std::string json) {
  return {200, "application/json", std::make_shared<const std::string>(std::move(json))};
}

bool is_loopback_address(const std::string& address) {
  error_code ignored;  // The result is then the unspecified address.
  const asio::ip::address parsed = asio::ip::make_address(address, ignored);
  return parsed.is_v6() && parsed.to_v6().is_v4_mapped()
             ? asio::ip::make_address_v4(asio::ip::v4_mapped, parsed.to_v6()).is_loopback()
             : parsed.is_loopback();
}

void serve_http(const HttpListener& listener, const HttpHandler& handler,
                const std::function<void(uint16_t)>& handle_listening) {
  std::optional<TlsContextLoader> tls;
  if (listener.is_tls()) {
    tls.emplace(listener);
  }
  raise_descriptor_limit();  // Each waiting order takes two.
  asio::io_context context;
  tcp::acceptor acceptor = bind_acceptor(context, listener.address, listener.port);
  asio::steady_timer retry_timer(context);
  asio::signal_set signals(context, SIGINT, SIGTERM);
  signals.async_wait([&](error_code, int) { context.stop(); });
  HandlerPools pools{handler, listener};
  accept_connections(acceptor, retry_timer, pools, tls);
  handle_listening(acceptor.local_endpoint().port());
  context.run();
  const auto deadline = std::chrono::steady_clock::now() + kShutdownTimeout;
  for (const std::future<void>& writer : pools.writers) {
    if (writer.wait_until(deadline) == std::future_status::timeout) {
      std::_Exit(0);
    }
  }
}

}  // namespace stormmesh
