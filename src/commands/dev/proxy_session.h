#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>
#include <deque>

#include "commands/dev/link_table.h"
#include "common/base/bytes.h"
#include "platform/io/receive_buffer_pool.h"
#include "platform/io/socket_stream.h"

namespace redoguard {

// A link table and the state that the connections of each capped link share.
struct ActiveLinks {
  explicit ActiveLinks(LinkTable link_table)
      : table(std::move(link_table)), idle_times(table.overrides.size()) {}

  const LinkTable table;
  // Per override: when the link will have transmitted all that has been admitted.
  std::vector<std::atomic<TimePoint>> idle_times;
};

// One proxied connection. Used only on the thread of its socket. Bytes, and the end of the stream, wait in
// order until their delay has passed and the link is not cut.
class ProxySession : public std::enable_shared_from_this<ProxySession> {
 public:
  ProxySession(TcpSocket client, asio::ip::tcp::endpoint target_address, std::string source,
               std::string target, std::shared_ptr<ReceiveBufferPool> pool);

  void start_session(const std::shared_ptr<ActiveLinks>& links);
  // Also applies to the bytes that are already waiting.
  void update_links(const std::shared_ptr<ActiveLinks>& links);
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  struct Chunk {
    SharedBytes bytes;  // Empty for the end of the stream.
    TimePoint arrival_time;
    TimePoint transmission_end{};  // Set once the bandwidth cap has admitted it.
  };
  struct Direction {
    Direction(TcpSocket& input_socket, TcpSocket& output_socket)
        : input(input_socket), output(output_socket), timer(input_socket.get_executor()) {}

    TcpSocket& input;
    TcpSocket& output;
    asio::steady_timer timer;
    LinkCondition condition;
    std::atomic<TimePoint>* idle_time = nullptr;
    std::shared_ptr<char> buffer;
    size_t buffer_offset = 0;
    std::deque<Chunk> chunks;
    size_t queued_size = 0;
    bool is_reading = false;
    bool has_ended = false;
    bool is_writing = false;
  };

  void read_chunk(Direction& direction);
  void receive_chunk(Direction& direction);
  void append_chunk(Direction& direction, size_t size, TimePoint arrival_time);
  void forward_chunks(Direction& direction);
  void write_chunks(Direction& direction, TimePoint now);
  void connect_target();
  void close_session();
  static TimePoint schedule_chunk(Direction& direction, Chunk& chunk, TimePoint now);

  TcpSocket client_;
  TcpSocket server_;
  const asio::ip::tcp::endpoint target_address_;
  const std::string source_;
  const std::string target_;
  const std::shared_ptr<ReceiveBufferPool> pool_;
  std::shared_ptr<ActiveLinks> links_;
  Direction upstream_{client_, server_};
  Direction downstream_{server_, client_};
  bool is_closed_ = false;
};

}  // namespace redoguard
