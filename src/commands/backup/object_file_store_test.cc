#include "commands/backup/object_file_store.h"

#include <gmock/gmock.h>

#include <random>

#include "commands/backup/backup_directory.h"
#include "commands/backup/backup_readers.h"
#include "commands/backup/file_checker.h"
#include "commands/backup/object_file.h"
#include "platform/object_store/test_store.h"

namespace redoguard::backup {
namespace {

class ObjectFileStoreTest : public testing::Test {
 protected:
  BackupDirectory open_directory(Access access) {
    return {"s3://bucket", make_object_file_store(objects_, "s3://bucket", settings_), access, cipher_};
  }

  static FileReference append_payload(BackupDirectory& directory, ByteSpan payload) {
    Catalog& catalog = directory.get_catalog();
    if (catalog.series.empty()) catalog.series.push_back({.streams = {ArchivedStream{}}});
    std::vector<RedoFile>& files = catalog.series[0].streams[0].files;
    const RedoOffset start{files.empty() ? 0 : files.back().file.size};
    return directory.append_block(files, {{0, start, {start.value + payload.size()}}}, payload).file;
  }

  static Bytes read_payloads(const BackupDirectory& directory) {
    Bytes content;
    for (const auto& [number, size] : list_referenced_files(directory.get_catalog())) {
      BlockReader reader = directory.open_file({number, size});
      reader.check_completeness();
      for (const BlockReader::Block& block : reader.get_blocks())
        content += reader.read_payload(block).get_span();
    }
    return content;
  }

  // Returns the concatenation of the payloads.
  static Bytes commit_payloads(BackupDirectory& writer, size_t count) {
    Bytes content;
    for (size_t index = 0; index < count; ++index) {
      const Bytes payload(1000, static_cast<char>(index));
      append_payload(writer, payload);
      writer.commit_changes();
      content += payload;
    }
    return content;
  }

  FileReference write_backup(ByteSpan payload) {
    BackupDirectory writer = open_directory(Access::kCreate);
    const FileReference file = append_payload(writer, payload);
    writer.commit_changes();
    return file;
  }

