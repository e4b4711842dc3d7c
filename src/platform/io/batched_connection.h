#pragma once

#include "platform/io/loop_thread.h"
#include "platform/io/message_batch.h"

namespace redoguard {

// The receiving side of a connection. It outlives the connection, and is used only on the connection's loop.
class Inbox {
 public:
  void set_handlers(Connection::Handlers handlers) { handlers_ = std::move(handlers); }
  void deliver_batch(MessageBatch batch);
  void deliver_close();
  void suppress_callbacks();

 private:
  Connection::Handlers handlers_;
  bool is_closed_ = false;
  bool is_delivering_ = false;
};

// The sending side of a connection. Called only on the connection's loop.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual void send_batch(MessageBatch batch) = 0;
  [[nodiscard]] virtual size_t get_queued_size() const = 0;
  [[nodiscard]] virtual uint64_t get_read_count() const { return 0; }
  virtual void close_transport() = 0;
};

// Collects the messages of one loop iteration and hands them to a transport together.
class BatchedConnection final : public Connection {
 public:
  BatchedConnection(LoopThread& loop, std::shared_ptr<Inbox> inbox, std::shared_ptr<Transport> transport);
  ~BatchedConnection() override;

  void set_handlers(Handlers handlers) override { inbox_->set_handlers(std::move(handlers)); }
  void send_message(Message message) override;
  [[nodiscard]] size_t get_queued_size() const override {
    return batch_.get_encoded_size() + transport_->get_queued_size();
  }
  [[nodiscard]] uint64_t get_read_count() const override { return transport_->get_read_count(); }

 private:
  std::shared_ptr<Inbox> inbox_;
  std::shared_ptr<Transport> transport_;
  MessageBatch batch_;
  std::unique_ptr<Timer> output_timer_;
};

}  // namespace redoguard
