#include "cluster/apply/handoff_reader.h"

#include "common/base/checksum.h"

namespace redoguard {
namespace {

// Workers and buckets are both ranges of one hash, so two workers share at most one bucket.
uint32_t get_end_bucket(uint32_t worker_index, uint32_t worker_count) {
  return std::min((worker_index + 1) * kHandoffBucketCount / worker_count + 1, kHandoffBucketCount);
}

}  // namespace

HandoffReader::HandoffReader(EventLoop& loop, const ShardContext& context, uint32_t worker_index,
                             PageHandler on_page)
    : context_(context),
      worker_index_(worker_index),
      on_page_(std::move(on_page)),
      storage_(loop, context.get_page_storage_address()),
      next_bucket_(worker_index * kHandoffBucketCount / context.settings.worker_count),
      end_bucket_(context.handoff_scn > context.written_scn
                      ? get_end_bucket(worker_index, context.settings.worker_count)
                      : 0),
      retry_timer_(loop.create_timer([this] {
        for (const std::function<void()>& retry : std::exchange(retries_, {})) retry();
      })) {}

void HandoffReader::read_pages(const std::vector<PageId>& page_ids, std::function<void()> on_finished) {
  if (is_complete()) return on_finished();
  send_request({.page_ids = page_ids}, std::move(on_finished));
}

void HandoffReader::read_next_bucket(std::function<void()> on_finished) {
  if (is_complete() || std::exchange(is_reading_bucket_, true)) return;
  send_request({.bucket = next_bucket_}, [this, on_finished = std::move(on_finished)] {
    is_reading_bucket_ = false;
    if (++next_bucket_ == end_bucket_) delivered_page_ids_ = {};
    on_finished();
  });
}

void HandoffReader::send_request(ReadHandoffChanges request, std::function<void()> on_finished) {
  request.token = context_.token;
  request.written_scn = context_.written_scn;
  request.scn = context_.handoff_scn;
  storage_.send_request(
      request, context_.settings.storage_timeout,
      [this, request, on_finished = std::move(on_finished)](const Result<HandoffChanges>& response) {
        // After the last bucket, the log is extended and refuses this request.
        if (is_complete()) return on_finished();
        if (response && response->checksum == compute_crc32c(response->changes.get_span())) {
          deliver_pages(*response);
          return on_finished();
        }
        retries_.emplace_back([this, request, on_finished] { send_request(request, on_finished); });
        if (!retry_timer_->is_scheduled()) retry_timer_->start_after(context_.settings.tail_poll_interval);
      });
}

void HandoffReader::deliver_pages(const HandoffChanges& response) {
  size_t offset = 0;
  for (const HandoffPage& page : response.pages) {
    if (get_partition_index(page.page_id, context_.settings.worker_count) == worker_index_ &&
        delivered_page_ids_.insert(page.page_id).second) {
      on_page_(page, response.changes.get_span().substr(offset, page.changes_size));
    }
    offset += page.changes_size;
  }
}

}  // namespace redoguard
