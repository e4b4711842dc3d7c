// Faults of one instance while another one originates or executes the same transactions.

#include <ranges>
#include <set>

#include "cluster/log/messages.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

const Host kExecutor{"a", {1}};
const Host kOrigin{"a", {2}};
const Host kOtherOrigin{"a", {3}};

void use_forwarding(ClusterSettings& settings) {
  settings.sites = {{"a", 3}, {"b", 1}, {"c", 1}};
  settings.instance.log = {.reference_horizon = settings.instance.log.reference_horizon,
                           .min_placement_access_count = 32};
  settings.instance.writer = {};
  // MappedMemory prefaults the default sizes, which takes gibibytes for each applier.
  settings.instance.applier = {.cache_size = 32 * kMebibyte,
                               .version_history_size = 8 * kMebibyte,
                               .change_buffer_size = 32 * kMebibyte,
                               .handoff_log_size = 16 * kMebibyte};
  settings.instance.shipping = {.is_assistance_enabled = false};
}

// Payments with stored messages between the same two accounts, so that they run on one instance.
class ConflictingPayments {
 public:
  explicit ConflictingPayments(Scenario& scenario) : scenario_(scenario) {
    scenario.workload.stop_clients();
    scenario.cluster.get_store().disable_anomalies();
    // The samples of the initial load expire.
    scenario.run_for(6s);
    const auto is_forwarding = std::make_shared<bool>();
    scenario.environment.get_network().add_observer(
        [is_forwarding](const Host&, const Host& destination, const Message& message) {
          *is_forwarding |=
              message.type == ForwardedPrograms::kType && destination == kExecutor &&
              decode_value<ForwardedPrograms>(message.header).value().headers.front().values.has_value();
        });
    submit_payments(500ms);
    if (!*is_forwarding)
      throw Violation("no program with values was forwarded to instance {}", kExecutor.get_name());
  }

  // Returns the index of the first attempt.
  size_t submit_payments(Duration duration, Duration interval = 10ms) {
    const size_t first_index = scenario_.history.attempts.size();
    for (; duration > 0s; duration -= interval) {
      for (const Host& host : {kExecutor, kOrigin, kOtherOrigin}) submit_payment(host);
      scenario_.run_for(interval);
    }
    return first_index;
  }

  void submit_payment(const Host& host, uint32_t message_size = 3000) {
    Program program = scenario_.workload.draw_payment(0);
    program.payment.source = 0;
    program.payment.destination = 1;
    program.message_size = message_size;
    scenario_.workload.submit_program(host, program, [](const CommitAttempt&) {});
  }

  void expect_commits(size_t first_index, const Host& host, Duration max_latency) const {
    expect_outcomes(first_index, scenario_.history.attempts.size(), host, max_latency,
                    {CommitOutcome::kCommitted});
  }

  // Each of `expected_outcomes` must occur, and no other one.
  void expect_outcomes(size_t first_index, size_t end_index, const Host& host, Duration max_latency,
                       const std::set<CommitOutcome>& expected_outcomes) const {
    EXPECT_EQ(collect_outcomes(first_index, end_index, host, max_latency, expected_outcomes),
              expected_outcomes)
        << "host=" << host.get_name();
  }

  // Throws Violation for a late outcome, or one that is not among `expected_outcomes`.
  [[nodiscard]] std::set<CommitOutcome> collect_outcomes(
      size_t first_index, size_t end_index, const Host& host, Duration max_latency,
      const std::set<CommitOutcome>& expected_outcomes) const {
    std::set<CommitOutcome> outcomes;
    for (const CommitAttempt& attempt :
         scenario_.history.attempts | std::views::take(end_index) | std::views::drop(first_index)) {
      const Duration latency = attempt.end_time - attempt.start_time;
      if (attempt.host != host) continue;
      outcomes.insert(attempt.outcome);
      if (expected_outcomes.contains(attempt.outcome) && latency <= max_latency) continue;
      throw Violation("attempt={} host={} outcome={} latency_ms={}", attempt.program.attempt_index,
                      host.get_name(), static_cast<int>(attempt.outcome), latency / 1ms);
    }
    return outcomes;
  }

 private:
  Scenario& scenario_;
};

void delay_origin(Scenario& scenario, Duration delay) {
  for (const Host& host : scenario.cluster.list_processes("b"))
    scenario.environment.get_network().get_link(kOrigin, host).extra_delay = delay;
}

