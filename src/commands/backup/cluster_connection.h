#pragma once

#include "commands/admin/cluster_session.h"
#include "commands/admin/table_checks.h"
#include "commands/backup/backup_error.h"

namespace redoguard::backup {

using Clock = std::chrono::steady_clock;

[[nodiscard]] inline WallTime get_wall_time() {
  return std::chrono::time_point_cast<WallTime::duration>(std::chrono::system_clock::now());
}

// Runs requests and the operator's transfers on a loop, while the calling thread does file I/O.
class ClusterConnection {
 public:
  ClusterConnection(const Config& config, const OperatorSettings& settings)
      : session_(get_value(IoRuntime::create_for_client(config)), config, settings),
        settings_(settings),
        table_checks_(make_table_checks(config, settings.request_timeout)) {}

  // Starts `coroutine(context, arguments...)`, which must take those arguments by value.
  template <typename T, typename... Arguments>
  std::future<T> start_task(Task<T> (*coroutine)(OperatorContext&, Arguments...),
                            std::type_identity_t<Arguments>... arguments) {
    return session_.start_call<T>([=](Client& client, std::function<void(T)> callback) {
      client.tasks.start_task(forward_value(coroutine(client, arguments...), std::move(callback)));
    });
  }

  template <typename Request>
  auto start_request(const Address& address, const Request& request, Duration timeout) {
    return session_.start_call<Result<typename Request::Response>>([=](Client& client, auto callback) {
      client.clients.get_client(address).send_request(request, timeout, std::move(callback));
    });
  }

  // Uses its own connection, which the timeout of a status request does not close.
  template <typename Request>
  auto start_storage_request(const std::string& site, const Request& request) {
    return start_request({site, {}, Service::kPageStorage}, request, settings_.request_timeout);
  }

  [[nodiscard]] ClusterState fetch_state() {
    return start_task(+[](OperatorContext& context) { return context.collector.fetch_state(); }).get();
  }

  [[nodiscard]] uint64_t generate_identifier() {
    return session_.wait_for_result<uint64_t>(
        [](Client& client, auto callback) { callback(client.loop.generate_random() | 1); });
  }

  [[nodiscard]] const OperatorSettings& get_settings() const { return settings_; }
  [[nodiscard]] const TableChecks& get_table_checks() const { return table_checks_; }

 private:
  struct Client : OperatorContext {
    using OperatorContext::OperatorContext;
    TaskScope tasks;
  };

  template <typename T>
  static Task<> forward_value(Task<T> task, std::function<void(T)> callback) {
    T value = co_await task;
    callback(std::move(value));
  }

  ClusterSession<Client> session_;
  OperatorSettings settings_;
  TableChecks table_checks_;
};

}  // namespace redoguard::backup
