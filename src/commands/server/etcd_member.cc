#include "commands/server/etcd_member.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <httplib.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "platform/config/files.h"

namespace redoguard {
namespace {

using nlohmann::json;

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 200ms;
// After a removal the others need every remaining vote, so a slow one can hide their majority for a while.
constexpr Duration kRemovalOutcomeTimeout = 15s;
constexpr int kAttemptsPerWarning = 25;
constexpr const char* kBootstrapMarker = "bootstrap";
constexpr const char* kStateDirectory = "member";  // etcd creates it.

// Requests to the JSON gateway of another member.
class GatewayClient {
 public:
  GatewayClient(const Config& config, const std::string& url)
      : client_(url, config.credentials.certificate, config.credentials.key) {
    client_.set_ca_cert_path(config.credentials.authority_certificate.c_str());
    client_.enable_server_certificate_verification(true);
    client_.set_connection_timeout(kRequestTimeout);
    client_.set_read_timeout(kRequestTimeout);
    client_.set_write_timeout(kRequestTimeout);
    client_.set_keep_alive(true);
    client_.set_tcp_nodelay(true);
  }

  // A null `request` makes it a GET.
  Result<json> send_request(const std::string& path, const json& request = {}) {
    const httplib::Result response =
        request.is_null() ? client_.Get(path) : client_.Post(path, request.dump(), "application/json");
    if (!response)
      return make_error(ErrorCode::kUnavailable, "{}: {}", path, httplib::to_string(response.error()));
    json body = json::parse(response->body, nullptr, false);
    if (response->status == 200 && body.is_object()) return body;
    return make_error(ErrorCode::kUnavailable, "{}: status={} {}", path, response->status, response->body);
  }

