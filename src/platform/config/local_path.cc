#include "platform/config/local_path.h"

namespace redoguard {

Result<> check_local_path(std::string_view path) {
  if (!path.substr(0, path.find('/')).ends_with(':')) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{}\" is a URL or a remote path; expected a path on a local or mounted file system",
                    path);
}

}  // namespace redoguard
