#include "platform/io/local_connection.h"

#include <atomic>
#include <utility>

#include "platform/io/batched_connection.h"

namespace redoguard {
namespace {

// Posts batches to the inbox of a known peer.
class InboxTransport final : public Transport, public std::enable_shared_from_this<InboxTransport> {
 public:
  InboxTransport(LoopThread& peer_loop, std::shared_ptr<Inbox> peer_inbox)
      : peer_loop_(peer_loop), peer_inbox_(std::move(peer_inbox)) {}

  void send_batch(MessageBatch batch) override {
    queued_size_ += batch.get_encoded_size();
    peer_loop_.post_task([self = shared_from_this(), batch = std::move(batch)]() mutable {
      self->queued_size_ -= batch.get_encoded_size();
      self->peer_inbox_->deliver_batch(std::move(batch));
    });
  }
  [[nodiscard]] size_t get_queued_size() const override { return queued_size_; }
  void close_transport() override {
    peer_loop_.post_task([inbox = peer_inbox_] { inbox->deliver_close(); });
  }

 private:
  LoopThread& peer_loop_;
  std::shared_ptr<Inbox> peer_inbox_;
  std::atomic<size_t> queued_size_ = 0;
};

// Finds the service only once the loop runs, because its component may be constructed after the caller.
class ConnectingTransport final : public Transport {
 public:
  ConnectingTransport(LoopThread& loop, std::shared_ptr<Inbox> inbox, ServiceRegistry& registry,
                      Service service)
      : loop_(loop), inbox_(std::move(inbox)), registry_(registry), service_(service) {}

  void connect_once() {
    if (!std::exchange(is_connecting_, false)) return;
    const auto service = registry_.find_service(service_);
    auto reverse_transport = std::make_shared<InboxTransport>(loop_, inbox_);
    if (!service) return reverse_transport->close_transport();
    auto peer_inbox = std::make_shared<Inbox>();
    transport_ = std::make_shared<InboxTransport>(service->loop, peer_inbox);
    service->loop.post_task([service, peer_inbox, reverse_transport] {
      service->accept_connection(
          std::make_unique<BatchedConnection>(service->loop, peer_inbox, reverse_transport));
    });
  }

  void send_batch(MessageBatch batch) override {
    connect_once();
    if (transport_) transport_->send_batch(std::move(batch));
  }
  [[nodiscard]] size_t get_queued_size() const override {
    return transport_ ? transport_->get_queued_size() : 0;
  }
  void close_transport() override {
    is_connecting_ = false;
    if (transport_) transport_->close_transport();
  }

 private:
  LoopThread& loop_;
  std::shared_ptr<Inbox> inbox_;
  ServiceRegistry& registry_;
  Service service_;
  bool is_connecting_ = true;
  std::shared_ptr<InboxTransport> transport_;
};

}  // namespace

std::unique_ptr<Connection> open_local_connection(LoopThread& loop, ServiceRegistry& registry,
                                                  Service service) {
  auto inbox = std::make_shared<Inbox>();
  auto transport = std::make_shared<ConnectingTransport>(loop, inbox, registry, service);
  loop.post_task([transport] { transport->connect_once(); });
  return std::make_unique<BatchedConnection>(loop, std::move(inbox), std::move(transport));
}

}  // namespace redoguard
