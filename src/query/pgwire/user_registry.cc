#include "query/pgwire/user_registry.h"

#include <algorithm>

namespace redoguard {

Result<std::optional<UserRegistry::Login>> UserRegistry::find_login(std::string_view name) {
  const std::lock_guard lock(mutex_);
  const Result<std::vector<User>> users = reload_users();
  if (!users) return tl::unexpected(users.error());
  const auto user = std::ranges::find(*users, name, &User::name);
  if (user == users->end()) return std::nullopt;
  std::shared_ptr<std::atomic<bool>>& is_revoked = revocation_flags_[*user];
  if (!is_revoked) is_revoked = std::make_shared<std::atomic<bool>>(false);
  return Login{*user, is_revoked};
}

void UserRegistry::reload_if_due() {
  const TimePoint now = get_time_();
  if (now < next_reload_time_.load()) return;
  const std::lock_guard lock(mutex_);
  if (now >= next_reload_time_.load()) std::ignore = reload_users();
}

Result<std::vector<User>> UserRegistry::reload_users() {
  const TimePoint start_time = get_time_();
  Result<std::vector<User>> users = load_users(users_file_);
  if (users && !users->empty()) last_nonempty_time_ = start_time;
  if (users && (!users->empty() || start_time >= last_nonempty_time_ + kEmptyUsersFileDelay)) {
    revocation_count_ += std::erase_if(revocation_flags_, [&](const auto& entry) {
      if (is_login_valid(*users, entry.first)) return false;
      *entry.second = true;
      return true;
    });
  }
  // Stored last; otherwise another thread could skip the reload and read a flag that is not yet set.
  next_reload_time_ = start_time + kUsersReloadInterval;
  return users;
}

}  // namespace redoguard
