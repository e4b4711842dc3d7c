#include "commands/dev/proxy_session.h"

#include "platform/io/socket_channel.h"

namespace redoguard {
namespace {

constexpr size_t kBufferSize = 512 * kKibibyte;
constexpr size_t kMinReadSize = 16 * kKibibyte;
constexpr size_t kMaxQueuedSize = 32 * kMebibyte;  // Per direction; it acts like a TCP window.
constexpr size_t kMaxQueuedChunkCount = 65536;
constexpr size_t kMaxChunksPerWrite = 64;
constexpr uint64_t kCappedChunksPerSecond = 500;
constexpr Duration kMaxTimestampAge = 10ms;  // A higher age may be a jump of the wall clock.
constexpr Duration kMaxTimerAdvance = 150us;
constexpr Duration kMaxWakeTime = 1ms;  // Of an idle core.

TimePoint get_time() { return std::chrono::steady_clock::now(); }

void prepare_socket(TcpSocket& socket) {
  configure_socket(socket);
  const int is_enabled = 1;
  ::setsockopt(socket.native_handle(), SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
}

// When the kernel received the last byte of `message`, so that the time to wake this thread counts as delay.
TimePoint get_arrival_time(const msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) return get_time();
  const auto timestamp = load_unaligned<timespec>(reinterpret_cast<const char*>(CMSG_DATA(header)));
  const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                       std::chrono::seconds(timestamp.tv_sec) - Duration(timestamp.tv_nsec);
  return get_time() - (age > 0ns && age < kMaxTimestampAge ? age : 0ns);
}

// Timers fire late by the time to wake a core. Each thread sets them early by the first quartile of that
// lateness, and spins for the rest when it wakes too soon.
thread_local Duration timer_advance{};

void record_timer_lateness(Duration lateness) {
  // The thread has waited for a core. No advance makes up for that, and spinning lengthens the next wait.
  if (lateness > kMaxWakeTime) {
    timer_advance /= 2;
    return;
  }
  timer_advance = std::clamp<Duration>(timer_advance + (lateness > timer_advance ? 250ns : -750ns), 0ns,
                                       kMaxTimerAdvance);
}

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
  prepare_socket(client_);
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
  direction.is_reading = true;
  direction.input.async_wait(TcpSocket::wait_read, [self = shared_from_this(), &direction](std::error_code) {
    direction.is_reading = false;
    if (!self->is_closed_) self->receive_chunk(direction);
  });
}

void ProxySession::receive_chunk(Direction& direction) {
  if (direction.chunks.empty()) direction.buffer_offset = 0;
  if (!direction.buffer || kBufferSize - direction.buffer_offset < kMinReadSize) {
    direction.buffer = pool_->allocate_buffer(kBufferSize);
    direction.buffer_offset = 0;
  }
  iovec buffer{direction.buffer.get() + direction.buffer_offset, kBufferSize - direction.buffer_offset};
  if (const uint64_t bandwidth = direction.condition.bandwidth; bandwidth != 0) {
    buffer.iov_len = std::min(buffer.iov_len, std::max(bandwidth / kCappedChunksPerSecond, kKibibyte));
  }
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(direction.input.native_handle(), &message, MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return read_chunk(direction);
  append_chunk(direction, std::max<ssize_t>(size, 0), size > 0 ? get_arrival_time(message) : get_time());
}

void ProxySession::append_chunk(Direction& direction, size_t size, TimePoint arrival_time) {
  if (is_closed_) return;
  direction.has_ended = size == 0;
  // A connection that was opened and abandoned during a cut never reaches its target.
  if (direction.has_ended && direction.condition.is_cut && !server_.is_open()) return close_session();
  direction.chunks.push_back(
      {{direction.buffer, {direction.buffer.get() + direction.buffer_offset, size}}, arrival_time});
  direction.buffer_offset += size;
  direction.queued_size += size;
  if (direction.chunks.size() == 1) forward_chunks(direction);
  read_chunk(direction);
}

TimePoint ProxySession::schedule_chunk(Direction& direction, Chunk& chunk, TimePoint now) {
  const TimePoint due_time = chunk.arrival_time + direction.condition.delay;
  if (due_time - kMaxTimerAdvance > now || direction.condition.bandwidth == 0) return due_time;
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
  TimePoint now = get_time();
  const TimePoint due_time = schedule_chunk(direction, direction.chunks.front(), now);
  if (const TimePoint wake_time = due_time - timer_advance; wake_time > now) {
    direction.timer.expires_at(wake_time);
    return direction.timer.async_wait(
        [self = shared_from_this(), &direction, wake_time](std::error_code error) {
          if (error) return;
          record_timer_lateness(get_time() - wake_time);
          self->forward_chunks(direction);
        });
  }
  while (now < due_time) now = get_time();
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
    if (error) return self->append_chunk(self->downstream_, 0, get_time());
    prepare_socket(self->server_);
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
