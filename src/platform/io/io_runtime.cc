#include "platform/io/io_runtime.h"

#include <spdlog/spdlog.h>

#include "platform/io/local_connection.h"
#include "platform/io/socket_network.h"
#include "platform/io/time_slice_monitor.h"

namespace redoguard {
namespace {

class ThreadRuntime final : public IoRuntime {
 public:
  ThreadRuntime(Config config, ProcessName process, std::unique_ptr<Authenticator> authenticator)
      : config_(std::move(config)),
        process_(std::move(process)),
        network_(std::move(authenticator), registry_) {}

  ~ThreadRuntime() override {
    stop_threads();
    for (const auto& loop : loops_) loop->discard_tasks();
  }

  Result<> listen_on_internal_port() {
    return config_.find_endpoint(process_).and_then(
        [this](const Endpoint& endpoint) { return network_.listen_on_endpoint(endpoint, process_); });
  }

  void monitor_time_slices() { time_slice_monitor_ = start_time_slice_monitor(); }

  LoopThread& create_loop(const std::string& name) override {
    const std::lock_guard lock(mutex_);
    loops_.push_back(std::make_unique<Loop>(*this, name));
    if (is_running_) loops_.back()->start_thread();
    return *loops_.back();
  }

  [[noreturn]] void terminate_process(const std::string& reason) override {
    spdlog::critical("terminating: {}", reason);
    spdlog::default_logger()->flush();
    std::_Exit(EXIT_FAILURE);
  }

  void update_endpoints(const Config& config) override {
    const std::lock_guard lock(config_mutex_);
    config_ = config;
  }

  [[nodiscard]] Config get_config() override {
    const std::lock_guard lock(config_mutex_);
    return config_;
  }

  [[nodiscard]] Result<> reload_credentials() override {
    return network_.get_authenticator().reload_credentials();
  }
  [[nodiscard]] std::string get_credentials_digest() override {
    return network_.get_authenticator().get_credentials()->digest;
  }
  [[nodiscard]] uint32_t count_outdated_clients() override { return network_.count_outdated_clients(); }
  void set_backup_filter(MessageFilter filter) override { network_.set_backup_filter(filter); }

  void start_threads() override {
    const std::lock_guard lock(mutex_);
    is_running_ = true;
    network_.start_thread();
    for (const auto& loop : loops_) loop->start_thread();
  }

  void stop_threads() override {
    std::vector<LoopThread*> loops;
    {
      const std::lock_guard lock(mutex_);
      is_running_ = false;
      for (const auto& loop : loops_) loops.push_back(loop.get());
    }
    for (LoopThread* loop : loops) loop->stop_thread();
    network_.stop_thread();
  }

 private:
  class Loop final : public LoopThread {
   public:
    Loop(ThreadRuntime& runtime, const std::string& name) : LoopThread(name), runtime_(runtime) {}

    std::unique_ptr<Connection> open_connection(const Address& address) override {
      const ProcessName target{address.site, address.instance};
      if (target == runtime_.process_)
        return open_local_connection(*this, runtime_.registry_, address.service);
      Hello hello = make_hello(target, address.service);
      hello.is_same_site = target.site == runtime_.process_.site ? 1 : 0;
      return runtime_.network_.open_connection(*this, runtime_.find_endpoint(target), hello);
    }

    std::unique_ptr<Listener> listen_for_service(
        Service service, std::function<void(std::unique_ptr<Connection>)> on_accept) override {
      return runtime_.registry_.register_service(service, {*this, std::move(on_accept)});
    }

   private:
    ThreadRuntime& runtime_;
  };

  Result<Endpoint> find_endpoint(const ProcessName& target) {
    const std::lock_guard lock(config_mutex_);
    return config_.find_endpoint(target, process_);
  }

  std::mutex config_mutex_;
  Config config_;
  const ProcessName process_;
  ServiceRegistry registry_;
  std::mutex mutex_;
  bool is_running_ = false;
  std::vector<std::unique_ptr<Loop>> loops_;
  SocketNetwork network_;
  std::jthread time_slice_monitor_;
};

Result<std::unique_ptr<ThreadRuntime>> create_runtime(const Config& config, const ProcessName& process) {
  auto authenticator = Authenticator::load_credentials(config);
  if (!authenticator) return tl::unexpected(authenticator.error());
  return std::make_unique<ThreadRuntime>(config, process, std::move(*authenticator));
}

}  // namespace

Result<std::unique_ptr<IoRuntime>> IoRuntime::create_for_process(const Config& config,
                                                                 const ProcessName& process) {
  auto runtime = create_runtime(config, process);
  if (!runtime) return tl::unexpected(runtime.error());
  if (auto result = (*runtime)->listen_on_internal_port(); !result) return tl::unexpected(result.error());
  (*runtime)->monitor_time_slices();
  return std::move(*runtime);
}

Result<std::unique_ptr<IoRuntime>> IoRuntime::create_for_client(const Config& config) {
  return create_runtime(config, {});
}

}  // namespace redoguard
