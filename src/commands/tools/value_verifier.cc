#include "commands/tools/value_verifier.h"

#include <absl/strings/str_join.h>

#include <set>
#include <thread>

#include "commands/changes/blocking_hold.h"
#include "commands/changes/redo_reader.h"
#include "commands/tools/segment_verifier.h"
#include "commands/tools/snapshot_hold.h"
#include "commands/tools/stored_data.h"
#include "query/collector/counter_comparison.h"
#include "query/collector/reference_scan.h"
#include "query/sql/table/index_comparison.h"
#include "query/tree/value_usage.h"

namespace redoguard {
namespace {

constexpr size_t kMaxChunkRowCount = 16384;
constexpr size_t kMinChunkRowCount = 256;
constexpr uint64_t kMaxBatchSize = 16 * kMebibyte;
constexpr size_t kMaxBatchValueCount = 4096;
constexpr size_t kMaxReportedValueCount = 100;
constexpr Duration kValueRetryInterval = 100ms;

class ValueVerifier {
 public:
  ValueVerifier(BlockingClient& client, ValueVerification& verification, std::ostream& output)
      : client_(client),
        sites_(verification.sites),
        timeout_(verification.timeout),
        min_scn_(verification.min_scn),
        ranges_(verification.ranges),
        reader_name_(verification.reader_name),
        recover_snapshot_(verification.recover_snapshot),
        output_(output),
        progress_file_(verification.progress_file),
        progress_(progress_file_.get_progress()) {
    progress_.chunks.resize(sites_.size());
    for (size_t index = 0; index < sites_.size(); ++index)
      segment_verifiers_.emplace_back(client_, sites_[index], timeout_, progress_.chunks[index]);
  }

  Result<> verify_tables(bool is_complete) {
    std::vector<sql::TableRecord> records;
    std::map<std::string, uint64_t> repair_counts;
    repeat_on_snapshot([&](const RunContext& run) {
      for (const std::string& site : sites_) repair_counts[site] = get_storage_status(site).repair_count;
      records = is_complete ? list_table_records(run) : list_tables_with_values(run);
    });
    are_records_current_ = true;
    for (const sql::TableRecord& record : records) {
      if (std::ranges::count(progress_.scanned_tree_stamps, record.tree.stamp) == 0)
        verify_table(sql::build_table(record), is_complete);
    }

    for (const auto& [site, initial_count] : repair_counts) {
      const uint64_t repair_count = get_storage_status(site).repair_count;
      if (repair_count <= initial_count) continue;
      output_ << fmt::format("site {} repaired {} damaged values from another site; check its disk\n", site,
                             repair_count - initial_count);
    }
    if (!damaged_values_.empty())
      return make_error(ErrorCode::kCorruption, "{} copies of values are damaged or missing{}",
                        damaged_values_.size(),
                        has_unreachable_source_ ? "; an unreachable site may have an intact copy" : "");
    if (!miscounted_tables_.empty()) {
      return make_error(ErrorCode::kCorruption,
                        "the value counters of these tables do not match their rows; copy the rows to a new "
                        "table and drop the old one: {}",
                        absl::StrJoin(miscounted_tables_, ", "));
    }
    if (progress_.value_count != 0) {
      output_ << fmt::format("{} values are intact on {} {}\n", progress_.value_count,
                             sites_.size() > 1 ? "sites" : "site", absl::StrJoin(sites_, ", "));
    }
    for (const sql::TableRecord& record : records) {
      if (!is_complete || record.definition.indexes.empty() ||
          std::ranges::count(progress_.compared_tree_stamps, record.tree.stamp) != 0)
        continue;
      store_progress_if_due();
      const size_t skipped_count = skipped_tables_.size();
      verify_indexes(record.definition.name);
      if (skipped_tables_.size() == skipped_count)
        progress_.compared_tree_stamps.push_back(record.tree.stamp);
    }
    if (mismatched_indexes_.empty() && !skipped_tables_.empty()) {
      return make_error(ErrorCode::kSnapshotTooOld,
                        "not every index was compared: skipped_tables={}; raise snapshot_retention or repeat "
                        "under less load",
                        absl::StrJoin(skipped_tables_, ","));
    }
    if (mismatched_indexes_.empty()) return {};
    return make_error(ErrorCode::kCorruption,
                      "these indexes do not match their tables; drop them and create them again: {}",
                      absl::StrJoin(mismatched_indexes_, ", "));
  }

