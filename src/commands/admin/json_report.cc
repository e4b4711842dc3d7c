#include <nlohmann/json.hpp>

#include "cluster/control/kept_file.h"
#include "cluster/control/protection_terms.h"
#include "commands/admin/reports.h"

namespace redoguard {
namespace {

using Json = nlohmann::ordered_json;

template <typename Tag, typename Integer>
Json make_json(StrongInteger<Tag, Integer> integer) {
  return integer.value;
}

Json make_json(bool value) { return value; }
Json make_json(Duration duration) { return static_cast<double>(duration / 1us) / 1000; }
Json make_json(WallTime time) { return time == WallTime{} ? Json() : Json(format_wall_time(time)); }
Json make_json(const std::string& text) { return text.empty() ? Json() : Json(text); }

template <typename T>
Json make_json(const std::optional<T>& value) {
  return value ? make_json(*value) : Json();
}

Json describe_site(const SiteReport& site, const SiteStatus* status) {
  Json streams = Json::array();
  for (const StreamReport& stream : site.streams) {
    streams.push_back({{"thread", streams.size() + 1},
                       {"shipper", make_json(stream.shipper)},
                       {"durable_scn", make_json(stream.durable_scn)},
                       {"transport_lag_ms", make_json(stream.transport_lag)}});
  }
  Json json{{"role", site.role},
            {"failover_ready", make_json(site.is_failover_ready)},
            {"holds_all_commits", make_json(site.get_known_value(site.holds_all_commits))},
            {"reasons", site.reasons},
            {"needs_seed", make_json(site.get_known_value(site.needs_seed))},
            {"receiver", make_json(site.receiver)},
            {"watermark_scn", make_json(site.watermark_scn)},
            {"published_scn", make_json(site.published_scn)},
            {"apply_lag_ms", make_json(site.apply_lag)},
            {"limiting_thread", site.limiting_stream ? Json(*site.limiting_stream + 1) : Json()},
            {"threads", streams},
            {"instances", nullptr},
            {"retained_redo_bytes", nullptr},
            {"free_disk_bytes", nullptr},
            {"export_file", nullptr}};
  if (status == nullptr) return json;
  json["instances"] = Json::array();
  for (const Assignment& member : status->storage.view.members)
    json["instances"].push_back(member.instance.value);
  json["retained_redo_bytes"] = status->get_retained_redo_size();
  json["free_disk_bytes"] = status->storage.free_disk_size;
  json["export_file"] = make_json(status->control.export_file);
  return json;
}

Json describe_epoch(const ClusterRecord& record, size_t index) {
  const EpochRecord& epoch = record.history[index];
  const Promotion& promotion = epoch.promotion;
  Json json{{"epoch", record.get_first_epoch().value + index},
            {"primary", make_json(promotion.target)},
            {"reason", get_promotion_reason_name(promotion.reason)},
            {"sites_off", promotion.sites_off},
            {"cut", nullptr},
            {"loss", nullptr},
            {"steps",
             {{"requested", make_json(promotion.requested_time)},
              {"fenced", make_json(epoch.fenced_time)},
              {"cut", make_json(epoch.cut_time)},
              {"opened", make_json(epoch.opened_time)}}}};
  if (index > 0) {
    const EpochCut& cut = record.configuration.cuts[index - 1];
    json["cut"] = Json::array();
    for (StreamIndex stream = 0; stream < cut.ends.size(); ++stream) {
      json["cut"].push_back({{"thread", stream + 1},
                             {"end_offset", cut.ends[stream].offset.value},
                             {"kept_scn", cut.kept[stream].value}});
    }
  }
  if (!promotion.is_lossless) {
    json["loss"] = {{"after_scn", epoch.complete_scn.value},
                    {"after_time", make_json(epoch.complete_time)},
                    {"is_exact", !promotion.keeps_durable_vector},
                    {"max_kept_scn", nullptr},
                    {"kept_file", nullptr}};
    const Epoch number{record.get_first_epoch().value + index};
    if (const EpochCut* cut = record.configuration.find_cut({number.value - 1})) {
      json["loss"]["max_kept_scn"] = cut->kept.get_maximum().value;
      if (cut->kept.get_maximum() <= epoch.complete_scn) json["loss"]["is_exact"] = true;
      if (const auto file_name = find_kept_file_name(record, number)) json["loss"]["kept_file"] = *file_name;
    }
  }
  return json;
}

std::string format_line(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace

std::string format_status_json(const StatusReport& status) {
  const std::optional<ClusterRecord>& record = status.state.record;
  const ClusterConfiguration configuration = record ? record->configuration : ClusterConfiguration{};
  Json json{{"epoch", record ? make_json(configuration.epoch) : Json()},
            {"primary", make_json(configuration.primary_site)},
            {"synchronous_standby", make_json(configuration.synchronous_site)},
            {"standby_sites", record ? Json(get_standby_sites(*record)) : Json()},
            {"protection",
             {{"configured", record ? Json(get_protection_mode_name(configuration.protection_mode)) : Json()},
              {"actual", make_json(status.actual_protection)}}},
            {"accepts_commits", make_json(status.accepts_commits)},
            {"refusal", make_json(status.refusal)},
            {"etcd_majority", status.state.has_store_majority},
            {"etcd_members", Json::object()},
            {"automatic_failover", make_json(status.is_failover_automatic)},
            {"versions", Json::object()},
            {"differences", list_differences(status.processes)}};
  json["repair"] = record ? make_json(describe_standby_repair(status)) : Json();
  json["commits"] = !status.commits
                        ? Json()
                        : Json{{"per_second", status.commits->rate},
                               {"mean_latency_ms", make_json(status.commits->mean_latency)},
                               {"max_p99_latency_ms", make_json(status.commits->max_p99_latency)}};
  json["maintenance_sites"] = record ? Json::array() : Json();
  for (size_t index = 0; record && index < record->maintenance_sites.size(); ++index)
    json["maintenance_sites"].push_back(record->maintenance_sites[index].site);
  json["backups"] = Json::array();
  for (const auto& [progress, lag, gap] : status.backups) {
    json["backups"].push_back({{"directory", progress.directory},
                               {"following", progress.is_followed},
                               {"source", progress.source_site},
                               {"archived_scn", progress.archived_scn.value},
                               {"lag_ms", make_json(lag)},
                               {"restorable", progress.is_restorable},
                               {"gap", make_json(gap)},
                               {"failure", make_json(progress.failure)}});
  }
  for (const StoreMemberStatus& member : status.state.store_members) {
    json["etcd_members"][member.name] = {{"reachable", member.is_reachable},
                                         {"voting", member.is_current_voter}};
  }
  for (const auto& [process, description] : status.processes) json["versions"][process] = description.version;
  for (const SiteReport& site : status.sites) {
    json["sites"][site.name] = describe_site(site, find_site_status(status.state.statuses, site.name));
  }
  return format_line(json);
}

std::string format_history_json(const StatusReport& status) {
  Json epochs = Json::array();
  for (size_t index = 0; status.state.record && index < status.state.record->history.size(); ++index) {
    epochs.push_back(describe_epoch(*status.state.record, index));
  }
  Json changes = Json::array();
  if (status.state.record) {
    for (const ProtectionChange& change : list_protection_changes(*status.state.record)) {
      changes.push_back({{"time", make_json(change.time)},
                         {"epoch", change.epoch.value},
                         {"mode", get_protection_mode_name(change.mode)},
                         {"synchronous_standby", make_json(change.synchronous_site)},
                         {"is_degraded", change.is_degraded}});
    }
  }
  return format_line({{"epochs", epochs}, {"protection_changes", changes}});
}

}  // namespace redoguard
