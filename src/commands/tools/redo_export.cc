#include "commands/tools/redo_export.h"

#include "cluster/control/cluster_record.h"
#include "commands/tools/export_file.h"
#include "commands/tools/redo_reader.h"
#include "commands/tools/row_export.h"
#include "commands/tools/stored_data.h"
#include "commands/tools/table_definitions.h"
#include "commands/tools/transaction_assembler.h"
#include "commands/tools/transaction_formatter.h"
#include "common/redo/record_parts.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

Result<> check_record_revision(const std::string& site, const Result<StorageStatus>& status,
                               uint64_t expected_revision) {
  if (!status) return tl::unexpected(status.error());
  if (status->view.record.revision == expected_revision) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the record of site {} changed during the export: revision={} expected_revision={}", site,
                    status->view.record.revision, expected_revision);
}

// All records above `scn` that the site retains, and all after its checkpoint, which may define their tables.
std::vector<StreamExtent> select_ranges(const StorageStatus& status, Scn scn) {
  std::vector<StreamExtent> ranges = status.streams;
  for (StreamIndex stream = 0; stream < ranges.size() && scn >= status.checkpoint.scn; ++stream) {
    ranges[stream].start = status.checkpoint.starts[stream];
  }
  return ranges;
}

// Visits the transactions above `scn`, and the schema changes before them.
Result<> read_transactions(const RedoSource& source, Scn scn, TransactionFormatter& formatter,
                           const RecordVisitor& visitor, const DamageVisitor& damage_visitor = {}) {
  TransactionAssembler assembler(source);
  const auto visit_record = [&](const MergedRecord& record) -> Result<bool> {
    if (!assembler.add_record(record) || (record.scn <= scn && !is_schema_change(record.bytes))) return true;
    return assembler.assemble_record(record).and_then(visitor);
  };
  const Result<> result =
      read_merged_redo(source, select_ranges(source.status, scn), visit_record, damage_visitor);
  const Result<> flush_result = formatter.flush_transactions();
  return result ? flush_result : result;
}

// The SCN and time up to which `cut` keeps every record.
StreamPosition get_kept_position(const EpochCut& cut) {
  StreamPosition kept =
      std::ranges::min(cut.ends, {}, [](const auto& end) { return std::pair(end.scn, end.time); });
  kept.scn = std::min(kept.scn, cut.kept.get_minimum(cut.ends.size()));
  return kept;
}

// Makes a damaged value that an unreachable site may hold count as lost, and stores that error in `failure`.
void tolerate_unreachable_values(RedoSource& source, Result<>& failure) {
  source.read_values = [&failure, read_values = source.read_values, fetch_status = source.fetch_status,
                        deadline = std::optional<TimePoint>()](const ReadValues& request) mutable {
    Result<StreamBytes> values = retry_value_read([&] { return read_values(request); }, deadline);
    if (!values && values.error().code == ErrorCode::kUnavailable && fetch_status()) {
      if (request.references.size() == 1) failure = tl::unexpected(values.error());
      values.error().code = ErrorCode::kCorruption;
    }
    return values;
  };
}

