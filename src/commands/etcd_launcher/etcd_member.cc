#include "commands/etcd_launcher/etcd_member.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <thread>

#include "commands/etcd_launcher/bootstrap_rules.h"
#include "commands/etcd_launcher/etcd_process.h"
#include "commands/etcd_launcher/exit_record.h"
#include "commands/etcd_launcher/launcher_server.h"
#include "commands/etcd_launcher/member_client.h"
#include "commands/etcd_launcher/member_files.h"
#include "common/files/directory_lock.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

using Action = EtcdStartDecision::Action;
using Arguments = std::vector<std::string>;

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kLockTimeout = 10s;
constexpr Duration kRemovalTimeout = 5s;
constexpr int kAttemptsPerWarning = 50;
// A learner is also unreachable between the end of its launcher and the start of etcd.
constexpr Duration kLearnerTimeout = 10s;
// Members that are started together get this long to adopt the token. A later one must join as a learner.
constexpr Duration kBootstrapDelay = 3s;

// etcd listens only on IP addresses.
Result<std::string> resolve_host(const std::string& host) {
  asio::io_context context;
  std::error_code error;
  const auto results =
      asio::ip::tcp::resolver(context).resolve(host, "", asio::ip::tcp::resolver::flags(), error);
  if (error) return make_error(ErrorCode::kNotFound, "cannot resolve host {}: {}", host, error.message());
  return results.begin()->endpoint().address().to_string();
}

// Waits for a monitor process that is writing its exit record.
Result<DirectoryLock> lock_data_directory(const EtcdMemberConfig& member) {
  return DirectoryLock::acquire_lock(member.data_directory, DirectoryLock::Mode::kWrite, kLockTimeout);
}

// Each attempt decides from the cluster's state alone, so a lost response or a restart needs no handling.
class Launcher {
 public:
  Launcher(const Config& config, const EtcdMemberConfig& self, std::string address)
      : config_(config),
        self_(self),
        address_(std::move(address)),
        client_(config, self),
        facts_{self.name, self.get_peer_url(), read_raft_log(self.data_directory)},
        is_log_current_(facts_.log && matches_exit_record(self, *facts_.log)) {}

  // Waits until the member may start. Returns the arguments that tell etcd how.
  Result<Arguments> prepare_membership() {
    while (true) {
      // The operator may run --bootstrap while the member waits.
      if (auto result = read_member_files(); !result) return tl::unexpected(result.error());
      facts_.peers = client_.query_peers();
      if (is_log_current_ && is_log_known_to_all_peers(facts_)) {
        start_from_data("its log matches the exit record");
      } else if (auto result = consult_peers(); !result) {
        return tl::unexpected(result.error());
      }
      if (!arguments_.empty()) break;
      std::this_thread::sleep_for(kRetryInterval);
    }
    return update_member_files().map([&] { return arguments_; });
  }

 private:
  Result<> read_member_files() {
    facts_.is_learner = std::filesystem::exists(self_.data_directory / kLearnerMarker);
    const std::filesystem::path file =
        self_.data_directory / (facts_.log ? kLogCreationTimeFile : kBootstrapMarker);
    if (!std::filesystem::exists(file)) return {};
    const Result<std::string> content = read_small_file(file);
    if (!content) return tl::unexpected(content.error());
    if (!facts_.log) {
      facts_.bootstrap_token = *content;
    } else if (!absl::SimpleAtoi(*content, &facts_.log_creation_time_ms)) {
      return make_error(ErrorCode::kCorruption, "{} holds no integer; empty the data directory",
                        file.string());
    }
    return {};
  }

  [[nodiscard]] Result<> update_member_files() const {
    // A first start that fails before it creates a log can be repeated. The monitor removes that marker.
    if (!is_bootstrap_) std::filesystem::remove(self_.data_directory / kBootstrapMarker);
    if (facts_.log) return {};
    const auto time_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    return write_private_file(self_.data_directory / kLogCreationTimeFile, std::to_string(time_ms));
  }

  Result<> consult_peers() {
    if (!server_) {
      server_.emplace(config_.credentials, facts_);
      if (auto result = server_->start_listening({address_, self_.peer_port}); !result) return result;
    }
    server_->set_facts(facts_);
    facts_.members_off = server_->get_members_off();
    if (const auto decision = decide_bootstrap(facts_, generate_etcd_cluster_token()))
      return apply_decision(*decision, {});
    std::vector<std::string> running_names;
    for (const EtcdPeer& peer : facts_.peers) {
      if (peer.state == EtcdPeer::State::kRunning) running_names.push_back(peer.name);
    }
    const Result<std::optional<EtcdLeader>> response = client_.find_leader(running_names);
    if (!response) return apply_decision({Action::kWait, response.error().message}, {});
    const std::optional<EtcdLeader>& leader = *response;
    return leader ? apply_decision(decide_start_with_leader(facts_, *leader), *leader)
                  : apply_decision(decide_start_without_leader(facts_), {});
  }