  [[nodiscard]] Scn get_max_scn() const { return max_scn_; }

 private:
  // Whether `size` bytes from `position` overlap `ranges_`, or that is empty.
  [[nodiscard]] bool is_selected(const ValuePosition& position, uint64_t size) const {
    if (ranges_.empty()) return true;
    const auto range = std::ranges::upper_bound(ranges_, position, {}, [](const StreamRange& other) {
      return ValuePosition{other.stream, other.end};
    });
    return range != ranges_.end() && range->stream == position.stream &&
           range->start.value < position.offset.value + size;
  }

  [[nodiscard]] std::vector<sql::TableRecord> list_tables_with_values(const RunContext& run) const {
    std::set<uint64_t> tree_stamps;
    for (const auto& [key, size] : read_value_usage(run).usage) {
      const StreamRange granule = get_granule(key.granule_start);
      if (is_selected(key.granule_start, granule.end.value - granule.start.value))
        tree_stamps.insert(key.tree_stamp);
    }
    std::vector<sql::TableRecord> records = list_table_records(run);
    std::erase_if(records,
                  [&](const sql::TableRecord& record) { return !tree_stamps.contains(record.tree.stamp); });
    return records;
  }

  // A repeated command must report each finding again.
  void store_progress_if_due() {
    if (!progress_file_.is_store_due() || !damaged_values_.empty() || !mismatched_indexes_.empty() ||
        !miscounted_tables_.empty())
      return;
    std::ranges::transform(segment_verifiers_, progress_.chunks.begin(), &SegmentVerifier::list_chunks);
    progress_file_.store_progress();
  }

  // A table and its indexes must be read at one SCN.
  void verify_indexes(const std::string& table_name) try {
    scn_.reset();
    repeat_on_snapshot([&](const RunContext& run) {
      TreeStore store(run);
      const std::optional<sql::TableRecord> record = sql::find_table_record(store, table_name);
      if (!record) return;
      const std::vector<std::string> names = sql::list_mismatched_indexes(run, sql::build_table(*record));
      std::ranges::copy(names, std::back_inserter(mismatched_indexes_));
      if (names.empty()) output_ << fmt::format("the indexes of table {} match its rows\n", table_name);
    });
  } catch (const TreeError& error) {
    if (error.get_code() != ErrorCode::kSnapshotTooOld) throw;
    output_ << fmt::format("skipping the indexes of table {}: {}\n", table_name, error.what());
    skipped_tables_.push_back(table_name);
  } catch (const sql::SqlError& error) {
    // It names an index with a pattern whose result has changed.
    if (error.code != sql::sqlstate::kFeatureNotSupported) throw;
    mismatched_indexes_.push_back(fmt::format("one of table {} ({})", table_name, error.what()));
  }

  StorageStatus get_storage_status(const std::string& site) {
    return get_value_or_throw(client_.send_request({site}, GetStorageStatus{}, timeout_));
  }

  // On the site with the oldest commit point, so that all sites have received the values.
  void select_snapshot() {
    std::optional<Scn> oldest_scn;
    for (const std::string& site : sites_) {
      BlockingHold& hold = value_holds_.try_emplace(site, client_, site).first->second;
      SiteView view =
          get_value_or_throw(hold.acquire_hold(reader_name_, HoldScope::kCheckpointValues, timeout_)).view;
      const Address applier{site, view.applier.instance, Service::kApplier};
      RecoveredSnapshot recovered;
      if (applier.instance == InstanceId{} && recover_snapshot_) recovered = recover_snapshot_();
      recovered_pages_ = std::move(recovered.fetch_pages);
      const Scn scn = recovered_pages_
                          ? recovered.scn
                          : get_value_or_throw(client_.send_request(applier, GetApplierStatus{}, timeout_))
                                .progress.published_scn;
      if (scn == Scn{} || scn < min_scn_)
        throw TreeError(ErrorCode::kUnavailable, fmt::format("site {} has no current commit point", site));
      if (oldest_scn && scn >= *oldest_scn) continue;
      oldest_scn = scn;
      applier_ = applier;
      view_ = std::move(view);
    }
    scn_ = oldest_scn;
    max_scn_ = std::max(max_scn_, *scn_);
    are_records_current_ = false;
    counters_.reset();
  }

