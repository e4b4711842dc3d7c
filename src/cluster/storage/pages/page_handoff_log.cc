#include "cluster/storage/pages/page_handoff_log.h"

#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

constexpr uint64_t kIndexEntrySize = 96;
// Beyond this size a page's changes are combined. The largest combined change is smaller.
constexpr size_t kMaxChangesSize = 3 * kPageSize;
constexpr uint32_t kPrunedBucketsPerSegment = kHandoffBucketCount / 32;
constexpr size_t kMaxSegmentCount = 4096;

// Returns a list of one change that writes the last value of every byte that `changes` write.
Bytes combine_changes(ByteSpan changes) {
  PageChange combined{load_unaligned<PageChangeHeader>(changes.data() + sizeof(Scn))};
  Bytes body(kPageBodySize, '\0');
  Bytes mask(kPageBodySize + 1, '\0');
  Scn last_scn;
  while (!changes.empty()) {
    auto [scn, change] = take_listed_change(changes);
    last_scn = scn;
    while (!change.ranges.empty()) {
      const ByteRange range = take_byte_range(change.ranges);
      range.bytes.copy(body.data() + range.offset, range.bytes.size());
      std::fill_n(mask.data() + range.offset, range.bytes.size(), '\1');
    }
  }
  Bytes ranges;
  for (size_t start = mask.find('\1'); start != Bytes::npos;) {
    const size_t end = mask.find('\0', start);
    ranges +=
        get_object_bytes(ByteRangeHeader{static_cast<uint16_t>(start), static_cast<uint16_t>(end - start)});
    ranges.append(body, start, end - start);
    start = mask.find('\1', end);
  }
  combined.ranges = ranges;
  combined.header.ranges_size = ranges.size();
  Bytes list;
  append_listed_change(list, last_scn, combined);
  return list;
}

}  // namespace

std::pair<ByteSpan, Scn> PageHandoffLog::PageEntry::get_unwritten_changes(Scn written_scn) const {
  ByteSpan unwritten = changes;
  while (load_unaligned<Scn>(unwritten.data()) <= written_scn) take_listed_change(unwritten);
  const Scn scn = unwritten.size() < changes.size()
                      ? std::min(load_unaligned<Scn>(unwritten.data()), format_scn)
                      : first_scn;
  return {unwritten, std::max(scn, Scn{written_scn.value + 1})};
}

std::vector<HandoffSegment> PageHandoffLog::open_log(Epoch epoch, Scn checkpoint_scn) {
  is_open_ = true;
  if (std::exchange(is_invalid_, false)) discard_segments();
  if (!segments_.empty() &&
      !is_handoff_log_usable(segments_.front(), segments_.back(), epoch, checkpoint_scn))
    discard_segments();
  return {segments_.begin(), segments_.end()};
}

void PageHandoffLog::discard_unless_open() {
  if (!is_open_) discard_segments();
}

void PageHandoffLog::discard_segments() {
  if (segments_.empty()) return;
  segments_.clear();
  buckets_ = {};
  size_ = 0;
}

Result<HandoffChanges> PageHandoffLog::read_changes(const ReadHandoffChanges& request) const {
  if (segments_.empty() || segments_.back().scn != request.scn || request.bucket >= kHandoffBucketCount) {
    return make_error(ErrorCode::kNotFound, "no such part of the handoff log: scn={} bucket={}", request.scn,
                      request.bucket.value_or(0));
  }
  std::vector<PageId> page_ids = request.page_ids;
  if (request.bucket) {
    for (const auto& [page_id, entry] : buckets_[*request.bucket]) page_ids.push_back(page_id);
    std::ranges::sort(page_ids);
  }
  HandoffChanges response;
  Bytes changes;
  for (const PageId page_id : page_ids) {
    const Bucket& bucket = buckets_[get_partition_index(page_id, kHandoffBucketCount)];
    const auto entry = bucket.find(page_id);
    if (entry == bucket.end() || entry->second.last_scn <= request.written_scn) continue;
    const auto [unwritten, first_scn] = entry->second.get_unwritten_changes(request.written_scn);
    response.pages.push_back({page_id, first_scn, static_cast<uint32_t>(unwritten.size()),
                              entry->second.get_combined_scn(unwritten)});
    changes += unwritten;
  }
  response.checksum = compute_crc32c(changes);
  response.changes = SharedBytes(std::move(changes));
  return response;
}