// Returns true if each origin had both a committed and a refused payment.
bool kill_executor_before_its_results_arrive(Scenario& scenario) {
  ConflictingPayments payments(scenario);
  Network& network = scenario.environment.get_network();
  // The results that storage's answers would release stay at the executor; later records are not even stored.
  network.cut_link({"a"}, kExecutor);
  const size_t first_index = payments.submit_payments(20ms, 2ms);
  network.cut_link(kExecutor, {"a"});
  payments.submit_payments(20ms, 2ms);
  network.reset_connections(kExecutor, {"a"});
  scenario.cluster.stop_host(kExecutor);
  network.heal_link({"a"}, kExecutor);
  network.heal_link(kExecutor, {"a"});
  const size_t end_index = scenario.history.attempts.size();
  for (const Host& host : {kOrigin, kOtherOrigin}) payments.submit_payment(host);
  scenario.run_for(2s);
  // The history checker requires that exactly the committed payments exist.
  const std::set expected_outcomes{CommitOutcome::kCommitted, CommitOutcome::kUnavailable};
  bool has_all_outcomes = true;
  for (const Host& host : {kOrigin, kOtherOrigin}) {
    payments.expect_commits(end_index, host, failure_timing::kMaxRecoveryTime);
    has_all_outcomes &=
        payments.collect_outcomes(first_index, end_index, host, failure_timing::kMaxRecoveryTime,
                                  expected_outcomes) == expected_outcomes;
  }
  scenario.cluster.start_host(kExecutor);
  return has_all_outcomes;
}

// The schedule decides whether a kill leaves a payment of each origin without a record.
void kill_executor_until_payments_are_refused(Scenario& scenario) {
  for (int kill_count = 1; !kill_executor_before_its_results_arrive(scenario); ++kill_count) {
    ASSERT_LT(kill_count, 3);
    scenario.run_until_all_writable("a");
  }
}

TEST(CommitPathTest, SurvivorsLearnTheOutcomeOfEachPaymentOfAKilledExecutor) {
  check_scenario(kill_executor_until_payments_are_refused, {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, SurvivorLearnsTheOutcomeOfEachPaymentOfAnExecutorThatLeaves) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        Network& network = scenario.environment.get_network();
        const auto has_left = scenario.observe_departures();
        // The executor always holds results that wait for storage.
        network.get_link({"a"}, kExecutor).extra_delay = 40ms;
        network.reset_connections(kExecutor, kOrigin);
        const size_t first_index = payments.submit_payments(failure_timing::kBrokenConnectionTimeout + 200ms);
        network.get_link({"a"}, kExecutor).extra_delay = {};
        scenario.run_for(2s);
        EXPECT_TRUE(*has_left);
        for (const CommitAttempt& attempt : scenario.history.attempts | std::views::drop(first_index)) {
          if (attempt.host == kOtherOrigin && attempt.outcome == CommitOutcome::kUnknown)
            throw Violation("unknown outcome: attempt={}", attempt.program.attempt_index);
        }
      },
      {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, SurvivorsLearnTheOutcomeOfEachPaymentOfAnExecutorThatLosesItsStorageLink) {
  for (const bool is_one_way : {false, true}) {
    check_scenario(
        [=](Scenario& scenario) {
          ConflictingPayments payments(scenario);
          Network& network = scenario.environment.get_network();
          network.cut_link({"a"}, kExecutor);
          if (!is_one_way) network.cut_link(kExecutor, {"a"});
          const size_t first_index = payments.submit_payments(20ms, 2ms);
          const size_t end_index = scenario.history.attempts.size();
          scenario.run_for(2s);
          for (const Host& host : {kOrigin, kOtherOrigin}) {
            std::ignore =
                payments.collect_outcomes(first_index, end_index, host, failure_timing::kMaxRecoveryTime,
                                          {CommitOutcome::kCommitted, CommitOutcome::kUnavailable});
          }
          network.heal_link({"a"}, kExecutor);
          if (!is_one_way) network.heal_link(kExecutor, {"a"});
        },
        {.adjust_settings = use_forwarding});
  }
}

TEST(CommitPathTest, OriginsLearnTheOutcomesOfAnExecutorWhoseStorageLinkReturnsBeforeItsEviction) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        Network& network = scenario.environment.get_network();
        network.cut_link({"a"}, kExecutor);
        const size_t first_index = payments.submit_payments(20ms, 2ms);
        const size_t end_index = scenario.history.attempts.size();
        scenario.run_for(750ms);
        network.heal_link({"a"}, kExecutor);
        scenario.run_for(2s);
        for (const Host& host : {kOrigin, kOtherOrigin}) {
          std::ignore = payments.collect_outcomes(first_index, end_index, host, 2s,
                                                  {CommitOutcome::kCommitted, CommitOutcome::kUnavailable});
        }
      },
      {.adjust_settings = use_forwarding});
}

