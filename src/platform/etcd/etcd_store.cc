#include "platform/etcd/etcd_store.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "platform/etcd/election_request.h"
#include "platform/etcd/hedge_policy.h"
#include "platform/etcd/https_client.h"

namespace redoguard {
namespace {

// A transaction also goes to all other members when the preferred one has not answered for this long. A
// member that is cut off from the leader does not fail, it waits, and a write lease must outlast the switch.
constexpr Duration kHedgeDelay = 120ms;
// A leader drops proposals without an answer while it transfers its role, which can outlast kHedgeDelay.
// So a write is sent once more after this long, before its timeout has used up a write lease.
constexpr Duration kResendDelay = 350ms;
// An HTTP request may outlive its transaction. Aborting it closes the connection, and the TLS handshakes of
// the replacements would keep a slow member overloaded.
constexpr Duration kMinHttpTimeout = 3s;
// Each unanswered request takes a connection. A member with this many gets no further request, and with half
// as many no copy.
constexpr size_t kMaxPendingCount = 8;
// The nearest member becomes the preferred one again after this long.
constexpr Duration kPreferenceDuration = 3s;
constexpr Duration kLeaderCheckInterval = 1s;
// After a transfer request, the target is polled this often until its leader has changed.
constexpr Duration kTransferPollInterval = 30ms;
constexpr Duration kTransferTimeout = 2s;
// A leader that serves no read for this long after a transfer request is replaced by an election.
constexpr Duration kTransferProbeTimeout = 400ms;
// A requested election is lost if it has no result after this long plus two round trips.
constexpr Duration kElectionCheckDelay = 200ms;
constexpr int kMaxElectionRepeatCount = 2;
// A process that probes the members keeps a connection to each open for a transfer, with a request this
// often.
constexpr Duration kLeaderKeepaliveInterval = 30s;
constexpr const char* kProbeKey = "probe";  // Never written.

class EtcdStore final : public ConfigurationStore {
 public:
  EtcdStore(EventLoop& loop, const Config& config, const ProcessName& source)
      : loop_(loop), leader_client_(config.credentials, kMinHttpTimeout) {
    for (const EtcdMemberConfig& member : config.etcd_members) {
      if (member.name == source.site) nearest_member_ = members_.size();
      members_.push_back({member.name, config.get_etcd_client_url(member, source),
                          config.get_etcd_peer_port_url(member, source),
                          std::make_unique<HttpsClient>(config.credentials, kMinHttpTimeout)});
    }
  }

  void execute_transaction(StoreTransaction transaction, Duration timeout,
                           std::function<void(Result<StoreResponse>)> callback) override {
    const TimePoint now = loop_.get_time();
    if (now >= preference_deadline_) preferred_member_ = nearest_member_;
    const uint64_t request_id = ++last_request_id_;
    Request& request =
        requests_[request_id] = {format_transaction(transaction),
                                 transaction.read_keys,
                                 now + timeout,
                                 preferred_member_,
                                 std::move(callback),
                                 loop_.create_timer([this, request_id] { hedge_request(request_id); })};
    request.hedge_timer->start_after(kHedgeDelay + hedge_policy_.get_extra_delay(now));
    request.resend_timer =
        loop_.create_timer([this, request_id] { send_copy(request_id, preferred_member_); });
    request.deadline_timer = loop_.create_timer([this, request_id, timeout] {
      finish_request(request_id,
                     make_error(ErrorCode::kTimeout, "no member answered: timeout_ms={}", timeout / 1ms));
    });
    request.deadline_timer->start_after(timeout);
    if (!transaction.writes.empty())
      request.resend_timer->start_after(kResendDelay + hedge_policy_.get_limited_delay());
    if (members_[request.first_member].pending_count < kMaxPendingCount)
      send_request(request_id, request.first_member);
  }

  void probe_members(Duration timeout,
                     std::function<void(std::vector<StoreMemberStatus>)> callback) override {
    const uint64_t probe_id = ++last_request_id_;
    Probe& probe =
        probes_[probe_id] = {{}, members_.size(), std::move(callback), loop_.create_timer([this, probe_id] {
                               finish_probe(probe_id);
                             })};
    probe.deadline_timer->start_after(timeout);
    probe.start_time = loop_.get_time();
    for (size_t member = 0; member < members_.size(); ++member) {
      probe.statuses.push_back({members_[member].name});
      open_leader_connection(member);
      post_request(
          *members_[member].client, members_[member].url + "/v3/maintenance/status", "{}", timeout,
          [=, this](const Result<std::string>& body) { handle_probe_response(probe_id, member, body); });
    }
  }

