#include "commands/exports/export_epoch.h"

#include "platform/config/files.h"

namespace redoguard {

Result<> claim_export_epoch(const std::filesystem::path& directory, Epoch epoch, uint64_t epoch_id) try {
  const std::filesystem::path identifier_file = directory / fmt::format(".epoch-{}", epoch);
  const std::string identifier = fmt::format("{:016x}", epoch_id);
  if (std::filesystem::exists(identifier_file)) {
    const Result<std::string> old_identifier = read_small_file(identifier_file);
    if (!old_identifier) return tl::unexpected(old_identifier.error());
    if (*old_identifier == identifier) return {};
    const std::vector<std::filesystem::path> files(std::filesystem::directory_iterator(directory), {});
    for (const std::filesystem::path& file : files) {
      std::string name = file.filename();
      const size_t offset = name.rfind(fmt::format("-epoch-{}.jsonl", epoch));
      if (offset != std::string::npos)
        std::filesystem::rename(file, directory / name.insert(offset, "-fork-" + *old_identifier));
    }
    if (Result<> result = sync_path(directory); !result) return result;
  }
  return write_private_file(identifier_file, identifier);
} catch (const std::filesystem::filesystem_error& error) {
  return make_error(ErrorCode::kIoError, "{}", error.what());
}

}  // namespace redoguard