enum class ReadPath : uint8_t { kSnapshot, kWriter, kCache };

// `callback` gets whether the read was answered with the payment.
void read_payment(Scenario& scenario, const Host& host, ReadPath path, const Payment& payment,
                  const std::function<void(std::optional<bool>)>& callback) {
  if (path == ReadPath::kSnapshot) {
    return scenario.workload.submit_query(
        host, {.payment_ids = {payment.id}}, [=](const CompletedRead* read) {
          callback(read != nullptr ? std::optional(read->result.payments.at(payment.id).has_value())
                                   : std::nullopt);
        });
  }
  scenario.workload.submit_program(
      host, {Program::Kind::kLookUp, payment},
      [=](const CommitAttempt& lookup) {
        const bool is_answered = lookup.outcome == CommitOutcome::kRolledBack;
        callback(is_answered ? std::optional(lookup.output.payments.at(payment.id).has_value())
                             : std::nullopt);
      },
      path == ReadPath::kCache);
}

// The payment reaches its executor 20 ms after the death of its origin, and the new view after 80 ms. The
// origin answers probes for earlier reads until its death, and no such answer may serve a later read.
void read_payment_after_origin_death(Scenario& scenario, ReadPath path) {
  ConflictingPayments payments(scenario);
  scenario.environment.set_thread_stalls(0, 1ms);
  scenario.workload.submit_query(kOtherOrigin, {.scans_accounts = true}, [](const auto*) {});
  scenario.run_for(100ms);
  Network& network = scenario.environment.get_network();
  const uint64_t cached_lookup_count = scenario.workload.get_cached_lookup_count();
  network.get_link(kOrigin, kExecutor).extra_delay = 60ms;
  payments.submit_payment(kOrigin);
  const Payment payment = scenario.history.attempts.back().program.payment;
  for (int count = 0; count < 50; ++count) {
    read_payment(scenario, kOtherOrigin, path, payment, [](std::optional<bool>) {});
    scenario.run_for(2ms);
  }
  EXPECT_EQ(scenario.workload.get_cached_lookup_count() > cached_lookup_count, path == ReadPath::kCache);
  for (const Host& host : {kExecutor, kOtherOrigin}) network.get_link({"a"}, host).extra_delay = 80ms;
  scenario.cluster.stop_host(kOrigin);

  // Only a snapshot must be answered.
  const auto is_missing = std::make_shared<bool>(path == ReadPath::kSnapshot);
  read_payment(scenario, kOtherOrigin, path, payment,
               [=](std::optional<bool> is_found) { *is_missing = is_found ? !*is_found : *is_missing; });
  scenario.run_for(200ms);
  for (const Host& host : {kExecutor, kOtherOrigin}) network.get_link({"a"}, host).extra_delay = {};
  network.get_link(kOrigin, kExecutor).extra_delay = {};
  scenario.run_for(failure_timing::kMaxRecoveryTime);
  const auto is_committed = std::make_shared<bool>();
  scenario.workload.submit_query(kOtherOrigin, {.payment_ids = {payment.id}}, [=](const CompletedRead* read) {
    *is_committed = read != nullptr && read->result.payments.at(payment.id);
  });
  scenario.run_for(1s);
  EXPECT_TRUE(*is_committed);
  EXPECT_FALSE(*is_missing);
  scenario.cluster.start_host(kOrigin);
}

