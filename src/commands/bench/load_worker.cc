#include "commands/bench/load_worker.h"

#include <algorithm>

namespace redoguard::bench {
namespace {

using std::chrono::microseconds;

// Arrivals within this interval share one timer wake-up; the wait counts as latency.
constexpr Duration kMinimumTimerInterval = 100us;
constexpr Duration kMaintenanceInterval = 5ms;
// Looking for expired requests reads every slot, so it is frequent only just after a promotion.
constexpr Duration kExpiryInterval = 50ms;
constexpr Duration kRetryDelay = 50ms;
// Replies are read between batches of new transactions, so that a backlog does not inflate their latency.
constexpr int kMaxStartBatchSize = 64;
constexpr size_t kRecentPaymentCount = 4096;
constexpr double kMaxPreallocatedPaymentCount = 1 << 20;
constexpr uint32_t kMaxAmount = 100'000;

// Makes a number that is unique on this machine unique among all machines of the run.
uint64_t make_unique_number(const BenchSettings& settings, uint64_t number) {
  return number * settings.machine_count + settings.machine_number - 1;
}

}  // namespace

void LoadResult::merge_result(LoadResult other) {
  for (; !other.payments.empty(); other.payments.pop_front()) payments.push_back(other.payments.front());
  lookup_latencies_us.insert(lookup_latencies_us.end(), other.lookup_latencies_us.begin(),
                             other.lookup_latencies_us.end());
  wrong_lookup_count += other.wrong_lookup_count;
  dropped_count += other.dropped_count;
  retry_count += other.retry_count;
  max_attempt_count = std::max(max_attempt_count, other.max_attempt_count);
  longest_attempt_us = std::max(longest_attempt_us, other.longest_attempt_us);
  longest_first_answer_us = std::max(longest_first_answer_us, other.longest_first_answer_us);
  unexpected_error_count += other.unexpected_error_count;
  for (const auto& [sqlstate, summary] : other.errors) {
    errors.try_emplace(sqlstate, ErrorSummary{0, summary.first_message}).first->second.count += summary.count;
  }
}

LoadWorker::LoadWorker(RunState& state, uint32_t worker_index)
    : state_(state),
      settings_(state.settings),
      worker_index_(worker_index),
      max_unfinished_count_((settings_.connection_count + settings_.thread_count - 1 - worker_index) /
                            settings_.thread_count),
      pool_(state),
      random_(scramble_bits(settings_.seed + make_unique_number(settings_, worker_index))),
      account_selector_(settings_),
      schedule_(settings_, settings_.rate * (1 + settings_.lookup_ratio) / settings_.thread_count,
                random_.generate_bits()) {
  // On a virtual machine the first use of memory can take milliseconds, which would count as latency.
  const double expected_count =
      settings_.rate / settings_.thread_count * ((settings_.warmup + settings_.duration) / 1.0s);
  result_.payments.resize(static_cast<size_t>(std::min(expected_count, kMaxPreallocatedPaymentCount)));
}

LoadResult LoadWorker::run_load() {
  TimePoint maintenance_time;
  TimePoint expiry_time;
  while (true) {
    const TimePoint now = Clock::now();
    if (now >= maintenance_time) {
      maintenance_time = now + kMaintenanceInterval;
      pool_.activate_connections(now);
      pool_.select_endpoints(now);
      if (now >= expiry_time || now - state_.promotion_time.load() < 2 * kSuspicionDelay) {
        expiry_time = now + kExpiryInterval;
        expire_requests(now);
      }
    }
    start_retries(now);
    const TimePoint next_start_time = start_due_transactions(now);
    if (const TimePoint end_time = state_.end_time; now >= end_time) {
      const bool is_complete = unfinished_count_ == 0 && get_next_scheduled_time(now) == TimePoint::max();
      if (is_complete || now - end_time >= settings_.recovery_timeout) break;
    }
    const TimePoint wake_time =
        std::min(std::max(next_start_time, now + kMinimumTimerInterval), maintenance_time);
    for (SessionSlot* slot : pool_.wait_for_sessions(wake_time)) {
      if (const auto reply = slot->session->process_socket()) {
        handle_reply(*slot, *reply);
        pool_.release_session(*slot);
      }
      if (slot->session) pool_.update_subscription(*slot);
    }
  }
  abandon_transactions();
  result_.payments.resize(finished_payment_count_);
  progress_.is_finished = true;
  return std::move(result_);
}

TimePoint LoadWorker::get_next_scheduled_time(TimePoint now) const {
  const TimePoint start_time = state_.start_time;
  if (start_time == TimePoint::max()) return start_time;
  const TimePoint time =
      settings_.rate == 0 ? std::max(now, start_time) : start_time + schedule_.get_next_offset();
  return time < state_.end_time.load() ? time : TimePoint::max();
}

TimePoint LoadWorker::start_due_transactions(TimePoint now) {
  for (int started_count = 0; started_count < kMaxStartBatchSize; schedule_.advance_schedule()) {
    const TimePoint scheduled_time = get_next_scheduled_time(now);
    if (scheduled_time > now) return scheduled_time;
    if (now - scheduled_time > settings_.max_queue_delay) {
      ++result_.dropped_count;
      ++progress_.failed_count;
      continue;
    }
    // Payments that wait to be resolved must not keep new ones from getting their answers during an outage.
    const bool has_capacity = unfinished_count_ - delayed_retries_.size() < max_unfinished_count_;
    SessionSlot* slot = has_capacity ? pool_.acquire_session() : nullptr;
    if (slot == nullptr) return TimePoint::max();
    ++unfinished_count_;
    ++started_count;
    start_attempt(*slot, create_transaction(*slot, scheduled_time));
  }
  return now;
}

void LoadWorker::start_retries(TimePoint now) {
  for (; !delayed_retries_.empty() && delayed_retries_.front().time <= now; delayed_retries_.pop_front()) {
    immediate_retries_.push_back(delayed_retries_.front().transaction);
  }
  for (; !immediate_retries_.empty(); immediate_retries_.pop_front()) {
    SessionSlot* slot = pool_.acquire_session();
    if (slot == nullptr) return;
    ++result_.retry_count;
    start_attempt(*slot, immediate_retries_.front());
  }
}

Transaction LoadWorker::create_transaction(SessionSlot& slot, TimePoint scheduled_time) {
  Transaction transaction;
  PaymentRecord& payment = transaction.payment;
  const uint32_t generation = state_.generation;
  while (!recent_payments_.empty() && recent_payments_.front().generation != generation) {
    recent_payments_.pop_front();
  }
  if (!recent_payments_.empty() && random_.generate_fraction() * (1 + settings_.lookup_ratio) >= 1) {
    transaction.is_lookup = true;
    payment = recent_payments_[random_.generate_below(recent_payments_.size())];
  } else {
    const uint64_t sender_id =
        make_unique_number(settings_, slot.index * settings_.thread_count + worker_index_);
    payment.payment_id =
        settings_.key_kind == KeyKind::kIncreasing
            ? make_payment_id(state_.run_id, 0,
                              make_unique_number(settings_, state_.next_increasing_sequence++))
            : make_payment_id(state_.run_id, sender_id, ++slot.last_sequence);
    std::tie(payment.debtor_id, payment.creditor_id) =
        account_selector_.select_accounts(random_, scheduled_time - state_.start_time.load());
    payment.payment_id = add_ledger_index(
        payment.payment_id, account_selector_.get_ledger_index(payment.debtor_id), settings_.ledger_count);
    payment.amount = 1 + static_cast<uint32_t>(random_.generate_below(kMaxAmount));
    if (settings_.overdraft_share > 0 && random_.generate_fraction() < settings_.overdraft_share)
      payment.amount = kOverdraftMarker;
    payment.generation = static_cast<uint16_t>(generation);
  }
  payment.scheduled_time_ns = scheduled_time.time_since_epoch().count();
  return transaction;
}

void LoadWorker::start_attempt(SessionSlot& slot, Transaction transaction) {
  const TimePoint now = Clock::now();
  PaymentRecord& payment = transaction.payment;
  payment.send_delay_us = std::chrono::floor<microseconds>(now - payment.get_scheduled_time()).count();
  payment.endpoint_index = static_cast<uint8_t>(slot.endpoint_index);
  ++transaction.attempt_count;
  slot.transaction = transaction;
  slot.deadline = now + settings_.transaction_timeout;
  if (transaction.is_lookup) {
    slot.session->send_lookup(payment);
  } else {
    slot.session->send_payment(payment);
  }
  pool_.update_subscription(slot);
}

void LoadWorker::handle_reply(SessionSlot& slot, const PaymentSession::Reply& reply) {
  std::optional<Transaction> transaction = std::exchange(slot.transaction, std::nullopt);
  std::optional<ErrorClass> error_class;
  const bool is_rejected =
      reply.error && reply.error->sqlstate == "23514" && transaction && transaction->payment.is_overdraft();
  if (reply.error && !is_rejected && (transaction || !reply.error->sqlstate.empty())) {
    error_class = classify_error(reply.error->sqlstate);
    ErrorSummary& summary = result_.errors[reply.error->sqlstate];
    if (summary.count++ == 0) summary.first_message = reply.error->message;
    if (error_class == ErrorClass::kUnexpected) ++result_.unexpected_error_count;
    if (error_class == ErrorClass::kReadOnly) state_.roles[slot.endpoint_index] = EndpointRole::kStandby;
    if (error_class == ErrorClass::kRefusal) pool_.report_refusal(slot.endpoint_index, Clock::now());
    if (error_class != ErrorClass::kConflict) pool_.select_endpoints(Clock::now());
  }
  if (!transaction) return;

  const TimePoint now = Clock::now();
  PaymentRecord& payment = transaction->payment;
  payment.latency_us = std::chrono::ceil<microseconds>(now - payment.get_scheduled_time()).count();
  const bool is_measured = payment.get_scheduled_time() >= state_.start_time.load() + settings_.warmup;
  if (is_measured) {
    result_.longest_attempt_us =
        std::max(result_.longest_attempt_us, payment.latency_us - payment.send_delay_us);
    if (transaction->attempt_count == 1) {
      result_.longest_first_answer_us = std::max(result_.longest_first_answer_us, payment.latency_us);
    }
  }
  if (transaction->is_lookup) {
    --unfinished_count_;
    if (error_class) return;
    if (is_measured) result_.lookup_latencies_us.push_back(payment.latency_us);
    if (!reply.is_lookup_correct) ++result_.wrong_lookup_count;
  } else if (error_class) {
    handle_payment_error(*transaction, *error_class, now);
  } else if (is_rejected) {
    finish_payment(*transaction, Outcome::kRefused);
  } else {
    if (payment.is_overdraft()) ++result_.unexpected_error_count;
    finish_payment(*transaction, Outcome::kAcknowledged);
  }
}

void LoadWorker::handle_payment_error(Transaction& transaction, ErrorClass error_class, TimePoint now) {
  if (error_class == ErrorClass::kUnknownOutcome) transaction.may_have_committed = true;
  if (error_class == ErrorClass::kConflict) {
    immediate_retries_.push_back(transaction);
  } else if (error_class == ErrorClass::kDuplicateKey && transaction.may_have_committed) {
    finish_payment(transaction, Outcome::kDuplicate);
  } else if (transaction.may_have_committed) {
    delayed_retries_.push_back({now + kRetryDelay, transaction});
  } else {
    if (error_class == ErrorClass::kDuplicateKey) ++result_.unexpected_error_count;
    finish_payment(transaction, Outcome::kRefused);
  }
}

void LoadWorker::finish_payment(Transaction& transaction, Outcome outcome) {
  PaymentRecord& payment = transaction.payment;
  payment.outcome = outcome;
  --unfinished_count_;
  if (finished_payment_count_ == result_.payments.size()) result_.payments.emplace_back();
  result_.payments[finished_payment_count_++] = payment;
  result_.max_attempt_count = std::max(result_.max_attempt_count, transaction.attempt_count);
  if (!payment.is_committed()) {
    if (!payment.is_rejected()) ++progress_.failed_count;
    return;
  }
  ++progress_.committed_count;
  progress_.latency_sum_us += payment.latency_us;
  if (payment.latency_us > progress_.max_latency_us) progress_.max_latency_us = payment.latency_us;
  if (settings_.lookup_ratio > 0 && payment.generation == state_.generation) {
    recent_payments_.push_back(payment);
    if (recent_payments_.size() > kRecentPaymentCount) recent_payments_.pop_front();
  }
}

void LoadWorker::expire_requests(TimePoint now) {
  uint32_t oldest_generation = state_.generation;
  const auto include_generation = [&](const Transaction& transaction) {
    oldest_generation = std::min<uint32_t>(oldest_generation, transaction.payment.generation);
  };
  // The old primary may never answer, and its transactions would use up the limit of unfinished ones.
  const TimePoint stale_deadline =
      std::min(state_.promotion_time.load(), now - kSuspicionDelay) + settings_.transaction_timeout;
  for (SessionSlot& slot : pool_.get_slots()) {
    if (slot.deadline <= now || slot.deadline < stale_deadline) {
      const char* message = slot.deadline <= now ? "--transaction-timeout expired"
                                                 : "no answer before another endpoint was promoted";
      handle_reply(slot, {.error = QueryError{"", message}});
      pool_.close_session(slot);
    }
    if (slot.transaction) include_generation(*slot.transaction);
  }
  std::ranges::for_each(immediate_retries_, include_generation);
  std::ranges::for_each(delayed_retries_, include_generation, &DelayedRetry::transaction);
  progress_.oldest_generation = oldest_generation;
}

void LoadWorker::abandon_transactions() {
  expire_requests(TimePoint::max() - 1ns);
  for (const DelayedRetry& retry : delayed_retries_) immediate_retries_.push_back(retry.transaction);
  for (Transaction& transaction : immediate_retries_) {
    finish_payment(transaction, transaction.may_have_committed ? Outcome::kUnknown : Outcome::kRefused);
  }
}

}  // namespace redoguard::bench
