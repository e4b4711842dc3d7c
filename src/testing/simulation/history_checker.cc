#include "testing/simulation/history_checker.h"

#include <set>

#include "common/base/wall_time.h"

namespace redoguard {
namespace {

double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

std::string describe_attempt(const CommitAttempt& attempt) {
  return fmt::format("attempt={} payment={:x} host={} epoch_index={} scn={} time={:.6f}..{:.6f}",
                     attempt.program.attempt_index, attempt.program.payment.id, attempt.host.get_name(),
                     attempt.epoch_index, attempt.scn, to_seconds(attempt.start_time),
                     to_seconds(attempt.end_time));
}

std::string describe_read(const CompletedRead& read) {
  return fmt::format("read_host={} snapshot_epoch={} snapshot_scn={} read_time={:.6f}..{:.6f}",
                     read.host.get_name(), read.snapshot.epoch, read.snapshot.scn,
                     to_seconds(read.start_time), to_seconds(read.end_time));
}

// A surviving payment, and the range in which its SCN must lie. The range of an acknowledged one is one SCN.
struct OrderedPayment {
  PaymentRow row;
  Scn minimum_scn;
  Scn maximum_scn = kMaxScn;
};

struct AccountVersion {
  AccountRow row;
  OrderedPayment* payment = nullptr;  // That made the version; nullptr for version 0.
};

// The highest SCN that clients had seen before each time, with the index of its epoch.
class SeenScns {
 public:
  using Observation = std::pair<Scn, size_t>;

  void add_observation(Duration time, const Observation& seen) { scns_[time] = std::max(scns_[time], seen); }
  void accumulate_maximum() {
    Observation maximum;
    for (auto& [time, seen] : scns_) seen = maximum = std::max(maximum, seen);
  }
  [[nodiscard]] Observation get_maximum_before(Duration time) const {
    const auto next = scns_.lower_bound(time);
    return next == scns_.begin() ? Observation{} : std::prev(next)->second;
  }

 private:
  std::map<Duration, Observation> scns_;
};

class HistoryChecker {
 public:
  HistoryChecker(const History& history, const QueryResult& final_state)
      : history_(history), final_state_(final_state) {}

  void check_all() {
    if (!final_state_.error.empty()) throw Violation("inconsistent pages: {}", final_state_.error);
    check_single_primary();
    for (const auto& [id, row] : final_state_.payments) add_payment(*row);
    for (const CommitAttempt& attempt : history_.attempts) check_attempt(attempt);
    build_account_versions();
    for (const CommitAttempt& attempt : history_.attempts) {
      if (is_kept_commit(attempt)) row_writes_[attempt.program.payment.id].push_back(&attempt);
    }
    check_last_writers({.snapshot = {kMaxScn}, .result = final_state_});
    check_monotonic_reads();
    for (const CompletedRead& read : history_.reads) check_read(read);
    check_current_reads();
    check_serial_order();
    check_real_time_order();
    check_frame_times();
  }

 private:
  [[nodiscard]] bool is_reported_lost(size_t epoch_index, Scn scn, bool needs_exact_report = false) const {
    return std::ranges::any_of(history_.losses, [&](const PermittedLoss& loss) {
      return loss.includes_commit(epoch_index, scn) &&
             (loss.is_exact || scn > loss.max_kept_scn || !needs_exact_report);
    });
  }

  [[nodiscard]] bool is_kept_commit(const CommitAttempt& attempt) const {
    return attempt.outcome == CommitOutcome::kCommitted && attempt.scn != Scn{} &&
           !is_reported_lost(attempt.epoch_index, attempt.scn);
  }

  void add_payment(const PaymentRow& row) {
    if (row.attempt_index >= history_.attempts.size() ||
        history_.attempts[row.attempt_index].program.payment != row.payment) {
      throw Violation("payment that nobody submitted: payment={:x}", row.payment.id);
    }
    const CommitAttempt& attempt = history_.attempts[row.attempt_index];
    OrderedPayment& payment = payments_[row.payment.id] = {row};
    if (attempt.outcome == CommitOutcome::kUnknown) return;
    if (attempt.outcome != CommitOutcome::kCommitted) {
      throw Violation("refused commit exists: {}", describe_attempt(attempt));
    }
    if (is_reported_lost(attempt.epoch_index, attempt.scn, true))
      throw Violation("commit reported lost exists: {}", describe_attempt(attempt));
    payment.minimum_scn = payment.maximum_scn = attempt.scn;
  }

