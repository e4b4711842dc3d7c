#include "query/pgwire/pipeline_lookahead.h"

#include "common/fiber/scheduler.h"
#include "query/program/backend_messages.h"

namespace redoguard {
namespace {

constexpr size_t kHeaderSize = 1 + sizeof(uint32_t);
// A driver writes each transaction of a burst separately. Without a wait, the first few would form one group,
// and the others would need a second commit latency.
constexpr Duration kMaxRequestGap = 200us;
constexpr Duration kMaxWaitTime = 2ms;

// nullopt if the answer needs more input.
std::optional<bool> starts_with_request(ByteSpan input, bool needs_sync) {
  bool is_extended = false;
  bool has_execute = false;
  while (input.size() >= kHeaderSize && input.size() >= get_message_size(input)) {
    if (get_message_size(input) < kHeaderSize) return false;
    const char type = input.front();
    // The reader would end the connection, and with it the postponed commits.
    if (get_message_size(input) > MessageReader::get_max_message_size(type)) return false;
    input.remove_prefix(get_message_size(input));
    if (std::exchange(needs_sync, false)) {
      if (type != 'S') return false;
      continue;
    }
    if (type == 'S') return has_execute;
    if (type == 'Q') return !is_extended;
    if (std::string_view("PBDEC").find(type) == std::string_view::npos) return false;
    is_extended = true;
    has_execute |= type == 'E';
  }
  return std::nullopt;
}

}  // namespace

bool PipelineLookahead::has_next_request(bool needs_sync, bool is_expected) {
  while (true) {
    if (const std::optional<bool> has_request = starts_with_request(reader_.get_unread_input(), needs_sync))
      return *has_request;
    if (!reader_.receive_available_input() && !(is_expected && wait_for_input())) return false;
  }
}

bool PipelineLookahead::wait_for_input() {
  const TimePoint start_time = TimePoint::clock::now();
  const TimePoint deadline = start_time + std::min(kMaxRequestGap, kMaxWaitTime - wait_time_);
  bool has_input = false;
  // The scheduler's timers have a resolution of 1 ms.
  while (!has_input && TimePoint::clock::now() < deadline) {
    Fiber::get_current().yield_to_scheduler();
    has_input = reader_.receive_available_input();
  }
  wait_time_ += TimePoint::clock::now() - start_time;
  return has_input;
}

}  // namespace redoguard