  // Fails only if another attempt cannot help.
  Result<> apply_decision(const EtcdStartDecision& decision, const EtcdLeader& leader) {
    const auto now = std::chrono::steady_clock::now();
    const std::pair current_decision(decision.action, decision.entry.id);
    if (std::exchange(last_decision_, current_decision) != current_decision) decision_time_ = now;
    Result<> change;
    switch (decision.action) {
      case Action::kAdoptToken:
        facts_.bootstrap_token = decision.token;
        return write_private_file(self_.data_directory / kBootstrapMarker, decision.token);
      case Action::kBootstrapAfterDelay:
        if (now - decision_time_ < kBootstrapDelay) break;
        [[fallthrough]];
      case Action::kBootstrap:
        spdlog::info("etcd member {} starts a new cluster: {}", self_.name, decision.reason);
        is_bootstrap_ = true;
        set_arguments(list_configured_members(), "new");
        arguments_.push_back("--initial-cluster-token=" + decision.token);
        break;
      case Action::kRemoveUnreachableLearner:
        log_wait_reason(decision.reason);
        if (now - decision_time_ >= kLearnerTimeout) change = client_.remove_entry(leader, decision.entry.id);
        break;
      case Action::kWait:
        log_wait_reason(decision.reason);
        break;
      case Action::kRefuse:
        return make_error(ErrorCode::kConflict, "etcd member {} cannot start: {}", self_.name,
                          decision.reason);
      case Action::kStartFromData:
        // etcd would exit, and members with older logs would wait for this one forever.
        facts_.is_removed = facts_.log && client_.is_member_removed(*facts_.log, facts_.peers);
        if (facts_.is_removed) {
          server_.reset();
        } else {
          start_from_data(decision.reason);
        }
        break;
      case Action::kRemoveEntry:
        // Otherwise a replaced machine that boots with its old configuration file would remove its successor.
        if (client_.query_running_member(self_.name, decision.entry.peer_url)) {
          return make_error(ErrorCode::kConflict,
                            "etcd member {} is running at {}; stop it before it moves to {}", self_.name,
                            decision.entry.peer_url, facts_.peer_url);
        }
        spdlog::info("etcd member {} replaces member_id={:x}: {}", self_.name, decision.entry.id,
                     decision.reason);
        discard_data();
        change = client_.remove_entry(leader, decision.entry.id);
        break;
      case Action::kAddLearner:
        change = client_.add_learner(leader);
        break;
      case Action::kStartAsLearner:
        spdlog::info("etcd member {} starts as a learner: {}", self_.name, decision.reason);
        discard_data();
        set_arguments(leader.membership, "existing");
        return write_private_file(self_.data_directory / kLearnerMarker, "");
    }
    if (!change) log_wait_reason(change.error().message);
    return {};
  }

  void start_from_data(std::string_view reason) {
    spdlog::info("etcd member {} starts from its own data: {}", self_.name, reason);
    set_arguments(list_configured_members(), "existing");
  }

  void discard_data() {
    facts_.log.reset();
    is_log_current_ = false;
    server_.reset();  // It reports the end of the discarded log.
    const std::filesystem::path state_directory = self_.data_directory / kEtcdStateDirectory;
    if (!std::filesystem::exists(state_directory)) return;
    const std::filesystem::path previous_directory = self_.data_directory / "previous";
    std::filesystem::remove_all(previous_directory);
    std::filesystem::rename(state_directory, previous_directory);
  }

  [[nodiscard]] EtcdMembership list_configured_members() const {
    EtcdMembership membership;
    for (const EtcdMemberConfig& member : config_.etcd_members)
      membership.push_back({.peer_url = member.get_peer_url()});
    return membership;
  }

  void set_arguments(const EtcdMembership& membership, const std::string& cluster_state) {
    std::vector<std::string> entries;
    for (const EtcdMembershipEntry& entry : membership) {
      const auto member =
          std::ranges::find(config_.etcd_members, entry.peer_url, &EtcdMemberConfig::get_peer_url);
      const std::string name = member != config_.etcd_members.end() ? member->name : std::to_string(entry.id);
      entries.push_back(name + "=" + entry.peer_url);
    }
    arguments_ = {fmt::format("--initial-cluster={}", fmt::join(entries, ",")),
                  "--initial-cluster-state=" + cluster_state};
  }