  std::shared_ptr<TestObjectStore> objects_ = std::make_shared<TestObjectStore>();
  ObjectFileStoreSettings settings_{0s, 0s};
  std::shared_ptr<const Cipher> cipher_;
};

TEST_F(ObjectFileStoreTest, ReaderSurvivesTheReplacementOfSmallParts) {
  std::mt19937 random(1);
  Bytes expected;
  {
    BackupDirectory writer = open_directory(Access::kCreate);
    std::optional<BackupDirectory> early_reader;
    Bytes early_content;
    for (int step = 0; step < 300; ++step) {
      const Bytes payload(step % 100 == 99 ? 5 * kMebibyte : 1 + random() % 30000, static_cast<char>(step));
      append_payload(writer, payload);
      expected += payload;
      writer.commit_changes();
      if (step != 10) continue;
      early_reader.emplace(open_directory(Access::kRead));
      early_content = read_payloads(*early_reader);
      EXPECT_TRUE(early_content == expected);
    }
    EXPECT_TRUE(read_payloads(*early_reader) == early_content);
    EXPECT_TRUE(read_payloads(writer) == expected);
    // The running writer deletes replaced parts in the background, after a commit.
    const auto has_few_objects = [&] {
      return objects_->list_objects("")->size() < ObjectOutputFile::kMaxSmallPartCount + 10;
    };
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!has_few_objects() && std::chrono::steady_clock::now() < deadline) writer.commit_changes();
  }
  EXPECT_TRUE(read_payloads(open_directory(Access::kRead)) == expected);
  EXPECT_LT(objects_->objects.size(), ObjectOutputFile::kMaxSmallPartCount + 10);
  EXPECT_LT(objects_->uploaded_size, 2 * expected.size());
}

TEST_F(ObjectFileStoreTest, PausedWriterHarmsNothingOfItsSuccessor) {
  BackupDirectory paused = open_directory(Access::kCreate);
  append_payload(paused, "first");
  paused.commit_changes();
  write_backup("second");
  EXPECT_TRUE(paused.delete_unreferenced_data());
  append_payload(paused, "stale");
  EXPECT_THROW(paused.commit_changes(), StoreError);
  EXPECT_THROW(paused.discard_changes(), StoreError);
  EXPECT_EQ(read_payloads(open_directory(Access::kRead)), "firstsecond");
}

TEST_F(ObjectFileStoreTest, OnlyOneOfTwoSimultaneousCommandsBecomesTheWriter) {
  // Runs `before_write` just before the next write.
  struct InterruptedStore final : TestObjectStore {
    Result<std::string> put_object(const std::string& key, ByteSpan content,
                                   const std::optional<std::string>& expected_tag) override {
      if (before_write) std::exchange(before_write, {})();
      return TestObjectStore::put_object(key, content, expected_tag);
    }
    std::function<void()> before_write;
  };
  const auto objects = std::make_shared<InterruptedStore>();
  objects_ = objects;
  write_backup("first");
  objects->before_write = [&] { open_directory(Access::kWrite); };
  EXPECT_THROW(open_directory(Access::kWrite), StoreError);
}

TEST_F(ObjectFileStoreTest, CopyOfListedObjectsHasEverythingThatPrecededTheListing) {
  // The large part is copied before or after it replaces the small ones.
  for (const bool copies_large_part_first : {false, true}) {
    objects_ = std::make_shared<TestObjectStore>();
    settings_ = {0s};
    std::map<std::string, StoredObject> copy;
    BackupDirectory writer = open_directory(Access::kCreate);
    const Bytes expected = commit_payloads(writer, 10);
    const std::map<std::string, StoredObject> listed_objects = objects_->objects;
    for (const auto& [key, object] : listed_objects) {
      if (key.starts_with("catalog") || (copies_large_part_first && object.content.empty()))
        copy[key] = object;
    }
    commit_payloads(writer, 2 * ObjectOutputFile::kMaxSmallPartCount);
    const size_t object_count = objects_->objects.size();
    if (!copies_large_part_first) settings_.replaced_part_lifetime = -1s;
    open_directory(Access::kWrite);
    EXPECT_EQ(objects_->objects.size() < object_count, !copies_large_part_first);
    for (const auto& [key, object] : listed_objects) {
      if (objects_->objects.contains(key)) copy.try_emplace(key, objects_->objects[key]);
    }
    objects_->objects = copy;
    EXPECT_TRUE(read_payloads(open_directory(Access::kRead)) == expected);
  }
}

TEST_F(ObjectFileStoreTest, ReaderOfAGrowingFileDownloadsOnlyTheNewBlocks) {
  settings_ = {0s};
  BackupDirectory writer = open_directory(Access::kCreate);
  RangeReader reader(writer, {});
  std::vector<StreamFile> files;
  const Bytes payload(100 * kKibibyte, 'r');
  RedoOffset end;
  for (int step = 0; step < 200; ++step) {
    const RedoOffset start = std::exchange(end, {end.value + payload.size()});
    writer.append_block(files, {{0, start, end}}, payload).ranges = {{0, {}, end}};
    writer.commit_changes();
    reader.select_files(files);
    ASSERT_TRUE(reader.read_frames({0, start}).get_span() == payload);
  }
  EXPECT_LT(objects_->downloaded_size, 3 * end.value);
}

TEST_F(ObjectFileStoreTest, CatalogKeepsAClusterVersionThatThisReleaseSupports) {
  const ClusterVersion newest = get_process_versions().get_range().newest;
  for (const bool is_encrypted : {false, true}) {
    objects_->objects.clear();
    if (is_encrypted) cipher_ = std::make_shared<Cipher>("key");
    BackupDirectory writer = open_directory(Access::kCreate);
    writer.raise_cluster_version(newest);
    const Bytes expected = commit_payloads(writer, 1);
    EXPECT_EQ(open_directory(Access::kRead).get_cluster_version(), newest);
    EXPECT_TRUE(read_payloads(open_directory(Access::kRead)) == expected);
    writer.raise_cluster_version(newest + 1);
    writer.commit_changes();
    EXPECT_THAT([&] { open_directory(Access::kRead); },
                testing::ThrowsMessage<BackupError>(testing::HasSubstr("this release supports")));
  }
}

TEST_F(ObjectFileStoreTest, OutageIsNotTakenForDamage) {
  const FileReference file = write_backup("payload");
  const BackupDirectory reader = open_directory(Access::kRead);
  objects_->is_unavailable = true;
  EXPECT_THROW(std::ignore = find_file_damage(reader, file), StoreError);
  objects_->is_unavailable = false;
  EXPECT_EQ(find_file_damage(reader, file), std::nullopt);
  objects_->objects.erase(objects_->objects.begin());
  EXPECT_THAT(find_file_damage(reader, file), testing::Optional(testing::HasSubstr("has no part")));
}

TEST_F(ObjectFileStoreTest, EncryptedBackupNeedsItsKey) {
  cipher_ = std::make_shared<Cipher>("key");
  const Bytes payload = "4111111111111111" + Bytes(kMebibyte, 'x');
  write_backup(payload);
  for (const auto& [key, object] : objects_->objects)
    EXPECT_EQ(object.content.find("41111111"), Bytes::npos) << key;
  EXPECT_TRUE(read_payloads(open_directory(Access::kRead)) == payload);
  const auto open_reader = [&] { open_directory(Access::kRead); };
  cipher_ = std::make_shared<Cipher>("other");
  EXPECT_THAT(open_reader, testing::ThrowsMessage<BackupError>(testing::HasSubstr("the key is wrong")));
  cipher_.reset();
  EXPECT_THAT(open_reader, testing::ThrowsMessage<BackupError>(testing::HasSubstr("is encrypted")));
  objects_->objects.clear();
  write_backup(payload);
  cipher_ = std::make_shared<Cipher>("key");
  EXPECT_THAT(open_reader, testing::ThrowsMessage<BackupError>(testing::HasSubstr("is not encrypted")));
}

TEST_F(ObjectFileStoreTest, EncryptionDetectsAChangeThatKeepsTheChecksum) {
  for (const bool is_encrypted : {false, true}) {
    objects_->objects.clear();
    if (is_encrypted) cipher_ = std::make_shared<Cipher>("key");
    const FileReference file = write_backup("a payment of 100");
    // Adding the generator polynomial of CRC32C changes no checksum.
    Bytes& content = objects_->objects.begin()->second.content;
    char* end = content.data() + content.size() - sizeof(uint64_t);
    store_unaligned(end, load_unaligned<uint64_t>(end) ^ 0x105ec76f1);
    EXPECT_EQ(find_file_damage(open_directory(Access::kRead), file).has_value(), is_encrypted);
  }
}

}  // namespace
}  // namespace redoguard::backup
