#pragma once

#include <atomic>

#include "platform/io/batched_connection.h"
#include "platform/io/socket_stream.h"
#include "platform/io/tls_encryptor.h"

namespace redoguard {

// Moves the batches of one connection through a socket. The connection is on `owner_loop` and the socket on
// `socket_loop`, which may be the same. Methods not inherited from Transport are called on `socket_loop`.
class SocketChannel final : public Transport, public std::enable_shared_from_this<SocketChannel> {
 public:
  SocketChannel(LoopThread& owner_loop, LoopThread& socket_loop, std::shared_ptr<ReceiveBufferPool> pool);

  // Called once, on `owner_loop`.
  [[nodiscard]] std::unique_ptr<Connection> create_connection();
  [[nodiscard]] SocketStream& get_stream() { return stream_; }
  [[nodiscard]] LoopThread& get_socket_loop() { return socket_loop_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // Fails the channel unless start_transfer is called in time.
  void start_setup_timeout();
  // The peer is authenticated.
  void start_transfer();
  void fail_channel();

  void send_batch(MessageBatch batch) override;
  [[nodiscard]] size_t get_queued_size() const override { return queued_size_; }
  [[nodiscard]] uint64_t get_read_count() const override { return read_count_; }
  void close_transport() override;

 private:
  void read_next();
  void deliver_batch(MessageBatch batch);
  void write_queued();
  void write_queued_tls();
  void stop_writing();
  // Returns the errno value that stopped the write, or 0 if `chunks` is now empty.
  int write_chunks(int descriptor, std::deque<SharedBytes>& chunks);
  void consume_chunks(std::deque<SharedBytes>& chunks, size_t size);

  LoopThread& owner_loop_;
  LoopThread& socket_loop_;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  // While it is 0 the socket loop writes nothing, so the owner may write to `plain_descriptor_` itself.
  std::atomic<size_t> queued_size_ = 0;
  // Set for an authenticated socket without TLS, and valid until close_transport.
  std::atomic<int> plain_descriptor_ = -1;
  std::atomic<size_t> undelivered_size_ = 0;
  std::atomic<uint64_t> read_count_ = 0;

  SocketStream stream_;
  std::optional<TlsEncryptor> encryptor_;
  MessageParser parser_;
  std::deque<SharedBytes> output_;
  std::unique_ptr<Timer> setup_timer_;
  bool is_writable_ = false;  // Authenticated, and no write is pending.
  bool has_failed_ = false;
};

// Disables Nagle's algorithm, and makes the kernel close the connection to a dead peer.
void configure_socket(TcpSocket& socket);

}  // namespace redoguard
