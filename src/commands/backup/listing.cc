#include "commands/backup/listing.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "commands/backup/intact_catalog.h"

namespace redoguard::backup {
namespace {

using Json = nlohmann::ordered_json;

const char* get_state_name(SeriesState state) {
  if (state == SeriesState::kOpen) return "open";
  return state == SeriesState::kClosed ? "closed" : "abandoned";
}

bool contains_base(const std::vector<Series>& parts, const BaseBackup& base) {
  const Bytes encoded_base = encode_value(base);
  return std::ranges::any_of(parts, [&](const Series& part) {
    return std::ranges::any_of(part.bases, [&](const BaseBackup& other) {
      return other.end_time == base.end_time && encode_value(other) == encoded_base;
    });
  });
}

std::string describe_parts(const Series& series, const std::vector<Series>& parts) {
  if (parts.empty()) return series.is_restorable() ? "not restorable" : "not restorable yet";
  std::vector<std::string> ranges(parts.size());
  std::ranges::transform(parts, ranges.begin(), describe_range);
  return fmt::to_string(fmt::join(ranges, " and, after a gap, "));
}

std::string describe_base(const Series& series, const std::vector<Series>& parts, const BaseBackup& base) {
  if (!contains_base(parts, base)) return series.is_restorable(base) ? "damaged" : "unfinished";
  return fmt::format("SCN {} ({})", base.get_first_scn(), format_wall_time(base.end_time));
}

}  // namespace

std::string format_listing_text(const BackupDirectory& directory) {
  const Catalog& catalog = directory.get_catalog();
  const DamagedFiles damaged_files = find_incomplete_files(directory);
  std::string text;
  for (const Series& series : catalog.series) {
    const std::vector<Series> parts = list_intact_parts(directory, series, damaged_files);
    text += fmt::format("series {}, {}: {}\n", series.number, get_state_name(series.state),
                        describe_parts(series, parts));
    for (const BaseBackup& base : series.bases) {
      text += fmt::format("  {} base backup: {}\n", base.page_layers.size() > 1 ? "incremental" : "full",
                          describe_base(series, parts, base));
    }
  }
  for (const auto& [number, description] : damaged_files) text += description + "\n";
  return text + fmt::format("{} MiB in total", get_referenced_size(catalog) / kMebibyte);
}

std::string format_listing_json(const BackupDirectory& directory) {
  const Catalog& catalog = directory.get_catalog();
  const DamagedFiles damaged_files = find_incomplete_files(directory);
  Json json{
      {"size_bytes", get_referenced_size(catalog)}, {"series", Json::array()}, {"damage", Json::array()}};
  for (const Series& series : catalog.series) {
    const std::vector<Series> parts = list_intact_parts(directory, series, damaged_files);
    const Series& last_part = parts.empty() ? series : parts.back();
    Json bases = Json::array();
    for (const BaseBackup& base : series.bases) {
      bases.push_back({{"restorable", contains_base(parts, base)},
                       {"incremental", base.page_layers.size() > 1},
                       {"first_scn", base.get_first_scn().value},
                       {"time", format_wall_time(base.end_time)},
                       {"page_bytes", get_layer_size(base.page_layers.back())}});
    }
    Json ranges = Json::array();
    for (const Series& part : parts)
      ranges.push_back(
          {{"first_scn", part.bases.front().get_first_scn().value}, {"last_scn", part.last_scn.value}});
    json["series"].push_back({{"number", series.number},
                              {"state", get_state_name(series.state)},
                              {"last_scn", last_part.last_scn.value},
                              {"last_time", format_wall_time(last_part.get_last_time())},
                              {"bases", bases},
                              {"ranges", ranges}});
  }
  for (const auto& [number, description] : damaged_files) json["damage"].push_back(description);
  // The descriptions contain the path, which need not be UTF-8.
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace redoguard::backup
