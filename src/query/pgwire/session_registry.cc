#include "query/pgwire/session_registry.h"

#include "common/fiber/scheduler.h"
#include "query/sql/access/scram.h"

namespace redoguard {
namespace {

uint32_t generate_random_integer() {
  return load_unaligned<uint32_t>(generate_random_bytes(sizeof(uint32_t)).data());
}

}  // namespace

SessionRegistry::SessionRegistry(uint8_t instance_number)
    : base_process_id_(instance_number * kProcessIdsPerInstance), last_number_(generate_random_integer()) {}

SessionRegistry::Key SessionRegistry::add_session(RegisteredSession& session, SessionOwner owner) {
  const Entry entry{&session, std::this_thread::get_id(), std::move(owner), generate_random_integer()};
  const std::lock_guard lock(mutex_);
  do {
    last_number_ = last_number_ % (kProcessIdsPerInstance - 1) + 1;
  } while (!entries_.try_emplace(base_process_id_ + last_number_, entry).second);
  return {base_process_id_ + last_number_, entry.secret};
}

void SessionRegistry::remove_session(uint32_t process_id) {
  const std::lock_guard lock(mutex_);
  entries_.erase(process_id);
}

SignalOutcome SessionRegistry::deliver_signal(const SignalRequest& request) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(request.process_id);
  if (found == entries_.end()) return SignalOutcome::kNotFound;
  const Entry& entry = found->second;
  if ((request.secret && *request.secret != entry.secret) ||
      (request.owner && !request.owner->is_same_owner(entry.owner))) {
    return SignalOutcome::kDenied;
  }
  entry.session->receive_signal(request.signal);
  return SignalOutcome::kDelivered;
}

RegisteredSession* SessionRegistry::find_next_thread_session(uint32_t process_id) {
  const std::lock_guard lock(mutex_);
  for (auto next = entries_.upper_bound(process_id); next != entries_.end(); ++next) {
    if (next->second.thread_id == std::this_thread::get_id()) return next->second.session;
  }
  return nullptr;
}

std::vector<sql::SessionDescription> SessionRegistry::describe_thread_sessions() {
  std::vector<sql::SessionDescription> sessions;
  for (uint32_t process_id = 0; RegisteredSession* session = find_next_thread_session(process_id);) {
    process_id = sessions.emplace_back(session->describe_session()).process_id;
    Fiber::get_current().yield_after_time_slice();
  }
  return sessions;
}

}  // namespace redoguard
