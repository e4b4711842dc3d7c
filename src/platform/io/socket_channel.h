#pragma once

#include "platform/io/channel.h"
#include "platform/io/io_runtime.h"
#include "platform/io/message_parser.h"
#include "platform/io/tls_session.h"

namespace redoguard {

struct AuthenticatedSocket {
  OwnedDescriptor descriptor;
  std::unique_ptr<TlsSession> tls;
  MessageFilter filter = nullptr;     // If set, it selects the messages that the peer may send.
  std::shared_ptr<const void> token;  // Released when the connection closes.
};

// Moves the messages of one connection through a socket. Messages queue until start_transfer.
class SocketChannel final : public Channel, private DescriptorWatcher {
 public:
  // `compression_scope` applies only if the connection uses TLS, as those between machines do, and
  // while it is slower than compression.
  SocketChannel(LoopThread& loop, std::shared_ptr<ReceiveBufferPool> pool,
                CompressionScope compression_scope);

  // `callback` runs if the channel closes before start_transfer.
  void handle_cancellation(std::function<void()> callback) { on_cancellation_ = std::move(callback); }
  void start_transfer(AuthenticatedSocket socket);

 private:
  void send_message(Message message) override;
  [[nodiscard]] size_t get_queued_size() const override;
  [[nodiscard]] uint64_t get_read_count() const override { return read_count_; }
  void close_transport() override;
  void process_events(uint32_t events) override;

  void read_messages();
  void deliver_permitted_message(const Message& message);
  // Returns the size, which is 0 if there is no input, or nothing at the end of the connection.
  [[nodiscard]] std::optional<size_t> read_bytes(std::span<char> buffer) const;
  void write_messages();
  // Returns the size, which is 0 if the socket is full, or nothing after an error.
  [[nodiscard]] std::optional<size_t> write_bytes();
  [[nodiscard]] std::optional<size_t> write_pieces(std::span<const ByteSpan> pieces, size_t max_size) const;

  const CompressionScope compression_scope_;
  AuthenticatedSocket socket_;
  std::function<void()> on_cancellation_;
  MessageParser parser_;
  MessageQueue output_;
  std::unique_ptr<Timer> input_timer_;  // For input that the TLS session has already read.
  std::unique_ptr<Timer> output_timer_;
  uint32_t watched_events_ = 0;
  uint64_t read_count_ = 0;
};

}  // namespace redoguard