std::vector<Bytes> collect_definitions(BlockingClient& client, const std::vector<SiteTopology>& sites) {
  std::vector<Bytes> definitions;
  for (const auto& [site, status] : fetch_storage_statuses(client, sites)) {
    if (!status) continue;
    Result<std::vector<Bytes>> recovered =
        open_site_redo(client, site).and_then([](const RedoSource& source) {
          return recover_definitions(source, source.status.streams);
        });
    if (recovered) std::ranges::move(*recovered, std::back_inserter(definitions));
  }
  return definitions;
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

Result<> dump_redo(const RedoSource& source, const RedoSelection& selection, std::ostream& output) {
  const StorageStatus& status = source.status;
  if (selection.stream >= status.streams.size()) {
    return make_error(ErrorCode::kInvalidArgument, "thread={} exceeds thread_count={}", *selection.stream + 1,
                      status.streams.size());
  }
  // Below the newest start, some stream's records are gone and the sequence would have gaps.
  Scn recycled_scn = status.view.record.configuration.get_history_start_scn();
  for (StreamIndex stream = 0; stream < status.streams.size(); ++stream) {
    if (selection.stream.value_or(stream) != stream) continue;
    recycled_scn = std::max(recycled_scn, status.streams[stream].start.scn);
    if (const WallTime time = status.streams[stream].start.time;
        selection.first_time && *selection.first_time <= time) {
      return make_error(ErrorCode::kNotFound, "first_time={} was recycled: {} retains thread {} after {}",
                        format_wall_time(*selection.first_time), source.name, stream + 1,
                        format_wall_time(time));
    }
  }
  if (selection.first_scn != Scn{} && selection.first_scn <= recycled_scn) {
    return make_error(ErrorCode::kNotFound, "first_scn={} was recycled: {} retains the redo after SCN {}",
                      selection.first_scn, source.name, recycled_scn);
  }
  const Scn skipped_scn = selection.first_scn == Scn{} ? recycled_scn : Scn{selection.first_scn.value - 1};

  TransactionFormatter formatter(
      status.view.record.configuration, source.read_values,
      [&] { return recover_definitions(source, select_ranges(status, skipped_scn)); }, output);
  formatter.add_definitions(read_stored_definitions(source));
  uint64_t transaction_count = 0;
  bool has_reached_time = false;
  const auto print_record = [&](const MergedRecord& record) -> Result<bool> {
    if (record.scn > selection.last_scn || transaction_count == selection.max_transaction_count) return false;
    const bool is_void = is_void_on_site(record, status);
    has_reached_time = has_reached_time || record.frame->time >= selection.first_time;
    if (!has_reached_time || record.scn <= skipped_scn ||
        record.scn > status.streams[record.stream].tail.scn ||
        selection.stream.value_or(record.stream) != record.stream || (is_void && !selection.includes_void)) {
      return formatter.skip_transaction(record, is_void).map([] { return true; });
    }
    ++transaction_count;
    return formatter.write_transaction(record, is_void).map([&] { return output.good(); });
  };
  Result<> result = read_transactions(source, skipped_scn, formatter, print_record);
  if (result && !output.flush()) return make_error(ErrorCode::kIoError, "cannot write the output");
  return result;
}

Result<> export_kept_transactions(BlockingClient& client, const std::string& site, uint64_t record_revision,
                                  const EpochCut& cut, const std::filesystem::path& file) {
  Result<RedoSource> source = open_site_redo(client, site);
  if (!source) return tl::unexpected(source.error());
  if (Result<> validity = check_record_revision(site, source->status, record_revision); !validity)
    return validity;
  const RedoSelection selection{.first_scn = {get_kept_position(cut).scn.value + 1},
                                .last_scn = cut.kept.get_maximum()};
  ExportFile export_file(file);
  const Result<> result = export_file.open_file().and_then(
      [&] { return dump_redo(*source, selection, export_file.get_stream()); });
  if (Result<> validity = check_record_revision(site, source->fetch_status(), record_revision); !validity)
    return validity;
  return result.and_then([&] { return export_file.publish_file(); });
}

Result<DroppedTail> export_dropped_tail(BlockingClient& client, const std::string& site,
                                        uint64_t record_revision, const std::optional<EpochCut>& limit,
                                        const std::filesystem::path& file, bool is_limit_adopted,
                                        const std::vector<SiteTopology>& other_sites, ExportMode mode) {
  const auto [is_dry_run, is_repeated] = mode;
  Result<RedoSource> source = open_site_redo(client, site);
  if (!source) return tl::unexpected(source.error());
  const StorageStatus& status = source->status;
  Result<> validity = check_record_revision(site, status, record_revision);
  if (!validity) return tl::unexpected(validity.error());
  const EpochCut cut = limit.value_or(EpochCut{.ends = std::vector<StreamPosition>(status.streams.size())});
  if (cut.ends.size() != status.streams.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the cut has end_count={}, but thread_count={}",
                      cut.ends.size(), status.streams.size());
  }
  const StreamPosition kept = get_kept_position(cut);
  DroppedTail tail;
  for (StreamIndex stream = 0; stream < cut.ends.size(); ++stream) {
    const StreamExtent& extent = status.streams[stream];
    if (extent.start.scn > kept.scn && extent.tail != cut.ends[stream]) {
      tail.missing_redo.push_back({stream, kept, extent.start});
    }
  }
  const Result<std::vector<Bytes>> definitions =
      recover_definitions(*source, select_ranges(status, kept.scn));
  Result<> completeness;
  tolerate_unreachable_values(*source, completeness);
  for (StreamIndex stream = 0; is_limit_adopted && stream < cut.ends.size(); ++stream)
    source->status.streams[stream].tail = cut.ends[stream];

  ExportFile export_file(file, is_dry_run);
  if (const Result<> opened = export_file.open_file(); !opened) return tl::unexpected(opened.error());
  std::ostream& output = export_file.get_stream();

  TransactionFormatter formatter(
      status.view.record.configuration, source->read_values,
      [&] { return collect_definitions(client, other_sites); }, output);
  // The data files hold the effects of recycled redo, but possibly not yet those of a final record.
  Scn rows_scn = status.checkpoint.page_scn_limit;
  const auto export_record = [&](const MergedRecord& merged) -> Result<bool> {
    ByteSpan bytes = merged.bytes;
    const Record record = take_record(bytes);
    const bool follows_cut = merged.frame->offset >= cut.ends[merged.stream].offset;
    if (follows_cut && is_limit_adopted) return true;
    // What another cut voided was never committed. But an adopted cut has shortened the earlier ones.
    const bool is_dropped = (follows_cut || !cut.is_record_kept(record.header)) &&
                            (!merged.is_void || merged.frame->epoch == cut.epoch || is_limit_adopted);
    if (!is_dropped)
      return formatter.skip_transaction(merged, is_void_on_site(merged, status)).map([] { return true; });
    ++tail.transaction_count;
    if (const std::optional<PartMarker> marker = find_part_marker(record)) {
      tail.missing_redo.push_back({merged.stream,
                                   {.scn = {marker->first_scn.value - 1}, .time = merged.frame->time},
                                   {.scn = merged.scn, .time = merged.frame->time}});
      if (!is_void_on_site(merged, status)) rows_scn = std::max(rows_scn, merged.scn);
    }
    return formatter.write_transaction(merged, is_void_on_site(merged, status)).map([&] {
      return output.good();
    });
  };
  const auto add_damage = [&](StreamIndex stream, const StreamPosition& position, const StreamPosition& end) {
    const StreamPosition& start = position.scn > kept.scn ? position : kept;
    if (end.scn > start.scn) tail.missing_redo.push_back({stream, start, end, true});
  };
  Result<> result = definitions.and_then([&](const std::vector<Bytes>& recovered) {
    formatter.add_definitions(recovered);
    return read_transactions(*source, kept.scn, formatter, export_record, add_damage);
  });
  // An empty site has pages of two histories, and an earlier command has exported its rows. A dry run does
  // not close a site that still commits.
  const SiteRole role = status.view.record.role;
  tail.has_rows_file = result && !is_limit_adopted && !tail.missing_redo.empty() && rows_scn > kept.scn &&
                       role != SiteRole::kEmpty && (!is_dry_run || role == SiteRole::kClosed);
  ExportFile rows_file(file.string() + ".rows", is_dry_run);
  Result<uint64_t> lost_row_value_count = 0;
  if (tail.has_rows_file) {
    result = rows_file.open_file();
    if (result)
      lost_row_value_count =
          export_changed_rows(client, site, *source, kept.scn, rows_scn, rows_file.get_stream());
  }
  // A concurrent rejoin may have replaced the redo, which makes both an error and the output meaningless.
  const Result<StorageStatus> final_status = source->fetch_status();
  validity = check_record_revision(site, final_status, record_revision);
  if (!validity) return tl::unexpected(validity.error());
  if (is_repeated && role < SiteRole::kStandby &&
      !std::ranges::equal(final_status->streams, status.streams, {}, &StreamExtent::tail,
                          &StreamExtent::tail))
    return make_error(ErrorCode::kUnavailable, "site {} truncated its redo during the export", site);
  tail.lost_value_count = formatter.get_lost_value_count() + lost_row_value_count.value_or(0);
  if (formatter.get_undecoded_row_count() != 0) {
    completeness =
        make_error(ErrorCode::kNotFound, "no reachable site has the table definition of {} dropped rows",
                   formatter.get_undecoded_row_count());
  }
  tail.is_already_exported = result && is_repeated && export_file.is_already_exported();
  if (tail.is_already_exported && !tail.has_rows_file) return tail;
  if (result && tail.transaction_count != 0 && !tail.is_already_exported)
    result = completeness ? export_file.publish_file() : export_file.publish_incomplete_file();
  if (result && tail.has_rows_file)
    result =
        completeness && lost_row_value_count ? rows_file.publish_file() : rows_file.publish_incomplete_file();
  if (result && !tail.missing_redo.empty() && !is_dry_run) {
    result = write_private_file(file.string() + ".missing", tail.describe_missing_redo());
  }
  const std::string advice =
      is_limit_adopted
          ? ""
          : fmt::format("\nto give up what it lacks, run `redoguard seed {} --discard-data --no-export`",
                        site);
  const char* verb = is_dry_run ? "would be" : "is";
  if (result && !completeness) {
    return make_error(ErrorCode::kCorruption, "{}; the rest {} in {}.incomplete{}",
                      completeness.error().message, verb, file.string(), advice);
  }
  if (result && !lost_row_value_count) {
    const Error& error = lost_row_value_count.error();
    return make_error(error.code,
                      "{0}cannot export all rows that this redo changed: {1}; the rest {2} in {3} and "
                      "{3}.rows.incomplete{4}",
                      tail.describe_missing_redo(), error.message, verb, file.string(), advice);
  }
  return result.map([&] { return tail; });
}

}  // namespace redoguard
