#include "commands/server/http_listener.h"

#include <absl/strings/str_split.h>
#include <httplib.h>

#include <asio.hpp>
#include <thread>

namespace redoguard {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxRequestSize = 16 * kKibibyte;
constexpr size_t kMaxConnectionCount = 1024;  // A further connection replaces the oldest.
constexpr Duration kConnectionTimeout = 5s;
constexpr Duration kAcceptRetryInterval = 10ms;

std::string_view get_reason_phrase(int status) {
  switch (status) {
    case 200:
      return "OK";
    case 400:
      return "Bad Request";
    case 404:
      return "Not Found";
    case 405:
      return "Method Not Allowed";
    default:
      return "Service Unavailable";
  }
}

}  // namespace

class HttpListener::Implementation {
 public:
  explicit Implementation(Handler handler) : handler_(std::move(handler)) {}
  ~Implementation() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  // Throws std::system_error.
  void start_listening(const Endpoint& endpoint) {
    acceptor_.emplace(
        context_,
        tcp::resolver(context_).resolve(endpoint.host, std::to_string(endpoint.port)).begin()->endpoint());
    accept_client();
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "http");
      context_.run();
    });
  }

 private:
  struct Client {
    uint64_t id;
    tcp::socket socket;
    asio::steady_timer deadline_timer;
    std::string buffer;  // The request, and then the response.
    bool omits_body = false;
  };

  void accept_client() {
    acceptor_->async_accept([this](std::error_code error, tcp::socket socket) {
      if (!error) {
        read_request(std::move(socket));
        return accept_client();
      }
      retry_timer_.expires_after(kAcceptRetryInterval);
      retry_timer_.async_wait([this](std::error_code) { accept_client(); });
    });
  }

  void read_request(tcp::socket socket) {
    if (clients_.size() == kMaxConnectionCount) close_client(clients_.begin()->first);
    const auto client = std::make_shared<Client>(
        Client{++last_client_id_, std::move(socket), asio::steady_timer(context_, kConnectionTimeout)});
    clients_.emplace(client->id, client);
    client->deadline_timer.async_wait([this, id = client->id](std::error_code) { close_client(id); });
    asio::async_read_until(client->socket, asio::dynamic_buffer(client->buffer, kMaxRequestSize), "\r\n\r\n",
                           [this, client](std::error_code error, size_t) {
                             if (error) return close_client(client->id);
                             handle_request(*client);
                           });
  }

  void handle_request(Client& client) {
    const std::vector<std::string> words =
        absl::StrSplit(client.buffer.substr(0, client.buffer.find('\r')), ' ');
    if (words.size() != 3 || !words[2].starts_with("HTTP/1.")) {
      return send_response(client.id, {400, "malformed request line\n"});
    }
    const std::string& method = words[0];
    if (method != "GET" && method != "HEAD" && method != "OPTIONS") {
      return send_response(client.id, {405, "the method must be GET, HEAD or OPTIONS\n"});
    }
    client.omits_body = method == "HEAD";
    const std::pair<std::string, std::string> target = absl::StrSplit(words[1], absl::MaxSplits('?', 1));
    HttpRequest request{target.first};
    httplib::detail::parse_query_text(target.second, request.parameters);
    handler_(request, [this, id = client.id](HttpResponse response) {
      asio::post(context_, [this, id, response = std::move(response)] { send_response(id, response); });
    });
  }

  void send_response(uint64_t client_id, const HttpResponse& response) {
    const auto entry = clients_.find(client_id);
    if (entry == clients_.end()) return;
    const std::shared_ptr<Client>& client = entry->second;
    client->buffer = fmt::format(
        "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
        response.status, get_reason_phrase(response.status), response.content_type, response.body.size());
    if (!client->omits_body) client->buffer += response.body;
    asio::async_write(client->socket, asio::buffer(client->buffer),
                      [this, client](std::error_code, size_t) { close_client(client->id); });
  }

  void close_client(uint64_t client_id) {
    if (const auto entry = clients_.extract(client_id)) {
      std::error_code ignored_error;
      entry.mapped()->socket.close(ignored_error);
    }
  }

  const Handler handler_;
  asio::io_context context_;
  std::optional<tcp::acceptor> acceptor_;
  asio::steady_timer retry_timer_{context_};
  std::map<uint64_t, std::shared_ptr<Client>> clients_;
  uint64_t last_client_id_ = 0;
  std::thread thread_;
};

HttpListener::HttpListener(Handler handler)
    : implementation_(std::make_unique<Implementation>(std::move(handler))) {}

HttpListener::~HttpListener() = default;

Result<> HttpListener::start_listening(const Endpoint& endpoint) {
  try {
    implementation_->start_listening(endpoint);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on http_port {}: {}", format_endpoint(endpoint),
                      error.code().message());
  }
  return {};
}

}  // namespace redoguard
