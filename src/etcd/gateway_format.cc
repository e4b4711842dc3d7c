#include "etcd/gateway_format.h"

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
  for (const std::string& key : transaction.read_keys) {
    on_failure.push_back({{"request_range", {{"key", encode_key(key)}}}});
    on_success.push_back(on_failure.back());
  }
  return Json{{"compare", comparisons}, {"success", on_success}, {"failure", on_failure}}.dump();
}

Result<StoreResponse> parse_transaction_response(std::string_view body, size_t read_count) {
  try {
    const Json json = Json::parse(body);
    if (!json.contains("header")) return make_format_error("no header");
    StoreResponse response{json.value("succeeded", false)};
    for (const Json& element : json.value("responses", Json::array())) {
      if (!element.contains("response_range")) continue;
      StoredValue& stored = response.values.emplace_back();
      const Json& range = element.at("response_range");
      if (!range.contains("kvs")) continue;
      const Json& pair = range.at("kvs").at(0);
      if (!absl::SimpleAtoi(pair.at("mod_revision").get<std::string>(), &stored.revision) ||
          !absl::Base64Unescape(pair.value("value", ""), &stored.value)) {
        return make_format_error("malformed mod_revision or value");
      }
    }
    if (response.values.size() == read_count) return response;
    return make_format_error(
        fmt::format("value_count={} expected_count={}", response.values.size(), read_count));
  } catch (const Json::exception& exception) {
    return make_format_error(exception.what());
  }
}

Result<EtcdMemberStatus> parse_member_status(std::string_view body) {
  try {
    const Json json = Json::parse(body);
    return EtcdMemberStatus{json.at("header").at("member_id").get<std::string>(), json.value("leader", "")};
  } catch (const Json::exception& exception) {
    return make_format_error(exception.what());
  }
}

std::string format_leader_transfer(const std::string& member_id) {
  return Json{{"targetID", member_id}}.dump();
}

}  // namespace redoguard
