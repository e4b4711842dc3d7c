#include "cluster/storage/damaged_frames.h"

#include <spdlog/spdlog.h>

namespace redoguard::storage {
namespace {

constexpr size_t kMaxEntryCount = 16;  // Per stream.

}  // namespace

DamagedFrames::DamagedFrames(SiteStore& store)
    : store_(store),
      file_(store.get_redo_context().disk, "damaged-frames",
            encode_value(std::vector<StreamRange>(kMaxStreamCount * kMaxEntryCount)).size(),
            [this] { return encode_frames(); }) {}

Bytes DamagedFrames::encode_frames() const {
  std::vector<StreamRange> ranges;
  for (const auto [stream, offset] : list_frames())
    ranges.push_back({stream, offset, entries_[stream].at(offset).end});
  return encode_value(ranges);
}

Task<> DamagedFrames::load_frames() {
  const Bytes body = co_await file_.load_body();
  const auto ranges = decode_value<std::vector<StreamRange>>(body).value();
  for (const StreamRange& range : ranges) entries_.at(range.stream)[range.start].end = range.end;
  for (const StreamRange& range : ranges) {
    const ValuePosition position{range.stream, range.start};
    co_await check_frame(position);
  }
}

void DamagedFrames::insert_entry(const StreamRange& range, std::string message) {
  std::map<RedoOffset, Entry>& entries = entries_[range.stream];
  Entry& entry = entries[range.start];
  entry = {std::move(message), std::max(entry.end, range.end)};
  if (entries.size() <= kMaxEntryCount) return;
  const RedoOffset end = entries.extract(std::prev(entries.end())).mapped().end;
  Entry& last_entry = entries.rbegin()->second;
  last_entry.end = std::max(last_entry.end, end);
}

Task<> DamagedFrames::add_frame(ValuePosition position, std::string message) {
  const auto [stream, offset] = position;
  const bool is_new = !entries_[stream].contains(offset);
  if (is_new) spdlog::error("{}", message);
  insert_entry({stream, offset, {offset.value + 1}}, std::move(message));
  if (is_new) file_.schedule_write();
  return file_.wait_until_durable();
}

Task<> DamagedFrames::check_frame(ValuePosition position) {
  const StreamIndex stream = position.stream;
  std::map<RedoOffset, Entry>& entries = entries_[stream];
  for (RedoOffset offset = position.offset; entries.contains(position.offset);) {
    offset = std::max(offset, store_.get_stream(stream).get_start().offset);
    if (offset >= entries[position.offset].end) break;
    const ReadFrames request{stream, offset, 1};
    StreamPosition damage_start;
    const Result<FrameRange> range = co_await store_.get_reader(stream).read_frames(request, damage_start);
    if (!range && range.error().code == ErrorCode::kCorruption) {
      const auto node = entries.extract(position.offset);
      if (node) insert_entry({stream, damage_start.offset, node.mapped().end}, range.error().message);
      if (damage_start.offset != position.offset) file_.schedule_write();
      co_return;
    }
    // Recycling or a truncation has interrupted the read.
    if (!range && range.error().code != ErrorCode::kInvalidArgument) continue;
    if (!range || range->frames.empty()) break;
    offset.value += range->frames.size();
  }
  if (entries.erase(position.offset) != 0) file_.schedule_write();
}

void DamagedFrames::remove_erased_frames() {
  for (const auto [stream, offset] : list_frames()) {
    if (offset < store_.get_stream(stream).get_tail().offset) continue;
    entries_[stream].erase(offset);
    file_.schedule_write();
  }
}

std::vector<ValuePosition> DamagedFrames::list_frames() const {
  std::vector<ValuePosition> positions;
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    for (const auto& [offset, entry] : entries_[stream]) positions.push_back({stream, offset});
  }
  return positions;
}

std::string DamagedFrames::describe_damage() const {
  for (const auto [stream, offset] : list_frames()) {
    const Entry& entry = entries_[stream].at(offset);
    if (entry.end > store_.get_stream(stream).get_start().offset) return entry.message;
  }
  return {};
}

}  // namespace redoguard::storage
