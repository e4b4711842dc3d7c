#include "platform/io/batched_connection.h"

#include <utility>

namespace redoguard {

void Inbox::deliver_batch(MessageBatch batch) {
  if (is_closed_) return;
  is_delivering_ = true;
  std::move(batch).visit_messages([this](const Message& message) {
    if (handlers_.on_message) handlers_.on_message(message);
    return !is_closed_;
  });
  is_delivering_ = false;
  if (is_closed_) handlers_ = {};
}

void Inbox::deliver_close() {
  if (std::exchange(is_closed_, true)) return;
  const Connection::Handlers handlers = std::exchange(handlers_, {});
  if (handlers.on_close) handlers.on_close();
}

void Inbox::suppress_callbacks() {
  is_closed_ = true;
  if (!is_delivering_) handlers_ = {};
}

BatchedConnection::BatchedConnection(LoopThread& loop, std::shared_ptr<Inbox> inbox,
                                     std::shared_ptr<Transport> transport)
    : inbox_(std::move(inbox)),
      transport_(std::move(transport)),
      output_timer_(loop.create_output_timer([this] { transport_->send_batch(std::exchange(batch_, {})); })) {
}

BatchedConnection::~BatchedConnection() {
  inbox_->suppress_callbacks();
  transport_->close_transport();
}

void BatchedConnection::send_message(Message message) {
  if (batch_.get_encoded_size() == 0) output_timer_->start_after(0ns);
  batch_.append_message(std::move(message));
}

}  // namespace redoguard