  // Keeps the SCN until an attempt fails. Only the first attempt at an SCN holds its page versions. That
  // guarantees progress, and a long scan fills no version files.
  void repeat_on_snapshot(const std::function<void(const RunContext&)>& attempt) {
    const auto deadline = std::chrono::steady_clock::now() + timeout_;
    while (true) {
      const bool is_new_scn = !scn_;
      try {
        std::optional<SnapshotHold> snapshot_hold;
        if (is_new_scn) {
          select_snapshot();
          if (!recovered_pages_) snapshot_hold.emplace(client_, std::vector{applier_}, *scn_, timeout_);
        }
        if (recovered_pages_)
          return attempt(
              SnapshotPageAccess(recovered_pages_, view_.record.configuration.stream_count, 0).get_context());
        SnapshotPageAccess snapshot = open_applier_snapshot(
            view_, *scn_,
            [this](const GetPagesAsOf& request) { return client_.send_request(applier_, request, timeout_); },
            [this](const ReadValues& request) {
              return client_.send_request({applier_.site, {}, Service::kPageStorage}, request, timeout_);
            });
        return attempt(snapshot.get_context());
      } catch (const TreeError& error) {
        if (error.get_code() == ErrorCode::kCorruption || std::chrono::steady_clock::now() >= deadline) throw;
        scn_.reset();
        if (error.get_code() != ErrorCode::kSnapshotTooOld) {
          std::this_thread::sleep_for(kValueRetryInterval);
        } else if (is_new_scn) {
          chunk_row_count_ = std::max(chunk_row_count_ / 2, kMinChunkRowCount);
        }
      }
    }
  }

  void verify_table(const sql::Table& table, bool compares_counters) {
    if (std::exchange(progress_.partial_tree_stamp, table.tree.stamp) != table.tree.stamp)
      progress_.next_key.clear();
    const bool is_resumed = !progress_.next_key.empty();
    while (true) {
      store_progress_if_due();
      ScannedRows rows;
      const auto scan_rows = [&](const RunContext& run) {
        rows = scan_references(run, table, progress_.next_key, chunk_row_count_);
        std::erase_if(rows.references, [this](const RowReference& row) {
          return !is_selected(row.reference.position, row.reference.size);
        });
      };
      repeat_on_snapshot([&](const RunContext& run) {
        scan_rows(run);
        if (!compares_counters) return;
        if (!counters_) counters_.emplace(read_value_usage(run).usage);
        report_mismatch(table, counters_->add_references(table.tree, rows.references));
        // Only then have all rows been read at one SCN, and with all their columns.
        if (!rows.next_key && !is_resumed && are_records_current_)
          report_mismatch(table, counters_->find_excess(table.tree));
      });
      // With random keys the first rows lead to all segments, which takes too long for one snapshot.
      if (!confirm_by_frames(remove_row_keys(rows.references))) {
        repeat_on_snapshot([&](const RunContext& run) {
          scan_rows(run);
          verify_unconfirmed_values(table, rows.references);
        });
      }
      progress_.value_count += rows.references.size();
      if (!rows.next_key) break;
      progress_.next_key = std::move(*rows.next_key);
    }
    progress_.scanned_tree_stamps.push_back(table.tree.stamp);
  }

  void report_mismatch(const sql::Table& table, const std::optional<CounterComparison::Mismatch>& mismatch) {
    if (!mismatch || !miscounted_tables_.insert(table.name).second) return;
    output_ << fmt::format("a value counter of table {} is wrong: thread={} offset={} excess_size={}\n",
                           table.name, mismatch->granule_start.stream + 1, mismatch->granule_start.offset,
                           mismatch->excess_size);
  }

  // Returns whether each of `references` lies in an intact frame on every site.
  bool confirm_by_frames(const std::vector<ValueReference>& references) {
    if (references.empty()) return true;
    std::vector<std::future<std::vector<ValueReference>>> remainders;
    remainders.reserve(segment_verifiers_.size());
    for (SegmentVerifier& verifier : segment_verifiers_)
      remainders.push_back(
          std::async(std::launch::async, &SegmentVerifier::remove_intact_values, &verifier, references));
    return std::ranges::all_of(remainders, [](auto& remainder) { return remainder.get().empty(); });
  }

