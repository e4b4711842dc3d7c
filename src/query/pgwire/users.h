#pragma once

// The users file: one line per user, "NAME ROLE VERIFIER", where VERIFIER has PostgreSQL's SCRAM-SHA-256
// format. It holds no password and has mode 0600. Every site needs a copy.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/base/time.h"

namespace redoguard {

// A server authorizes no statement by a copy of the file that is older than this.
inline constexpr Duration kUsersReloadInterval = 50ms;
// Copying over the file empties it for a moment, so a server keeps its users this long while the file is
// empty.
inline constexpr Duration kEmptyUsersFileDelay = 1s;

// Each role has the rights of those before it.
enum class UserRole : uint8_t { kReadOnly, kRowsOnly, kReadWrite };

struct User {
  std::string name;
  UserRole role = UserRole::kReadOnly;
  std::string verifier;

  friend auto operator<=>(const User&, const User&) = default;
};

// "read-only", "rows-only" or "read-write".
[[nodiscard]] std::string_view format_user_role(UserRole role);
[[nodiscard]] Result<UserRole> parse_user_role(std::string_view text);
// A line with the CREATE ROLE that gives a role the password and the rights of `user`.
[[nodiscard]] std::string format_role_statement(const User& user);
// Whether `users` still has the rights of `login`, an entry of an earlier version of the file, without a
// removal or demotion in between.
[[nodiscard]] bool is_login_valid(const std::vector<User>& users, const User& login);

// 32 random hexadecimal digits.
[[nodiscard]] std::string generate_password();
// Refuses a file that other operating-system users can access.
[[nodiscard]] Result<std::vector<User>> load_users(const std::filesystem::path& users_file);
// Adds or replaces a user, atomically and durably. Creates `users_file` if it does not exist.
// Without `role`, an existing user keeps its role, and a new one is read-write.
// Like remove_user, it returns only when the servers that read the file no longer grant a withdrawn right.
[[nodiscard]] Result<> store_user(const std::filesystem::path& users_file, const std::string& name,
                                  std::optional<UserRole> role, const std::string& password);
[[nodiscard]] Result<> remove_user(const std::filesystem::path& users_file, const std::string& name);

}  // namespace redoguard
