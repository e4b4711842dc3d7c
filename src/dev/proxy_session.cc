#include "dev/proxy_session.h"

#include "io/socket_channel.h"

namespace redoguard {
namespace {

constexpr size_t kBufferSize = 512 * kKibibyte;
constexpr size_t kMinReadSize = 16 * kKibibyte;
constexpr size_t kMaxQueuedSize = 32 * kMebibyte;  // Per direction; it acts like a TCP window.
constexpr size_t kMaxQueuedChunkCount = 65536;
constexpr size_t kMaxChunksPerWrite = 64;
constexpr uint64_t kCappedChunksPerSecond = 500;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

}  // namespace

ProxySession::ProxySession(TcpSocket client, asio::ip::tcp::endpoint target_address, std::string source,
                           std::string target, std::shared_ptr<ReceiveBufferPool> pool)
    : client_(std::move(client)),
      server_(client_.get_executor()),
      target_address_(std::move(target_address)),
      source_(std::move(source)),
      target_(std::move(target)),
      pool_(std::move(pool)) {}

void ProxySession::start_session(const std::shared_ptr<ActiveLinks>& links) {
  configure_socket(client_);
  update_links(links);
  read_chunk(upstream_);
}

void ProxySession::update_links(const std::shared_ptr<ActiveLinks>& links) {
  links_ = links;
  const auto update_direction = [&](Direction& direction, const std::string& from, const std::string& to) {
    direction.condition = links->table.get_condition(from, to);
    const LinkRule* rule = links->table.find_override(from, to);
    direction.idle_time =
        rule != nullptr ? &links->idle_times[rule - links->table.overrides.data()] : nullptr;
    forward_chunks(direction);
  };
  update_direction(upstream_, source_, target_);
  update_direction(downstream_, target_, source_);
}

void ProxySession::read_chunk(Direction& direction) {
  if (is_closed_ || direction.is_reading || direction.has_ended || direction.queued_size >= kMaxQueuedSize ||
      direction.chunks.size() >= kMaxQueuedChunkCount) {
    return;
  }
  if (direction.chunks.empty()) direction.buffer_offset = 0;
  if (!direction.buffer || kBufferSize - direction.buffer_offset < kMinReadSize) {
    direction.buffer = pool_->allocate_buffer(kBufferSize);
    direction.buffer_offset = 0;
  }
  size_t size = kBufferSize - direction.buffer_offset;
  if (const uint64_t bandwidth = direction.condition.bandwidth; bandwidth != 0) {
    size = std::min(size, std::max(bandwidth / kCappedChunksPerSecond, kKibibyte));
  }
  direction.is_reading = true;
  direction.input.async_read_some(asio::buffer(direction.buffer.get() + direction.buffer_offset, size),
                                  [self = shared_from_this(), &direction](std::error_code, size_t read_size) {
                                    self->handle_read(direction, read_size);
                                  });
}

void ProxySession::handle_read(Direction& direction, size_t size) {
  if (is_closed_) return;
  direction.is_reading = false;
  direction.has_ended = size == 0;
  // A connection that was opened and abandoned during a cut never reaches its target.
  if (direction.has_ended && direction.condition.is_cut && !server_.is_open()) return close_session();
  direction.chunks.push_back(
      {{direction.buffer, {direction.buffer.get() + direction.buffer_offset, size}}, get_time()});
  direction.buffer_offset += size;
  direction.queued_size += size;
  if (direction.chunks.size() == 1) forward_chunks(direction);
  read_chunk(direction);
}

TimePoint ProxySession::schedule_chunk(Direction& direction, Chunk& chunk, TimePoint now) {
  const TimePoint due_time = chunk.arrival_time + direction.condition.delay;
  if (due_time > now || direction.condition.bandwidth == 0) return due_time;
  if (chunk.transmission_end == TimePoint{}) {
    const Duration transmission_time(chunk.bytes.size() * 1'000'000'000 / direction.condition.bandwidth);
    TimePoint idle_time = direction.idle_time->load();
    do {
      chunk.transmission_end = std::max(idle_time, due_time) + transmission_time;
    } while (!direction.idle_time->compare_exchange_weak(idle_time, chunk.transmission_end));
  }
  return chunk.transmission_end;
}

void ProxySession::forward_chunks(Direction& direction) {
  if (is_closed_ || direction.is_writing || direction.condition.is_cut || direction.chunks.empty()) return;
  const TimePoint now = get_time();
  if (const TimePoint due_time = schedule_chunk(direction, direction.chunks.front(), now); due_time > now) {
    direction.timer.expires_at(due_time);
    return direction.timer.async_wait([self = shared_from_this(), &direction](std::error_code error) {
      if (!error) self->forward_chunks(direction);
    });
  }
  if (direction.chunks.front().bytes.empty()) return close_session();
  if (!server_.is_open()) return connect_target();
  write_chunks(direction, now);
}

void ProxySession::write_chunks(Direction& direction, TimePoint now) {
  std::vector<asio::const_buffer> buffers;
  for (Chunk& chunk : direction.chunks) {
    if (buffers.size() == kMaxChunksPerWrite || chunk.bytes.empty() ||
        schedule_chunk(direction, chunk, now) > now)
      break;
    buffers.emplace_back(chunk.bytes.data(), chunk.bytes.size());
  }
  direction.is_writing = true;
  direction.output.async_write_some(
      buffers, [self = shared_from_this(), &direction](std::error_code error, size_t size) {
        // After an error this direction stays blocked; the opposite one reads the end of the stream.
        if (error) return;
        direction.is_writing = false;
        direction.queued_size -= size;
        while (size != 0) {
          SharedBytes& bytes = direction.chunks.front().bytes;
          const size_t consumed_size = std::min(size, bytes.size());
          size -= consumed_size;
          bytes = bytes.get_slice(consumed_size);
          if (bytes.empty()) direction.chunks.pop_front();
        }
        self->forward_chunks(direction);
        self->read_chunk(direction);
      });
}

void ProxySession::connect_target() {
  upstream_.is_writing = true;
  server_.async_connect(target_address_, [self = shared_from_this()](std::error_code error) {
    if (error) return self->handle_read(self->downstream_, 0);
    configure_socket(self->server_);
    self->upstream_.is_writing = false;
    self->forward_chunks(self->upstream_);
    self->read_chunk(self->downstream_);
  });
}

void ProxySession::close_session() {
  is_closed_ = true;
  std::error_code error;
  client_.close(error);
  server_.close(error);
  upstream_.timer.cancel();
  downstream_.timer.cancel();
}

}  // namespace redoguard