  void log_wait_reason(const std::string& reason) {
    if (std::exchange(wait_reason_, reason) != reason) wait_count_ = 0;
    if (wait_count_++ % kAttemptsPerWarning == 0)
      spdlog::warn("etcd member {} does not start yet: {}", self_.name, reason);
  }

  const Config& config_;
  const EtcdMemberConfig& self_;
  const std::string address_;
  const EtcdMemberClient client_;
  EtcdStartFacts facts_;
  bool is_log_current_;
  bool is_bootstrap_ = false;
  std::optional<EtcdLauncherServer> server_;
  Arguments arguments_;  // Empty until the member may start.
  std::string wait_reason_;
  int wait_count_ = 0;
  std::pair<Action, uint64_t> last_decision_;            // With the identifier of its entry.
  std::chrono::steady_clock::time_point decision_time_;  // Since when it has been the same.
};

// It can fail during an election, or lose the response to a removal that took effect.
Result<> try_remove_member(const Config& config, const EtcdMemberConfig& member) {
  const EtcdMemberClient client(config, member);
  std::vector<std::string> names(config.etcd_members.size());
  std::ranges::transform(config.etcd_members, names.begin(), &EtcdMemberConfig::name);
  const Result<std::optional<EtcdLeader>> response = client.find_leader(names);
  if (!response) return tl::unexpected(response.error());
  const std::optional<EtcdLeader>& leader = *response;
  if (!leader) return make_error(ErrorCode::kUnavailable, "etcd has no reachable leader");
  const auto entry = std::ranges::find_if(leader->membership, [&](const EtcdMembershipEntry& other) {
    return other.name == member.name || other.peer_url == member.get_peer_url();
  });
  if (entry == leader->membership.end()) return {};
  return check_member_removal(*leader, entry->id).and_then([&] {
    return client.remove_entry(*leader, entry->id);
  });
}

}  // namespace

Result<> run_etcd_member(const Config& config, const EtcdMemberConfig& member) {
  const auto address = resolve_host(member.host);
  if (!address) return tl::unexpected(address.error());
  if (auto key = read_private_file(config.credentials.key); !key) return tl::unexpected(key.error());
  if (auto result = create_private_directory(member.data_directory); !result) return result;
  if (auto result = switch_to_directory_user(member.data_directory); !result) return result;
  // That user must be able to read the key too, before the launcher changes the membership.
  if (auto key = read_small_file(config.credentials.key); !key) return tl::unexpected(key.error());
  const Result<DirectoryLock> lock = lock_data_directory(member);
  if (!lock) return tl::unexpected(lock.error());
  // etcd inherits the lock, so a second launcher cannot remove a running member.
  lock->keep_across_exec();
  Result<Arguments> command = prepare_etcd_command(config, member, *address);
  if (!command) return tl::unexpected(command.error());
  const Result<Arguments> arguments = Launcher(config, member, *address).prepare_membership();
  if (!arguments) return tl::unexpected(arguments.error());
  std::ranges::copy(*arguments, std::back_inserter(*command));
  return execute_etcd_command(config, member, std::move(*command));
}

Result<> allow_etcd_bootstrap(const EtcdMemberConfig& member, const std::string& token) {
  if (std::filesystem::exists(member.data_directory / kEtcdStateDirectory)) {
    return make_error(ErrorCode::kConflict, "{} already holds an etcd member",
                      member.data_directory.string());
  }
  return create_private_directory(member.data_directory).and_then([&] {
    return write_private_file(member.data_directory / kBootstrapMarker, token);
  });
}

Result<> declare_etcd_members_off(const Config& config, const EtcdMemberConfig& member,
                                  const std::vector<std::string>& names) {
  return EtcdMemberClient(config, member).send_members_off(names).map_error([&](const Error& error) {
    return Error{error.code,
                 fmt::format("etcd member {} is not waiting to start, or refuses the statement: {}",
                             member.name, error.message)};
  });
}

Result<> remove_etcd_member(const Config& config, const EtcdMemberConfig& member) {
  const auto deadline = std::chrono::steady_clock::now() + kRemovalTimeout;
  for (;; std::this_thread::sleep_for(kRetryInterval)) {
    Result<> result = try_remove_member(config, member);
    if (result || std::chrono::steady_clock::now() >= deadline) return result;
  }
}

Result<> wait_for_etcd_exit(const EtcdMemberConfig& member) {
  if (!std::filesystem::exists(member.data_directory)) return {};
  return lock_data_directory(member).map([](const DirectoryLock&) {});
}

}  // namespace redoguard
