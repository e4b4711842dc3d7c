#include "commands/tools/redo_export.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "commands/tools/redo_reader.h"
#include "commands/tools/transaction_formatter.h"

namespace redoguard {
namespace {

Result<StorageStatus> get_initialized_status(BlockingClient& client, const std::string& site) {
  Result<StorageStatus> status = client.send_request({site}, GetStorageStatus{}, kToolRequestTimeout);
  if (status && status->view.record.configuration.stream_count == 0) {
    return make_error(ErrorCode::kUnavailable, "site={} holds no database", site);
  }
  return status;
}

// Visits all records above `scn` that the site retains, and some earlier ones. The data files and the redo
// after the checkpoint together hold every table definition, so `formatter` is given both.
Result<> read_transactions(BlockingClient& client, const std::string& site, const StorageStatus& status,
                           Scn scn, TransactionFormatter& formatter, const RecordVisitor& visitor) {
  const ClusterConfiguration& configuration = status.view.record.configuration;
  formatter.load_catalog(configuration.stream_count, [&](PageId page_id) -> std::optional<Page> {
    const auto images = client.send_request({site}, ReadPages{{page_id}}, kToolRequestTimeout);
    if (!images || !validate_page(images->pages.get_span(), configuration.database_id, page_id)) return {};
    return load_unaligned<Page>(images->pages.data());
  });
  std::vector<StreamExtent> ranges = status.streams;
  for (StreamIndex stream = 0; stream < ranges.size() && scn >= status.checkpoint.scn; ++stream) {
    ranges[stream].start = status.checkpoint.starts[stream];
  }
  return read_merged_redo(client, site, configuration, ranges, visitor);
}

bool sync_path(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const bool is_synced = fsync(descriptor) == 0;
  return close(descriptor) == 0 && is_synced;
}

// An export is the only copy of its transactions. A repeated run finds its own, identical file.
bool may_replace_file(const std::filesystem::path& file, const std::filesystem::path& replacement) {
  std::error_code error;
  if (!std::filesystem::exists(file, error)) return !error;
  if (!std::filesystem::is_regular_file(file, error)) return false;
  using Iterator = std::istreambuf_iterator<char>;
  std::ifstream old_content(file);
  std::ifstream new_content(replacement);
  return std::filesystem::file_size(file, error) == 0 ||
         std::equal(Iterator(old_content), Iterator(), Iterator(new_content), Iterator());
}

}  // namespace

Result<> dump_redo(BlockingClient& client, const std::string& site, const RedoSelection& selection,
                   std::ostream& output) {
  const Result<StorageStatus> status = get_initialized_status(client, site);
  if (!status) return tl::unexpected(status.error());
  if (selection.stream >= status->streams.size()) {
    return make_error(ErrorCode::kInvalidArgument, "thread={} exceeds thread_count={}", *selection.stream + 1,
                      status->streams.size());
  }
  // Below the newest start, some stream's records are gone and the sequence would have gaps.
  Scn recycled_scn = status->view.record.configuration.get_history_start_scn();
  for (StreamIndex stream = 0; stream < status->streams.size(); ++stream) {
    if (selection.stream.value_or(stream) != stream) continue;
    recycled_scn = std::max(recycled_scn, status->streams[stream].start.scn);
  }
  if (selection.first_scn != Scn{} && selection.first_scn <= recycled_scn) {
    return make_error(ErrorCode::kNotFound,
                      "first_scn={} was recycled: site={} retains the redo after SCN {}", selection.first_scn,
                      site, recycled_scn);
  }
  const Scn skipped_scn = selection.first_scn == Scn{} ? recycled_scn : Scn{selection.first_scn.value - 1};

  TransactionFormatter formatter;
  uint64_t transaction_count = 0;
  const auto print_record = [&](const MergedRecord& record) -> Result<bool> {
    if (record.scn > selection.last_scn || transaction_count == selection.max_transaction_count) return false;
    if (record.scn <= skipped_scn || selection.stream.value_or(record.stream) != record.stream ||
        (record.is_void && !selection.includes_void)) {
      return formatter.skip_transaction(record).map([] { return true; });
    }
    ++transaction_count;
    return formatter.write_transaction(record, output).map([&] { return output.good(); });
  };
  Result<> result = read_transactions(client, site, *status, skipped_scn, formatter, print_record);
  if (result && !output.flush()) return make_error(ErrorCode::kIoError, "cannot write the output");
  return result;
}

Result<DroppedTail> export_dropped_tail(BlockingClient& client, const std::string& site, const EpochCut& cut,
                                        const std::filesystem::path& file) {
  const Result<StorageStatus> status = get_initialized_status(client, site);
  if (!status) return tl::unexpected(status.error());
  if (cut.ends.size() != status->streams.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the cut has end_count={}, but thread_count={}",
                      cut.ends.size(), status->streams.size());
  }
  // Every record up to this SCN is kept.
  Scn kept_scn = cut.kept.get_minimum(cut.ends.size());
  for (const StreamPosition& end : cut.ends) kept_scn = std::min(kept_scn, end.scn);
  for (StreamIndex stream = 0; stream < cut.ends.size(); ++stream) {
    const Scn start_scn = status->streams[stream].start.scn;
    if (start_scn > kept_scn && status->streams[stream].tail != cut.ends[stream]) {
      return make_error(ErrorCode::kNotFound, "dropped redo was recycled: thread={} start_scn={} kept_scn={}",
                        stream + 1, start_scn, kept_scn);
    }
  }

  std::string temporary_file = file.string() + ".XXXXXX";
  const auto make_file_error = [&] {
    return make_error(ErrorCode::kIoError, "cannot write file={}: {}", file.string(),
                      std::system_category().message(errno));
  };
  const int descriptor = mkstemp(temporary_file.data());  // With mode 0600, because it holds row data.
  if (descriptor < 0 || close(descriptor) != 0) return make_file_error();
  std::ofstream output(temporary_file);

  TransactionFormatter formatter;
  DroppedTail tail;
  const auto export_record = [&](const MergedRecord& merged) -> Result<bool> {
    ByteSpan bytes = merged.bytes;
    const bool is_outside_cut = merged.frame->offset >= cut.ends[merged.stream].offset ||
                                !cut.is_record_kept(take_record(bytes).header);
    // What another cut voided was never committed.
    const bool is_dropped = is_outside_cut && (!merged.is_void || merged.frame->epoch == cut.epoch);
    if (!is_dropped) return formatter.skip_transaction(merged).map([] { return true; });
    ++tail.transaction_count;
    return formatter.write_transaction(merged, output).map([&] { return output.good(); });
  };
  Result<> result = read_transactions(client, site, *status, kept_scn, formatter, export_record);
  output.close();
  if (result && output && tail.transaction_count != 0 && !may_replace_file(file, temporary_file)) {
    result = make_error(ErrorCode::kConflict,
                        "file={} has other content, possibly an earlier export; move it or name another file "
                        "with --export",
                        file.string());
  }
  if (result && tail.transaction_count != 0 &&
      (!output || !sync_path(temporary_file) || rename(temporary_file.c_str(), file.c_str()) != 0 ||
       !sync_path(std::filesystem::absolute(file).parent_path()))) {
    result = make_file_error();
  }
  unlink(temporary_file.c_str());
  return result.map([&] { return tail; });
}

}  // namespace redoguard
