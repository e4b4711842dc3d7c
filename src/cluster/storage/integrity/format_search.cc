#include "cluster/storage/integrity/format_search.h"

#include "common/base/check.h"
#include "common/redo/record_compression.h"

namespace redoguard::storage {
namespace {

constexpr uint64_t kRedoReadSize = kMebibyte;

void add_formatted_pages(Record record, DatabaseId database_id, const std::vector<PageId>& page_ids,
                         PageBatch& pages) {
  while (!record.changes.empty()) {
    const PageChange change = take_page_change(record.changes);
    const PageId page_id = change.header.page_id;
    if (change.header.is_format == 0 || !std::ranges::binary_search(page_ids, page_id)) continue;
    Page page{};
    const ChangeOutcome outcome = apply_page_change(page, change, record.header.scn);
    REDOGUARD_CHECK(outcome == ChangeOutcome::kApplied, "page_id={}", page_id);
    seal_page(page, database_id, page_id);
    pages.try_emplace(page_id, Bytes(get_object_bytes(page)));
  }
}

}  // namespace

Task<PageBatch> find_formatted_pages(const ControlRecord& control, std::deque<FrameReader>& readers,
                                     Scn max_scn, std::vector<PageId> page_ids) {
  const ClusterConfiguration& configuration = control.site.configuration;
  max_scn = std::min(max_scn, control.checkpoint.page_scn_limit);
  PageBatch pages;
  for (StreamIndex stream = 0; stream < control.get_stream_count(); ++stream) {
    for (StreamPosition position; position.scn < max_scn;) {
      const RedoOffset offset = std::max(position.offset, control.get_checkpoint().starts[stream].offset);
      const ReadFrames request{stream, offset, kRedoReadSize, FrameLayout::kWithoutValues};
      StreamPosition corruption_start;
      const Result<FrameRange> range = co_await readers[stream].read_frames(request, corruption_start);
      // The checkpoint has passed the range, which may have been recycled during the read.
      if (!range && control.get_checkpoint().starts[stream].offset > offset) continue;
      if (!range || range->frames.empty()) break;
      for (ByteSpan frames = range->frames.get_span(); !frames.empty();) {
        const Frame frame = take_frame(frames, FrameLayout::kWithoutValues);
        position = frame.header.get_end_position();
        const Result<SharedBytes> frame_records = extract_records(frame, range->frames);
        if (!frame_records || !validate_records(frame_records->get_span())) continue;
        const EpochCut* cut = configuration.find_cut(frame.header.epoch);
        for (ByteSpan records = frame_records->get_span(); !records.empty();) {
          const Record record = take_record(records);
          if (record.header.scn > control.checkpoint.scn && record.header.scn <= max_scn &&
              (cut == nullptr || cut->is_record_kept(record.header))) {
            add_formatted_pages(record, configuration.database_id, page_ids, pages);
          }
        }
      }
    }
  }
  co_return pages;
}

}  // namespace redoguard::storage
