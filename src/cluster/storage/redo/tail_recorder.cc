#include "cluster/storage/redo/tail_recorder.h"

#include "common/base/serialization.h"

namespace redoguard::storage {

Task<std::vector<StreamPosition>> TailRecorder::load_tails() {
  const std::optional<Envelope> envelope = co_await file_.load_record();
  if (!envelope) co_return std::vector<StreamPosition>();
  auto tails = decode_value<std::vector<StreamPosition>>(envelope->body);
  const DatabaseId stored_id = envelope->header.database_id;
  if (!tails || tails->size() != kMaxStreamCount ||
      (stored_id != DatabaseId{} && stored_id != database_id_)) {
    disk_.terminate_process(
        fmt::format("invalid tail record: database_id={} stored_database_id={}", database_id_, stored_id));
  }
  co_return std::move(*tails);
}

Future<bool> TailRecorder::overwrite_tails() {
  Future<bool> completion;
  writes_.enqueue_task(write_tails(2, completion));
  return completion;
}

void TailRecorder::refresh_tails(Duration probe_interval) {
  if (writes_.get_task_count() != 0) return;
  if (disk_.get_loop().get_time() - durable_write_time_ >= probe_interval) {
    writes_.enqueue_task(write_tails(1, {}));
  } else if (get_tails_() != recorded_tails_) {
    writes_.enqueue_task(write_unflushed_tails());
  }
}

Bytes TailRecorder::capture_tails() {
  write_time_ = disk_.get_loop().get_time();
  recorded_tails_ = get_tails_();
  return encode_value(recorded_tails_);
}

Task<> TailRecorder::write_unflushed_tails() {
  const Bytes body = capture_tails();
  co_await file_.write_unflushed_copy(database_id_, body);
}

Task<> TailRecorder::write_tails(int copy_count, Future<bool> completion) {
  const Bytes body = capture_tails();
  durable_write_time_ = write_time_;
  for (int copy = 0; copy < copy_count; ++copy) co_await file_.write_one_copy(database_id_, body);
  completion.set_value(true);
}

}  // namespace redoguard::storage
