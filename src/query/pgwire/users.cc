#include "query/pgwire/users.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "common/files/directory_lock.h"
#include "common/files/private_files.h"
#include "query/sql/access/scram.h"
#include "query/sql/types/text.h"

namespace redoguard {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxUserNameSize = 63;
constexpr size_t kMaxPasswordSize = 1024;
constexpr size_t kPasswordSaltSize = 16;
constexpr Duration kLockTimeout = 60s;

// The first half of the salt, which only a removal or a demotion replaces. So a server detects those even if
// it has never read that version of the file.
Bytes get_grant_id(const User& user) {
  return ScramVerifier::parse_verifier(user.verifier).value().salt.substr(0, kPasswordSaltSize / 2);
}

// Applies `change` to the users. A lock on the directory keeps concurrent changes from losing each other.
template <typename Change>
Result<> change_users(const fs::path& users_file, Change change) {
  const Result<DirectoryLock> lock = DirectoryLock::acquire_lock(fs::absolute(users_file).parent_path(),
                                                                 DirectoryLock::Mode::kWrite, kLockTimeout);
  if (!lock) return tl::unexpected(lock.error());
  Result<std::vector<User>> users = load_users(users_file);
  if (!users && users.error().code != ErrorCode::kNotFound) return tl::unexpected(users.error());
  if (!users) users.emplace();
  const std::vector<User> previous_users = *users;
  if (Result<> changed = change(*users); !changed) return changed;

  std::string content;
  for (const User& user : *users) {
    content += fmt::format("{} {} {}\n", user.name, format_user_role(user.role), user.verifier);
  }
  if (Result<> result = write_private_file(users_file, content); !result) return result;
  if (!std::ranges::all_of(previous_users, [&](const User& user) { return is_login_valid(*users, user); }))
    std::this_thread::sleep_for(kUsersReloadInterval + (users->empty() ? kEmptyUsersFileDelay : 0s));
  return {};
}

}  // namespace

std::string_view format_user_role(UserRole role) {
  if (role == UserRole::kRowsOnly) return "rows-only";
  return role == UserRole::kReadWrite ? "read-write" : "read-only";
}

std::string format_role_statement(const User& user) {
  const std::string_view rights = user.role == UserRole::kReadWrite ? "SUPERUSER"
                                  : user.role == UserRole::kRowsOnly
                                      ? "IN ROLE pg_read_all_data, pg_write_all_data"
                                      : "IN ROLE pg_read_all_data";
  return fmt::format("CREATE ROLE {} LOGIN PASSWORD '{}' {};\n", sql::quote_identifier(user.name, true),
                     user.verifier, rights);
}

Result<UserRole> parse_user_role(std::string_view text) {
  for (const UserRole role : {UserRole::kReadOnly, UserRole::kRowsOnly, UserRole::kReadWrite}) {
    if (text == format_user_role(role)) return role;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid role={}: expected read-only, rows-only or read-write", text);
}

bool is_login_valid(const std::vector<User>& users, const User& login) {
  const auto user = std::ranges::find(users, login.name, &User::name);
  return user != users.end() && user->role >= login.role && get_grant_id(*user) == get_grant_id(login);
}

std::string generate_password() { return absl::BytesToHexString(generate_random_bytes(16)); }

Result<std::vector<User>> load_users(const fs::path& users_file) {
  struct stat status {};
  if (stat(users_file.c_str(), &status) != 0 && errno == ENOENT) {
    return make_error(ErrorCode::kNotFound, "users_file={} does not exist", users_file.string());
  }
  std::ifstream file(users_file);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot access users_file={}: {}", users_file.string(),
                      std::generic_category().message(errno));
  }
  if (!S_ISREG(status.st_mode) || (status.st_mode & S_IRWXO) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "users_file={} must be a regular file that other accounts cannot access: mode={:o}",
                      users_file.string(), status.st_mode);
  }
  std::vector<User> users;
  std::string line;
  for (size_t line_number = 1; std::getline(file, line); ++line_number) {
    if (line.starts_with(sql::kByteOrderMark)) line.erase(0, sql::kByteOrderMark.size());
    const std::vector<std::string> fields = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (fields.empty()) continue;
    if (fields.size() != 3 || !parse_user_role(fields[1]) || !ScramVerifier::parse_verifier(fields[2])) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "line {} of users_file={} is not NAME read-only|rows-only|read-write SCRAM_VERIFIER in UTF-8",
          line_number, users_file.string());
    }
    users.push_back({fields[0], *parse_user_role(fields[1]), fields[2]});
  }
  return users;
}

Result<> store_user(const fs::path& users_file, const std::string& name, std::optional<UserRole> role,
                    const std::string& password) {
  if (name.empty() || name.size() > kMaxUserNameSize || !std::ranges::all_of(name, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"(invalid user name "{}": expected 1 to {} printable ASCII characters without spaces)",
                      name, kMaxUserNameSize);
  }
  // Clients apply SASLprep, which leaves only printable ASCII unchanged.
  if (password.empty() || password.size() > kMaxPasswordSize ||
      !std::ranges::all_of(password, absl::ascii_isprint)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid password: expected 1 to {} printable ASCII characters", kMaxPasswordSize);
  }
  return change_users(users_file, [&](std::vector<User>& users) -> Result<> {
    const auto previous = std::ranges::find(users, name, &User::name);
    const UserRole new_role = role.value_or(previous != users.end() ? previous->role : UserRole::kReadWrite);
    Bytes salt = previous != users.end() && previous->role <= new_role ? get_grant_id(*previous) : Bytes();
    salt += generate_random_bytes(kPasswordSaltSize - salt.size());
    std::erase_if(users, [&](const User& user) { return user.name == name; });
    users.push_back({name, new_role, ScramVerifier::derive_verifier(password, salt).format_verifier()});
    return {};
  });
}

Result<> remove_user(const fs::path& users_file, const std::string& name) {
  return change_users(users_file, [&](std::vector<User>& users) -> Result<> {
    if (std::erase_if(users, [&](const User& user) { return user.name == name; }) > 0) return {};
    return make_error(ErrorCode::kNotFound, R"(user "{}" is not in users_file={})", name,
                      users_file.string());
  });
}

}  // namespace redoguard
