#include "commands/server/site_credentials.h"

#include "platform/io/credentials.h"
#include "query/pgwire/users.h"

namespace redoguard {

Result<std::string> create_site_credentials(const Config& config) {
  if (auto result = create_credentials(config); !result) return tl::unexpected(result.error());
  if (std::filesystem::exists(config.credentials.users)) return "";
  std::string password = generate_password();
  return store_user(config.credentials.users, kInitialUserName, UserRole::kReadWrite, password).map([&] {
    return password;
  });
}

}  // namespace redoguard
