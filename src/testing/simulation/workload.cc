#include "testing/simulation/workload.h"

#include <spdlog/spdlog.h>

#include "cluster/writer/short_runner.h"
#include "testing/simulation/snapshot_query.h"

namespace redoguard {
namespace {

constexpr uint32_t kAccountsPerClient = 14;
constexpr uint32_t kHotAccountCount = 3;

}  // namespace

Workload::Workload(Environment& environment, SimulatedCluster& cluster, History& history)
    : scheduler_(environment.get_scheduler()),
      cluster_(cluster),
      history_(history),
      protection_checker_(environment, cluster),
      retention_checker_(
          environment, history,
          cluster.get_settings().collector.min_free_disk_size > SimulatedDisk::kDefaultCapacity),
      instances_(cluster.list_instances()),
      clients_(scheduler_.draw_element({4, 8, 12})),
      account_count_(clients_.size() * kAccountsPerClient),
      hot_account_percent_(scheduler_.draw_element({0, 5, 20, 60})),
      large_message_percent_(scheduler_.draw_element({0, 0, 10, 80})),
      scratch_percent_(scheduler_.draw_element({0, 3, 20})),
      revision_percent_(scheduler_.draw_element({0, 5, 30})),
      locking_read_percent_(scheduler_.draw_element({0, 0, 5, 30})),
      long_read_percent_(scheduler_.draw_element({0, 0, 1, 10})),
      max_idle_time_(scheduler_.draw_element({20ms, 100ms, 300ms, 300ms, 3000ms})) {
  for (size_t index = 0; index < clients_.size(); ++index) clients_[index].index = index;
}

void Workload::start_clients() {
  is_running_ = true;
  for (Client& client : clients_) finish_step(client, client.step);
}

void Workload::start_burst(Duration duration) {
  burst_end_time_ = std::max(burst_end_time_, scheduler_.get_time() + duration);
  for (Client& client : clients_) {
    if (client.is_idle) finish_step(client, client.step);
  }
}

void Workload::submit_program(const Host& host, Program program,
                              std::function<void(const CommitAttempt&)> callback, bool tries_cache) {
  SimulatedCluster::Node& node = cluster_.get_node(host);
  program.attempt_index = history_.attempts.size();
  program.acknowledged_versions = {account_versions_[program.payment.source],
                                   account_versions_[program.payment.destination]};
  CommitAttempt& attempt =
      history_.attempts.emplace_back(CommitAttempt{host, program, scheduler_.get_time()});
  attempt.process = node.process;
  const auto record_result = [this, &node, &attempt, callback = std::move(callback)](
                                 const CommitResult& result,
                                 const std::optional<SqlResult>& cached_result = {}) {
    attempt.end_time = scheduler_.get_time();
    attempt.outcome = result.outcome;
    attempt.epoch_index = cluster_.get_epoch_tracker().get_written_epoch_index(node.host.site);
    attempt.scn = result.scn;
    const bool has_output = result.outcome <= CommitOutcome::kRolledBack;
    if (has_output) {
      protection_checker_.check_revealed_scn(node.host, result.scn);
      const SqlResult sql_result = cached_result ? *cached_result : decode_sql_output(result.output);
      if (sql_result.is_queued) {
        attempt.outcome = CommitOutcome::kUnavailable;
      } else {
        attempt.output = parse_program_result(attempt.program, sql_result);
      }
    }
    if (has_output && attempt.program.kind == Program::Kind::kLookUp)
      attempt.outcome = CommitOutcome::kRolledBack;
    if (attempt.outcome == CommitOutcome::kCommitted) {
      for (const auto& [account, row] : attempt.output.accounts) account_versions_[account] = row.version;
    }
    spdlog::debug("commit answered: attempt={} payment={:x} outcome={} scn={} {}",
                  attempt.program.attempt_index, attempt.program.payment.id, static_cast<int>(result.outcome),
                  result.scn, has_output ? attempt.output.error : result.output);
    callback(attempt);
  };
  const auto submit_to_writer = [&node, program, record_result] {
    const bool is_point_lookup = program.kind == Program::Kind::kAudit && program.attempt_index % 2 == 0;
    const auto send_request = [instance = node.instance.get(), loop = node.session_loop, is_point_lookup](
                                  CommitRequest request, CommitCallback handle_result) {
      request.placement.is_point_lookup |= is_point_lookup;
      loop->post_task([instance, request = std::move(request), handle_result = std::move(handle_result)] {
        instance->submit_commit(request,
                                [instance, request = request, handle_result](CommitResult result) mutable {
                                  if (result.output != kPointLookupLimitReason)
                                    return handle_result(std::move(result));
                                  // Every read is checked, also with a small max_unsliced_work_count.
                                  request.placement.is_point_lookup = false;
                                  instance->submit_commit(request, handle_result);
                                });
      });
    };
    node.submitter(make_transaction(program), node.session_loop->get_wall_time(), send_request,
                   record_result);
  };
  if (!tries_cache) return node.session_loop->post_task(submit_to_writer);
  const auto finish_cached_lookup = [=, this, &node](const std::optional<SqlResult>& result) {
    if (!result) return node.session_loop->post_task(submit_to_writer);
    ++cached_lookup_count_;
    record_result({CommitOutcome::kRolledBack}, result);
  };
  node.session_loop->post_task([=, &node] {
    start_cached_lookup(*node.instance, node.reader, make_transaction(program).statements,
                        finish_cached_lookup);
  });
}

void Workload::submit_query(const Host& host, Query query, std::function<void(const CompletedRead*)> callback,
                            Duration idle_time) {
  SimulatedCluster::Node& node = cluster_.get_node(host);
  node.session_loop->post_task([this, &node, idle_time, query = std::move(query),
                                callback = std::move(callback)] {
    Scn& floor = snapshot_floors_[{node.process, node.instance->get_access().generation}];
    const auto record_result = [this, &node, &floor, callback, initial_floor = floor,
                                start_time = scheduler_.get_time()](Result<CompletedRead> read) {
      if (!read) {
        spdlog::debug("read failed: {}", read.error().message);
        return callback(nullptr);
      }
      spdlog::debug("read answered: epoch={} scn={}", read->snapshot.epoch, read->snapshot.scn);
      if (read->snapshot.scn < initial_floor) {
        throw Violation("snapshot went backwards: host={} scn={} earlier_scn={}", node.host.get_name(),
                        read->snapshot.scn, initial_floor);
      }
      for (const Scn scn : read->dependencies.scns) protection_checker_.check_revealed_scn(node.host, scn);
      floor = std::max(floor, read->snapshot.scn);
      read->host = node.host;
      read->epoch_index = cluster_.get_epoch_tracker().find_epoch_index(node.host.site, read->snapshot);
      read->last_kept_scn = cluster_.get_epoch_tracker().find_last_kept_scn(node.host.site, read->snapshot);
      read->start_time = start_time;
      read->end_time = scheduler_.get_time();
      callback(&history_.reads.emplace_back(std::move(*read)));
    };
    const QueryHooks hooks{
        [this, idle_time](std::function<void()> step) {
          scheduler_.schedule_after(idle_time, std::move(step));
        },
        [this, &node](Scn scn) { retention_checker_.check_deleted_pages(node.host, scn); }};
    start_snapshot_query(*node.instance, *node.session_loop, node.reader, query, hooks, record_result);
  });
}

bool Workload::wait_for_commit(Duration timeout, size_t pair_count) {
  const Duration deadline = scheduler_.get_time() + timeout;
  const auto is_committed = std::make_shared<bool>();
  const auto pending_counts =
      std::make_shared<std::map<std::pair<const SimulatedProcess*, PaymentId>, int>>();
  std::vector<Payment> pairs;
  while (pairs.size() < pair_count)
    pairs.push_back(draw_payment(scheduler_.draw_below(clients_.size())).payment);
  while (!*is_committed && scheduler_.get_time() < deadline) {
    for (const Host& host : instances_) {
      for (const Payment& accounts : pairs) {
        int& pending_count = (*pending_counts)[{cluster_.get_node(host).process, accounts.id}];
        if (get_access_mode(host) != AccessMode::kReadWrite || pending_count != 0) continue;
        ++pending_count;
        Program program = draw_payment(0);
        program.payment.source = accounts.source;
        program.payment.destination = accounts.destination;
        program.message_size = 100;
        submit_program(host, program,
                       [is_committed, pending_counts, &pending_count](const CommitAttempt& attempt) {
                         --pending_count;
                         *is_committed |= attempt.outcome == CommitOutcome::kCommitted;
                       });
      }
    }
    scheduler_.run_until([&] { return *is_committed; },
                         std::min<Duration>(40ms, deadline - scheduler_.get_time()));
  }
  return *is_committed;
}

bool Workload::has_pending_attempt(const std::deque<CommitAttempt>& attempts) const {
  return std::ranges::any_of(attempts, [&](const CommitAttempt& attempt) {
    // A running instance must answer; what a stopped one forwarded may still commit for a moment.
    return attempt.end_time == Duration::zero() &&
           (cluster_.get_node(attempt.host).process == attempt.process ||
            scheduler_.get_time() < attempt.start_time + 1s);
  });
}

Program Workload::draw_payment(uint64_t client_index) {
  Payment payment{client_index << 32 | (payments_.size() + 1), draw_account(client_index), 0,
                  static_cast<int64_t>(1 + scheduler_.draw_below(1000))};
  do {
    payment.destination = draw_account(client_index);
  } while (payment.destination == payment.source);
  payments_.push_back(payment);
  return {.payment = payment, .message_size = draw_message_size()};
}

uint32_t Workload::draw_message_size() {
  if (!scheduler_.draw_percent(large_message_percent_)) return 10 + scheduler_.draw_below(1200);
  if (scheduler_.draw_below(300) == 0) return 1'000'000;
  return 1000 + scheduler_.draw_below(scheduler_.draw_element({1000, 8000, 8000, 19'000}));
}

Program Workload::draw_revision() {
  const auto inserted =
      revisable_payments_.begin() + static_cast<ptrdiff_t>(scheduler_.draw_below(revisable_payments_.size()));
  const Program program{
      scheduler_.draw_element({Program::Kind::kReplaceMessage, Program::Kind::kDeletePayment}),
      inserted->payment, 0, inserted->attempt_index, draw_message_size()};
  if (program.kind == Program::Kind::kDeletePayment) revisable_payments_.erase(inserted);
  return program;
}

AccessMode Workload::get_access_mode(const Host& host) {
  const SimulatedCluster::Node& node = cluster_.get_node(host);
  return node.instance ? node.instance->get_access().mode : AccessMode::kUnavailable;
}

void Workload::schedule_step(Client& client, Duration delay) {
  scheduler_.schedule_after(delay, [this, &client, step = ++client.step] {
    if (step == client.step && is_running_) run_step(client);
  });
}

void Workload::finish_step(Client& client, uint64_t step) {
  if (step != client.step) return;
  client.is_idle = true;
  schedule_step(
      client, scheduler_.draw_duration(50us, scheduler_.get_time() < burst_end_time_ ? 3ms : max_idle_time_));
}

void Workload::run_step(Client& client) {
  client.is_idle = false;
  // The client goes on after this time even if its operation is still running.
  schedule_step(client,
                scheduler_.draw_duration(10ms, scheduler_.get_time() < burst_end_time_ ? 50ms : 600ms));
  scheduler_.draw_percent(65) ? start_write(client) : start_read(client);
}

void Workload::start_write(Client& client) {
  const std::optional<Host> host = draw_host(client.index, true);
  if (!host) return;
  using Kind = Program::Kind;
  Program program{scheduler_.draw_element({Kind::kWriteScratch, Kind::kDeleteScratch})};
  if (scratch_percent_ != 0 && scheduler_.draw_percent(2)) {
    program = {.kind = Kind::kAudit, .argument = scheduler_.draw_percent(10) ? 1U : 0U};
  } else if (scheduler_.draw_percent(scratch_percent_)) {
    if (scheduler_.draw_percent(10)) program.kind = Kind::kReplaceScratch;
    program.argument = scheduler_.draw_below(20);
  } else if (scratch_percent_ != 0 && scheduler_.draw_percent(1)) {
    program.argument = Program::kScratchBatch;
  } else if (!revisable_payments_.empty() && scheduler_.draw_percent(revision_percent_)) {
    program = draw_revision();
  } else if (client.unresolved_payment && scheduler_.draw_percent(60)) {
    program = *client.unresolved_payment;
    retried_payments_.insert(program.payment.id);
  } else {
    client.unresolved_payment = program = draw_payment(client.index);
    if (scheduler_.draw_percent(locking_read_percent_)) program.kind = Kind::kLockAccounts;
  }
  submit_write(client, client.step, *host, program);
}

void Workload::submit_write(Client& client, uint64_t step, const Host& host, const Program& program) {
  const auto continue_client = [this, &client, step](const CommitAttempt& attempt) {
    Program answered = attempt.program;
    if (answered.kind == Program::Kind::kLockAccounts && is_running_) {
      answered.kind = Program::Kind::kPay;
      answered.argument = answered.attempt_index;
      return submit_write(client, step, attempt.host, answered);
    }
    if (answered.kind == Program::Kind::kLockAccounts) release_row_locks(attempt);
    if (answered.kind == Program::Kind::kPay && attempt.outcome <= CommitOutcome::kRolledBack) {
      if (client.unresolved_payment && client.unresolved_payment->payment == answered.payment)
        client.unresolved_payment.reset();
      if (!retried_payments_.contains(answered.payment.id)) revisable_payments_.push_back(answered);
    }
    finish_step(client, step);
  };
  submit_program(host, program, continue_client, program.kind == Program::Kind::kLookUp && step % 4 != 0);
}

void Workload::release_row_locks(const CommitAttempt& locking_read) {
  SimulatedCluster::Node& node = cluster_.get_node(locking_read.host);
  node.session_loop->post_task([&node, owner_id = make_transaction(locking_read.program).owner_id] {
    const auto send_request = [instance = node.instance.get(), loop = node.session_loop](
                                  const CommitRequest& request, const CommitCallback& /*callback*/) {
      loop->post_task([instance, request] { instance->submit_commit(request, [](const CommitResult&) {}); });
    };
    node.submitter({.owner_id = owner_id, .needs_coordinator = true}, {}, send_request, {});
  });
}

void Workload::start_read(Client& client) {
  const std::optional<Host> host = draw_host(client.index, false);
  if (!host) return;
  if (!payments_.empty() && get_access_mode(*host) == AccessMode::kReadWrite && scheduler_.draw_percent(30))
    return submit_write(client, client.step, *host, {Program::Kind::kLookUp, draw_recent_payment()});
  // No client waits for a long read, which would lower the load.
  if (scheduler_.draw_percent(long_read_percent_)) {
    const Duration idle_time = scheduler_.draw_duration(0s, 3s);
    submit_query(
        *host, draw_query(), [](const CompletedRead*) {}, idle_time);
  }
  submit_query(*host, draw_query(),
               [this, &client, step = client.step](const CompletedRead*) { finish_step(client, step); });
}

// Writers mostly keep to one instance, so that some of their transactions depend on no other stream.
std::optional<Host> Workload::draw_host(uint64_t client_index, bool is_for_write) {
  const bool needs_primary = is_for_write ? scheduler_.draw_percent(97) : scheduler_.draw_percent(30);
  std::vector<Host> hosts;
  std::ranges::copy_if(instances_, std::back_inserter(hosts), [&](const Host& host) {
    return needs_primary ? get_access_mode(host) == AccessMode::kReadWrite
                         : !!cluster_.get_node(host).instance;
  });
  if (hosts.empty()) return std::nullopt;
  return is_for_write && scheduler_.draw_percent(90) ? hosts[client_index % hosts.size()]
                                                     : scheduler_.draw_element(hosts);
}

uint32_t Workload::draw_account(uint64_t client_index) {
  if (scheduler_.draw_percent(hot_account_percent_)) {
    return scheduler_.draw_below(kHotAccountCount) * kAccountsPerClient;
  }
  if (scheduler_.draw_percent(10)) return scheduler_.draw_below(account_count_);
  return client_index % clients_.size() * kAccountsPerClient + scheduler_.draw_below(kAccountsPerClient);
}

Payment Workload::draw_recent_payment() {
  const size_t age =
      scheduler_.draw_below(std::min<size_t>(payments_.size(), scheduler_.draw_element({8, 500})));
  return payments_[payments_.size() - 1 - age];
}

Query Workload::draw_query() {
  Query query{.scans_accounts = scheduler_.draw_percent(15),
              .scans_payments = scheduler_.draw_percent(1),
              .scans_scratch = scheduler_.draw_percent(scratch_percent_)};
  for (size_t count = 1 + scheduler_.draw_below(3); count > 0 && !payments_.empty(); --count) {
    const Payment payment = draw_recent_payment();
    if (scheduler_.draw_percent(50)) query.payment_ids.push_back(payment.id);
    if (scheduler_.draw_percent(60)) query.accounts.push_back(payment.source);
  }
  return query;
}

}  // namespace redoguard