TEST(CommitPathTest, PaymentOfADeadOriginDoesNotCommitAfterASnapshotHasMissedIt) {
  check_scenario([](Scenario& scenario) { read_payment_after_origin_death(scenario, ReadPath::kSnapshot); },
                 {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, PaymentOfADeadOriginDoesNotCommitAfterAPointLookupHasMissedIt) {
  check_scenario([](Scenario& scenario) { read_payment_after_origin_death(scenario, ReadPath::kWriter); },
                 {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, PaymentOfADeadOriginDoesNotCommitAfterACachedLookupHasMissedIt) {
  check_scenario([](Scenario& scenario) { read_payment_after_origin_death(scenario, ReadPath::kCache); },
                 {.adjust_settings = use_forwarding});
}

// The payment of the dead origin reaches the executor 20 ms after its repetition, and the new view after 80
// ms.
TEST(CommitPathTest, PaymentOfADeadOriginDoesNotRunAfterItsForwardedRepetition) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        scenario.environment.set_thread_stalls(0, 1ms);
        scenario.run_for(100ms);
        Network& network = scenario.environment.get_network();
        network.get_link(kOrigin, kExecutor).extra_delay = 60ms;
        // Without values, the repetition does not wait for the delayed link from storage.
        payments.submit_payment(kOrigin, 100);
        const Program program = scenario.history.attempts.back().program;
        scenario.run_for(100ms);
        for (const Host& host : {kExecutor, kOtherOrigin}) network.get_link({"a"}, host).extra_delay = 80ms;
        scenario.cluster.stop_host(kOrigin);
        const size_t repetition_index = scenario.history.attempts.size();
        scenario.workload.submit_program(kOtherOrigin, program, [](const CommitAttempt&) {});
        scenario.run_for(200ms);
        for (const Host& host : {kExecutor, kOtherOrigin}) network.get_link({"a"}, host).extra_delay = {};
        network.get_link(kOrigin, kExecutor).extra_delay = {};
        scenario.run_for(failure_timing::kMaxRecoveryTime);
        // It finds the key of the first attempt.
        EXPECT_EQ(scenario.history.attempts[repetition_index].outcome, CommitOutcome::kRolledBack);
        scenario.cluster.start_host(kOrigin);
      },
      {.adjust_settings = use_forwarding});
}

// The reader's commit point lags behind that of the applier's instance.
TEST(CommitPathTest, CachedLookupDoesNotMissAPaymentThatAnotherInstanceHasShown) {
  check_scenario(
      [](Scenario& scenario) {
        const ConflictingPayments payments(scenario);
        scenario.environment.set_thread_stalls(0, 1ms);
        const Payment accounts = scenario.workload.draw_payment(0).payment;
        // Its message is short, because the simulator's cached lookups read no large values.
        const auto submit_payment = [&] {
          Program program{.payment = scenario.workload.draw_payment(0).payment, .message_size = 100};
          program.payment.source = accounts.source;
          program.payment.destination = accounts.destination;
          scenario.workload.submit_program(kExecutor, program, [](const CommitAttempt&) {});
          return program.payment;
        };
        const Payment earlier_payment = submit_payment();
        const Host applier{"a", scenario.cluster.get_node(kOrigin).instance->get_view()->applier.instance};
        const Host reader = applier == kOrigin ? kOtherOrigin : kOrigin;
        const uint64_t cached_lookup_count = scenario.workload.get_cached_lookup_count();
        for (int count = 0; count < 50; ++count) {
          read_payment(scenario, reader, ReadPath::kCache, earlier_payment, [](std::optional<bool>) {});
          scenario.run_for(5ms);
        }
        EXPECT_GT(scenario.workload.get_cached_lookup_count(), cached_lookup_count);
        Network& network = scenario.environment.get_network();
        network.get_link(applier, reader).extra_delay = 30ms;
        const auto found_count = std::make_shared<int>();
        for (int count = 0; count < 10; ++count) {
          const Payment payment = submit_payment();
          const auto is_shown = std::make_shared<bool>();
          while (!*is_shown) {
            read_payment(scenario, applier, ReadPath::kCache, payment,
                         [=](std::optional<bool> is_found) { *is_shown |= is_found.value_or(false); });
            scenario.run_for(1ms);
          }
          read_payment(scenario, reader, ReadPath::kCache, payment, [=](std::optional<bool> is_found) {
            *found_count += is_found.value_or(false) ? 1 : 0;
          });
          scenario.run_for(300ms);
          // It loads a page that the payment has split.
          read_payment(scenario, reader, ReadPath::kCache, payment, [](std::optional<bool>) {});
          scenario.run_for(100ms);
        }
        EXPECT_EQ(*found_count, 10);
        network.get_link(applier, reader).extra_delay = {};
      },
      {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, OpenReadSurvivesThePauseAndEvictionOfItsInstance) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.run_for(2s);
        scenario.run_until_all_writable("a");
        const Instance& observer = *scenario.cluster.get_node(kOtherOrigin).instance;
        const Host host = observer.get_view()->applier.instance == kOrigin.instance ? kExecutor : kOrigin;
        const auto is_answered = std::make_shared<bool>();
        scenario.workload.submit_query(
            host, {.scans_accounts = true},
            [=](const CompletedRead* read) { *is_answered = read != nullptr; }, 3s);
        scenario.run_for(1s);
        scenario.cluster.pause_host(host);
        scenario.run_for(3s);
        EXPECT_EQ(observer.get_view()->members.size(), 2);
        scenario.cluster.resume_host(host);
        // The history checker requires this read to include the commits during the pause.
        scenario.workload.submit_query(host, {.scans_accounts = true}, [](const auto*) {});
        scenario.run_for(3s);
        EXPECT_TRUE(*is_answered);
      },
      {.adjust_settings = use_forwarding});
}

