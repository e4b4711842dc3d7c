#pragma once

#include "commands/backup/file_store.h"
#include "platform/object_store/object_store.h"

namespace redoguard::backup {

// A new writer is refused if the catalog changes within `observation_duration`. A running command commits
// more often than the default.
[[nodiscard]] std::unique_ptr<FileStore> make_object_file_store(std::shared_ptr<ObjectStore> objects,
                                                                std::string url,
                                                                Duration observation_duration = 3s);

}  // namespace redoguard::backup