  void verify_unconfirmed_values(const sql::Table& table, std::vector<RowReference> rows) {
    std::erase_if(rows, [&](const RowReference& row) {
      return std::ranges::all_of(segment_verifiers_, [&](const SegmentVerifier& verifier) {
        return verifier.is_intact(row.reference);
      });
    });
    for (std::span<const RowReference> references = rows; !references.empty();)
      verify_batch(table, remove_row_keys(take_references(references, kMaxBatchSize, kMaxBatchValueCount)));
  }

  std::future<Result<StreamBytes>> start_check(const std::string& site, ReadValues request) {
    request.omits_bytes = true;
    return client_.start_request({site, {}, Service::kPageStorage}, request, timeout_);
  }

  // A failed repair gives kUnavailable if a site was unreachable, and so does an overload, which is retried.
  std::vector<Result<SharedBytes>> check_each_value(const std::string& site,
                                                    const std::vector<ValueReference>& references) {
    uint64_t failure_count = get_storage_status(site).failed_repair_count;
    return read_each_value(references, [&](const ReadValues& request) {
      Result<StreamBytes> response =
          retry_value_read([&] { return start_check(site, request).get(); }, repair_deadline_);
      if (response || response.error().code != ErrorCode::kUnavailable) return response;
      const uint64_t previous_count =
          std::exchange(failure_count, get_storage_status(site).failed_repair_count);
      if (failure_count > previous_count) {
        response.error().code = ErrorCode::kCorruption;
        has_unreachable_source_ = true;
      }
      return response;
    });
  }

  void verify_batch(const sql::Table& table, const std::vector<ValueReference>& references) {
    std::map<std::string, std::future<Result<StreamBytes>>> responses;
    for (const std::string& site : sites_) responses[site] = start_check(site, {references});
    for (const std::string& site : sites_) {
      if (responses[site].get()) continue;
      const std::vector<Result<SharedBytes>> results = check_each_value(site, references);
      if (get_storage_status(site).deletion_scn > *scn_) {
        throw TreeError(ErrorCode::kSnapshotTooOld,
                        fmt::format("site {} has deleted values of SCN {}", site, *scn_));
      }
      for (size_t index = 0; index < references.size(); ++index) {
        if (!results[index]) report_damage(site, table, references[index], results[index].error());
      }
    }
  }

  void report_damage(const std::string& site, const sql::Table& table, const ValueReference& reference,
                     const Error& error) {
    if (!damaged_values_.emplace(site, reference).second || damaged_values_.size() > kMaxReportedValueCount)
      return;
    output_ << fmt::format("a value of table {} is {} on site {}: thread={} offset={} size={}\n", table.name,
                           error.code == ErrorCode::kNotFound ? "missing" : "damaged", site,
                           reference.position.stream + 1, reference.position.offset, reference.size);
  }

  BlockingClient& client_;
  const std::vector<std::string>& sites_;
  const Duration timeout_;
  const Scn min_scn_;
  const std::vector<StreamRange>& ranges_;
  const std::string_view reader_name_;
  const std::function<RecoveredSnapshot()>& recover_snapshot_;
  std::ostream& output_;
  ProgressFile& progress_file_;
  VerificationProgress& progress_;
  std::vector<SegmentVerifier> segment_verifiers_;   // By site.
  std::map<std::string, BlockingHold> value_holds_;  // By site.
  std::optional<Scn> scn_;
  Scn max_scn_;
  PageFetcher recovered_pages_;                // Of `scn_`, if no applier serves it.
  bool are_records_current_ = false;           // The tables were listed on the selected snapshot.
  std::optional<CounterComparison> counters_;  // Of `scn_`.
  Address applier_;
  SiteView view_;
  size_t chunk_row_count_ = kMaxChunkRowCount;
  std::optional<TimePoint> repair_deadline_;
  bool has_unreachable_source_ = false;
  std::set<std::pair<std::string, ValueReference>> damaged_values_;
  std::set<std::string> miscounted_tables_;
  std::vector<std::string> mismatched_indexes_;
  std::vector<std::string> skipped_tables_;
};

}  // namespace

Result<Scn> verify_values(BlockingClient& client, ValueVerification verification, std::ostream& output) try {
  ValueVerifier verifier(client, verification, output);
  return verifier.verify_tables(verification.is_complete).map([&] { return verifier.get_max_scn(); });
} catch (const TreeError& error) {
  return make_error(error.get_code(), "cannot check the values: {}", error.what());
} catch (const sql::SqlError& error) {
  return make_error(ErrorCode::kCorruption, "cannot check the values: {}", error.what());
}

}  // namespace redoguard