void PageHandoffLog::append_segment(const AppendHandoffSegment& message) {
  const ByteSpan changes = message.changes.get_span();
  if (message.checksum != compute_crc32c(changes) || !is_change_list_valid(changes))
    return discard_segments();
  HandoffSegment segment = message.segment;
  if (!segments_.empty() && !segment.is_successor_of(segments_.back())) discard_segments();
  if (segments_.size() == kMaxSegmentCount) {
    segment.previous_scn = segments_.back().previous_scn;
    segments_.pop_back();
  }
  segments_.push_back(std::move(segment));
  while (segments_.size() > 1 && segments_.front().scn <= segments_.back().written_scn) segments_.pop_front();
  if (!add_changes(changes)) return discard_segments();
  drop_written_changes(size_ > max_size_ ? kHandoffBucketCount : kPrunedBucketsPerSegment);
  if (size_ > max_size_) discard_segments();
}

// The entry and the end of its list are usually processor cache misses, so those of a group overlap.
bool PageHandoffLog::add_changes(ByteSpan changes) {
  constexpr size_t kGroupSize = 16;
  std::array<ListedChange, kGroupSize> group;
  while (!changes.empty()) {
    size_t count = 0;
    for (; count < kGroupSize && !changes.empty(); ++count) {
      const PageId page_id = (group[count] = take_listed_change(changes)).change.header.page_id;
      buckets_[get_partition_index(page_id, kHandoffBucketCount)].prefetch(page_id);
    }
    for (const ListedChange& listed : std::span(group).first(count)) {
      const PageId page_id = listed.change.header.page_id;
      const Bucket& bucket = buckets_[get_partition_index(page_id, kHandoffBucketCount)];
      if (const auto entry = bucket.find(page_id); entry != bucket.end()) {
        const char* end = entry->second.changes.data() + entry->second.changes.size();
        __builtin_prefetch(end, 1);
        __builtin_prefetch(end + kMinListedChangeSize + listed.change.ranges.size(), 1);
      }
    }
    for (const ListedChange& listed : std::span(group).first(count)) {
      if (!add_change(listed)) return false;
    }
  }
  return true;
}

bool PageHandoffLog::add_change(const ListedChange& listed) {
  const PageChangeHeader& header = listed.change.header;
  PageEntry& entry = buckets_[get_partition_index(header.page_id, kHandoffBucketCount)][header.page_id];
  if (entry.changes.empty()) {
    entry.first_scn = listed.scn;
    size_ += kIndexEntrySize;
  }
  size_ -= entry.changes.size();
  size_t chain_offset = entry.changes.size() - entry.last_chain_size;
  if (header.is_format != 0) {
    // The first chain stays, because the applier may not have compared it with the stored page.
    if (entry.format_scn != kMaxScn) entry.changes.resize(chain_offset);
    chain_offset = entry.changes.size();
    entry.format_scn = std::min(entry.format_scn, listed.scn);
  } else if (header.previous_scn < entry.last_scn) {
    return false;
  } else if (header.previous_scn > entry.last_scn) {
    // A gap means that the data files hold the version that the change continues.
    entry = {.first_scn = entry.first_scn};
    chain_offset = 0;
  }
  append_listed_change(entry.changes, listed.scn, listed.change);
  if (entry.changes.size() - chain_offset > kMaxChangesSize) {
    if (chain_offset == 0)
      entry.combined_scn = std::min(entry.combined_scn, load_unaligned<Scn>(entry.changes.data()));
    entry.changes.replace(chain_offset, Bytes::npos,
                          combine_changes(ByteSpan(entry.changes).substr(chain_offset)));
  }
  entry.last_chain_size = entry.changes.size() - chain_offset;
  entry.last_scn = listed.scn;
  size_ += entry.changes.size();
  return true;
}

void PageHandoffLog::drop_written_changes(uint32_t bucket_count) {
  const Scn written_scn = segments_.back().written_scn;
  for (uint32_t count = 0; count < bucket_count; ++count) {
    Bucket& bucket = buckets_[next_pruned_bucket_++ % kHandoffBucketCount];
    for (auto& [page_id, entry] : bucket) {
      if (entry.first_scn > written_scn) continue;
      size_ -= entry.changes.size();
      if (entry.last_scn <= written_scn) continue;
      const auto [unwritten, first_scn] = entry.get_unwritten_changes(written_scn);
      entry = {Bytes(unwritten), first_scn,
               entry.last_scn,   entry.get_combined_scn(unwritten),
               entry.format_scn, std::min<uint32_t>(entry.last_chain_size, unwritten.size())};
      size_ += entry.changes.size();
    }
    size_ -= kIndexEntrySize *
             absl::erase_if(bucket, [&](const auto& item) { return item.second.last_scn <= written_scn; });
  }
}

}  // namespace redoguard::storage
