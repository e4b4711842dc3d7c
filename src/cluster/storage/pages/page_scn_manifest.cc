#include "cluster/storage/pages/page_scn_manifest.h"

#include "common/base/serialization.h"

namespace redoguard::storage {
namespace {

struct StoredManifest {
  uint64_t merged_generation = 0;
  std::vector<PageScnManifest::Range> ranges;
};

}  // namespace

Task<> PageScnManifest::load_manifest(const std::vector<DiskFile>& files) {
  file_.adopt_stored_size(files);
  const std::optional<Envelope> envelope = co_await file_.load_record(true);
  if (!envelope) co_return;
  const auto stored = decode_value<StoredManifest>(envelope->body).value_or(StoredManifest{});
  merged_generation_ = stored.merged_generation;
  for (const Range& range : stored.ranges) set_range(range);
  // A crash may have prevented the second copy, and the next control record may require this generation.
  co_await file_.write_both_copies({}, envelope->body);
}

Task<bool> PageScnManifest::store_manifest(uint64_t merged_generation) {
  StoredManifest stored{merged_generation};
  for (const auto& entry : ranges_) stored.ranges.push_back(entry.second);
  const Bytes body = encode_value(stored);
  const bool has_space = co_await file_.reserve_space(body.size());
  if (!has_space) co_return false;
  co_await file_.write_both_copies({}, body);
  merged_generation_ = merged_generation;
  co_return true;
}

PageScnManifest::Range PageScnManifest::get_range(uint32_t range_index) const {
  const auto entry = ranges_.find(range_index);
  return entry != ranges_.end() ? entry->second : Range{range_index};
}

}  // namespace redoguard::storage
