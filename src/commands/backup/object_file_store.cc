#include "commands/backup/object_file_store.h"

#include <thread>

#include "commands/backup/object_file.h"

namespace redoguard::backup {
namespace {

constexpr size_t kParallelDeletionCount = 16;

// There are no locks. A writer replaces catalog-0 only if that is still the one that it has last seen.
class ObjectFileStore final : public FileStore {
 public:
  ObjectFileStore(std::shared_ptr<ObjectStore> objects, std::string url, ObjectFileStoreSettings settings)
      : objects_(std::move(objects)), url_(std::move(url)), settings_(std::move(settings)) {}

  bool has_catalog() override {
    return std::ranges::any_of(get_store_value(objects_->list_objects("catalog-")), &is_catalog_key,
                               &ObjectEntry::key);
  }

  bool acquire_access(Access access) override {
    if (access == Access::kRead) return true;
    const PartListing listing = list_parts(*objects_, "");
    if (const auto key = std::ranges::find_if_not(listing.other_keys, is_catalog_key);
        key != listing.other_keys.end()) {
      throw BackupError(ErrorCode::kConflict,
                        "file={}/{} is not part of a backup; move it, or use an empty prefix", url_, *key);
    }
    if (listing.other_keys.empty() && !listing.files.empty()) {
      throw BackupError(ErrorCode::kCorruption,
                        "directory={} has lost both copies of its catalog; use an empty prefix", url_);
    }
    writer_tag_ = fetch_catalog(0).value_or(StoredObject{}).tag;
    if (!listing.other_keys.empty()) std::this_thread::sleep_for(settings_.observation_duration);
    return false;
  }

  std::string get_location_identity() override { return settings_.endpoint + " " + url_; }

  SharedBytes read_catalog(size_t copy) override {
    std::optional<StoredObject> catalog = fetch_catalog(copy);
    if (copy == 0 && writer_tag_ && *writer_tag_ != (catalog ? catalog->tag : "")) throw_conflict();
    if (!catalog) throw BackupError(ErrorCode::kNotFound, "file={}/{} is missing", url_, kCatalogNames[copy]);
    return SharedBytes(std::move(catalog->content));
  }

  void write_catalogs(ByteSpan content, size_t /*newest_copy*/) override {
    Result<std::string> tag = objects_->put_object(std::string(kCatalogNames[0]), content, writer_tag_);
    if (!tag && tag.error().code == ErrorCode::kConflict) throw_conflict();
    writer_tag_ = get_store_value(std::move(tag));
    get_store_value(objects_->put_object(std::string(kCatalogNames[1]), content, std::nullopt));
    delete_replaced_parts();
  }

  std::unique_ptr<InputFile> open_file(const FileReference& reference) override {
    if (const auto file = written_files_.find(reference.number);
        file != written_files_.end() && get_covered_size(file->second.parts) >= reference.size)
      return std::make_unique<ObjectInputFile>(objects_, url_, reference.number, file->second.parts);
    FileParts& parts = get_listed_files()[reference.number];
    // The second listing finds a large part that replaced small ones during the first.
    for (int count = 0; count < 2 && get_covered_size(parts) < reference.size; ++count)
      parts = list_file_parts(*objects_, reference.number);
    if (parts.empty())
      throw BackupError(ErrorCode::kNotFound, "file={}/{} is missing", url_,
                        format_file_name(reference.number));
    return std::make_unique<ObjectInputFile>(objects_, url_, reference.number, parts);
  }

  std::unique_ptr<OutputFile> create_file(uint64_t number) override {
    return std::make_unique<ObjectOutputFile>(objects_, number, written_files_[number]);
  }

  void check_free_space(uint64_t /*size*/) override {}

  WallTime get_modification_time(uint64_t number) override {
    if (written_files_.contains(number)) return written_files_[number].write_time;
    const FileParts& parts = get_listed_files()[number];
    if (parts.empty()) return WallTime::max();
    // Some stores round down to seconds.
    return std::ranges::max(parts, {}, &FilePart::modification_time).modification_time + 1s;
  }

  bool delete_other_data(const FileSizes& sizes, uint64_t last_number) override {
    listed_files_.reset();
    for (auto& [number, file] : written_files_) file.parts.clear();
    std::erase_if(written_files_, [&](const auto& file) { return !sizes.contains(file.first); });
    const auto replacement_time = std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now() -
                                                                         settings_.replaced_part_lifetime);
    std::vector<std::string> keys;
    for (const auto& [number, parts] : get_listed_files()) {
      if (number > last_number) continue;
      if (sizes.contains(number)) {
        // An earlier command has left these.
        std::ranges::move(list_replaced_keys(parts, replacement_time), std::back_inserter(keys));
      } else {
        std::ranges::transform(parts, std::back_inserter(keys), &FilePart::key);
      }
    }
    std::deque<std::future<Result<>>> deletions;
    for (const std::string& key : keys) {
      for (; deletions.size() >= kParallelDeletionCount; deletions.pop_front())
        get_store_value(deletions.front().get());
      deletions.push_back(std::async(std::launch::async, &ObjectStore::delete_object, objects_, key));
    }
    for (auto& deletion : deletions) get_store_value(deletion.get());
    std::erase_if(get_listed_files(), [&](const auto& file) { return !sizes.contains(file.first); });
    return true;
  }

 private:
  static bool is_catalog_key(const std::string& key) { return std::ranges::count(kCatalogNames, key) != 0; }

  [[noreturn]] void throw_conflict() const {
    throw StoreError({ErrorCode::kConflict, "another command is writing to directory=" + url_});
  }

  // Runs in the background. A part that remains after a failure is left to delete_other_data.
  void delete_replaced_parts() {
    if (deletion_.valid() && deletion_.wait_for(0s) != std::future_status::ready) return;
    const TimePoint replacement_time = std::chrono::steady_clock::now() - settings_.replaced_part_lifetime;
    std::vector<std::string> keys;
    for (auto& [number, file] : written_files_) {
      auto& replaced_keys = file.replaced_keys;
      for (; !replaced_keys.empty() && replaced_keys.front().first <= replacement_time;
           replaced_keys.pop_front())
        keys.push_back(std::move(replaced_keys.front().second));
    }
    if (keys.empty()) return;
    deletion_ = std::async(std::launch::async, [objects = objects_, keys = std::move(keys)] {
      for (const std::string& key : keys) {
        if (!objects->delete_object(key)) return;
      }
    });
  }

  std::optional<StoredObject> fetch_catalog(size_t copy) {
    Result<StoredObject> object = objects_->get_object(std::string(kCatalogNames[copy]), std::nullopt);
    if (!object && object.error().code == ErrorCode::kNotFound) return std::nullopt;
    return get_store_value(std::move(object));
  }

  std::map<uint64_t, FileParts>& get_listed_files() {
    if (!listed_files_) listed_files_ = list_parts(*objects_, "").files;
    return *listed_files_;
  }

  std::shared_ptr<ObjectStore> objects_;
  std::string url_;
  ObjectFileStoreSettings settings_;
  std::optional<std::string> writer_tag_;
  std::optional<std::map<uint64_t, FileParts>> listed_files_;  // May lack the newest parts.
  std::map<uint64_t, WrittenFile> written_files_;
  std::future<void> deletion_;
};

}  // namespace

std::unique_ptr<FileStore> make_object_file_store(std::shared_ptr<ObjectStore> objects, std::string url,
                                                  ObjectFileStoreSettings settings) {
  return std::make_unique<ObjectFileStore>(std::move(objects), std::move(url), std::move(settings));
}

}  // namespace redoguard::backup
