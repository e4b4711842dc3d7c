#include "cluster/apply/query_processor.h"

#include "common/base/checksum.h"

namespace redoguard {
namespace {

constexpr size_t kSlicePageCount = 64;

}  // namespace

QueryProcessor::QueryProcessor(const ShardContext& context, PageCache& cache, const VersionHistory& history,
                               PageLoader& loader)
    : context_(context), cache_(cache), history_(history), loader_(loader) {}

void QueryProcessor::add_query(std::shared_ptr<PageQuery> query, std::vector<uint32_t> indexes) {
  auto part = std::make_shared<QueryPart>(QueryPart{std::move(query), std::move(indexes)});
  advance_part(part);
  if (part->started_count < part->indexes.size()) parts_.push_back(std::move(part));
}

bool QueryProcessor::process_queries() {
  bool can_continue = false;
  for (const auto& part : parts_) can_continue |= advance_part(part);
  std::erase_if(parts_, [](const auto& part) { return part->started_count == part->indexes.size(); });
  return can_continue;
}

bool QueryProcessor::advance_part(const std::shared_ptr<QueryPart>& part) {
  const PageQuery& query = *part->query;
  for (size_t count = 0; part->started_count < part->indexes.size(); ++count, ++part->started_count) {
    if (count == kSlicePageCount) return true;
    const Lookup lookup{part, part->indexes[part->started_count]};
    const PageId page_id = query.requests[lookup.index].page_id;
    CachedPage* page = cache_.find_page(page_id);
    if (page == nullptr || page->is_read_queued) {
      if (!loader_.can_load_page(query.kind == QueryKind::kCurrentPages)) return false;
      if (page == nullptr) page = &loader_.queue_page(page_id);
      loader_.load_page(*page);
    }
    page->is_referenced |= query.kind != QueryKind::kDigests;
    if (page->state == PageState::kLoading) {
      loading_lookups_[page_id].push_back(lookup);
    } else {
      answer_lookup(lookup, *page);
    }
  }
  return false;
}

void QueryProcessor::handle_loaded_page(const CachedPage& page) {
  if (const auto lookups = loading_lookups_.extract(page.page_id)) {
    for (const Lookup& lookup : lookups.mapped()) answer_lookup(lookup, page);
  }
}

Page& QueryProcessor::get_output_page(const Lookup& lookup) {
  PageQuery& query = *lookup.part->query;
  return query.kind == QueryKind::kDigests ? digest_page_ : query.pages[lookup.index];
}

void QueryProcessor::answer_lookup(const Lookup& lookup, const CachedPage& cached) {
  if (cached.state == PageState::kDamaged) return fail_lookup(lookup, ErrorCode::kCorruption, "damaged page");
  get_output_page(lookup) = *cached.page;
  rewind_page(lookup, cached.metadata, cached.dirty_state == DirtyState::kFormatted);
}

void QueryProcessor::rewind_page(const Lookup& lookup, VersionMetadata metadata, bool is_format_unwritten) {
  PageQuery& query = *lookup.part->query;
  VersionDescription& description = query.descriptions[lookup.index];
  Page& page = get_output_page(lookup);
  while (page.header.scn > query.requests[lookup.index].scn) {
    description.next_change_scn = page.header.scn;
    switch (history_.undo_change(page, metadata)) {
      case VersionHistory::UndoOutcome::kUndone:
        break;
      case VersionHistory::UndoOutcome::kExpired:
        return fail_lookup(lookup, ErrorCode::kSnapshotTooOld, "page version is no longer retained");
      case VersionHistory::UndoOutcome::kPreviousVersionIsStored:
        if (!is_format_unwritten) return fail_replaced_page(lookup);
        return rewind_stored_page(lookup, metadata.history, page.header.scn);
    }
  }
  description.dependencies = metadata.dependencies;
  if (query.kind == QueryKind::kDigests) {
    query.digests[lookup.index] = {page.header.scn, compute_crc32c({page.body, kPageBodySize})};
  }
  finish_lookup(lookup);
}

// The page was not cached when it was formatted, so the data file had its previous version. It still has, if
// the stored page is older than the format.
void QueryProcessor::rewind_stored_page(const Lookup& lookup, HistoryPosition history, Scn format_scn) {
  const PageId page_id = lookup.part->query->requests[lookup.index].page_id;
  loader_.read_stored_page(page_id, [this, lookup, history, format_scn](const char* image) {
    if (image == nullptr || load_unaligned<PageHeader>(image).scn >= format_scn)
      return fail_replaced_page(lookup);
    Page& page = get_output_page(lookup);
    std::memcpy(static_cast<void*>(&page), image, kPageSize);
    rewind_page(lookup, {ScnVector::make_uniform(page.header.scn, context_.stream_count), history}, false);
  });
}

void QueryProcessor::fail_replaced_page(const Lookup& lookup) {
  PageQuery& query = *lookup.part->query;
  if (query.kind != QueryKind::kDigests) {
    return fail_lookup(lookup, ErrorCode::kSnapshotTooOld, "page was formatted after the snapshot");
  }
  query.digests[lookup.index].is_replaced = true;
  finish_lookup(lookup);
}

void QueryProcessor::fail_lookup(const Lookup& lookup, ErrorCode code, std::string_view reason) {
  PageQuery& query = *lookup.part->query;
  const PageAsOf& request = query.requests[lookup.index];
  if (query.kind == QueryKind::kDigests && code == ErrorCode::kCorruption) {
    query.digests[lookup.index].is_damaged = true;
  } else {
    std::string message = fmt::format("{}: site={} page_id={}", reason, context_.site, request.page_id);
    if (request.scn != kMaxScn) message += fmt::format(" scn={}", request.scn);
    query.descriptions[lookup.index].error = Error{code, std::move(message)};
    get_output_page(lookup) = {};
  }
  finish_lookup(lookup);
}

void QueryProcessor::finish_lookup(const Lookup& lookup) {
  QueryPart& part = *lookup.part;
  if (++part.finished_count == part.indexes.size() && --part.query->unfinished_worker_count == 0) {
    context_.on_query_finished(part.query);
  }
}

}  // namespace redoguard
