#pragma once

#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "common/base/time.h"

namespace redoguard {

struct ObjectEntry {
  std::string key;
  uint64_t size = 0;
  WallTime modification_time{};
};

struct StoredObject {
  Bytes content;
  std::string tag;  // Identifies the content of the whole object.
};

struct ObjectRange {
  uint64_t offset = 0;
  uint64_t size = 0;  // Above 0.
};

// The objects under one prefix of a bucket. Thread-safe and blocking.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Ascending by key. kNotFound if the bucket is absent.
  [[nodiscard]] virtual Result<std::vector<ObjectEntry>> list_objects(const std::string& key_prefix) = 0;
  // kNotFound if the object is absent. The content is shorter than `range` if the object is.
  [[nodiscard]] virtual Result<StoredObject> get_object(const std::string& key,
                                                        std::optional<ObjectRange> range) = 0;
  // Returns the new tag. Fails with kConflict unless the object has `expected_tag`; an empty one means
  // absent. It also succeeds if the object already has `content`, which must therefore identify its writer.
  [[nodiscard]] virtual Result<std::string> put_object(const std::string& key, ByteSpan content,
                                                       const std::optional<std::string>& expected_tag) = 0;
  // Also succeeds if the object is absent.
  [[nodiscard]] virtual Result<> delete_object(const std::string& key) = 0;
};

}  // namespace redoguard