  [[nodiscard]] bool has_survived(const PaymentRow& row) const {
    const auto found = payments_.find(row.payment.id);
    return found != payments_.end() && found->second.row == row;
  }

  void check_attempt(const CommitAttempt& attempt) const {
    if (!attempt.output.error.empty()) {
      throw Violation("inconsistent pages: {} {}", attempt.output.error, describe_attempt(attempt));
    }
    const Program& program = attempt.program;
    if (program.kind != Program::Kind::kPay || attempt.outcome > CommitOutcome::kRolledBack ||
        has_survived(attempt.output.payments.at(program.payment.id).value_or(PaymentRow{}))) {
      return;
    }
    if (is_kept_commit(attempt)) throw Violation("acknowledged commit lost: {}", describe_attempt(attempt));
    if (attempt.outcome == CommitOutcome::kRolledBack && !is_reported_lost(attempt.epoch_index, kMaxScn)) {
      throw Violation("duplicate key of a lost payment: {}", describe_attempt(attempt));
    }
    if (attempt.outcome == CommitOutcome::kCommitted) check_dropped_commit(attempt);
  }

  void check_dropped_commit(const CommitAttempt& attempt) const {
    const auto is_reported_in_time = [&](const PermittedLoss& loss) {
      return loss.includes_commit(attempt.epoch_index, attempt.scn) &&
             history_.clocks.find_earliest_time(loss.complete_time) <= attempt.end_time;
    };
    if (std::ranges::none_of(history_.losses, is_reported_in_time)) {
      throw Violation("lost commit precedes the reported time: {}", describe_attempt(attempt));
    }
    check_exports(attempt);
  }

  // A seeded site can serve a commit that is only in its pages.
  [[nodiscard]] std::vector<RecordCopy> list_copies(const CommitAttempt& attempt) const {
    std::map<std::string, Duration> times{{attempt.host.site, attempt.end_time}};
    for (const CompletedRead& read : history_.reads) {
      if (read.epoch_index != attempt.epoch_index || read.snapshot.scn < attempt.scn) continue;
      Duration& time = times.try_emplace(read.host.site, read.end_time).first->second;
      time = std::min(time, read.end_time);
    }
    std::vector<RecordCopy> copies = history_.records.at(attempt.scn).copies;
    for (const auto& [site, time] : times) copies.push_back({site, attempt.start_time, time});
    return copies;
  }

  void check_exports(const CommitAttempt& attempt) const {
    const RedoRecord& record = history_.records.at(attempt.scn);
    bool has_removed_copy = false;
    for (const RecordCopy& copy : list_copies(attempt)) {
      const auto includes_copy = [&](const RemovedTail& tail) {
        return tail.site == copy.site && tail.time > copy.earliest_time &&
               tail.copy_time < copy.latest_time && !record.dependencies.is_covered_by(tail.kept) &&
               !record.is_voided_by(tail.other_cuts);
      };
      // Such a seed drops nothing, and the copy on its source still needs an export.
      const auto keeps_record = [&](const ObservedSeed& seed) {
        return seed.site == copy.site && seed.time > copy.earliest_time &&
               std::ranges::count(seed.epoch_indexes, attempt.epoch_index) != 0 &&
               !record.is_voided_by(seed.cuts);
      };
      if (std::ranges::any_of(history_.removed_tails, includes_copy)) {
        has_removed_copy = true;
      } else if (std::ranges::none_of(history_.seeds, keeps_record)) {
        throw Violation("dropped commit was not exported: site={} copy_time={:.6f} {}", copy.site,
                        to_seconds(copy.latest_time), describe_attempt(attempt));
      }
    }
    if (!has_removed_copy)
      throw Violation("seeds erased every copy of a dropped commit: {}", describe_attempt(attempt));
  }

  void build_account_versions() {
    size_t change_count = 0;
    for (const auto& [account, row] : final_state_.accounts) {
      std::vector<AccountVersion>& versions = versions_[account] = list_changes(account, row.version);
      for (size_t version = 1; version < versions.size(); ++version) {
        versions[version].row.balance += versions[version - 1].row.balance;
        const CommitAttempt& attempt = history_.attempts[versions[version].payment->row.attempt_index];
        if (attempt.outcome == CommitOutcome::kCommitted &&
            attempt.output.accounts.at(account) != versions[version].row) {
          throw Violation("payment returned another account row: account={} {}", account,
                          describe_attempt(attempt));
        }
      }
      if (versions.back().row != row)
        throw Violation("balance differs from the payments: account={}", account);
      change_count += row.version;
    }
    if (change_count != 2 * payments_.size()) {
      throw Violation("payment without its account change: payment_count={} change_count={}",
                      payments_.size(), change_count);
    }
  }

