#pragma once

#include <functional>
#include <map>
#include <memory>

#include "platform/config/config.h"

namespace redoguard {

struct HttpRequest {
  std::string path;
  std::multimap<std::string, std::string> parameters;
};

struct HttpResponse {
  int status = 0;
  std::string body;
  std::string content_type = "text/plain";
};

// Serves one GET, HEAD or OPTIONS request per connection, on one thread that never waits for a client. With a
// thread per connection, idle connections would delay health checks.
class HttpListener {
 public:
  // Thread-safe while the listener exists. Does nothing once the connection has timed out.
  using Responder = std::function<void(HttpResponse)>;
  // Runs on the listener's thread, and must not block.
  using Handler = std::function<void(const HttpRequest&, const Responder&)>;

  explicit HttpListener(Handler handler);
  ~HttpListener();

  [[nodiscard]] Result<> start_listening(const Endpoint& endpoint);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace redoguard
