#include "cluster/log/writer_channel.h"

#include "common/base/reused_buffer.h"

namespace redoguard {
namespace {

template <typename T>
void move_elements(std::vector<T>& source, std::vector<T>& destination) {
  if (destination.empty()) return destination.swap(source);
  std::ranges::move(source, std::back_inserter(destination));
  source.clear();
}

}  // namespace

void WriterChannel::send_input(WriterInput& input) {
  std::unique_lock lock(input_mutex_);
  const bool has_changed =
      !input.tasks.empty() || !input.cancellations.empty() || input.control != input_.control;
  input_.accepted_offset = input.accepted_offset;
  input_.protected_scn = input.protected_scn;
  input_.published_scn = input.published_scn;
  input_.max_records_size = input.max_records_size;
  if (!has_changed) return;
  input_.control = input.control;
  move_elements(input.tasks, input_.tasks);
  move_elements(input.cancellations, input_.cancellations);
  lock.unlock();
  writer_signal_.notify_loop();
}

void WriterChannel::take_input(WriterInput& input) {
  input.tasks.clear();
  input.cancellations.clear();
  const std::lock_guard lock(input_mutex_);
  input.control = input_.control;
  input.accepted_offset = input_.accepted_offset;
  input.protected_scn = input_.protected_scn;
  input.published_scn = input_.published_scn;
  input.max_records_size = input_.max_records_size;
  input.tasks.swap(input_.tasks);
  input.cancellations.swap(input_.cancellations);
}

Scn WriterChannel::issue_scn() {
  if (has_unpublished_scn_) return clock_.issue_scn(stream_);
  has_unpublished_scn_ = true;
  const std::lock_guard lock(output_mutex_);
  return first_unpublished_scn_.emplace(clock_.issue_scn(stream_));
}

void WriterChannel::publish_batch(RecordBatch& batch) {
  if (!has_unpublished_scn_ && batch.results.empty()) return;
  has_unpublished_scn_ = false;
  std::unique_lock lock(output_mutex_);
  first_unpublished_scn_.reset();
  std::vector<RecordBatch>& batches = output_.batches;
  if (batch.is_large()) {
    batches.push_back(std::exchange(batch, {}));
  } else {
    RecordBatch& open =
        batches.empty() || batches.back().is_large() ? batches.emplace_back() : batches.back();
    open.frame.append(batch.frame, sizeof(FrameHeader));
    open.last_scn = std::max(open.last_scn, batch.last_scn);
    open.results.insert(open.results.end(), batch.results.begin(), batch.results.end());
    open.outputs += batch.outputs;
  }
  lock.unlock();
  batch.frame.resize(sizeof(FrameHeader));
  batch.last_scn = {};
  batch.results.clear();
  batch.outputs.clear();
  log_signal_.notify_loop();
}

void WriterChannel::publish_reads(ReadBatch& batch) {
  if (batch.results.empty()) return;
  std::unique_lock lock(output_mutex_);
  move_elements(batch.results, reads_.results);
  reads_.outputs += batch.outputs;
  lock.unlock();
  clear_buffer(batch.outputs, RecordBatch::kLargeSize);
  log_signal_.notify_loop_urgently();
}

ReadBatch WriterChannel::take_reads() {
  const std::lock_guard lock(output_mutex_);
  return std::exchange(reads_, {});
}

void WriterChannel::publish_report(const WriterReport& report, std::vector<AccessSample> samples) {
  std::unique_lock lock(output_mutex_);
  const bool is_new_membership = report.membership_id != output_.report.membership_id;
  output_.report = report;
  move_elements(samples, output_.samples);
  lock.unlock();
  if (is_new_membership) log_signal_.notify_loop();
}

WriterOutput WriterChannel::take_output(bool needs_new_scn) {
  const std::lock_guard lock(output_mutex_);
  if (first_unpublished_scn_) {
    output_.sealable_scn = {first_unpublished_scn_->value - 1};
  } else {
    output_.sealable_scn = needs_new_scn ? clock_.issue_scn(stream_) : clock_.get_scn();
  }
  return std::exchange(output_, {.report = output_.report});
}

}  // namespace redoguard
