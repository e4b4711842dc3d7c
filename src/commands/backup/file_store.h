#pragma once

// Where the files of a backup are kept: in a local directory, or in an object store.

#include <filesystem>

#include "commands/backup/catalog.h"

namespace redoguard::backup {

enum class Access : uint8_t {
  kRead,    // Shared with all others. No file of a local directory is deleted meanwhile.
  kWrite,   // Excludes other writers.
  kCreate,  // Like kWrite, but the directory may be absent or empty.
};

// The object store has failed, or another command has become the writer. This says nothing about any file, so
// it is no BackupError, which callers may take for a damaged one.
class StoreError : public std::runtime_error {
 public:
  explicit StoreError(const Error& error) : std::runtime_error(error.message), code_(error.code) {}

  // kNotFound if the bucket is absent.
  [[nodiscard]] ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

class InputFile {
 public:
  virtual ~InputFile() = default;
  [[nodiscard]] virtual std::string get_name() const = 0;
  [[nodiscard]] virtual uint64_t get_size() const = 0;
  [[nodiscard]] virtual SharedBytes read_range(uint64_t offset, uint64_t size) = 0;
};

class OutputFile {
 public:
  virtual ~OutputFile() = default;
  virtual void append_bytes(ByteSpan bytes) = 0;
  virtual void sync_file() = 0;
};

inline constexpr std::array<std::string_view, 2> kCatalogNames = {"catalog-0", "catalog-1"};

[[nodiscard]] std::string format_file_name(uint64_t number);
[[nodiscard]] std::optional<uint64_t> parse_file_name(const std::string& name);

// A missing or damaged file throws BackupError.
class FileStore {
 public:
  virtual ~FileStore() = default;

  [[nodiscard]] virtual bool has_catalog() = 0;
  // Precedes the following calls. Returns false if an earlier writer may still be running. That one can then
  // create further data files, but fails at its next write_catalogs after one of this store.
  [[nodiscard]] virtual bool acquire_access(Access access) = 0;
  // Differs for a copy of the files.
  [[nodiscard]] virtual std::string get_location_identity() = 0;
  [[nodiscard]] virtual SharedBytes read_catalog(size_t copy) = 0;
  // Replaces both copies durably, one at a time. `newest_copy` is known to be valid.
  virtual void write_catalogs(ByteSpan content, size_t newest_copy) = 0;

  [[nodiscard]] virtual std::unique_ptr<InputFile> open_file(const FileReference& reference) = 0;
  [[nodiscard]] virtual std::unique_ptr<OutputFile> create_file(uint64_t number) = 0;
  virtual void check_free_space(uint64_t size) = 0;
  // WallTime::max() if the file is missing.
  [[nodiscard]] virtual WallTime get_modification_time(uint64_t number) = 0;
  // Deletes the data that `sizes` does not list. Files above `last_number` may belong to a later writer.
  // Returns false, and deletes nothing, while a reader prevents that.
  virtual bool delete_other_data(const FileSizes& sizes, uint64_t last_number) = 0;
};

// `location` is a path or an s3:// URL.
[[nodiscard]] std::filesystem::path normalize_location(const std::filesystem::path& location);
[[nodiscard]] std::unique_ptr<FileStore> make_file_store(const std::filesystem::path& location);

}  // namespace redoguard::backup
