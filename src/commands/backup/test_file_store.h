#pragma once

#include "commands/backup/file_store.h"

namespace redoguard::backup {

using MemoryFiles = std::map<std::string, Bytes>;  // By name.

// Keeps the files in `files`, which must outlive it. Bytes that are not synchronized are lost with their
// writer.
class MemoryFileStore final : public FileStore {
 public:
  explicit MemoryFileStore(MemoryFiles& files) : files_(files) {}

  bool has_catalog() override { return files_.contains(std::string(kCatalogNames[0])); }
  bool acquire_access(Access /*access*/) override { return true; }
  std::string get_location_identity() override { return "memory"; }
  SharedBytes read_catalog(size_t copy) override {
    return SharedBytes(Bytes(files_[std::string(kCatalogNames[copy])]));
  }
  void write_catalogs(ByteSpan content, size_t /*newest_copy*/) override {
    for (const std::string_view name : kCatalogNames) files_[std::string(name)] = content;
  }
  std::unique_ptr<InputFile> open_file(const FileReference& reference) override {
    const auto file = files_.find(format_file_name(reference.number));
    if (file == files_.end())
      throw BackupError(ErrorCode::kNotFound, "file_number={} is missing", reference.number);
    return std::make_unique<MemoryFile>(file->second);
  }
  std::unique_ptr<OutputFile> create_file(uint64_t number) override {
    return std::make_unique<MemoryFile>(files_[format_file_name(number)] = {});
  }
  void check_free_space(uint64_t /*size*/) override {}
  WallTime get_modification_time(uint64_t /*number*/) override { return {}; }
  bool delete_other_data(const FileSizes& sizes, uint64_t /*last_number*/) override {
    std::erase_if(files_, [&](const auto& file) {
      const std::optional<uint64_t> number = parse_file_name(file.first);
      return number && !sizes.contains(*number);
    });
    return true;
  }

 private:
  class MemoryFile final : public InputFile, public OutputFile {
   public:
    explicit MemoryFile(Bytes& content) : content_(content) {}

    [[nodiscard]] std::string get_name() const override { return "memory"; }
    [[nodiscard]] uint64_t get_size() const override { return content_.size(); }
    SharedBytes read_range(uint64_t offset, uint64_t size) override {
      if (offset + size > content_.size())
        throw BackupError(ErrorCode::kCorruption, "offset={} is truncated", offset);
      return SharedBytes(content_.substr(offset, size));
    }
    void append_bytes(ByteSpan bytes) override { unsynced_bytes_ += bytes; }
    void sync_file() override { content_ += std::exchange(unsynced_bytes_, {}); }

   private:
    Bytes& content_;
    Bytes unsynced_bytes_;
  };

  MemoryFiles& files_;
};

}  // namespace redoguard::backup
