#pragma once

#include <map>

#include "platform/io/loop_thread.h"

namespace redoguard {

struct RegisteredService {
  LoopThread& loop;
  std::function<void(std::unique_ptr<Connection>)> on_accept;
  bool is_listening = true;  // Accessed only on `loop`.

  void accept_connection(std::unique_ptr<Connection> connection) const {
    if (is_listening) on_accept(std::move(connection));
  }
};

// The services that listen in this process. Thread-safe.
class ServiceRegistry {
 public:
  [[nodiscard]] std::unique_ptr<Listener> register_service(Service service, RegisteredService registration);
  // nullptr if nothing listens.
  [[nodiscard]] std::shared_ptr<const RegisteredService> find_service(Service service);

 private:
  class ServiceListener;

  std::mutex mutex_;
  std::map<Service, std::shared_ptr<RegisteredService>> services_;
};

}  // namespace redoguard
