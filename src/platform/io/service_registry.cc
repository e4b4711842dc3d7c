#include "platform/io/service_registry.h"

#include "common/base/check.h"

namespace redoguard {

class ServiceRegistry::ServiceListener final : public Listener {
 public:
  ServiceListener(ServiceRegistry& registry, Service service) : registry_(registry), service_(service) {}
  ~ServiceListener() override {
    const std::lock_guard lock(registry_.mutex_);
    registry_.services_.extract(service_).mapped()->is_listening = false;
  }

 private:
  ServiceRegistry& registry_;
  Service service_;
};

std::unique_ptr<Listener> ServiceRegistry::register_service(Service service, RegisteredService registration) {
  const std::lock_guard lock(mutex_);
  const bool is_new =
      services_.emplace(service, std::make_shared<RegisteredService>(std::move(registration))).second;
  REDOGUARD_CHECK(is_new, "service={} already has a listener", static_cast<int>(service));
  return std::make_unique<ServiceListener>(*this, service);
}

std::shared_ptr<const RegisteredService> ServiceRegistry::find_service(Service service) {
  const std::lock_guard lock(mutex_);
  const auto entry = services_.find(service);
  return entry == services_.end() ? nullptr : entry->second;
}

}  // namespace redoguard
