#include "query/pgwire/server_state.h"

namespace redoguard {

CancelRegistry::Key CancelRegistry::add_session(std::atomic<bool>& is_cancel_requested, Fiber& fiber) {
  const auto secret = load_unaligned<uint32_t>(generate_random_bytes(sizeof(uint32_t)).data());
  const std::lock_guard lock(mutex_);
  do {
    last_process_id_ = last_process_id_ % std::numeric_limits<int32_t>::max() + 1;
  } while (!entries_.try_emplace(last_process_id_, Entry{secret, &is_cancel_requested, &fiber}).second);
  return {last_process_id_, secret};
}

void CancelRegistry::remove_session(Key key) {
  const std::lock_guard lock(mutex_);
  entries_.erase(key.process_id);
}

void CancelRegistry::cancel_statement(Key key) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(key.process_id);
  if (found == entries_.end() || found->second.secret != key.secret) return;
  *found->second.is_cancel_requested = true;
  found->second.fiber->wake_fiber();
}

}  // namespace redoguard
