#include "platform/etcd/gateway_format.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

namespace redoguard {
namespace {

using Json = nlohmann::json;

std::string encode_key(const std::string& key) { return absl::Base64Escape("redoguard/" + key); }

tl::unexpected<Error> make_format_error(std::string_view details) {
  return make_error(ErrorCode::kUnavailable, "unexpected response from etcd: {}", details);
}

}  // namespace

std::string format_transaction(const StoreTransaction& transaction) {
  Json comparisons = Json::array();
  for (const auto& [key, revision] : transaction.conditions) {
    comparisons.push_back({{"key", encode_key(key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(revision)}});
  }
  Json on_success = Json::array();
  for (const auto& [key, value] : transaction.writes) {
    on_success.push_back({{"request_put", {{"key", encode_key(key)}, {"value", absl::Base64Escape(value)}}}});
  }
  Json on_failure = Json::array();
  if (!transaction.read_keys.empty()) {
    const auto [first, last] = std::ranges::minmax_element(transaction.read_keys);
    on_failure.push_back(
        {{"request_range", {{"key", encode_key(*first)}, {"range_end", encode_key(*last + '\0')}}}});
    on_success.push_back(on_failure.back());
  }
  return Json{{"compare", comparisons}, {"success", on_success}, {"failure", on_failure}}.dump();
}

Result<StoreResponse> parse_transaction_response(std::string_view body,
                                                 const std::vector<std::string>& read_keys) {
  try {
    const Json json = Json::parse(body);
    if (!json.contains("header")) return make_format_error("no header");
    StoreResponse response{json.value("succeeded", false), std::vector<StoredValue>(read_keys.size())};
    if (read_keys.empty()) return response;
    const Json& results = json.at("responses");
    for (const Json& pair : results.at(results.size() - 1).at("response_range").value("kvs", Json::array())) {
      const auto key = std::ranges::find(read_keys, pair.at("key").get<std::string>(), encode_key);
      if (key == read_keys.end()) continue;
      StoredValue& stored = response.values[key - read_keys.begin()];
      if (!absl::SimpleAtoi(pair.at("mod_revision").get<std::string>(), &stored.revision) ||
          !absl::Base64Unescape(pair.value("value", ""), &stored.value)) {
        return make_format_error("malformed mod_revision or value");
      }
    }
    return response;
  } catch (const Json::exception& exception) {
    return make_format_error(exception.what());
  }
}

Result<EtcdMemberStatus> parse_member_status(std::string_view body) {
  try {
    const Json json = Json::parse(body);
    uint64_t raft_term = 0;
    if (!absl::SimpleAtoi(json.value("raftTerm", "0"), &raft_term))
      return make_format_error("malformed raftTerm");
    // `errors` lists the alarms, under which etcd refuses writes.
    return EtcdMemberStatus{
        json.at("header").at("member_id").get<std::string>(),
        json.value("leader", ""),
        json.contains("leader") && !json.value("isLearner", false) && !json.contains("errors"),
        json.at("header").value("cluster_id", ""),
        raft_term,
        json.value("version", "")};
  } catch (const Json::exception& exception) {
    return make_format_error(exception.what());
  }
}

std::string format_leader_transfer(const std::string& member_id) {
  return Json{{"targetID", member_id}}.dump();
}

}  // namespace redoguard