// Submits one payment at `origin` that stalls the writer of each other instance that receives it. Returns
// the number of those instances.
size_t run_stalling_payment(Scenario& scenario, const Host& origin) {
  struct State {
    bool is_active = true;
    TransactionId payment_id;
    std::vector<Host> executors;
  };
  ConflictingPayments payments(scenario);
  scenario.run_for(100ms);
  const auto state = std::make_shared<State>();
  scenario.environment.get_network().add_observer(
      [=, &scenario](const Host& source, const Host& executor, const Message& message) {
        if (!state->is_active || source != origin || message.type != ForwardedPrograms::kType) return;
        const TransactionId id = decode_value<ForwardedPrograms>(message.header).value().headers.front().id;
        // The collector submits programs too.
        if (state->executors.empty()) state->payment_id = id;
        if (id != state->payment_id) return;
        state->executors.push_back(executor);
        scenario.get_loop(executor, "writer").change_stall_count(1);
      });
  const size_t attempt_index = scenario.history.attempts.size();
  payments.submit_payment(origin);
  scenario.run_for(5s);
  state->is_active = false;
  for (const Host& executor : state->executors) scenario.get_loop(executor, "writer").change_stall_count(-1);
  EXPECT_EQ(scenario.history.attempts[attempt_index].outcome, CommitOutcome::kUnavailable);
  return state->executors.size();
}

TEST(CommitPathTest, ProgramThatHasStalledItsExecutorIsNotDispatchedAgain) {
  check_scenario([](Scenario& scenario) { EXPECT_EQ(run_stalling_payment(scenario, kOtherOrigin), 1); },
                 {.adjust_settings = use_forwarding});
}

// After an unknown outcome, the session would start its next transaction while this one is still runnable.
TEST(CommitPathTest, OriginWaitsPastItsDeadlineForAnExecutorThatIsStillAMember) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        scenario.run_for(100ms);
        const size_t attempt_index = scenario.history.attempts.size();
        scenario.get_loop(kExecutor, "log").stall_thread(failure_timing::kWriterSilenceLimit + 200ms);
        payments.submit_payment(kOrigin);
        scenario.run_for(2s);
        EXPECT_NE(scenario.history.attempts[attempt_index].outcome, CommitOutcome::kUnknown);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        use_forwarding(settings);
        settings.instance.log.commit_timeout = failure_timing::kWriterSilenceLimit;
      }});
}

