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

  explicit HttpsClient(CredentialFiles credentials);
  // Drops the pending callbacks.
  ~HttpsClient();
  HttpsClient(const HttpsClient&) = delete;
  HttpsClient& operator=(const HttpsClient&) = delete;

  // Thread-safe. `callback` runs on the client's thread, with the body of a response with status 200.
  void post_json(std::string url, std::string body, Duration timeout, Callback callback);

 private:
  struct Transfer {
    std::string url;
    std::string request_body;
    Duration timeout{};
    Callback callback;
    std::string response_body;
    std::shared_ptr<curl_slist> resolve_list;
  };

  void run_transfers();
  void start_transfer(Transfer transfer);
  void finish_transfers();

  const CredentialFiles credentials_;
  CURLM* multi_handle_ = nullptr;
  curl_slist* headers_ = nullptr;
  std::map<CURL*, Transfer> transfers_;  // Used only by `thread_`.

  std::mutex mutex_;
  std::vector<Transfer> submissions_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace redoguard
