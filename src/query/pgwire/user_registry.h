#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "query/pgwire/users.h"

namespace redoguard {

// Follows the users file, and revokes the logins of the users that it removes or demotes. Thread-safe.
class UserRegistry {
 public:
  struct Login {
    User user;
    // Stays set if the user is added again. Call reload_if_due before reading it.
    std::shared_ptr<const std::atomic<bool>> is_revoked;
  };

  explicit UserRegistry(std::filesystem::path users_file, TimePoint (*get_time)() = TimePoint::clock::now)
      : users_file_(std::move(users_file)), get_time_(get_time) {}

  // Reads the file. nullopt if it has no user `name`.
  [[nodiscard]] Result<std::optional<Login>> find_login(std::string_view name);
  // Reads the file once per kUsersReloadInterval. A file that cannot be read revokes nothing.
  void reload_if_due();
  [[nodiscard]] uint64_t get_revocation_count() const { return revocation_count_; }

 private:
  // The caller holds `mutex_`.
  Result<std::vector<User>> reload_users();

  const std::filesystem::path users_file_;
  TimePoint (*const get_time_)();
  std::atomic<TimePoint> next_reload_time_{};
  std::atomic<uint64_t> revocation_count_ = 0;
  std::mutex mutex_;
  TimePoint last_nonempty_time_{};
  std::map<User, std::shared_ptr<std::atomic<bool>>> revocation_flags_;
};

}  // namespace redoguard
