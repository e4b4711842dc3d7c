#include "query/sql/types/decompression_batch.h"

#include <absl/container/flat_hash_map.h>

#include "query/sql/types/compression.h"

namespace redoguard::sql {

struct DecompressionBatch::ThreadIndex
    : absl::flat_hash_map<const char*, Entry*, absl::Hash<const void*>, std::equal_to<>> {};

DecompressionBatch::ThreadIndex& DecompressionBatch::get_thread_index() {
  thread_local ThreadIndex index;
  return index;
}

DecompressionBatch::Registration::Registration(std::shared_ptr<DecompressionBatch> batch)
    : batch_(std::move(batch)) {
  ThreadIndex& index = get_thread_index();
  for (Entry& entry : batch_->entries_) index[entry.frame.data()] = &entry;
}

DecompressionBatch::Registration::~Registration() {
  ThreadIndex& index = get_thread_index();
  for (const Entry& entry : batch_->entries_) index.erase(entry.frame.data());
}

DecompressionBatch::DecompressionBatch(std::span<const SharedBytes> stored_values) {
  std::vector<size_t> offsets{0};
  for (const SharedBytes& value : stored_values) {
    const uint64_t size = get_decompressed_size(value.get_span());
    if (size > kMaxOutputSize - offsets.back()) continue;
    entries_.emplace_back().frame = value;
    offsets.push_back(offsets.back() + size);
  }
  output_ = std::make_unique_for_overwrite<char[]>(offsets.back());
  for (size_t index = 0; index < entries_.size(); ++index)
    entries_[index].output = {output_.get() + offsets[index], output_.get() + offsets[index + 1]};
}

void DecompressionBatch::decompress_values() {
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    State state = State::kPending;
    if (entry->state.compare_exchange_strong(state, State::kClaimed) &&
        decompress_frame(entry->frame.get_span(), entry->output) == entry->output.size()) {
      entry->state = State::kFinished;
    }
  }
}

std::optional<ByteSpan> DecompressionBatch::take_result(ByteSpan frame) {
  const ThreadIndex& index = get_thread_index();
  const auto found = index.find(frame.data());
  if (found == index.end() || found->second->frame.size() != frame.size()) return std::nullopt;
  State state = State::kPending;
  found->second->state.compare_exchange_strong(state, State::kClaimed);
  if (state != State::kFinished) return std::nullopt;
  return ByteSpan(found->second->output.data(), found->second->output.size());
}

}  // namespace redoguard::sql
