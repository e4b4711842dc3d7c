#include "cluster/writer/fetched_values.h"

#include "common/base/check.h"

namespace redoguard {
namespace {

constexpr uint64_t kRequestSize = kMebibyte;

}  // namespace

const SharedBytes* FetchedValues::find_value(const ValueReference& reference) {
  const auto found = entries_.find(reference);
  if (found == entries_.end() || !found->second.bytes) return nullptr;
  found->second.release_count = release_count_;
  return &*found->second.bytes;
}

void FetchedValues::request_value(const ValueReference& reference) {
  if (!entries_.try_emplace(reference).second) return;
  unsent_references_.push_back(reference);
  size_ += reference.size;
}

void FetchedValues::send_requests(ValueStorage& storage, const std::function<void()>& on_idle) {
  for (auto next = unsent_references_.begin(); next != unsent_references_.end();) {
    ReadValues request;
    for (uint64_t size = 0; next != unsent_references_.end() && size < kRequestSize; size += next++->size)
      request.references.push_back(*next);
    ++pending_request_count_;
    storage.read_values(
        request, [weak_cache = weak_from_this(), request, on_idle](const Result<StreamBytes>& response) {
          const auto cache = weak_cache.lock();
          if (!cache) return;
          cache->process_response(request.references,
                                  response.map([](const StreamBytes& values) { return values.bytes; }));
          if (--cache->pending_request_count_ == 0) on_idle();
        });
  }
  unsent_references_.clear();
}

void FetchedValues::process_response(std::span<const ValueReference> references,
                                     const Result<SharedBytes>& bytes) {
  if (!bytes) failure_ = bytes.error();
  size_t offset = 0;
  for (const ValueReference& reference : references) {
    if (bytes) {
      REDOGUARD_CHECK(offset + reference.size <= bytes->size(), "response_size={}", bytes->size());
      entries_.at(reference).bytes = bytes->get_slice(offset, reference.size);
      offset += reference.size;
    } else {
      entries_.erase(reference);
      size_ -= reference.size;
    }
  }
}

void FetchedValues::release_old_values() {
  absl::erase_if(entries_, [this](const auto& entry) {
    if (entry.second.release_count >= release_count_) return false;
    size_ -= entry.first.size;
    return true;
  });
  ++release_count_;
}

}  // namespace redoguard
