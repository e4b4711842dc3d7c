#include "commands/exports/redo_export.h"

#include "cluster/control/cluster_record.h"
#include "commands/changes/change_decoder.h"
#include "commands/changes/json_lines_writer.h"
#include "commands/changes/redo_reader.h"
#include "commands/changes/table_definitions.h"
#include "commands/exports/export_file.h"
#include "commands/exports/row_export.h"
#include "common/redo/record_parts.h"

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

void observe_deleted_values(RedoSource& source, bool& has_deleted_value) {
  source.read_values = [&has_deleted_value, read_values = source.read_values](const ReadValues& request) {
    Result<StreamBytes> values = read_values(request);
    has_deleted_value |= !values && values.error().code == ErrorCode::kNotFound;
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
    const std::string start_time =
        range.start.time == WallTime{} ? "time unknown" : format_wall_time(range.start.time);
    text += fmt::format("missing from the export: thread {} after SCN {} ({}) up to SCN {} ({}), {}\n",
                        range.stream + 1, range.start.scn, start_time, range.end.scn,
                        format_wall_time(range.end.time), range.is_damaged ? "damaged" : "recycled");
  }
  return text;
}

Result<> export_kept_transactions(BlockingClient& client, const std::string& site, uint64_t record_revision,
                                  const EpochCut& cut, const std::filesystem::path& file,
                                  const std::optional<Cipher>& cipher) {
  Result<RedoSource> source = open_site_redo(client, site);
  if (!source) return tl::unexpected(source.error());
  if (Result<> validity = check_record_revision(site, source->status, record_revision); !validity)
    return validity;
  const RedoSelection selection{.first_scn = {get_kept_position(cut).scn.value + 1},
                                .last_scn = cut.kept.get_maximum()};
  ExportFile export_file(file, false, cipher);
  const Result<std::optional<Scn>> result = export_file.open_file().and_then([&] {
    return dump_redo(*source, ProtectionBoundary::make_unlimited(), selection, export_file.get_stream());
  });
  if (Result<> validity = check_record_revision(site, source->fetch_status(), record_revision); !validity)
    return validity;
  return result.and_then([&](std::optional<Scn>) { return export_file.publish_file(); });
}

Result<DroppedTail> export_dropped_tail(BlockingClient& client, const std::string& site,
                                        uint64_t record_revision, const std::optional<EpochCut>& limit,
                                        const std::filesystem::path& file, bool is_limit_adopted,
                                        const std::vector<SiteTopology>& other_sites,
                                        const ExportMode& mode) {
  const bool is_dry_run = mode.is_dry_run;
  const bool is_repeated = mode.is_repeated;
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
  bool has_deleted_value = false;
  observe_deleted_values(*source, has_deleted_value);
  for (StreamIndex stream = 0; is_limit_adopted && stream < cut.ends.size(); ++stream)
    source->status.streams[stream].tail = cut.ends[stream];

  ExportFile export_file(file, is_dry_run, mode.cipher);
  if (const Result<> opened = export_file.open_file(); !opened) return tl::unexpected(opened.error());
  if (!definitions) {
    return check_record_revision(site, source->fetch_status(), record_revision)
        .and_then([&]() -> Result<DroppedTail> { return tl::unexpected(definitions.error()); });
  }
  JsonLinesWriter writer(export_file.get_stream());
  ChangeDecoder decoder(*source, ProtectionBoundary::make_unlimited(),
                        {*definitions, [&] { return collect_definitions(client, other_sites); }});
  // The data files hold the effects of recycled redo, but possibly not yet those of a final record.
  Scn rows_scn = status.checkpoint.page_scn_limit;
  const auto select_dropped = [&](const MergedRecord& record, RecordState state) {
    if (is_limit_adopted && record.frame->offset >= cut.ends[record.stream].offset) return ReadAction::kSkip;
    // What another cut voided was never committed. But an adopted cut has shortened the earlier ones.
    if (!is_outside_cut(record, cut) ||
        (record.is_void && record.frame->epoch != cut.epoch && !is_limit_adopted))
      return ReadAction::kSkip;
    ++tail.transaction_count;
    if (ByteSpan bytes = record.bytes;
        const std::optional<PartMarker> marker = find_part_marker(take_record(bytes))) {
      tail.missing_redo.push_back({record.stream,
                                   {.scn = {marker->first_scn.value - 1}},
                                   {.scn = record.scn, .time = record.frame->time}});
      if (state != RecordState::kVoid) rows_scn = std::max(rows_scn, record.scn);
    }
    return ReadAction::kDecode;
  };
  const auto add_damage = [&](StreamIndex stream, const StreamPosition& position, const StreamPosition& end) {
    const StreamPosition& start = position.scn > kept.scn ? position : kept;
    if (end.scn > start.scn) tail.missing_redo.push_back({stream, start, end, true});
  };
  Result<> result = decoder.read_transactions(kept.scn, writer, select_dropped, add_damage);
  // The collector may have moved a deleted value without an annotation, and then only its row leads to it.
  const bool is_redo_incomplete =
      !tail.missing_redo.empty() || (has_deleted_value && decoder.get_lost_value_count() != 0);
  // Once a rewind has replaced pages, the rows of its own earlier export are the better ones. A dry run does
  // not close a site that still commits.
  const SiteRole role = status.view.record.role;
  tail.has_rows_file = result && !is_limit_adopted && is_redo_incomplete && rows_scn > kept.scn &&
                       (role != SiteRole::kEmpty || !is_repeated) &&
                       (!is_dry_run || role < SiteRole::kStandby);
  ExportFile rows_file(file.string() + ".rows", is_dry_run, mode.cipher);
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
  tail.lost_value_count = decoder.get_lost_value_count() + lost_row_value_count.value_or(0);
  if (decoder.get_undecoded_row_count() != 0) {
    completeness =
        make_error(ErrorCode::kNotFound, "no reachable site has the table definition of {} dropped rows",
                   decoder.get_undecoded_row_count());
  }
  tail.is_already_exported = result && is_repeated && export_file.is_already_exported();
  if (tail.is_already_exported && !tail.has_rows_file) return tail;
  if (result && tail.transaction_count != 0 && !tail.is_already_exported)
    result = completeness ? export_file.publish_file() : export_file.publish_with_suffix(".incomplete");
  if (result && tail.has_rows_file)
    result = completeness && lost_row_value_count ? rows_file.publish_file()
                                                  : rows_file.publish_with_suffix(".incomplete");
  if (result && !tail.missing_redo.empty()) {
    ExportFile missing_file(file, is_dry_run);
    result = missing_file.open_file().and_then([&] {
      missing_file.get_stream() << tail.describe_missing_redo();
      return missing_file.publish_with_suffix(".missing");
    });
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
