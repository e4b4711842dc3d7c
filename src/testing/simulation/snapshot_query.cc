#include "testing/simulation/snapshot_query.h"

#include "query/tree/snapshot_page_access.h"

namespace redoguard {
namespace {

class SnapshotQuery : public std::enable_shared_from_this<SnapshotQuery> {
 public:
  SnapshotQuery(Engine& engine, EventLoop& loop, SqlReader reader, Query query, QueryHooks hooks,
                std::function<void(Result<CompletedRead>)> callback)
      : engine_(engine),
        loop_(loop),
        reader_(std::move(reader)),
        access_(engine.get_access()),
        hooks_(std::move(hooks)),
        callback_(std::move(callback)) {
    read_.query = std::move(query);
    read_.is_on_primary = access_.mode == AccessMode::kReadWrite;
  }

  void open_snapshot() {
    if (access_.mode == AccessMode::kUnavailable) {
      return callback_(make_error(ErrorCode::kUnavailable, "the instance accepts no clients"));
    }
    engine_.open_snapshot(continue_with<CommitPoint>([this](const Result<CommitPoint>& snapshot) {
      read_.snapshot = *snapshot;
      registration_ = std::exchange(read_.snapshot.registration, nullptr);
      hooks_.delay_statements(
          std::bind_front(continue_with<void>([this](const Result<>&) { run_query(); }), Result<>()));
    }));
  }

 private:
  // Returns a callback that runs `step` on the session's loop after a success, and ends the query after an
  // error.
  template <typename T>
  std::function<void(Result<T>)> continue_with(std::function<void(const Result<T>&)> step) {
    return [self = shared_from_this(), step = std::move(step)](Result<T> result) {
      self->loop_.post_task([self, step, result = std::move(result)] {
        result ? step(result) : self->callback_(tl::unexpected(result.error()));
      });
    };
  }

  std::vector<SnapshotPagePointer> find_pages(std::span<const PageId> page_ids) {
    std::vector<SnapshotPagePointer> pages;
    for (const PageId page_id : page_ids) {
      SnapshotPagePointer& page = pages_[page_id];
      if (!page) page = engine_.get_snapshot_source().find_cached_page(page_id, read_.snapshot);
      pages.push_back(page);
    }
    return pages;
  }

  std::vector<SharedBytes> find_values(std::span<const ValueReference> references) {
    std::vector<SharedBytes> values;
    for (const ValueReference& reference : references) values.push_back(values_[reference]);
    return values;
  }

  [[nodiscard]] bool is_session_open() const { return engine_.get_access().generation == access_.generation; }

  void run_query() {
    SnapshotPageAccess pages([this](std::span<const PageId> page_ids) { return find_pages(page_ids); },
                             access_.stream_count, 0, std::bind_front(&SnapshotQuery::find_values, this));
    const std::vector<SqlStatement> statements = make_statements(read_.query);
    const SqlResult result = reader_(statements, pages.get_context());
    if (!pages.get_missing_pages().empty()) return fetch_pages(pages.get_missing_pages());
    if (pages.is_incomplete()) return fetch_values();
    // Storage deletes only the pages of dropped trees, and the workload replaces no other table.
    if (result.error.starts_with("72000") &&
        statements.at(result.statement_rows.size()).text.find("FROM scratch") != std::string::npos) {
      if (is_session_open()) hooks_.check_deleted_pages(read_.snapshot.scn);
      return callback_(make_error(ErrorCode::kSnapshotTooOld, "{}", result.error));
    }
    read_.result = parse_query_result(read_.query, result);
    read_.dependencies = pages.get_dependencies();
    engine_.confirm_read(read_.snapshot, read_.dependencies, continue_with<void>([this](const Result<>&) {
                           if (is_session_open()) return callback_(read_);
                           callback_(make_error(ErrorCode::kUnavailable, "the session was closed"));
                         }));
  }

  void fetch_pages(const std::vector<PageId>& page_ids) {
    using Pages = std::vector<SnapshotPagePointer>;
    engine_.get_snapshot_source().fetch_pages(
        page_ids, read_.snapshot, continue_with<Pages>([this, page_ids](const Result<Pages>& pages) {
          for (size_t index = 0; index < page_ids.size(); ++index) pages_[page_ids[index]] = pages->at(index);
          run_query();
        }));
  }

  void fetch_values() {
    using Values = std::vector<SharedBytes>;
    std::vector<ValueReference> references;
    for (const auto& [reference, value] : values_) {
      if (value.empty()) references.push_back(reference);
    }
    engine_.get_snapshot_source().fetch_values(
        references, read_.snapshot, continue_with<Values>([this, references](const Result<Values>& values) {
          for (size_t index = 0; index < references.size(); ++index)
            values_[references[index]] = values->at(index);
          run_query();
        }));
  }

  Engine& engine_;
  EventLoop& loop_;
  SqlReader reader_;
  Engine::Access access_;
  QueryHooks hooks_;
  std::function<void(Result<CompletedRead>)> callback_;
  CompletedRead read_;
  std::shared_ptr<const void> registration_;
  std::map<PageId, SnapshotPagePointer> pages_;
  std::map<ValueReference, SharedBytes> values_;
};

}  // namespace

void start_snapshot_query(Engine& engine, EventLoop& loop, SqlReader reader, Query query, QueryHooks hooks,
                          std::function<void(Result<CompletedRead>)> callback) {
  std::make_shared<SnapshotQuery>(engine, loop, std::move(reader), std::move(query), std::move(hooks),
                                  std::move(callback))
      ->open_snapshot();
}

}  // namespace redoguard
