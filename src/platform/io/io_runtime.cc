#include "platform/io/io_runtime.h"

#include <spdlog/spdlog.h>

#include <set>

#include "platform/io/local_connection.h"
#include "platform/io/socket_network.h"

namespace redoguard {
namespace {

class ThreadRuntime final : public IoRuntime {
 public:
  ThreadRuntime(Config config, ProcessName process, std::unique_ptr<Authenticator> authenticator)
      : config_(std::move(config)), process_(std::move(process)) {
    network_.emplace(std::move(authenticator), registry_, std::vector<LoopThread*>());
  }

  ~ThreadRuntime() override {
    stop_threads();
    for (const auto& loop : loops_) loop->discard_handlers();
  }

  Result<> listen_on_internal_port() {
    return config_.find_endpoint(process_).and_then([this](const Endpoint& endpoint) {
      return network_->listen_on_endpoint(create_loop("acceptor"), endpoint, process_);
    });
  }

  LoopThread& create_loop(const std::string& name) override {
    const std::lock_guard lock(mutex_);
    loops_.push_back(std::make_unique<Loop>(*this, name, offloaded_loop_names_.contains(name)));
    if (is_running_) loops_.back()->start_thread();
    return *loops_.back();
  }

  [[noreturn]] void terminate_process(const std::string& reason) override {
    spdlog::critical("terminating: {}", reason);
    spdlog::default_logger()->flush();
    std::_Exit(EXIT_FAILURE);
  }

  void offload_sockets(const std::string& loop_name) override {
    const std::lock_guard lock(mutex_);
    offloaded_loop_names_.insert(loop_name);
  }

  void start_threads() override {
    const std::lock_guard lock(mutex_);
    is_running_ = true;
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
  }

 private:
  class Loop final : public LoopThread {
   public:
    Loop(ThreadRuntime& runtime, const std::string& name, bool has_offloaded_sockets)
        : LoopThread(name), runtime_(runtime), has_offloaded_sockets_(has_offloaded_sockets) {}

    std::unique_ptr<Connection> open_connection(const Address& address) override {
      const ProcessName target{address.site, address.instance};
      if (target == runtime_.process_)
        return open_local_connection(*this, runtime_.registry_, address.service);
      return runtime_.network_->open_connection(*this, has_offloaded_sockets_,
                                                runtime_.config_.find_endpoint(target, runtime_.process_),
                                                make_hello(target, address.service));
    }

    std::unique_ptr<Listener> listen_for_service(
        Service service, std::function<void(std::unique_ptr<Connection>)> on_accept) override {
      return runtime_.registry_.register_service(service,
                                                 {*this, has_offloaded_sockets_, std::move(on_accept)});
    }

   private:
    ThreadRuntime& runtime_;
    bool has_offloaded_sockets_;
  };

  const Config config_;
  const ProcessName process_;
  ServiceRegistry registry_;
  std::mutex mutex_;
  std::set<std::string> offloaded_loop_names_;
  bool is_running_ = false;
  std::vector<std::unique_ptr<Loop>> loops_;
  std::optional<SocketNetwork> network_;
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
  return std::move(*runtime);
}

Result<std::unique_ptr<IoRuntime>> IoRuntime::create_for_client(const Config& config) {
  return create_runtime(config, {});
}

}  // namespace redoguard