TEST(CommitPathTest, ValuesThatDieWithTheirOriginAreNotReferenced) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        Network& network = scenario.environment.get_network();
        network.cut_link(kOrigin, {"a"});
        const size_t first_index = payments.submit_payments(100ms);
        scenario.run_for(50ms);
        payments.expect_commits(first_index, kOtherOrigin, 50ms);
        network.reset_connections(kOrigin, {"a"});
        scenario.cluster.stop_host(kOrigin);
        network.heal_link(kOrigin, {"a"});
        scenario.run_for(1s);
        scenario.cluster.start_host(kOrigin);
      },
      {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, PaymentOnItsExecutorWaitsForOneRoundTripToStorage) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        scenario.run_for(100ms);
        Link& link = scenario.environment.get_network().get_link(kExecutor, {"a"});
        link.extra_delay = 80ms;
        const size_t first_index = scenario.history.attempts.size();
        payments.submit_payment(kExecutor);
        scenario.run_for(300ms);
        payments.expect_commits(first_index, kExecutor, 2 * link.extra_delay);
        link.extra_delay = {};
      },
      {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, LateOriginDelaysOnlyItsOwnPayments) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        delay_origin(scenario, 300ms);
        payments.submit_payments(500ms);
        const size_t first_index = payments.submit_payments(500ms);
        scenario.run_for(1s);
        for (const Host& host : {kExecutor, kOtherOrigin}) payments.expect_commits(first_index, host, 100ms);
        delay_origin(scenario, 0s);
        scenario.run_for(1s);
        payments.expect_commits(first_index, kOrigin, 1s);
      },
      {.adjust_settings = use_forwarding});
}

// A second executor would compete with it for the pages of the payments.
void check_starved_executor(const std::function<void(Scenario&, ConflictingPayments&)>& starve_executor) {
  check_scenario(
      [&](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        const auto has_other_executor = std::make_shared<bool>();
        scenario.environment.get_network().add_observer(
            [has_other_executor](const Host&, const Host& destination, const Message& message) {
              *has_other_executor |=
                  message.type == ForwardedPrograms::kType && destination != kExecutor &&
                  decode_value<ForwardedPrograms>(message.header).value().headers.front().values.has_value();
            });
        starve_executor(scenario, payments);
        EXPECT_FALSE(*has_other_executor);
      },
      {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, StarvedExecutorKeepsItsProgramsDuringLapsesOfItsLease) {
  check_starved_executor([](Scenario& scenario, ConflictingPayments& payments) {
    Network& network = scenario.environment.get_network();
    // It then has only grants, which each pause outlasts.
    for (const std::string& site : scenario.cluster.list_sites())
      network.cut_link(kExecutor, MemoryStore::get_member_host(site));
    for (int index = 0; index < 7; ++index) {
      stall_loop(scenario, kExecutor, "log", 250ms);
      stall_loop(scenario, kExecutor, "agent", 270ms);
      payments.submit_payments(300ms);
    }
    for (const std::string& site : scenario.cluster.list_sites())
      network.heal_link(kExecutor, MemoryStore::get_member_host(site));
  });
}

TEST(CommitPathTest, StarvedExecutorDoesNotCountAsLate) {
  check_starved_executor([](Scenario& scenario, ConflictingPayments& payments) {
    // The delay alone is below the margin of a late instance, but each probe now takes two pauses.
    const auto set_delay = [&](Duration delay) {
      for (const Host& host : scenario.cluster.list_processes("b"))
        scenario.environment.get_network().get_link(kExecutor, host).extra_delay = delay;
    };
    set_delay(85ms);
    for (int index = 0; index < 20; ++index) {
      stall_loop(scenario, kExecutor, "log", 79ms);
      payments.submit_payments(80ms);
    }
    set_delay({});
  });
}

TEST(CommitPathTest, PaymentWaitsForTheProtectionOfItsValues) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        scenario.run_for(100ms);
        delay_origin(scenario, 300ms);
        payments.submit_payment(kOrigin);
        scenario.run_for(250ms);
        EXPECT_EQ(scenario.history.attempts.back().outcome, CommitOutcome::kUnknown);
        delay_origin(scenario, 0s);
        scenario.run_for(500ms);
        EXPECT_EQ(scenario.history.attempts.back().outcome, CommitOutcome::kCommitted);
      },
      {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, PaymentWithoutAStandbyWaitsUntilItsValuesAreDurable) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumPerformance, "");
        ConflictingPayments payments(scenario);
        ASSERT_FALSE(scenario.cluster_operator.get_configuration().requires_standby());
        scenario.run_for(100ms);
        // In about half of the seeds, the write of the executor's record passes that of the origin's values.
        SimulatedDisk& disk = scenario.cluster.get_disk("a");
        disk.delay_requests(1, 300ms);
        payments.submit_payment(kOrigin);
        scenario.run_for(100ms);
        scenario.stop_site("a");
        disk.lose_unsynced_writes();
        scenario.start_site("a");
      },
      {.adjust_settings = use_forwarding});
}

