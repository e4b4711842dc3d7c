#include "cluster/log/commit_outcomes.h"

#include "common/base/check.h"
#include "common/base/reused_buffer.h"

namespace redoguard {
namespace {

constexpr uint64_t kReadSize = 4 * kMebibyte;
constexpr Duration kReadTimeout = 10s;

ByteSpan get_outcome_record_bytes(const Frame& frame) {
  if (frame.stored_records.empty() || frame.values.empty()) return {};
  REDOGUARD_CHECK(frame.values.size() >= sizeof(uint32_t), "offset={}", frame.header.offset);
  const size_t end = frame.values.size() - sizeof(uint32_t);
  const auto size = load_unaligned<uint32_t>(frame.values.data() + end);
  REDOGUARD_CHECK(size <= end, "offset={} size={}", frame.header.offset, size);
  return frame.values.substr(end - size, size);
}

}  // namespace

size_t encode_outcome_records(const std::vector<ResultHeader>& results, const SharedBytes& outputs,
                              InstanceId executor, Bytes& block) {
  clear_buffer(block, kMebibyte);
  Encoder encoder(block);
  size_t outcome_record_count = 0;
  visit_parts(results, outputs, [&](const ResultHeader& result, const SharedBytes& output) {
    if (result.id.origin == executor || result.scn == Scn{}) return;
    encoder.write_value(CommitOutcomeRecord{result.id, result.scn, output.get_span()});
    ++outcome_record_count;
  });
  encoder.write_value(static_cast<uint32_t>(block.size()));
  return outcome_record_count;
}

CommitOutcomeScanner::CommitOutcomeScanner(EventLoop& loop, const std::string& site, Epoch epoch,
                                           const StreamRange& range, Callbacks callbacks)
    : storage_(loop, {site, {}, Service::kPageStorage}),
      epoch_(epoch),
      remaining_range_(range),
      callbacks_(std::move(callbacks)) {
  read_frames();
}

void CommitOutcomeScanner::read_frames() {
  storage_.send_request(ReadFrames{remaining_range_.stream, remaining_range_.start, kReadSize}, kReadTimeout,
                        [this](const Result<FrameRange>& range) {
                          const bool is_valid =
                              range && !range->frames.empty() && scan_frames(range->frames.get_span());
                          if (is_valid && remaining_range_.start < remaining_range_.end) return read_frames();
                          std::exchange(callbacks_.on_end, nullptr)(is_valid);
                        });
}

bool CommitOutcomeScanner::scan_frames(ByteSpan frames) {
  while (!frames.empty() && remaining_range_.start < remaining_range_.end) {
    const Frame frame = take_frame(frames);
    if (frame.header.epoch != epoch_) return false;
    remaining_range_.start = frame.header.get_end_position().offset;
    for (Decoder decoder(get_outcome_record_bytes(frame)); decoder.get_remaining_size() > 0;) {
      CommitOutcomeRecord outcome_record;
      decoder.read_value(outcome_record);
      REDOGUARD_CHECK(!decoder.is_truncated(), "offset={}", frame.header.offset);
      callbacks_.on_outcome_record(outcome_record);
    }
  }
  return true;
}

}  // namespace redoguard
