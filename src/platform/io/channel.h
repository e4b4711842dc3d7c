#pragma once

#include "platform/io/loop_thread.h"

namespace redoguard {

// The state of one end of a connection. It outlives its Connection while a callback runs or a task refers to
// it, and is used only on its loop.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  explicit Channel(LoopThread& loop) : loop_(loop) {}
  virtual ~Channel() = default;

  // Called once.
  [[nodiscard]] std::unique_ptr<Connection> create_connection();
  [[nodiscard]] LoopThread& get_loop() const { return loop_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  void deliver_message(const Message& message);
  // Closes the channel and calls the close handler.
  void fail_channel();

 private:
  class ChannelConnection;

  virtual void send_message(Message message) = 0;
  [[nodiscard]] virtual size_t get_queued_size() const = 0;
  [[nodiscard]] virtual uint64_t get_read_count() const { return 0; }
  // Called once. Afterwards the channel may be destroyed on any thread.
  virtual void close_transport() = 0;

  LoopThread& loop_;
  Connection::Handlers handlers_;
  bool is_closed_ = false;
  bool is_delivering_ = false;
};

}  // namespace redoguard