  // Each balance in the result is the difference from the previous version.
  std::vector<AccountVersion> list_changes(uint32_t account, uint64_t last_version) {
    std::vector<AccountVersion> versions(last_version + 1);
    std::set<PaymentId> payment_ids;
    const AccountLog* log = &final_state_.account_logs.at(account);
    for (uint64_t version = last_version; version > 0; --version) {
      const CommitAttempt& attempt = history_.attempts.at(log->at(version % log->size()));
      const Payment& payment = attempt.program.payment;
      if (!has_survived({payment, attempt.program.attempt_index}) || !payment_ids.insert(payment.id).second ||
          (account != payment.source && account != payment.destination)) {
        throw Violation("account change without a payment: account={} version={} {}", account, version,
                        describe_attempt(attempt));
      }
      versions[version] = {
          {account == payment.source ? -payment.amount : payment.amount, version, payment.id},
          &payments_.at(payment.id)};
      // The log that this payment returned reaches further back.
      if (attempt.outcome == CommitOutcome::kCommitted) log = &attempt.output.account_logs.at(account);
    }
    return versions;
  }

  // Each payment row shows the last insertion, change or deletion up to the snapshot.
  void check_last_writers(const CompletedRead& read) {
    for (const auto& [id, attempt_index] : read.result.last_writers) {
      const CommitAttempt& writer = history_.attempts.at(attempt_index);
      const bool is_unknown = writer.outcome == CommitOutcome::kUnknown;
      if (writer.program.payment.id != id ||
          (!is_unknown && (writer.outcome != CommitOutcome::kCommitted || writer.scn > read.snapshot.scn))) {
        throw Violation("row version that was not committed: {} {}", describe_attempt(writer),
                        describe_read(read));
      }
      for (const CommitAttempt* other : row_writes_[id]) {
        const bool is_later =
            is_unknown ? other->program.kind == Program::Kind::kDeletePayment : other->scn > writer.scn;
        if (is_later && other->scn <= read.snapshot.scn) {
          throw Violation("outdated row version: missing {} {}", describe_attempt(*other),
                          describe_read(read));
        }
      }
    }
  }

  void check_read(const CompletedRead& read) {
    if (!read.result.error.empty()) {
      throw Violation("inconsistent pages: {} {}", read.result.error, describe_read(read));
    }
    int64_t total_balance = 0;
    for (const auto& [account, row] : read.result.accounts) total_balance += row.balance;
    if (read.query.scans_accounts && total_balance != 0) {
      throw Violation("snapshot is no prefix: total_balance={} {}", total_balance, describe_read(read));
    }
    if (is_reported_lost(read.epoch_index, read.snapshot.scn)) {
      if (read.last_kept_scn >= read.snapshot.scn) return;
      CompletedRead equivalent_read = read;
      equivalent_read.snapshot.scn = read.last_kept_scn;
      return check_read(equivalent_read);
    }

    check_last_writers(read);
    for (const auto& [account, row] : read.result.accounts) {
      const std::vector<AccountVersion>& versions = versions_[account];
      if (row.version >= versions.size() || versions[row.version].row != row) {
        throw Violation("read returned lost data: account={} version={} payment={:x} {}", account,
                        row.version, row.last_payment_id, describe_read(read));
      }
      if (row.version > 0) observe_payment(read, *versions[row.version].payment, true);
      if (row.version + 1 < versions.size()) observe_payment(read, *versions[row.version + 1].payment, false);
    }
    for (const auto& [id, row] : read.result.payments) {
      if (row && !has_survived(*row)) {
        throw Violation("read returned lost data: payment={:x} {}", id, describe_read(read));
      }
      if (payments_.contains(id)) observe_payment(read, payments_.at(id), row.has_value());
    }
    if (!read.query.scans_payments) return;
    for (auto& [id, payment] : payments_) {
      if (!read.result.payments.contains(id)) observe_payment(read, payment, false);
    }
  }

