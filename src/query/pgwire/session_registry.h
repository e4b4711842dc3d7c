#pragma once

#include <absl/container/btree_map.h>

#include <mutex>
#include <thread>

#include "query/session/site_sessions.h"

namespace redoguard {

class RegisteredSession {
 public:
  virtual ~RegisteredSession() = default;
  // Called on any thread.
  virtual void receive_signal(sql::SessionSignal signal) = 0;
  // Called on the session's thread, while its fiber is suspended.
  [[nodiscard]] virtual sql::SessionDescription describe_session() = 0;
};

// The sessions of one instance, by process ID. Thread-safe.
class SessionRegistry {
 public:
  struct Key {
    uint32_t process_id = 0;
    uint32_t secret = 0;
  };

  explicit SessionRegistry(uint8_t instance_number);

  // These are called on the session's thread. `session` must stay valid until remove_session.
  [[nodiscard]] Key add_session(RegisteredSession& session, SessionOwner owner);
  void remove_session(uint32_t process_id);

  SignalOutcome deliver_signal(const SignalRequest& request);
  // Describes the sessions of the calling fiber's thread, and lets them run in between.
  [[nodiscard]] std::vector<sql::SessionDescription> describe_thread_sessions();

 private:
  struct Entry {
    RegisteredSession* session = nullptr;
    std::thread::id thread_id;
    SessionOwner owner;
    uint32_t secret = 0;
  };

  // The first session of the calling thread above `process_id`; nullptr if there is none.
  RegisteredSession* find_next_thread_session(uint32_t process_id);

  const uint32_t base_process_id_;
  std::mutex mutex_;
  absl::btree_map<uint32_t, Entry> entries_;
  // It starts at a random value, so that an ID from before a restart or a failover names no other session.
  uint32_t last_number_;
};

}  // namespace redoguard
