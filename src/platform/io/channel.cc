#include "platform/io/channel.h"

namespace redoguard {

class Channel::ChannelConnection final : public Connection {
 public:
  explicit ChannelConnection(std::shared_ptr<Channel> channel) : channel_(std::move(channel)) {}
  ~ChannelConnection() override {
    if (!std::exchange(channel_->is_closed_, true)) channel_->close_transport();
    if (!channel_->is_delivering_) channel_->handlers_ = {};
  }

  void set_handlers(Handlers handlers) override { channel_->handlers_ = std::move(handlers); }
  void send_message(Message message) override {
    if (!channel_->is_closed_) channel_->send_message(std::move(message));
  }
  [[nodiscard]] size_t get_queued_size() const override { return channel_->get_queued_size(); }
  [[nodiscard]] uint64_t get_read_count() const override { return channel_->get_read_count(); }

 private:
  std::shared_ptr<Channel> channel_;
};

std::unique_ptr<Connection> Channel::create_connection() {
  return std::make_unique<ChannelConnection>(shared_from_this());
}

void Channel::deliver_message(const Message& message) {
  if (is_closed_ || !handlers_.on_message) return;
  is_delivering_ = true;
  handlers_.on_message(message);
  is_delivering_ = false;
  if (is_closed_) handlers_ = {};
}

void Channel::fail_channel() {
  if (std::exchange(is_closed_, true)) return;
  close_transport();
  const Connection::Handlers handlers = std::exchange(handlers_, {});
  if (handlers.on_close) handlers.on_close();
}

}  // namespace redoguard
