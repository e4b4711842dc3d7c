#include "commands/tools/redo_export.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "cluster/control/cluster_record.h"
#include "commands/tools/redo_reader.h"
#include "commands/tools/transaction_formatter.h"
#include "platform/config/files.h"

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
                           Scn scn, TransactionFormatter& formatter, const RecordVisitor& visitor,
                           const DamageVisitor& damage_visitor = {}) {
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
  const Result<> result =
      read_merged_redo(client, site, configuration, std::move(ranges), visitor, damage_visitor);
  const Result<> flush_result = formatter.flush_transactions();
  return result ? flush_result : result;
}

TransactionFormatter make_formatter(BlockingClient& client, const std::string& site, std::ostream& output) {
  const auto request_values = [&client, site](const ReadValues& request) {
    return client.send_request({site, {}, Service::kPageStorage}, request, kToolRequestTimeout);
  };
  return {request_values, output};
}

// A record without its dependencies, such as the frame of its values, could not be applied on this site.
bool is_void_on_site(const MergedRecord& record, const StorageStatus& status) {
  ScnVector tail_scns;
  for (StreamIndex stream = 0; stream < status.streams.size(); ++stream)
    tail_scns[stream] = status.streams[stream].tail.scn;
  ByteSpan bytes = record.bytes;
  return record.is_void || !take_record(bytes).header.dependencies.is_covered_by(tail_scns);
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

tl::unexpected<Error> make_file_error(const std::filesystem::path& file) {
  return make_error(ErrorCode::kIoError, "cannot write file={}: {}; name another file with --export",
                    file.string(), std::system_category().message(errno));
}

// Beside `file`, and with mode 0600 because it holds row data.
Result<std::string> create_temporary_file(const std::filesystem::path& file) {
  std::string temporary_file = file.string() + ".XXXXXX";
  const int descriptor = mkstemp(temporary_file.data());
  if (descriptor < 0 || close(descriptor) != 0) return make_file_error(file);
  return temporary_file;
}

// The SCN and time up to which `cut` keeps every record.
StreamPosition get_kept_position(const EpochCut& cut) {
  StreamPosition kept =
      std::ranges::min(cut.ends, {}, [](const auto& end) { return std::pair(end.scn, end.time); });
  kept.scn = std::min(kept.scn, cut.kept.get_minimum(cut.ends.size()));
  return kept;
}

}  // namespace

std::string DroppedTail::describe_missing_redo() const {
  std::string text;
  for (const MissingRedo& range : missing_redo) {
    text += fmt::format("missing from the export: thread {} after SCN {} ({}) up to SCN {} ({}), {}\n",
                        range.stream + 1, range.start.scn, format_wall_time(range.start.time), range.end.scn,
                        format_wall_time(range.end.time), range.is_damaged ? "damaged" : "recycled");
  }
  return text;
}

Result<> check_export_file(const std::filesystem::path& file) {
  return create_temporary_file(file).map(
      [](const std::string& temporary_file) { unlink(temporary_file.c_str()); });
}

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

  TransactionFormatter formatter = make_formatter(client, site, output);
  uint64_t transaction_count = 0;
  const auto print_record = [&](const MergedRecord& record) -> Result<bool> {
    if (record.scn > selection.last_scn || transaction_count == selection.max_transaction_count) return false;
    const bool is_void = is_void_on_site(record, *status);
    if (record.scn <= skipped_scn || record.scn > status->streams[record.stream].tail.scn ||
        selection.stream.value_or(record.stream) != record.stream || (is_void && !selection.includes_void)) {
      return formatter.skip_transaction(record).map([] { return true; });
    }
    ++transaction_count;
    return formatter.write_transaction(record, is_void).map([&] { return output.good(); });
  };
  Result<> result = read_transactions(client, site, *status, skipped_scn, formatter, print_record);
  if (result && !output.flush()) return make_error(ErrorCode::kIoError, "cannot write the output");
  return result;
}

Result<DroppedTail> export_dropped_tail(BlockingClient& client, const std::string& site,
                                        const std::optional<EpochCut>& limit,
                                        const std::filesystem::path& file) {
  const Result<StorageStatus> status = get_initialized_status(client, site);
  if (!status) return tl::unexpected(status.error());
  const EpochCut cut = limit.value_or(EpochCut{.ends = std::vector<StreamPosition>(status->streams.size())});
  if (cut.ends.size() != status->streams.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the cut has end_count={}, but thread_count={}",
                      cut.ends.size(), status->streams.size());
  }
  const StreamPosition kept = get_kept_position(cut);
  DroppedTail tail;
  for (StreamIndex stream = 0; stream < cut.ends.size(); ++stream) {
    const StreamExtent& extent = status->streams[stream];
    if (extent.start.scn > kept.scn && extent.tail != cut.ends[stream]) {
      tail.missing_redo.push_back({stream, kept, extent.start});
    }
  }

  const Result<std::string> created_file = create_temporary_file(file);
  if (!created_file) return tl::unexpected(created_file.error());
  const std::string& temporary_file = *created_file;
  std::ofstream output(temporary_file);

  TransactionFormatter formatter = make_formatter(client, site, output);
  const auto export_record = [&](const MergedRecord& merged) -> Result<bool> {
    ByteSpan bytes = merged.bytes;
    const bool is_outside_cut = merged.frame->offset >= cut.ends[merged.stream].offset ||
                                !cut.is_record_kept(take_record(bytes).header);
    // What another cut voided was never committed.
    const bool is_dropped = is_outside_cut && (!merged.is_void || merged.frame->epoch == cut.epoch);
    if (!is_dropped) return formatter.skip_transaction(merged).map([] { return true; });
    ++tail.transaction_count;
    return formatter.write_transaction(merged, is_void_on_site(merged, *status)).map([&] {
      return output.good();
    });
  };
  const auto add_damage = [&](StreamIndex stream, const StreamPosition& position) {
    const StreamPosition& start = position.scn > kept.scn ? position : kept;
    const StreamPosition& end = status->streams[stream].tail;
    if (end.scn > start.scn) tail.missing_redo.push_back({stream, start, end, true});
  };
  Result<> result = read_transactions(client, site, *status, kept.scn, formatter, export_record, add_damage);
  output.close();
  tail.lost_value_count = formatter.get_lost_value_count();
  if (result && output && tail.transaction_count != 0 && !may_replace_file(file, temporary_file)) {
    result = make_error(ErrorCode::kConflict,
                        "file={} has other content, possibly an earlier export; move it or name another file "
                        "with --export",
                        file.string());
  }
  if (result && tail.transaction_count != 0 &&
      (!output || !sync_path(temporary_file) || rename(temporary_file.c_str(), file.c_str()) != 0 ||
       !sync_path(std::filesystem::absolute(file).parent_path()))) {
    result = make_file_error(file);
  }
  if (result && !tail.missing_redo.empty()) {
    result = write_private_file(file.string() + ".missing", tail.describe_missing_redo());
  }
  unlink(temporary_file.c_str());
  return result.map([&] { return tail; });
}

}  // namespace redoguard