  void prefer_leader_site(const std::string& site, const std::function<void()>& on_finished) override {
    const auto member = std::ranges::find(members_, site, &Member::name);
    if (member == members_.end() || (site == leader_site_ && loop_.get_time() < leader_check_time_))
      return on_finished();
    // A periodic check would occupy the connection on which a transfer leaves that site.
    HttpsClient& client = std::exchange(leader_site_, site) == site ? *member->client : leader_client_;
    leader_check_time_ = loop_.get_time() + kLeaderCheckInterval;
    const auto handle_status = [=, this, deadline = leader_check_time_](const Result<std::string>& body) {
      const Result<EtcdMemberStatus> status = body.and_then(parse_member_status);
      // A late response would move the leader back to the slow member that it has just left.
      const bool is_outdated = site != leader_site_ || loop_.get_time() >= deadline;
      if (is_outdated || !status || !status->is_follower()) return on_finished();
      const size_t target = member - members_.begin();
      transfer_leadership(site, status->member_id, on_finished);
      poll_transfer(target, status->leader_id, loop_.get_time() + kTransferTimeout);
      replace_slow_leader(target, *status);
    };
    post_request(client, member->url + "/v3/maintenance/status", "{}", kLeaderCheckInterval, handle_status);
  }

 private:
  struct Member {
    std::string name;
    std::string url;
    std::string peer_url;
    std::unique_ptr<HttpsClient>
        client;                // Its own, so that its handshakes delay no answer of another member.
    size_t pending_count = 0;  // Includes requests that have outlived their transaction.
    TimePoint keepalive_time;
    EtcdMemberStatus last_status;  // From the last probe that it answered.
  };
  struct Request {
    std::string body;
    std::vector<std::string> read_keys;
    TimePoint deadline;
    size_t first_member = 0;
    std::function<void(Result<StoreResponse>)> callback;
    std::unique_ptr<Timer> hedge_timer;  // Null once every member has been asked.
    std::unique_ptr<Timer> resend_timer;
    std::unique_ptr<Timer> deadline_timer;
    size_t pending_count = 0;
  };
  struct Probe {
    std::vector<StoreMemberStatus> statuses;
    size_t pending_count = 0;
    std::function<void(std::vector<StoreMemberStatus>)> callback;
    std::unique_ptr<Timer> deadline_timer;
    TimePoint start_time;
  };

  // `callback` runs on the loop, unless the store has been destroyed.
  void post_request(HttpsClient& client, std::string url, std::string body, Duration timeout,
                    HttpsClient::Callback callback) {
    client.post_json(std::move(url), std::move(body), timeout,
                     [&loop = loop_, liveness = std::weak_ptr(liveness_),
                      callback = std::move(callback)](Result<std::string> response) {
                       loop.post_task([liveness, callback, response = std::move(response)] {
                         if (!liveness.expired()) callback(response);
                       });
                     });
  }

  void send_request(uint64_t request_id, size_t member) {
    Request& request = requests_.at(request_id);
    ++request.pending_count;
    ++members_[member].pending_count;
    post_request(*members_[member].client, members_[member].url + "/v3/kv/txn", request.body,
                 request.deadline - loop_.get_time(),
                 [=, this, send_time = loop_.get_time()](const Result<std::string>& body) {
                   if (body) record_latency(request_id, member, loop_.get_time() - send_time);
                   handle_response(request_id, member, body);
                 });
  }

  void prefer_member(size_t member) {
    preferred_member_ = member;
    preference_deadline_ = loop_.get_time() + kPreferenceDuration;
  }

  // An answer after the timeout counts too, unless another member has answered earlier.
  void record_latency(uint64_t request_id, size_t member, Duration latency) {
    if (member != preferred_member_ && hedge_policy_.is_clearly_faster(latency)) prefer_member(member);
    if (member == preferred_member_ || requests_.contains(request_id)) hedge_policy_.record_latency(latency);
  }

  void send_copy(uint64_t request_id, size_t member) {
    if (members_[member].pending_count < kMaxPendingCount / 2) send_request(request_id, member);
  }

