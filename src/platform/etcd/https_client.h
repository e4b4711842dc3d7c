#pragma once

#include <curl/curl.h>

#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/config/config.h"

namespace redoguard {

// Concurrent HTTPS POST requests with a client certificate, on one thread, over reused connections.
class HttpsClient {
 public:
  using Callback = std::function<void(Result<std::string>)>;

  // A request that has started runs for at least `min_transfer_timeout`. It asks the server for an error
  // after half of that time, or after its own timeout if that is longer.
  explicit HttpsClient(CredentialFiles credentials, Duration min_transfer_timeout = {});
  // Drops the pending callbacks.
  ~HttpsClient();
  HttpsClient(const HttpsClient&) = delete;
  HttpsClient& operator=(const HttpsClient&) = delete;

  // Thread-safe. `callback` runs on the client's thread, with the body of a response with status 200 or 204.
  // A request without an idle connection may wait for one, and is not sent once `timeout` has passed.
  void post_json(std::string url, std::string body, Duration timeout, Callback callback) {
    post_request(std::move(url), {"Content-Type: application/json"}, std::move(body), timeout,
                 std::move(callback));
  }
  void post_request(std::string url, std::vector<std::string> header_lines, std::string body,
                    Duration timeout, Callback callback);

 private:
  struct Transfer {
    std::string url;
    std::vector<std::string> header_lines;
    std::string request_body;
    TimePoint deadline;
    Callback callback;
    std::string response_body;
    std::shared_ptr<curl_slist> resolve_list;
    std::shared_ptr<curl_slist> headers;
    bool is_connecting = false;
  };
  struct Server {
    std::vector<Transfer> waiting_transfers;  // Oldest first.
    std::map<CURL*, Transfer> transfers;
    size_t idle_connection_count = 0;  // Includes those that the server has closed.
  };

  void run_transfers();
  [[nodiscard]] bool can_start_transfer(const Server& server, TimePoint now) const;
  // Returns the latest time for the next call.
  TimePoint start_waiting_transfers(Server& server);
  void start_transfer(Server& server, Transfer transfer);
  void finish_transfers();

  const CredentialFiles credentials_;
  const Duration min_transfer_timeout_;
  CURLM* multi_handle_ = nullptr;
  // Only `thread_` uses these two.
  std::map<std::string, Server> servers_;  // By host and port.
  TimePoint backoff_end_time_;

  std::mutex mutex_;
  std::vector<Transfer> submissions_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace redoguard
