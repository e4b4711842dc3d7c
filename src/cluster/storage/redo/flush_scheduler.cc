#include "cluster/storage/redo/flush_scheduler.h"

namespace redoguard::storage {

void FlushScheduler::schedule_writes() {
  const StorageSettings& settings = context_.settings;
  const bool is_lazy = context_.is_asynchronous_standby();
  uint64_t unscheduled_size = 0;
  for (const RedoStream& stream : streams_) unscheduled_size += stream.get_unscheduled_size();
  if (!is_lazy || unscheduled_size >= settings.lazy_flush_size) {
    // The other appends that have arrived join these writes.
    timer_->start_after(Duration::zero());
  } else if (!timer_->is_scheduled()) {
    timer_->start_after(settings.lazy_flush_delay);
  }
}

void FlushScheduler::start_writes() {
  for (RedoStream& stream : streams_) stream.write_accepted_frames();
}

}  // namespace redoguard::storage
