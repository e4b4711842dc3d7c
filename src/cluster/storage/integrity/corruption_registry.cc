#include "cluster/storage/integrity/corruption_registry.h"

namespace redoguard::storage {
namespace {

constexpr size_t kMaxFrameCount = 16;  // Per stream.
constexpr size_t kMaxMismatchMessageSize = kKibibyte;
constexpr std::array kMismatchKinds{CorruptionKind::kNewerPage, CorruptionKind::kOutdatedPage};

struct StoredMismatch {
  std::string message;
  Scn record_scn;
  bool has_newer_page = false;
};

bool is_mismatch(CorruptionKind kind) { return std::ranges::count(kMismatchKinds, kind) != 0; }

}  // namespace

Corruption make_frame_corruption(ValuePosition position, std::string message) {
  return {.kind = CorruptionKind::kInvalidFrame,
          .message = std::move(message),
          .frames = {position.stream, position.offset, {position.offset.value + 1}}};
}

Result<Corruption> make_mismatch_corruption(PageMismatch mismatch) {
  if (const size_t size = mismatch.message.size(); size > kMaxMismatchMessageSize)
    return make_error(ErrorCode::kLimitExceeded, "message_size={} exceeds {}", size, kMaxMismatchMessageSize);
  return Corruption{
      .kind = mismatch.has_newer_page ? CorruptionKind::kNewerPage : CorruptionKind::kOutdatedPage,
      .message = std::move(mismatch.message),
      .record_scn = mismatch.record_scn};
}

bool CorruptionRegistry::KindAndLocationOrder::operator()(const Corruption& first,
                                                          const Corruption& second) const {
  return std::tie(first.kind, first.page_id, first.frames.stream, first.frames.start) <
         std::tie(second.kind, second.page_id, second.frames.stream, second.frames.start);
}

CorruptionRegistry::CorruptionRegistry(DiskClient& disk)
    : frame_file_(disk, "damaged-frames",
                  encode_value(std::vector<StreamRange>(kMaxStreamCount * kMaxFrameCount)).size(),
                  [this] { return encode_frames(); }),
      mismatch_file_(disk, "page-mismatch", 2 * kMaxMismatchMessageSize,
                     [this] { return encode_mismatch(); }) {}

Bytes CorruptionRegistry::encode_frames() const {
  std::vector<StreamRange> ranges;
  std::ranges::transform(list_corruptions(CorruptionKind::kInvalidFrame), std::back_inserter(ranges),
                         &Corruption::frames);
  return encode_value(ranges);
}

Bytes CorruptionRegistry::encode_mismatch() const {
  std::optional<StoredMismatch> stored;
  for (const CorruptionKind kind : kMismatchKinds) {
    if (const auto entry = entries_.find(kind); entry != entries_.end())
      stored = {entry->message, entry->record_scn, kind == CorruptionKind::kNewerPage};
  }
  return encode_value(stored);
}

Task<> CorruptionRegistry::load_corruptions() {
  const Bytes frame_body = co_await frame_file_.load_body();
  const auto ranges = decode_value<std::vector<StreamRange>>(frame_body).value();
  for (const StreamRange& range : ranges)
    replace_entry({.kind = CorruptionKind::kInvalidFrame, .frames = range});
  const Bytes mismatch_body = co_await mismatch_file_.load_body();
  if (const auto stored = decode_value<std::optional<StoredMismatch>>(mismatch_body).value())
    replace_entry(
        make_mismatch_corruption({stored->message, stored->record_scn, stored->has_newer_page}).value());
}

void CorruptionRegistry::replace_entry(Corruption corruption) {
  entries_.erase(corruption);
  entries_.insert(std::move(corruption));
}

void CorruptionRegistry::record_corruption(Corruption corruption) {
  if (corruption.kind == CorruptionKind::kInvalidFrame) return move_frame(corruption, corruption);
  const bool is_stored = is_mismatch(corruption.kind);
  if (is_stored) {
    for (const CorruptionKind kind : kMismatchKinds) entries_.erase(Corruption{kind});
  }
  replace_entry(std::move(corruption));
  if (is_stored) mismatch_file_.schedule_write();
}

// Beyond kMaxFrameCount, the range of a stream's last entry includes the further frames.
void CorruptionRegistry::move_frame(const Corruption& previous_frame, Corruption frame) {
  const Bytes previous_body = encode_frames();
  const StreamIndex stream = frame.frames.stream;
  if (const Corruption* known = find_corruption(frame))
    frame.frames.end = std::max(frame.frames.end, known->frames.end);
  entries_.erase(previous_frame);
  replace_entry(std::move(frame));
  std::vector<Corruption> frames = list_corruptions(CorruptionKind::kInvalidFrame);
  std::erase_if(frames, [&](const Corruption& entry) { return entry.frames.stream != stream; });
  if (frames.size() > kMaxFrameCount) {
    Corruption& last_entry = frames[kMaxFrameCount - 1];
    last_entry.frames.end = std::max(last_entry.frames.end, frames.back().frames.end);
    entries_.erase(frames.back());
    replace_entry(last_entry);
  }
  if (encode_frames() != previous_body) frame_file_.schedule_write();
}

void CorruptionRegistry::remove_corruption(const Corruption& corruption) {
  const CorruptionKind kind = corruption.kind;
  if (entries_.erase(corruption) == 0) return;
  if (kind == CorruptionKind::kInvalidFrame) frame_file_.schedule_write();
  if (is_mismatch(kind)) mismatch_file_.schedule_write();
}

void CorruptionRegistry::remove_obsolete_corruptions(const StorageStatus& status) {
  for (const Corruption& frame : list_corruptions(CorruptionKind::kInvalidFrame)) {
    const auto [stream, start, end] = frame.frames;
    if (stream >= status.streams.size() || start >= status.streams[stream].tail.offset ||
        end <= status.streams[stream].start.offset)
      remove_corruption(frame);
  }
  for (const CorruptionKind kind : kMismatchKinds) {
    for (const Corruption& mismatch : list_corruptions(kind)) {
      if (status.view.record.role == SiteRole::kEmpty || status.checkpoint.scn >= mismatch.record_scn)
        remove_corruption(mismatch);
    }
  }
}

Task<> CorruptionRegistry::wait_until_durable() {
  co_await frame_file_.wait_until_durable();
  co_await mismatch_file_.wait_until_durable();
}

const Corruption* CorruptionRegistry::find_corruption(const Corruption& corruption) const {
  const auto entry = entries_.find(corruption);
  return entry == entries_.end() ? nullptr : &*entry;
}

std::vector<Corruption> CorruptionRegistry::list_corruptions(CorruptionKind kind) const {
  const auto [begin, end] = entries_.equal_range(kind);
  return {begin, end};
}

CorruptionList CorruptionRegistry::summarize_corruptions() const {
  CorruptionList summary;
  for (auto entry = entries_.begin(); entry != entries_.end(); entry = entries_.upper_bound(entry->kind))
    summary.entries.push_back(*entry);
  return summary;
}

}  // namespace redoguard::storage