 private:
  httplib::Client client_;
};

// A member that completes a linearizable read, which takes a majority; nullptr if there is none.
std::unique_ptr<GatewayClient> find_majority(const Config& config, const EtcdMemberConfig& self) {
  for (const EtcdMemberConfig& member : config.etcd_members) {
    if (member.name == self.name) continue;
    auto client = std::make_unique<GatewayClient>(config, config.get_etcd_client_url(member, {self.name}));
    if (client->send_request("/v3/kv/range", {{"key", "Lw=="}})) return client;
  }
  return nullptr;
}

bool has_peer_url(const json& entry, const EtcdMemberConfig& member) {
  return entry.value("peerURLs", json::array()) == json::array({member.get_peer_url()});
}

// The value of --initial-cluster for the `members` of a gateway response.
std::string format_initial_cluster(const json& members, const Config& config) {
  std::vector<std::string> entries;
  for (const json& entry : members) {
    std::string name = entry.value("name", entry.value("ID", ""));
    for (const EtcdMemberConfig& member : config.etcd_members) {
      if (has_peer_url(entry, member)) name = member.name;
    }
    for (const json& url : entry.at("peerURLs")) entries.push_back(name + "=" + url.get<std::string>());
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

// The requests of earlier attempts. etcd may have applied one that failed.
struct RejoinProgress {
  TimePoint removal_deadline;  // Until then, the own data may be that of a removed member.
  bool has_sent_addition = false;
};

// Replaces the membership of `self` by a new one. Returns the value of --initial-cluster.
Result<std::string> rejoin_cluster(GatewayClient& client, const Config& config, const EtcdMemberConfig& self,
                                   RejoinProgress& progress) {
  // A member that joins before a new cluster has agreed on its version exits.
  const auto version = client.send_request("/version");
  if (!version || version->value("etcdcluster", "") == "not_decided") {
    return make_error(ErrorCode::kUnavailable, "the cluster has not decided its version");
  }
  const auto list = client.send_request("/v3/cluster/member/list", json::object());
  if (!list) return tl::unexpected(list.error());
  const json members = list->value("members", json::array());
  for (const json& entry : members) {
    if (!has_peer_url(entry, self)) continue;
    // A missing name alone does not prove that a member has never run: it votes before it publishes its name.
    if (progress.has_sent_addition && entry.value("name", "").empty())
      return format_initial_cluster(members, config);
    progress.removal_deadline = std::chrono::steady_clock::now() + kRemovalOutcomeTimeout;
    const auto removal = client.send_request("/v3/cluster/member/remove", {{"ID", entry.at("ID")}});
    if (!removal) return tl::unexpected(removal.error());
  }
  if (const auto state_directory = self.data_directory / kStateDirectory;
      std::filesystem::exists(state_directory)) {
    const auto previous_directory = self.data_directory / "previous";
    std::filesystem::remove_all(previous_directory);
    std::filesystem::rename(state_directory, previous_directory);
  }
  progress.has_sent_addition = true;
  const auto addition =
      client.send_request("/v3/cluster/member/add", {{"peerURLs", json::array({self.get_peer_url()})}});
  if (!addition) return tl::unexpected(addition.error());
  return format_initial_cluster(addition->value("members", json::array()), config);
}

// Waits until the member may start. Returns the arguments that tell etcd how.
std::vector<std::string> prepare_membership(const Config& config, const EtcdMemberConfig& self) {
  const std::filesystem::path marker = self.data_directory / kBootstrapMarker;
  std::vector<std::string> entries;
  entries.reserve(config.etcd_members.size());
  for (const EtcdMemberConfig& member : config.etcd_members)
    entries.push_back(member.name + "=" + member.get_peer_url());
  const std::string all_members = fmt::format("--initial-cluster={}", fmt::join(entries, ","));
  RejoinProgress progress;
  for (int attempt = 0;; ++attempt, std::this_thread::sleep_for(kRetryInterval)) {
    const bool has_state = std::filesystem::exists(self.data_directory / kStateDirectory);
    if (std::filesystem::remove(marker) && !has_state) return {all_members, "--initial-cluster-state=new"};
    if (const auto client = find_majority(config, self)) {
      const auto members = rejoin_cluster(*client, config, self, progress);
      if (members) {
        spdlog::info("etcd member {} rejoins as a new member", self.name);
        return {"--initial-cluster=" + *members, "--initial-cluster-state=existing"};
      }
      spdlog::warn("etcd member {} cannot rejoin yet: {}", self.name, members.error().message);
    } else if (has_state) {
      // etcd exits if it starts from the data of a removed member.
      if (std::chrono::steady_clock::now() < progress.removal_deadline) continue;
      spdlog::info("etcd member {} starts from its own data, because the others have no majority", self.name);
      return {all_members, "--initial-cluster-state=existing"};
    } else if (attempt % kAttemptsPerWarning == 0) {
      spdlog::warn(
          "etcd member {0} has no data and waits for a majority of the others; if the cluster is new, "
          "run `redoguard etcd --site {0} --bootstrap` once",
          self.name);
    }
  }
}

// etcd listens only on IP addresses.
Result<std::string> resolve_host(const std::string& host) {
  asio::io_context context;
  std::error_code error;
  const auto results =
      asio::ip::tcp::resolver(context).resolve(host, "", asio::ip::tcp::resolver::flags(), error);
  if (error) return make_error(ErrorCode::kNotFound, "cannot resolve host {}: {}", host, error.message());
  return results.begin()->endpoint().address().to_string();
}

std::vector<std::string> make_arguments(const Config& config, const EtcdMemberConfig& member,
                                        const std::string& address) {
  std::vector<std::string> arguments = {
      "etcd", "--name=" + member.name, "--data-dir=" + member.data_directory.string(),
      "--listen-client-urls=https://" + format_endpoint({address, member.client_port}),
      "--advertise-client-urls=" + config.get_etcd_client_url(member),
      "--listen-peer-urls=https://" + format_endpoint({address, member.peer_port}),
      "--initial-advertise-peer-urls=" + member.get_peer_url(), "--heartbeat-interval=50",
      "--election-timeout=500", "--pre-vote",
      "--strict-reconfig-check=false",  // It refuses a rejoin for 5 s after any member has connected.
      "--auto-compaction-mode=revision", "--auto-compaction-retention=10000", "--snapshot-count=10000",
      "--backend-batch-interval=1s",  // Durability comes from the write-ahead log.
      // The authority signs only this cluster's certificate, and NAT may change a peer's source address.
      "--experimental-peer-skip-client-san-verification", "--logger=zap"};
  // A trusted CA file makes etcd require client certificates. --client-cert-auth would only add a log line
  // for each gateway request.
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "trusted-ca-file=" + config.credentials.authority_certificate.string());
    arguments.push_back(prefix + "cert-file=" + config.credentials.certificate.string());
    arguments.push_back(prefix + "key-file=" + config.credentials.key.string());
  }
  return arguments;
}

}  // namespace

Result<std::filesystem::path> find_etcd_program() {
  const char* search_path = std::getenv("PATH");
  const std::vector<std::string> directories =
      absl::StrSplit(search_path != nullptr ? search_path : "/usr/bin", ':');
  for (const std::string& directory : directories) {
    std::filesystem::path program = std::filesystem::path(directory) / "etcd";
    if (::access(program.c_str(), X_OK) == 0 && !std::filesystem::is_directory(program)) return program;
  }
  return make_error(ErrorCode::kNotFound, "etcd is not in PATH; install the package etcd-server");
}

Result<> allow_etcd_bootstrap(const EtcdMemberConfig& member) {
  if (std::filesystem::exists(member.data_directory / kStateDirectory)) {
    return make_error(ErrorCode::kConflict, "{} already holds an etcd member",
                      member.data_directory.string());
  }
  return create_private_directory(member.data_directory).and_then([&] {
    return write_private_file(member.data_directory / kBootstrapMarker, "");
  });
}

Result<> run_etcd_member(const Config& config, const EtcdMemberConfig& member) {
  const auto program = find_etcd_program();
  if (!program) return tl::unexpected(program.error());
  const auto address = resolve_host(member.host);
  if (!address) return tl::unexpected(address.error());
  if (auto key = read_private_file(config.credentials.key); !key) return tl::unexpected(key.error());
  if (auto result = create_private_directory(member.data_directory); !result) return result;
  // etcd inherits the lock, so a second launcher cannot remove a running member.
  if (::flock(::open(member.data_directory.c_str(), O_RDONLY | O_DIRECTORY), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict, "another process uses {}", member.data_directory.string());
  }
  std::vector<std::string> arguments = make_arguments(config, member, *address);
  std::ranges::move(prepare_membership(config, member), std::back_inserter(arguments));
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  ::setenv("NO_PROXY", "*", 1);
  // The load is a few dozen small requests per second, so idle Go threads and collections are most of the
  // cost.
  ::setenv("GOMAXPROCS", std::to_string(std::clamp<size_t>(list_allowed_cores().size() / 4, 1, 4)).c_str(),
           0);
  ::setenv("GOGC", "400", 0);
  ::execv(program->c_str(), argument_pointers.data());
  return make_error(ErrorCode::kIoError, "cannot run {}: {}", program->string(),
                    std::generic_category().message(errno));
}

}  // namespace redoguard