// Storage does not evict the last member, and without a synchronous standby no failover ends its role.
TEST(CommitPathTest, CommitThatTheOnlyWriterHoldsDuringAStallIsRefused) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.workload.stop_clients();
        scenario.cluster.get_store().disable_anomalies();
        scenario.cluster_operator.start_protection_change(ProtectionMode::kMaximumPerformance, "");
        scenario.run_for(3s);
        ASSERT_FALSE(scenario.cluster_operator.get_configuration().requires_standby());
        scenario.get_loop(kExecutor, "writer").stall_thread(6s);
        scenario.workload.submit_program(kExecutor, scenario.workload.draw_payment(0), [](const auto&) {});
        scenario.run_for(5s);
        EXPECT_EQ(scenario.history.attempts.back().outcome, CommitOutcome::kUnavailable);
        scenario.run_for(1s);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
      }});
}

TEST(CommitPathTest, CancelledRequestIsNotDispatched) {
  check_scenario(
      [](Scenario& scenario) {
        scenario.cluster.get_store().disable_anomalies();
        scenario.run_until_all_writable("a");
        SimulatedCluster::Node& node = scenario.cluster.get_node(kExecutor);
        std::stop_source cancellation;
        cancellation.request_stop();
        const auto outcome = std::make_shared<std::optional<CommitOutcome>>();
        node.submitter(
            {{{"SELECT 1"}}}, {},
            [&node, token = cancellation.get_token()](CommitRequest request, CommitCallback callback) {
              request.cancellation = token;
              node.instance->submit_commit(std::move(request), std::move(callback));
            },
            [outcome](const CommitResult& result) { *outcome = result.outcome; });
        scenario.run_for(500ms);
        EXPECT_EQ(*outcome, CommitOutcome::kCancelled);
      },
      {.adjust_settings = use_forwarding});
}

TEST(CommitPathTest, BatchCommitsAlthoughItsOriginHasMissedTheRoutes) {
  check_scenario(
      [](Scenario& scenario) {
        const ConflictingPayments payments(scenario);
        scenario.cluster.stop_host(kOrigin);
        scenario.run_for(6s);
        // The members announce their routes before the origin learns that it has joined.
        Network& network = scenario.environment.get_network();
        network.get_link({"a"}, kOrigin).extra_delay = 50ms;
        scenario.cluster.start_host(kOrigin);
        scenario.run_until_all_writable("a");
        network.get_link({"a"}, kOrigin).extra_delay = 0s;
        scenario.run_for(1s);

        SimulatedCluster::Node& node = scenario.cluster.get_node(kOrigin);
        const auto outcome = std::make_shared<std::optional<CommitOutcome>>();
        node.submitter(
            {std::vector<SqlStatement>(400, {"SELECT count(*) FROM accounts"})}, {},
            [&node](CommitRequest request, CommitCallback callback) {
              // A batch on a tree without a route is forwarded.
              request.placement.rows.front().tree_stamp = 1;
              node.instance->submit_commit(std::move(request), std::move(callback));
            },
            [outcome](const CommitResult& result) { *outcome = result.outcome; });
        scenario.run_for(1s);
        EXPECT_EQ(*outcome, CommitOutcome::kCommitted);
      },
      {.adjust_settings = use_forwarding});
}

class SilentConnectionTest : public testing::TestWithParam<Service> {};

TEST_P(SilentConnectionTest, CommitsResumeAlthoughNewConnectionsWork) {
  check_scenario(
      [](Scenario& scenario) {
        ConflictingPayments payments(scenario);
        const std::shared_ptr<bool> has_left = scenario.observe_departures();
        scenario.environment.get_network().stall_service_connections(kOrigin, kExecutor, GetParam(), 30s);
        scenario.run_for(failure_timing::kMaxRecoveryTime);
        EXPECT_TRUE(*has_left);
        const size_t first_index = payments.submit_payments(10ms);
        scenario.run_for(1s);
        for (const Host& host : {kExecutor, kOrigin, kOtherOrigin})
          payments.expect_commits(first_index, host, 200ms);
      },
      {.adjust_settings = use_forwarding});
}

INSTANTIATE_TEST_SUITE_P(CommitPath, SilentConnectionTest, testing::Values(Service::kLog, Service::kWriter));

}  // namespace
}  // namespace redoguard
