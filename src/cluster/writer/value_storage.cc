#include "cluster/writer/value_storage.h"

namespace redoguard {
namespace {

constexpr Duration kRequestTimeout = 60s;
constexpr Duration kPollInterval = 500us;

}  // namespace

void ValueStorage::read_values(ReadValues request, Callback callback) {
  send_or_defer({std::move(request), std::move(callback), loop_.get_time() + kRequestTimeout});
}

void ValueStorage::set_accepted_offset(RedoOffset offset) {
  accepted_offset_ = offset;
  for (DeferredRead& read : std::exchange(deferred_reads_, {})) send_or_defer(std::move(read));
}

void ValueStorage::send_or_defer(DeferredRead read) {
  const auto is_accepted = [this](const ValueReference& reference) {
    return reference.position.stream != own_stream_ || reference.position.offset < accepted_offset_;
  };
  if (std::ranges::all_of(read.request.references, is_accepted) || loop_.get_time() >= read.deadline)
    return client_.send_request(read.request, kRequestTimeout, std::move(read.callback));
  deferred_reads_.push_back(std::move(read));
  if (!poll_timer_->is_scheduled()) poll_timer_->start_after(kPollInterval);
}

}  // namespace redoguard
