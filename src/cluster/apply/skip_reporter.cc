#include "cluster/apply/skip_reporter.h"

namespace redoguard {

SkipReporter::SkipReporter(EventLoop& loop, const ShardContext& context, std::function<void()> on_response)
    : context_(context),
      on_response_(std::move(on_response)),
      storage_(loop, context.get_page_storage_address()),
      retry_timer_(loop.create_timer([this] { send_changes(); })) {}

void SkipReporter::add_change(PageId page_id, Scn scn) {
  if (!page_ids_.insert(page_id).second) return;
  changes_.push_back({page_id, scn});
  if (changes_.size() == 1) send_changes();
}

void SkipReporter::send_changes() {
  if (is_stopped_ || changes_.empty()) return;
  is_request_in_flight_ = true;
  const auto count = std::min<ptrdiff_t>(std::ssize(changes_), context_.settings.io_page_count);
  storage_.send_request(RecordSkippedChanges{context_.token, {changes_.begin(), changes_.begin() + count}},
                        context_.settings.storage_timeout,
                        [this, count](const Result<EmptyResponse>& response) {
                          is_request_in_flight_ = false;
                          if (response) {
                            changes_.erase(changes_.begin(), changes_.begin() + count);
                            send_changes();
                          } else {
                            retry_timer_->start_after(context_.settings.tail_poll_interval);
                          }
                          on_response_();
                        });
}

}  // namespace redoguard
