#pragma once

#include <map>
#include <mutex>

#include "platform/object_store/object_store.h"

namespace redoguard {

class TestObjectStore : public ObjectStore {
 public:
  Result<std::vector<ObjectEntry>> list_objects(const std::string& key_prefix) override {
    const std::lock_guard lock(mutex_);
    std::vector<ObjectEntry> entries;
    for (const auto& [key, object] : objects) {
      if (key.starts_with(key_prefix))
        entries.push_back({key, object.content.size(), modification_times[key]});
    }
    return entries;
  }

  Result<StoredObject> get_object(const std::string& key, std::optional<ObjectRange> range) override {
    const std::lock_guard lock(mutex_);
    if (is_unavailable) return make_error(ErrorCode::kUnavailable, "unavailable");
    if (!objects.contains(key)) return make_error(ErrorCode::kNotFound, "NoSuchKey");
    StoredObject object = objects[key];
    if (range)
      object.content = object.content.substr(std::min(range->offset, object.content.size()), range->size);
    downloaded_size += object.content.size();
    return object;
  }

  Result<std::string> put_object(const std::string& key, ByteSpan content,
                                 const std::optional<std::string>& expected_tag) override {
    const std::lock_guard lock(mutex_);
    if (is_unavailable) return make_error(ErrorCode::kUnavailable, "unavailable");
    if (expected_tag && *expected_tag != (objects.contains(key) ? objects[key].tag : "")) {
      if (objects.contains(key) && objects[key].content == content) return objects[key].tag;
      return make_error(ErrorCode::kConflict, "PreconditionFailed");
    }
    modification_times[key] = std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
    uploaded_size += content.size();
    objects[key] = {Bytes(content), std::to_string(uploaded_size)};
    return objects[key].tag;
  }

  Result<> delete_object(const std::string& key) override {
    const std::lock_guard lock(mutex_);
    objects.erase(key);
    return {};
  }

  // For use while no request runs.
  std::map<std::string, StoredObject> objects;
  std::map<std::string, WallTime> modification_times;
  uint64_t uploaded_size = 0;
  uint64_t downloaded_size = 0;
  bool is_unavailable = false;

 private:
  std::mutex mutex_;
};

}  // namespace redoguard
