#pragma once

#include "cluster/apply/page_loader.h"
#include "cluster/apply/version_store.h"

namespace redoguard {

// Answers one shard's part of page queries, from the cache, the version history, the version store and the
// data files.
class QueryProcessor {
 public:
  QueryProcessor(const ShardContext& context, PageCache& cache, const VersionHistory& history,
                 PageLoader& loader, VersionStore& store);

  // `indexes` are the elements of query->requests that this shard owns.
  void add_query(std::shared_ptr<PageQuery> query, std::vector<uint32_t> indexes);
  // Advances every query by one slice. Returns whether one could continue at once.
  bool process_queries();
  void handle_loaded_page(const CachedPage& page);

 private:
  struct QueryPart {
    std::shared_ptr<PageQuery> query;
    std::vector<uint32_t> indexes;
    size_t started_count = 0;
    size_t finished_count = 0;
  };
  // One requested page.
  struct Lookup {
    std::shared_ptr<QueryPart> part;
    uint32_t index;
  };

  bool advance_part(const std::shared_ptr<QueryPart>& part);
  [[nodiscard]] Page& get_output_page(const Lookup& lookup);
  void answer_lookup(const Lookup& lookup, const CachedPage& cached);
  // The output page holds the version that `metadata` describes.
  void rewind_page(const Lookup& lookup, VersionMetadata metadata, bool is_format_unwritten);
  void rewind_stored_page(const Lookup& lookup, HistoryPosition format_history, HistoryPosition history,
                          Scn format_scn);
  // The history lacks the version. `is_replaced`: because of a format, and not its age.
  void read_archived_page(const Lookup& lookup, bool is_replaced);
  void fail_lookup(const Lookup& lookup, ErrorCode code, std::string_view reason);
  void finish_lookup(const Lookup& lookup);

  const ShardContext& context_;
  PageCache& cache_;
  const VersionHistory& history_;
  PageLoader& loader_;
  VersionStore& store_;
  std::vector<std::shared_ptr<QueryPart>> parts_;  // Those with lookups that have not started.
  absl::flat_hash_map<PageId, std::vector<Lookup>> loading_lookups_;
  Page digest_page_{};
};

}  // namespace redoguard
