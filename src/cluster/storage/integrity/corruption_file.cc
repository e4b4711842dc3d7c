#include "cluster/storage/integrity/corruption_file.h"

namespace redoguard::storage {

CorruptionFile::CorruptionFile(DiskClient& disk, std::string name, uint64_t max_body_size,
                               std::function<Bytes()> encode_body)
    : file_(disk, std::move(name), round_up(sizeof(EnvelopeHeader) + max_body_size, kDiskBlockSize)),
      encode_body_(std::move(encode_body)),
      write_finished_(disk.get_loop()) {}

Task<Bytes> CorruptionFile::load_body() {
  std::optional<Envelope> envelope = co_await file_.load_record();
  Bytes body = envelope ? std::move(envelope->body) : encode_body_();
  // Also repairs a corrupt copy.
  co_await file_.write_both_copies({}, body);
  co_return body;
}

void CorruptionFile::schedule_write() {
  if (change_count_++ == durable_change_count_) tasks_.start_task(run_writes());
}

Task<> CorruptionFile::run_writes() {
  while (durable_change_count_ < change_count_) {
    const uint64_t change_count = change_count_;
    const Bytes body = encode_body_();
    co_await file_.write_both_copies({}, body);
    durable_change_count_ = change_count;
    write_finished_.notify_all();
  }
}

Task<> CorruptionFile::wait_until_durable() {
  const uint64_t change_count = change_count_;
  while (durable_change_count_ < change_count) co_await write_finished_.wait_for_notification();
}

}  // namespace redoguard::storage
