#pragma once

#include "cluster/storage/files/disk_client.h"
#include "cluster/storage/storage_settings.h"
#include "common/protocol/version_messages.h"

namespace redoguard::storage {

// The applier's files of old page versions, and the snapshots that need them. Used on the page loop.
class VersionFiles {
 public:
  VersionFiles(DiskClient& disk, const StorageSettings& settings);

  // Requests need `token`, unless `is_site_empty` refuses them. That and the first token remove the files, so
  // none survive a seed, a rewind or a restart of this process.
  void set_token(std::optional<FencingToken> token, bool is_site_empty);
  void serve_request(const OpenVersions& request, ResultCallback<VersionList> callback);
  void serve_request(WriteVersions request, ResultCallback<EmptyResponse> callback);
  void serve_request(ReadVersions request, ResultCallback<VersionImages> callback);
  void serve_request(const RemoveVersions& request, const ResultCallback<EmptyResponse>& callback);
  void serve_request(WriteRegistrations request, const ResultCallback<EmptyResponse>& callback);
  void serve_request(ReadRegistrations request,
                     const ResultCallback<ReadRegistrations::Response>& callback) const;

 private:
  struct File {
    uint64_t size = 0;
    std::vector<VersionRange> ranges;  // By slot.
  };

  [[nodiscard]] Result<> validate_request(FencingToken token, size_t slot_count) const;
  Task<Result<VersionList>> open_versions(OpenVersions request);
  Task<Result<EmptyResponse>> write_versions(WriteVersions request);
  Task<Result<VersionImages>> read_versions(ReadVersions request);
  Task<> remove_file(uint32_t file_index);
  Task<> remove_all_files();
  [[nodiscard]] bool may_grow_by(uint64_t size) const;
  // Sets `free_size_` and `has_spare_space_`, and removes all files if the latter is false.
  Task<> check_free_space();

  DiskClient& disk_;
  const StorageSettings& settings_;
  std::optional<FencingToken> token_;
  bool are_files_current_ = false;         // They were removed since the start and since the last empty role.
  absl::btree_map<uint32_t, File> files_;  // By file index.
  std::vector<StoredRegistration> registrations_;
  TimePoint registration_time_;  // Their lifetimes start here.
  uint64_t free_size_ = 0;
  bool has_spare_space_ = true;
  std::unique_ptr<Timer> space_timer_;
  SerialQueue changes_;
  TaskScope reads_;
};

}  // namespace redoguard::storage
