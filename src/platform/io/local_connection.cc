#include "platform/io/local_connection.h"

#include "platform/io/channel.h"

namespace redoguard {
namespace {

// Posts the messages of one iteration to its peer as one task. Headers are copied and payloads are shared.
class LocalChannel final : public Channel {
 public:
  using Channel::Channel;

  // Runs as a task, because the service's component may be constructed after the caller.
  static void connect_channel(const std::shared_ptr<LocalChannel>& client,
                              const std::shared_ptr<const RegisteredService>& service) {
    if (client->is_closed()) return;
    if (!service) return client->fail_channel();
    auto server = std::make_shared<LocalChannel>(service->loop);
    server->peer_ = client;
    client->peer_ = server;
    service->loop.post_task([service, server] { service->accept_connection(server->create_connection()); });
    client->post_batch();
  }

 private:
  struct Entry {
    Message message;  // Its header is set on delivery.
    size_t header_size = 0;
  };
  struct Batch {
    Bytes headers;
    std::vector<Entry> entries;
    size_t size = 0;
  };

  void send_message(Message message) override {
    if (!output_timer_) output_timer_ = get_loop().create_output_timer([this] { post_batch(); });
    if (batch_.entries.empty()) output_timer_->start_after(0ns);
    const ByteSpan header = std::exchange(message.header, {});
    batch_.size += sizeof(Entry) + header.size() + message.payload.size();
    batch_.headers.append(header);
    batch_.entries.push_back({std::move(message), header.size()});
  }

  [[nodiscard]] size_t get_queued_size() const override { return batch_.size + posted_size_; }

  void close_transport() override {
    output_timer_.reset();
    if (auto peer = peer_.lock()) peer->get_loop().post_task([peer] { peer->fail_channel(); });
  }

  void post_batch() {
    const std::shared_ptr<Channel> peer = peer_.lock();
    if (!peer || batch_.entries.empty()) return;
    posted_size_ += batch_.size;
    peer->get_loop().post_task(
        [this, self = shared_from_this(), peer, batch = std::exchange(batch_, {})]() mutable {
          posted_size_ -= batch.size;
          ByteSpan headers = batch.headers;
          for (auto& [message, header_size] : batch.entries) {
            message.header = headers.substr(0, header_size);
            headers.remove_prefix(header_size);
            peer->deliver_message(std::exchange(message, {}));
          }
        });
  }

  std::weak_ptr<Channel> peer_;
  std::unique_ptr<Timer> output_timer_;
  Batch batch_;
  std::atomic<size_t> posted_size_ = 0;
};

}  // namespace

std::unique_ptr<Connection> open_local_connection(LoopThread& loop, ServiceRegistry& registry,
                                                  Service service) {
  auto channel = std::make_shared<LocalChannel>(loop);
  loop.post_task([channel, &registry, service] {
    LocalChannel::connect_channel(channel, registry.find_service(service));
  });
  return channel->create_connection();
}

}  // namespace redoguard