  void hedge_request(uint64_t request_id) {
    Request& request = requests_.at(request_id);
    for (size_t member = 0; member < members_.size(); ++member) {
      if (member != request.first_member) send_copy(request_id, member);
    }
    request.hedge_timer.reset();
    hedge_policy_.record_hedge(loop_.get_time());
  }

  void handle_response(uint64_t request_id, size_t member, const Result<std::string>& body) {
    --members_[member].pending_count;
    const auto entry = requests_.find(request_id);
    if (entry == requests_.end()) return;
    Request& request = entry->second;
    --request.pending_count;
    Result<StoreResponse> response = body.and_then(
        [&](const std::string& text) { return parse_transaction_response(text, request.read_keys); });
    if (!response && request.hedge_timer) hedge_request(request_id);
    if (!response && request.pending_count > 0) return;
    if (response && member != preferred_member_) prefer_member(member);
    finish_request(request_id, std::move(response));
  }

  void finish_request(uint64_t request_id, Result<StoreResponse> response) {
    if (!response) response.error().message = "etcd is unavailable: " + response.error().message;
    const auto callback = std::move(requests_.at(request_id).callback);
    requests_.erase(request_id);
    callback(std::move(response));
  }

  void handle_probe_response(uint64_t probe_id, size_t member, const Result<std::string>& body) {
    const auto entry = probes_.find(probe_id);
    if (entry == probes_.end()) return;
    Probe& probe = entry->second;
    const Result<EtcdMemberStatus> status = body.and_then(parse_member_status);
    StoreMemberStatus& result = probe.statuses[member];
    result.is_reachable = status.has_value();
    if (status) members_[member].last_status = *status;
    if (!status && status.error().code != ErrorCode::kTimeout) members_[member].keepalive_time = {};
    result.is_current_voter = status && status->is_current_voter;
    if (result.is_current_voter) {
      result.round_trip = loop_.get_time() - probe.start_time;
      result.read_latency = Duration::max();
      measure_read_latency(probe_id, member);
    } else if (--probe.pending_count == 0) {
      finish_probe(probe_id);
    }
  }

  // Unlike the status, a linearizable read waits for the leader and for the flushes of the member's log.
  void measure_read_latency(uint64_t probe_id, size_t member) {
    post_request(*members_[member].client, members_[member].url + "/v3/kv/txn",
                 format_transaction({.read_keys = {kProbeKey}}), kMinHttpTimeout,
                 [=, this, start_time = loop_.get_time()](const Result<std::string>&) {
                   const auto entry = probes_.find(probe_id);
                   if (entry == probes_.end()) return;
                   entry->second.statuses[member].read_latency = loop_.get_time() - start_time;
                   if (--entry->second.pending_count == 0) finish_probe(probe_id);
                 });
  }

  void finish_probe(uint64_t probe_id) {
    Probe probe = std::move(probes_.extract(probe_id).mapped());
    probe.callback(std::move(probe.statuses));
  }

  // The old leader has dropped the pending writes, and its slow link delays the response to the transfer.
  void poll_transfer(size_t member, const std::string& old_leader_id, TimePoint deadline) {
    const auto handle_status = [=, this](const Result<std::string>& body) {
      const Result<EtcdMemberStatus> status = body.and_then(parse_member_status);
      if (!status || members_[member].name != leader_site_ || loop_.get_time() >= deadline) return;
      if (status->leader_id.empty() || status->leader_id == old_leader_id)
        return poll_transfer(member, old_leader_id, deadline);
      prefer_member(member);
      for (const auto& [request_id, request] : requests_) {
        if (members_[member].pending_count < kMaxPendingCount) send_request(request_id, member);
      }
    };
    transfer_timer_ = loop_.create_timer([=, this] {
      post_request(leader_client_, members_[member].url + "/v3/maintenance/status", "{}", kTransferTimeout,
                   handle_status);
    });
    transfer_timer_->start_after(kTransferPollInterval);
  }

  void open_leader_connection(size_t member) {
    if (loop_.get_time() < members_[member].keepalive_time) return;
    members_[member].keepalive_time = loop_.get_time() + kLeaderKeepaliveInterval;
    post_request(leader_client_, members_[member].url + "/v3/maintenance/status", "{}", kMinHttpTimeout,
                 [this, member](const Result<std::string>& body) {
                   if (!body) members_[member].keepalive_time = {};
                 });
  }

