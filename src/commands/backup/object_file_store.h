#pragma once

#include "commands/backup/file_store.h"
#include "platform/object_store/object_store.h"

namespace redoguard::backup {

struct ObjectFileStoreSettings {
  // A new writer is refused if the catalog changes within this time. A running command commits more often.
  Duration observation_duration = 3s;
  // A program that copies the objects may read a large part just before it replaces the small ones.
  Duration replaced_part_lifetime = 1h;
  std::string endpoint;
};

[[nodiscard]] std::unique_ptr<FileStore> make_object_file_store(std::shared_ptr<ObjectStore> objects,
                                                                std::string url,
                                                                ObjectFileStoreSettings settings = {});

}  // namespace redoguard::backup