  void observe_payment(const CompletedRead& read, OrderedPayment& payment, bool is_visible) {
    if (is_visible) {
      payment.maximum_scn = std::min(payment.maximum_scn, read.snapshot.scn);
      visible_payments_.emplace_back(read.end_time, &payment);
    } else {
      payment.minimum_scn = std::max(payment.minimum_scn, Scn{read.snapshot.scn.value + 1});
    }
    if (payment.minimum_scn > payment.maximum_scn) {
      throw Violation("snapshot is no prefix: is_visible={} {} {}", is_visible,
                      describe_attempt(history_.attempts[payment.row.attempt_index]), describe_read(read));
    }
  }

  // Locking reads and point lookups have no snapshot SCN. What they return must survive, and must include
  // every payment that a client had seen when they started.
  void check_current_reads() {
    std::vector<std::pair<const CommitAttempt*, const OrderedPayment*>> missed_payments;
    for (const CommitAttempt& attempt : history_.attempts) {
      const Program::Kind kind = attempt.program.kind;
      if ((kind != Program::Kind::kLookUp && kind != Program::Kind::kLockAccounts) ||
          is_reported_lost(attempt.epoch_index, kMaxScn)) {
        continue;
      }
      for (const OrderedPayment* payment : observe_current_read(attempt))
        missed_payments.emplace_back(&attempt, payment);
    }
    std::map<const OrderedPayment*, Duration> seen_times;
    for (const auto& [id, payment] : payments_) {
      const CommitAttempt& attempt = history_.attempts[payment.row.attempt_index];
      seen_times[&payment] = is_kept_commit(attempt) ? attempt.end_time : Duration::max();
    }
    for (const auto& [time, payment] : visible_payments_)
      seen_times[payment] = std::min(seen_times[payment], time);
    for (const auto& [attempt, payment] : missed_payments) {
      if (seen_times[payment] >= attempt->start_time) continue;
      throw Violation("stale read of current pages: missed_payment={:x} {}", payment->row.payment.id,
                      describe_attempt(*attempt));
    }
  }

  // Returns the payments that follow the rows which `attempt` has read.
  std::vector<const OrderedPayment*> observe_current_read(const CommitAttempt& attempt) {
    std::vector<const OrderedPayment*> missed_payments;
    for (const auto& [account, row] : attempt.output.accounts) {
      const std::vector<AccountVersion>& versions = versions_[account];
      if (row.version >= versions.size() || versions[row.version].row != row)
        throw Violation("read returned lost data: account={} {}", account, describe_attempt(attempt));
      if (row.version > 0) visible_payments_.emplace_back(attempt.end_time, versions[row.version].payment);
      if (row.version + 1 < versions.size()) missed_payments.push_back(versions[row.version + 1].payment);
    }
    for (const auto& [id, row] : attempt.output.payments) {
      if (row && !has_survived(*row))
        throw Violation("read returned lost data: {}", describe_attempt(attempt));
      if (row) visible_payments_.emplace_back(attempt.end_time, &payments_.at(id));
      if (!row && payments_.contains(id)) missed_payments.push_back(&payments_.at(id));
    }
    return missed_payments;
  }

  void check_serial_order() const {
    for (const auto& [account, versions] : versions_) {
      Scn scn;
      for (const AccountVersion& version : std::span(versions).subspan(1)) {
        scn = std::max(Scn{scn.value + 1}, version.payment->minimum_scn);
        if (scn <= version.payment->maximum_scn) continue;
        throw Violation("SCN order contradicts the order of changes: account={} {}", account,
                        describe_attempt(history_.attempts[version.payment->row.attempt_index]));
      }
    }
    std::map<Scn, const CommitAttempt*> commits;
    for (const CommitAttempt& attempt : history_.attempts) {
      if (!is_kept_commit(attempt) || commits.emplace(attempt.scn, &attempt).second) continue;
      throw Violation("duplicate SCN: {} {}", describe_attempt(attempt),
                      describe_attempt(*commits[attempt.scn]));
    }
  }

  void check_single_primary() const {
    std::map<size_t, Duration> first_commit_times;
    for (const CommitAttempt& attempt : history_.attempts) {
      if (attempt.outcome != CommitOutcome::kCommitted) continue;
      Duration& first_time =
          first_commit_times.try_emplace(attempt.epoch_index, attempt.end_time).first->second;
      first_time = std::min(first_time, attempt.end_time);
      for (const auto& [epoch_index, time] : first_commit_times) {
        if (epoch_index <= attempt.epoch_index || time > attempt.start_time) continue;
        throw Violation("two primaries: later_epoch_index={} {}", epoch_index, describe_attempt(attempt));
      }
    }
  }

