#include "cluster/apply/query_processor.h"

#include "common/base/checksum.h"

namespace redoguard {
namespace {

constexpr size_t kSlicePageCount = 64;

}  // namespace

QueryProcessor::QueryProcessor(const ShardContext& context, PageCache& cache, const VersionHistory& history,
                               PageLoader& loader, VersionStore& store)
    : context_(context), cache_(cache), history_(history), loader_(loader), store_(store) {}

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
    page->is_referenced |= query.kind == QueryKind::kCurrentPages || query.kind == QueryKind::kOldPages;
    page->was_sent_to_writer |= query.kind == QueryKind::kCurrentPages;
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
  Page& page = get_output_page(lookup);
  VersionMetadata metadata = cached.metadata;
  if (!history_.load_image(cached.images, lookup.part->query->requests[lookup.index].scn, page, metadata))
    page = *cached.page;
  rewind_page(lookup, metadata, cached.uncached_format != HistoryPosition{});
}

void QueryProcessor::rewind_page(const Lookup& lookup, VersionMetadata metadata, bool is_format_unwritten) {
  PageQuery& query = *lookup.part->query;
  VersionDescription& description = query.descriptions[lookup.index];
  Page& page = get_output_page(lookup);
  while (page.header.scn > query.requests[lookup.index].scn) {
    description.next_change_scn = page.header.scn;
    const HistoryPosition history = metadata.history;
    switch (history_.undo_change(page, metadata)) {
      case VersionHistory::UndoOutcome::kUndone:
        break;
      case VersionHistory::UndoOutcome::kExpired:
        return read_archived_page(lookup, false);
      case VersionHistory::UndoOutcome::kPreviousVersionIsStored:
        if (!is_format_unwritten) return read_archived_page(lookup, true);
        return rewind_stored_page(lookup, history, metadata.history, page.header.scn);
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
void QueryProcessor::rewind_stored_page(const Lookup& lookup, HistoryPosition format_history,
                                        HistoryPosition history, Scn format_scn) {
  const PageId page_id = lookup.part->query->requests[lookup.index].page_id;
  loader_.read_stored_page(page_id, [this, lookup, format_history, history, format_scn](const char* image) {
    Page& page = get_output_page(lookup);
    if (image == nullptr || load_unaligned<PageHeader>(image).scn >= format_scn) {
      // The page writer may have moved the version to the history meanwhile.
      page.header = {.scn = format_scn};
      return rewind_page(lookup, {.history = format_history}, false);
    }
    std::memcpy(static_cast<void*>(&page), image, kPageSize);
    rewind_page(lookup, {ScnVector::make_uniform(page.header.scn, context_.stream_count), history}, false);
  });
}

void QueryProcessor::read_archived_page(const Lookup& lookup, bool is_replaced) {
  PageQuery& query = *lookup.part->query;
  store_.read_version(query.requests[lookup.index], [this, &query, lookup, is_replaced](const char* image,
                                                                                        Scn next_change_scn) {
    if (image != nullptr) {
      Page& page = get_output_page(lookup) = load_unaligned<Page>(image);
      query.descriptions[lookup.index].next_change_scn = next_change_scn;
      return rewind_page(lookup, {ScnVector::make_uniform(page.header.scn, context_.stream_count)}, false);
    }
    if (is_replaced && query.kind == QueryKind::kDigests) {
      query.digests[lookup.index].is_replaced = true;
      return finish_lookup(lookup);
    }
    fail_lookup(lookup, ErrorCode::kSnapshotTooOld,
                is_replaced ? "page was formatted after the snapshot" : "page version is no longer retained");
  });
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
    if (part.query->kind == QueryKind::kArchivedPages) return part.query->on_finished(*part.query);
    context_.on_query_finished(part.query);
  }
}

}  // namespace redoguard
