#include "cluster/control/renewal_combiner.h"

#include "common/base/check.h"

namespace redoguard {
namespace {

// The conditions of the combined transaction must be satisfiable, and it may write a key only once.
bool can_combine(const StoreTransaction& first, const StoreTransaction& second) {
  for (const StoreTransaction::Condition& condition : first.conditions) {
    const auto other = std::ranges::find(second.conditions, condition.key, &StoreTransaction::Condition::key);
    if (other != second.conditions.end() && *other != condition) return false;
  }
  return first.read_keys == second.read_keys &&
         std::ranges::find_first_of(first.writes, second.writes, {}, &StoreTransaction::Write::key,
                                    &StoreTransaction::Write::key) == first.writes.end();
}

}  // namespace

RenewalCombiner::RenewalCombiner(EventLoop& loop, const InstanceIdentity& identity,
                                 const AgentSettings& settings, const SiteMember& member,
                                 ConfigurationStore& store, RpcServer& server)
    : loop_(loop),
      identity_(identity),
      settings_(settings),
      member_(member),
      store_(store),
      server_(server),
      clients_(loop),
      batch_timer_(loop.create_timer([this] { execute_batch(); })) {
  server_.handle_request<CombineRenewal>([this](CombineRenewal request, auto responder) {
    add_to_batch(std::move(request.transaction), responder);
  });
}

void RenewalCombiner::execute_transaction(StoreTransaction transaction, Duration timeout,
                                          std::function<void(Result<StoreResponse>)> callback) {
  REDOGUARD_CHECK(!renewal_);
  renewal_ = {std::move(transaction), loop_.get_time() + timeout, std::move(callback),
              loop_.create_timer([this] { execute_directly(); })};
  const std::vector<Assignment>& members = member_.get_last_view().members;
  if (!member_.is_member() || members.size() == 1) return execute_directly();
  // A slow store has a longer `timeout`, and direct copies of all renewals would slow it further. If a direct
  // copy answered first, the delay was the coordinator's, and a longer wait for it could outlast the lease.
  const Duration direct_timeout = settings_.store_timeout - settings_.combined_renewal_timeout;
  const Duration fallback_delay =
      was_last_response_combined_ ? timeout - direct_timeout : settings_.combined_renewal_timeout;
  renewal_->fallback_timer->start_after(member_.is_coordinator() ? timeout : fallback_delay);
  clients_.get_client({identity_.site, members.front().instance, Service::kAgent})
      .send_request(CombineRenewal{renewal_->transaction}, timeout,
                    [this, renewal_index = finished_count_](Result<StoreResponse> response) {
                      if (renewal_index != finished_count_) return;
                      if (response) {
                        was_last_response_combined_ = true;
                        return finish_renewal(std::move(response));
                      }
                      if (renewal_->fallback_timer) execute_directly();
                    });
}

void RenewalCombiner::execute_directly() {
  renewal_->fallback_timer.reset();
  if (loop_.get_time() >= renewal_->deadline) {
    return finish_renewal(make_error(ErrorCode::kTimeout, "the combined lease renewal timed out"));
  }
  store_.execute_transaction(renewal_->transaction, renewal_->deadline - loop_.get_time(),
                             [this, renewal_index = finished_count_](Result<StoreResponse> response) {
                               if (renewal_index != finished_count_) return;
                               if (response) was_last_response_combined_ = false;
                               finish_renewal(std::move(response));
                             });
}

void RenewalCombiner::finish_renewal(Result<StoreResponse> response) {
  ++finished_count_;
  const auto callback = std::move(renewal_->callback);
  renewal_.reset();
  callback(std::move(response));
}

void RenewalCombiner::add_to_batch(StoreTransaction transaction, Responder<CombineRenewal> responder) {
  if (!responders_.empty() && !can_combine(batch_, transaction)) execute_batch();
  if (responders_.empty()) {
    batch_ = std::move(transaction);
    batch_timer_->start_after(settings_.renewal_batch_delay);
  } else {
    for (StoreTransaction::Condition& condition : transaction.conditions) {
      if (std::ranges::find(batch_.conditions, condition) == batch_.conditions.end()) {
        batch_.conditions.push_back(std::move(condition));
      }
    }
    std::ranges::move(transaction.writes, std::back_inserter(batch_.writes));
  }
  responders_.push_back(responder);
  if (responders_.size() >= member_.get_last_view().members.size()) execute_batch();
}

void RenewalCombiner::execute_batch() {
  batch_timer_->cancel_schedule();
  // Each requester has its own timeout.
  store_.execute_transaction(
      std::exchange(batch_, {}), settings_.write_lease_duration,
      [this, responders = std::exchange(responders_, {})](const Result<StoreResponse>& response) {
        for (const auto& responder : responders) server_.send_response(responder, response);
      });
}

}  // namespace redoguard