  void check_real_time_order() const {
    SeenScns seen;
    for (const auto& [time, payment] : visible_payments_) {
      seen.add_observation(time,
                           {payment->minimum_scn, history_.attempts[payment->row.attempt_index].epoch_index});
    }
    for (const CommitAttempt& attempt : history_.attempts) {
      if (is_kept_commit(attempt)) seen.add_observation(attempt.end_time, {attempt.scn, attempt.epoch_index});
    }
    seen.accumulate_maximum();

    for (const CommitAttempt& attempt : history_.attempts) {
      if (const Scn scn = seen.get_maximum_before(attempt.start_time).first;
          is_kept_commit(attempt) && attempt.scn <= scn) {
        throw Violation("SCN order contradicts real time: seen_scn={} {}", scn, describe_attempt(attempt));
      }
    }
    for (const CompletedRead& read : history_.reads) check_freshness(read, seen);
    for (const CompletedRead& report : history_.reported_lags) check_freshness(report, seen);
  }

  void check_freshness(const CompletedRead& read, const SeenScns& seen) const {
    const auto check_complete_at = [&](Duration time, std::string_view failure) {
      const auto [scn, epoch_index] = seen.get_maximum_before(time);
      // The read's epoch may have dropped the commit, before a forced promotion dropped that epoch instead.
      if (read.snapshot.scn >= scn ||
          (epoch_index < read.epoch_index && is_reported_lost(read.epoch_index, read.snapshot.scn)))
        return;
      throw Violation("{}: seen_scn={} {}", failure, scn, describe_read(read));
    };
    if (read.is_on_primary) check_complete_at(read.start_time, "stale read on a primary");
    // The reported time is the minimum over the streams. The limiting one may have any later date that the
    // reader's clock accepts.
    const Duration max_age = std::max<Duration>(read.end_time - read.start_time,
                                                read.end_time - (read.snapshot.time - kWallClockStart));
    check_complete_at(history_.clocks.find_earliest_time(read.snapshot.time, max_age + kMaxClockSkew),
                      "reported lag is too small");
  }

  // Any frame can become the tail whose time a forced promotion reports.
  void check_frame_times() const {
    std::map<Scn, const CommitAttempt*> commits;
    for (const CommitAttempt& attempt : history_.attempts) {
      if (attempt.outcome == CommitOutcome::kCommitted) commits[attempt.scn] = &attempt;
    }
    auto frame = history_.frame_times.begin();
    Scn previous_scn;
    Duration latest_time{};  // Of the frames below `scn` in the SCN range of its epoch.
    const auto advance_scn = [&](Scn scn) {
      if (scn.value - std::exchange(previous_scn, scn).value > kEpochScnGap / 2) latest_time = {};
    };
    for (const auto& [scn, attempt] : commits) {
      for (; frame != history_.frame_times.end() && frame->first < scn; ++frame) {
        advance_scn(frame->first);
        latest_time = std::max(latest_time, history_.clocks.find_earliest_time(frame->second));
      }
      advance_scn(scn);
      if (latest_time > attempt->end_time)
        throw Violation("a frame below a commit is dated after its acknowledgement: {}",
                        describe_attempt(*attempt));
    }
  }

  // Also across restarts and role changes of the instance.
  void check_monotonic_reads() const {
    std::map<Host, SeenScns> seen;
    for (const CompletedRead& read : history_.reads) {
      if (!is_reported_lost(read.epoch_index, read.snapshot.scn))
        seen[read.host].add_observation(read.end_time, {read.snapshot.scn, read.epoch_index});
    }
    for (auto& [host, scns] : seen) scns.accumulate_maximum();
    for (const CompletedRead& read : history_.reads) {
      const Scn scn = seen[read.host].get_maximum_before(read.start_time).first;
      if (read.snapshot.scn < scn)
        throw Violation("snapshot went backwards: earlier_scn={} {}", scn, describe_read(read));
    }
  }

  const History& history_;
  const QueryResult& final_state_;
  std::map<PaymentId, OrderedPayment> payments_;
  std::map<uint32_t, std::vector<AccountVersion>> versions_;
  std::map<PaymentId, std::vector<const CommitAttempt*>> row_writes_;         // Acknowledged and kept.
  std::vector<std::pair<Duration, const OrderedPayment*>> visible_payments_;  // With the time of the read.
};

}  // namespace

void check_history(const History& history, const QueryResult& final_state) {
  HistoryChecker(history, final_state).check_all();
}

}  // namespace redoguard
