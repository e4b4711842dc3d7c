#pragma once

#include "cluster/storage/site_store.h"

namespace redoguard::storage {

// Reads corrupt values and frames from the storage of the other sites, and rewrites them.
class StreamRepairer {
 public:
  // `control_queue` runs the tasks of `store`.
  StreamRepairer(SiteStore& store, SerialQueue& control_queue);

  // Completes `reads`, which have failed locally. kCorruption if no site has one of the values, and
  // kUnavailable if only an unreachable site may have it. With `requires_rewrite`, a value that is not
  // rewritten counts as not found.
  Task<Result<>> repair_values(std::vector<VerifiedRead> reads, bool requires_rewrite);
  // Returns whether the frame at `start`, and possibly later ones, have been rewritten.
  Task<bool> repair_frames(StreamIndex stream, StreamPosition start);
  // For CorruptionKind::kLostSegments: copies each segment that another site stores and this one lacks, and
  // then ends that corruption. Does less if no site can serve them all.
  Task<> restore_lost_segments();

  [[nodiscard]] uint64_t get_repair_count() const { return repair_count_; }
  [[nodiscard]] uint64_t get_failed_repair_count() const { return failed_repair_count_; }

 private:
  // One use of another site.
  struct Source {
    std::string site;
    bool is_reachable = true;
    StorageStatus status;
    // Per stream, of this site, when `status` was requested.
    std::array<uint64_t, kMaxStreamCount> truncation_counts{};
  };

  [[nodiscard]] std::vector<Source> list_sources() const;
  RpcClient& get_client(const std::string& site, Service service);
  // These clear `source.is_reachable` if it does not answer. The bytes are empty if it lacks them.
  Future<bool> fetch_status(Source& source);
  Future<SharedBytes> fetch_blocks(Source& source, const StreamRange& range);
  // An offset of at least `min_offset` before which both sites have the same history of `stream`, or 0.
  Task<RedoOffset> find_common_end(Source& source, StreamIndex stream, RedoOffset min_offset);
  // Replaces the site's bytes at `position` with `bytes` from `source`, if they are of the common history.
  Task<bool> rewrite_bytes(Source& source, ValuePosition position, ByteSpan bytes);
  Future<Result<>> run_control_task(Task<Result<>> task);
  [[nodiscard]] bool has_all_segments(const Source& source) const;
  // These return false if the copy has to be repeated.
  Task<bool> copy_lost_segments(Source& source);
  Task<bool> copy_segment(Source& source, StreamRange segment);

  SiteStore& store_;
  const RedoContext& context_;
  SerialQueue& control_queue_;
  std::map<Address, RpcClient> clients_;
  uint64_t repair_count_ = 0;
  uint64_t failed_repair_count_ = 0;
};

}  // namespace redoguard::storage