  // Only the leader accepts the request.
  void transfer_leadership(const std::string& site, const std::string& member_id,
                           const std::function<void()>& on_finished) {
    const auto pending_count = std::make_shared<size_t>(members_.size() - 1);
    for (const Member& member : members_) {
      if (member.name == site) continue;
      post_request(leader_client_, member.url + "/v3/maintenance/transfer-leadership",
                   format_leader_transfer(member_id), kLeaderCheckInterval,
                   [site, pending_count, on_finished](const Result<std::string>& body) {
                     if (body) spdlog::info("moved the etcd leader: site={}", site);
                     if (--*pending_count == 0) on_finished();
                   });
    }
  }

  // A leader abandons a transfer if its round trip to the target exceeds the election timeout, but its
  // heartbeats still prevent an election.
  void replace_slow_leader(size_t target, const EtcdMemberStatus& target_status) {
    probe_members(kTransferProbeTimeout, [=, this](const std::vector<StoreMemberStatus>& statuses) {
      if (members_[target].name != leader_site_ || !needs_election(statuses, leader_site_)) return;
      // A candidate loses if an entry reaches a voter before its vote request, so the nearest one is best.
      const Member& nearest = members_[nearest_member_];
      if (statuses[nearest_member_].is_current_voter && nearest.last_status.is_follower() &&
          nearest.last_status.raft_term == target_status.raft_term) {
        request_election(nearest, nearest.last_status);
      } else {
        request_election(members_[target], target_status);
      }
      schedule_election_check(target, target_status, kElectionCheckDelay + 2 * statuses[target].round_trip,
                              kMaxElectionRepeatCount);
    });
  }

  // Repeats an election that is lost or has not begun, in the next term. A target that has refused its vote
  // has the longer log, and is in the candidate's term. A follower ignores a request for an earlier term, and
  // its status has the term of its last applied entry, which a slow leader delays.
  void schedule_election_check(size_t target, EtcdMemberStatus target_status, Duration delay,
                               int max_repeat_count) {
    ++target_status.raft_term;
    const auto handle_status = [=, this](const Result<std::string>& body) {
      const Result<EtcdMemberStatus> status = body.and_then(parse_member_status);
      if (!status) return;
      const bool was_ignored =
          status->leader_id == target_status.leader_id && members_[target].name == leader_site_;
      if (was_ignored || status->leader_id.empty()) request_election(members_[target], target_status);
      if (was_ignored && max_repeat_count > 1)
        schedule_election_check(target, target_status, delay, max_repeat_count - 1);
    };
    election_timer_ = loop_.create_timer([=, this] {
      post_request(leader_client_, members_[target].url + "/v3/maintenance/status", "{}",
                   kLeaderCheckInterval, handle_status);
    });
    election_timer_->start_after(delay);
  }

  void request_election(const Member& candidate, const EtcdMemberStatus& status) {
    const auto log_outcome = [site = candidate.name](const Result<std::string>& response) {
      if (response) return spdlog::info("requested an etcd election: site={}", site);
      spdlog::warn("cannot request an etcd election: site={}: {}", site, response.error().message);
    };
    const Result<ElectionRequest> request = format_election_request(status);
    if (!request) return log_outcome(tl::unexpected(request.error()));
    leader_client_.post_request(candidate.peer_url + "/raft", request->header_lines, request->body,
                                kLeaderCheckInterval, log_outcome);
  }

  EventLoop& loop_;
  std::vector<Member> members_;
  size_t nearest_member_ = 0;
  size_t preferred_member_ = 0;
  TimePoint preference_deadline_;
  std::string leader_site_;
  TimePoint leader_check_time_;
  std::unique_ptr<Timer> transfer_timer_;
  std::unique_ptr<Timer> election_timer_;
  HedgePolicy hedge_policy_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Request> requests_;
  std::map<uint64_t, Probe> probes_;
  std::shared_ptr<bool> liveness_ = std::make_shared<bool>();
  // A slow leader occupies every connection of the members' clients, and a transfer would wait for a TLS
  // handshake.
  HttpsClient leader_client_;
};

}  // namespace

ConfigurationStoreFactory make_etcd_store_factory(const Config& config, const ProcessName& source) {
  return [config, source](EventLoop& loop) { return std::make_unique<EtcdStore>(loop, config, source); };
}

}  // namespace redoguard
