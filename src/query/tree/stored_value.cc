#include "query/tree/stored_value.h"

#include "query/tree/page_allocator.h"

namespace redoguard {
namespace {

constexpr size_t kChunkCountOffset = 2;  // The number of live chunks in an overflow page.
constexpr size_t kOverflowHeaderSize = 16;
constexpr size_t kMaxChunkSize = kPageBodySize - kOverflowHeaderSize;
// A page with less free space is not worth another chunk: that costs a reference and a page change.
constexpr size_t kMinChunkSize = 128;
constexpr uint8_t kMaxDepth = 3;
constexpr size_t kPrefetchChunkCount = 128;

struct [[gnu::packed]] ChunkReference {
  uint64_t page;
  uint16_t offset;
  uint16_t size;

  [[nodiscard]] PageId get_page_id() const { return {page}; }
};
static_assert(sizeof(ChunkReference) == 12);

[[noreturn]] void throw_malformed_value(size_t size) {
  throw TreeError(ErrorCode::kCorruption, fmt::format("malformed overflow reference: size={}", size));
}

size_t get_reference_count(ByteSpan references) {
  if (references.empty() || references.size() % sizeof(ChunkReference) != 0) {
    throw_malformed_value(references.size());
  }
  return references.size() / sizeof(ChunkReference);
}

ChunkReference get_reference(ByteSpan references, size_t index) {
  const auto reference = load_unaligned<ChunkReference>(references.data() + index * sizeof(ChunkReference));
  if (size_t{reference.offset} + reference.size > kPageBodySize) throw_malformed_value(reference.size);
  return reference;
}

const Page* open_overflow_page(const RunContext& run, const TreeId& tree, PageId page_id) {
  return check_tree_page(run, run.pages.open_page_for_write(page_id), page_id, PageType::kOverflow, tree);
}

// Stores the front of `value` in the current overflow page, or in a new one, and removes it from `value`.
bool store_chunk(const RunContext& run, const TreeId& tree, PageAllocator& allocator, ByteSpan& value,
                 Bytes& references) {
  PageAllocator::PackingPosition target = allocator.get_packing_position();
  const size_t free_size = target.page_id == PageId{} ? 0 : kMaxChunkSize - target.used_size;
  const bool needs_new_page = free_size < std::min(value.size(), kMinChunkSize);
  const ByteSpan chunk = value.substr(0, needs_new_page ? kMaxChunkSize : free_size);
  value.remove_prefix(chunk.size());
  const Page* page = nullptr;
  if (!needs_new_page) {
    page = open_overflow_page(run, tree, target.page_id);
  } else if (const std::optional<PageId> allocated = allocator.allocate_page()) {
    target = {*allocated, 0};
    page = format_tree_page(run.pages, target.page_id, PageType::kOverflow, tree);
  } else {
    return false;
  }

  const ChunkReference reference{target.page_id.value,
                                 static_cast<uint16_t>(kOverflowHeaderSize + target.used_size),
                                 static_cast<uint16_t>(chunk.size())};
  // The position advances past a missing page too, so that this execution finds the pages after it.
  target.used_size += chunk.size();
  allocator.set_packing_position(target);
  if (page == nullptr) return false;
  write_field(run.pages, target.page_id, kChunkCountOffset,
              static_cast<uint16_t>(load_field<uint16_t>(*page, kChunkCountOffset) + 1));
  run.pages.write_bytes(target.page_id, reference.offset, chunk);
  references.append(get_object_bytes(reference));
  return true;
}

// Since it became empty, the page may have taken another chunk, and may even have been freed and reused.
void release_overflow_page(const RunContext& run, PageAllocator& allocator, PageId page_id) {
  const Page* page = run.pages.open_page_for_write(page_id);
  if (page == nullptr || load_field<PageType>(*page, 0) != PageType::kOverflow ||
      load_field<uint16_t>(*page, kChunkCountOffset) != 0) {
    return;
  }
  if (allocator.get_packing_position().page_id == page_id) allocator.set_packing_position({});
  write_field(run.pages, page_id, 0, PageType::kUnused);
  allocator.free_page(page_id);
}

void free_chunk(const RunContext& run, const TreeId& tree, PageId page_id) {
  const Page* page = open_overflow_page(run, tree, page_id);
  if (page == nullptr) return;
  const auto chunk_count = static_cast<uint16_t>(load_field<uint16_t>(*page, kChunkCountOffset) - 1);
  write_field(run.pages, page_id, kChunkCountOffset, chunk_count);
  if (chunk_count == 0) defer_page_release(run, tree, page_id, release_overflow_page);
}

// Returns the concatenated chunks. Reads every page even if one is missing.
std::optional<Bytes> concatenate_chunks(ByteSpan references, absl::FunctionRef<const Page*(PageId)> read_page,
                                        absl::FunctionRef<void(std::span<const PageId>)> prefetch_pages) {
  const size_t count = get_reference_count(references);
  if (count > kMaxValueSize / kMaxChunkSize + 2) throw_malformed_value(references.size());
  std::vector<PageId> page_ids(count);
  size_t total_size = 0;
  for (size_t index = 0; index < count; ++index) {
    const ChunkReference reference = get_reference(references, index);
    page_ids[index] = reference.get_page_id();
    total_size += reference.size;
  }

  Bytes output;
  output.reserve(total_size);
  bool is_complete = true;
  for (size_t index = 0; index < count; ++index) {
    if (index % kPrefetchChunkCount == 0) {
      prefetch_pages(std::span(page_ids).subspan(index, std::min(kPrefetchChunkCount, count - index)));
    }
    const Page* page = read_page(page_ids[index]);
    const ChunkReference reference = get_reference(references, index);
    is_complete &= page != nullptr;
    if (is_complete) output.append(page->body + reference.offset, reference.size);
  }
  return is_complete ? std::optional(std::move(output)) : std::nullopt;
}

}  // namespace

bool store_value(const RunContext& run, const TreeId& tree, ByteSpan value, Bytes& output,
                 size_t max_payload_size) {
  const size_t depth_offset = output.size();
  output.push_back(0);
  if (value.size() <= max_payload_size) {
    output.append(value);
    return true;
  }
  auto allocator = PageAllocator::open_state(run, tree, run.stream);
  if (!allocator) return false;
  bool is_complete = true;
  for (Bytes references;; value = references) {
    ++output[depth_offset];
    while (!value.empty()) is_complete &= store_chunk(run, tree, *allocator, value, output);
    if (!is_complete || output.size() - depth_offset - 1 <= max_payload_size) return is_complete;
    references.assign(output, depth_offset + 1);
    output.resize(depth_offset + 1);
  }
}

bool overwrite_overflow_value(const RunContext& run, const TreeId& tree, ByteSpan stored_value,
                              ByteSpan value) {
  if (stored_value.front() != 1) return false;
  const ByteSpan references = stored_value.substr(1);
  const size_t count = get_reference_count(references);
  size_t stored_size = 0;
  for (size_t index = 0; index < count; ++index) stored_size += get_reference(references, index).size;
  if (stored_size != value.size()) return false;
  for (size_t index = 0; index < count; ++index) {
    const ChunkReference reference = get_reference(references, index);
    if (open_overflow_page(run, tree, reference.get_page_id()) != nullptr) {
      run.pages.write_bytes(reference.get_page_id(), reference.offset, value.substr(0, reference.size));
    }
    value.remove_prefix(reference.size);
  }
  return true;
}

void free_value(const RunContext& run, const TreeId& tree, ByteSpan stored_value) {
  if (is_inline_value(stored_value)) return;
  // Each depth is read before the chunks that hold it are freed.
  Bytes stored_references(stored_value);
  Bytes buffer;
  for (uint8_t depth = 0; depth < static_cast<uint8_t>(stored_value.front()); ++depth) {
    stored_references.front() = static_cast<char>(stored_value.front() - depth - 1);
    const std::optional<ByteSpan> references = load_value(run, tree, stored_references, buffer);
    if (!references) return;
    for (size_t index = 0; index < get_reference_count(*references); ++index) {
      free_chunk(run, tree, get_reference(*references, index).get_page_id());
    }
  }
}

std::optional<ByteSpan> load_value(const RunContext& run, const TreeId& tree, ByteSpan stored_value,
                                   Bytes& buffer) {
  if (is_inline_value(stored_value)) return stored_value.substr(1);
  return resolve_value(
      stored_value, buffer,
      [&](PageId page_id) {
        return check_tree_page(run, run.pages.read_page(page_id), page_id, PageType::kOverflow, tree);
      },
      [&](std::span<const PageId> page_ids) { run.pages.prefetch_pages(page_ids); });
}

std::optional<ByteSpan> resolve_value(ByteSpan stored_value, Bytes& buffer,
                                      absl::FunctionRef<const Page*(PageId)> read_page,
                                      absl::FunctionRef<void(std::span<const PageId>)> prefetch_pages) {
  if (stored_value.empty() || static_cast<uint8_t>(stored_value.front()) > kMaxDepth) {
    throw_malformed_value(stored_value.size());
  }
  ByteSpan payload = stored_value.substr(1);
  for (uint8_t depth = stored_value.front(); depth > 0; --depth) {
    if (get_reference_count(payload) == 1) {
      const ChunkReference reference = get_reference(payload, 0);
      const Page* page = read_page(reference.get_page_id());
      if (page == nullptr) return std::nullopt;
      payload = {page->body + reference.offset, reference.size};
    } else if (std::optional<Bytes> chunks = concatenate_chunks(payload, read_page, prefetch_pages)) {
      buffer = std::move(*chunks);
      payload = buffer;
    } else {
      return std::nullopt;
    }
  }
  return payload;
}

void append_first_overflow_pages(ByteSpan stored_value, std::vector<PageId>& page_ids) {
  const ByteSpan references = stored_value.substr(1);
  for (size_t index = 0; index < std::min<size_t>(get_reference_count(references), 2); ++index)
    page_ids.push_back(get_reference(references, index).get_page_id());
}

}  // namespace redoguard
