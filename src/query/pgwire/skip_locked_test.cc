#include <regex>

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;

// The parameter says whether the transactions run on a snapshot, instead of in locking reads.
class SkipLockedTest : public ServerFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    ASSERT_THAT(
        connect_client().run_query(
            "CREATE TABLE jobs (id int PRIMARY KEY, rank int, run_count int DEFAULT 0);"
            "CREATE INDEX ON jobs (id) WHERE run_count = 0;"
            "INSERT INTO jobs SELECT id, -id FROM generate_series(11, 16) AS id;"
            "CREATE FUNCTION run_next_job() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job_id int; BEGIN "
            "SELECT id INTO job_id FROM jobs WHERE run_count = 0 ORDER BY id FOR UPDATE SKIP LOCKED;"
            "UPDATE jobs SET run_count = run_count + 1 WHERE id = job_id; RETURN job_id; END $$;"
            "CREATE FUNCTION try_job(job_id int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN "
            "PERFORM 1 FROM jobs WHERE id = job_id FOR UPDATE NOWAIT; RETURN true;"
            "EXCEPTION WHEN lock_not_available THEN RETURN false; END $$"),
        EndsWith("C(CREATE FUNCTION) Z(I)"));
  }

  // The rows and errors of `query`.
  static std::string fetch_rows(WireClient& client, std::string_view query) {
    static const std::regex pattern(R"([DE]\(([^)]*)\))");
    const std::string responses = client.run_query(query);
    std::string rows;
    for (std::sregex_iterator match(responses.begin(), responses.end(), pattern), end; match != end; ++match)
      rows += (rows.empty() ? "" : " ") + match->str(1);
    return rows;
  }
  std::string fetch_committed_rows(std::string_view query) {
    WireClient client = connect_client();
    return fetch_rows(client, query);
  }
  static std::string format_claim(int row_count) {
    return fmt::format("SELECT id FROM jobs WHERE run_count = 0 ORDER BY id LIMIT {} FOR UPDATE SKIP LOCKED",
                       row_count);
  }
  WireClient begin_transaction() {
    WireClient client = connect_client();
    client.run_query("BEGIN");
    // The answer of a session function binds the transaction to a snapshot.
    if (GetParam()) client.run_query("SELECT current_user FROM accounts WHERE id = 1");
    return client;
  }
  WireClient lock_jobs(std::string_view job_ids, std::string_view clause = "FOR UPDATE") {
    WireClient client = connect_client();
    EXPECT_THAT(
        client.run_query(fmt::format("BEGIN; SELECT 1 FROM jobs WHERE id IN ({}) {}", job_ids, clause)),
        EndsWith("Z(T)"));
    return client;
  }
  // The write makes the commit verify all results.
  static void expect_commit(WireClient& client) {
    EXPECT_EQ(client.run_query("UPDATE accounts SET balance = balance + 1 WHERE id = 2; COMMIT"),
              "C(UPDATE 1) C(COMMIT) Z(I)");
  }
};

INSTANTIATE_TEST_SUITE_P(BothPaths, SkipLockedTest, testing::Bool());

TEST_P(SkipLockedTest, WorkersGetDisjointRowsAndCommitBesideAProducer) {
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  WireClient first = begin_transaction();
  WireClient second = begin_transaction();
  WireClient third = begin_transaction();
  EXPECT_EQ(fetch_rows(first, format_claim(2)), "11 12");
  EXPECT_EQ(fetch_rows(second, format_claim(10)), "13 14 15 16");
  EXPECT_EQ(fetch_rows(third, format_claim(10)), "");
  EXPECT_EQ(fetch_committed_rows("INSERT INTO jobs VALUES (1), (20)"), "");
  first.run_query("ROLLBACK");
  EXPECT_EQ(second.run_query("UPDATE jobs SET run_count = 1 WHERE id IN (13, 14, 15, 16)"),
            "C(UPDATE 4) Z(T)");
  expect_commit(second);
  expect_commit(third);
  EXPECT_EQ(engine_.get_counters().snapshot_count > snapshot_count, GetParam());
  EXPECT_EQ(engine_.get_counters().suspension_count, 0);
  EXPECT_EQ(fetch_committed_rows(format_claim(10)), "1 11 12 20");
}

TEST_P(SkipLockedTest, EveryFormOfStatementSkipsTheSameRows) {
  ASSERT_EQ(fetch_committed_rows("CREATE VIEW open_jobs AS SELECT * FROM jobs WHERE run_count = 0"), "");
  const std::string claim = format_claim(2);
  const std::string update = "UPDATE jobs SET rank = rank";
  for (const std::string& query :
       {claim, fmt::format("SELECT * FROM ({}) AS claimed", claim),
        fmt::format("WITH claimed AS ({}) SELECT * FROM claimed", claim),
        fmt::format("SELECT unnest(ARRAY({}))", claim),
        fmt::format("{} WHERE id IN ({}) RETURNING id", update, claim),
        fmt::format("WITH claimed AS ({}) {} FROM claimed WHERE jobs.id = claimed.id RETURNING jobs.id",
                    claim, update),
        std::string("SELECT id FROM jobs ORDER BY rank DESC LIMIT 2 FOR UPDATE SKIP LOCKED"),
        std::string("SELECT jobs.id FROM jobs JOIN accounts ON accounts.id = 3 ORDER BY rank DESC LIMIT 2 "
                    "FOR UPDATE OF jobs SKIP LOCKED"),
        std::string("SELECT id FROM open_jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"),
        std::string("SELECT id FROM (SELECT -rank AS id FROM open_jobs ORDER BY rank) AS source "
                    "ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"),
        std::string("SELECT open_jobs.id FROM generate_series(11, 14) AS n JOIN open_jobs ON rank = -n "
                    "ORDER BY 1 FOR UPDATE OF open_jobs SKIP LOCKED"),
        std::string("SELECT id FROM (SELECT id FROM open_jobs ORDER BY id LIMIT 2) AS source "
                    "FOR UPDATE SKIP LOCKED"),
        std::string("SELECT id FROM jobs WHERE id BETWEEN 11 AND 14 FOR SHARE FOR UPDATE SKIP LOCKED")}) {
    SCOPED_TRACE(query);
    WireClient holder = lock_jobs("11, 13");
    EXPECT_EQ(fetch_committed_rows(query), "12 14");
    WireClient worker = begin_transaction();
    EXPECT_EQ(fetch_rows(worker, query), "12 14");
    EXPECT_EQ(fetch_committed_rows(format_claim(10)), "15 16");
    EXPECT_EQ(holder.run_query("COMMIT"), "C(COMMIT) Z(I)");
    expect_commit(worker);
  }
  EXPECT_EQ(engine_.get_counters().suspension_count, 0);
}

// Consecutive entries of the index belong to different leaves of the table, so loading the skipped rows would
// exceed kMaxLockingReadPageCount.
TEST_P(SkipLockedTest, ClaimAndItsRepetitionsDoNotLoadSkippedRows) {
  ASSERT_EQ(
      fetch_committed_rows(
          "INSERT INTO jobs SELECT id, id % 1000 * 3 + id / 1000 FROM generate_series(1000, 3999) AS id;"
          "CREATE INDEX ON jobs (rank)"),
      "");
  WireClient holder = connect_client();
  ASSERT_THAT(holder.run_query("BEGIN; SELECT 1 FROM jobs WHERE rank <= 2700 FOR UPDATE"), EndsWith("Z(T)"));
  WireClient worker = begin_transaction();
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  EXPECT_EQ(fetch_rows(worker, "SELECT id FROM jobs ORDER BY rank LIMIT 2 FOR UPDATE SKIP LOCKED"),
            "1900 2900");
  holder.run_query("COMMIT");
  EXPECT_EQ(worker.run_query("UPDATE jobs SET run_count = 1 WHERE id IN (1900, 2900)"), "C(UPDATE 2) Z(T)");
  expect_commit(worker);
  if (!GetParam()) {
    EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
  }
}

TEST_P(SkipLockedTest, ErrorOfARowIsReportedWhetherOrNotItIsLocked) {
  for (const char* locked_ids : {"0", "11", "13", "11, 12, 13, 14, 15, 16"}) {
    WireClient holder = lock_jobs(locked_ids);
    for (const char* query : {"SELECT id FROM jobs WHERE 1 / (id - 13) < 9 FOR UPDATE SKIP LOCKED",
                              "SELECT 1 / (id - 13) FROM jobs FOR UPDATE SKIP LOCKED",
                              "SELECT id FROM jobs ORDER BY 1 / (id - 13) LIMIT 1 FOR UPDATE SKIP LOCKED",
                              "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE 1 / (id - 13) < 9 FOR "
                              "UPDATE SKIP LOCKED)"}) {
      SCOPED_TRACE(fmt::format("locked_ids={} query={}", locked_ids, query));
      WireClient worker = begin_transaction();
      EXPECT_THAT(fetch_rows(worker, query), EndsWith("22012"));
      worker.run_query("ROLLBACK");
    }
    holder.run_query("ROLLBACK");
  }
}

TEST_P(SkipLockedTest, CommitRepeatsTheHandledErrorsAndSideEffectsOfUnclaimedRows) {
  ASSERT_EQ(
      fetch_committed_rows("CREATE TABLE visits (id int);"
                           "CREATE FUNCTION visit_job(job_id int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN "
                           "INSERT INTO visits VALUES (job_id); RETURN job_id < 13; END $$;"
                           "CREATE FUNCTION claim_jobs() RETURNS void LANGUAGE plpgsql AS $$ BEGIN "
                           "PERFORM 1 / (id - 13) FROM jobs FOR UPDATE SKIP LOCKED;"
                           "EXCEPTION WHEN division_by_zero THEN INSERT INTO visits VALUES (0); END $$"),
      "");
  const WireClient holder = lock_jobs("15, 16");
  for (const auto& [query, expected_count] :
       {std::pair("SELECT id FROM jobs WHERE visit_job(id) FOR UPDATE SKIP LOCKED", "6"),
        std::pair("SELECT visit_job(id) FROM jobs FOR UPDATE SKIP LOCKED", "6"),
        std::pair("SELECT claim_jobs()", "1")}) {
    SCOPED_TRACE(query);
    WireClient worker = begin_transaction();
    EXPECT_THAT(worker.run_query(query), EndsWith("Z(T)"));
    expect_commit(worker);
    EXPECT_EQ(fetch_committed_rows("SELECT count(*) FROM visits; DELETE FROM visits"), expected_count);
  }
  // The commit does not evaluate the select list for a row that is added after the last claimed one.
  WireClient worker = begin_transaction();
  EXPECT_EQ(
      fetch_rows(worker, "SELECT visit_job(id) FROM jobs WHERE id NOT IN (15, 16) FOR UPDATE SKIP LOCKED"),
      "t t f f");
  EXPECT_EQ(fetch_committed_rows("INSERT INTO jobs VALUES (17)"), "");
  expect_commit(worker);
  EXPECT_EQ(fetch_committed_rows("SELECT count(*) FROM visits"), "4");
}

TEST_P(SkipLockedTest, WriteWithoutReturningChangesTheRowsThatItHasLocked) {
  WireClient holder = lock_jobs("11");
  WireClient worker = begin_transaction();
  EXPECT_EQ(worker.run_query(fmt::format("DELETE FROM jobs WHERE id = ({})", format_claim(1))),
            "C(DELETE 1) Z(T)");
  holder.run_query("COMMIT");
  expect_commit(worker);
  EXPECT_EQ(fetch_committed_rows(format_claim(2)), "11 13");
}

TEST_P(SkipLockedTest, LastWriteOfAnImplicitTransactionDoesNotWait) {
  const WireClient holder = lock_jobs("11");
  EXPECT_EQ(fetch_committed_rows(fmt::format(
                "SELECT {} FROM accounts WHERE false; DELETE FROM jobs WHERE id = ({}) RETURNING id",
                GetParam() ? "current_user" : "1", format_claim(1))),
            "12");
  EXPECT_EQ(fetch_committed_rows("SELECT id FROM jobs ORDER BY id LIMIT 2"), "11 13");
}

TEST_P(SkipLockedTest, FunctionClaimsOneRowForEachCall) {
  WireClient holder = lock_jobs("12");
  WireClient worker = begin_transaction();
  EXPECT_EQ(fetch_rows(worker, "SELECT run_next_job() FROM generate_series(1, 2)"), "11 13");
  EXPECT_EQ(fetch_committed_rows("SELECT run_next_job()"), "14");
  holder.run_query("COMMIT");
  EXPECT_EQ(fetch_committed_rows("INSERT INTO jobs VALUES (1)"), "");
  expect_commit(worker);
  EXPECT_EQ(fetch_committed_rows("SELECT id FROM jobs WHERE run_count = 1 ORDER BY id"), "11 13 14");
}

TEST_P(SkipLockedTest, FunctionLocksOnlyTheRowThatItUses) {
  ASSERT_EQ(
      fetch_committed_rows(
          "CREATE FUNCTION lock_first_job() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job_id int; BEGIN "
          "SELECT id INTO job_id FROM jobs ORDER BY id FOR UPDATE; RETURN job_id; END $$;"
          "CREATE FUNCTION lock_last_job() RETURNS int LANGUAGE sql AS "
          "'SELECT id FROM jobs ORDER BY id DESC FOR UPDATE'"),
      "");
  WireClient holder = begin_transaction();
  EXPECT_EQ(fetch_rows(holder, "SELECT lock_first_job()"), "11");
  EXPECT_EQ(fetch_rows(holder, "SELECT lock_last_job()"), "16");
  EXPECT_EQ(fetch_committed_rows(format_claim(6)), "12 13 14 15");
  expect_commit(holder);
}

TEST_P(SkipLockedTest, OnlyConflictingLocksOfOthersCount) {
  const WireClient holder = lock_jobs("11", "FOR SHARE");
  WireClient worker = begin_transaction();
  EXPECT_EQ(fetch_rows(worker, "SELECT id FROM jobs WHERE id = 11 FOR UPDATE SKIP LOCKED"), "");
  EXPECT_EQ(fetch_rows(worker, "SELECT id FROM jobs WHERE id = 11 FOR SHARE SKIP LOCKED"), "11");
  EXPECT_EQ(fetch_rows(worker, "SELECT id FROM jobs WHERE id = 11 FOR KEY SHARE NOWAIT"), "11");
  EXPECT_EQ(fetch_rows(worker, format_claim(1)), "12");
  EXPECT_EQ(fetch_rows(worker, format_claim(2)), "12 13");
  expect_commit(worker);
}

TEST_P(SkipLockedTest, RowThatWasProcessedAfterTheSnapshotIsNotClaimed) {
  WireClient worker = begin_transaction();
  EXPECT_EQ(fetch_committed_rows("SELECT run_next_job()"), "11");
  EXPECT_EQ(fetch_rows(worker, format_claim(1)), "12");
  expect_commit(worker);
}

TEST_P(SkipLockedTest, NewJoinPartnerOfAClaimedRowFailsTheCommit) {
  WireClient worker = begin_transaction();
  EXPECT_EQ(fetch_rows(worker,
                       "SELECT accounts.id FROM jobs, accounts WHERE jobs.id = 11 AND accounts.id > 2 "
                       "FOR UPDATE OF jobs SKIP LOCKED"),
            "3");
  EXPECT_EQ(fetch_committed_rows("INSERT INTO accounts VALUES (4, 0)"), "");
  EXPECT_EQ(fetch_rows(worker, "DELETE FROM jobs WHERE id = 11; COMMIT"), "40001");
  // The retry reserves the rows of that statement, which must not make it wait.
  const WireClient holder = lock_jobs("11");
  EXPECT_EQ(fetch_rows(worker,
                       "BEGIN; SELECT accounts.id FROM jobs, accounts WHERE jobs.id = 11 AND accounts.id > 2 "
                       "FOR UPDATE OF jobs SKIP LOCKED"),
            "");
  EXPECT_EQ(engine_.get_counters().suspension_count, 0);
}

TEST_P(SkipLockedTest, RowsOfNewAndPartitionedTablesAreClaimed) {
  EXPECT_EQ(fetch_committed_rows("CREATE TABLE events (id int) PARTITION BY RANGE (id);"
                                 "CREATE TABLE low_events PARTITION OF events FOR VALUES FROM (0) TO (2);"
                                 "CREATE TABLE high_events PARTITION OF events DEFAULT;"
                                 "INSERT INTO events VALUES (1), (2), (3)"),
            "");
  WireClient first = begin_transaction();
  WireClient second = begin_transaction();
  EXPECT_EQ(fetch_rows(first, "SELECT id FROM events ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"), "1 2");
  EXPECT_EQ(fetch_rows(second, "SELECT id FROM high_events FOR UPDATE SKIP LOCKED"), "3");
  second.run_query("CREATE TABLE drafts (id int); INSERT INTO drafts VALUES (7)");
  EXPECT_EQ(fetch_rows(second, "SELECT id FROM drafts FOR UPDATE SKIP LOCKED"), "7");
  expect_commit(first);
  expect_commit(second);
}

TEST_P(SkipLockedTest, CursorAndRolledBackClaimAreVerified) {
  WireClient holder = lock_jobs("11");
  WireClient worker = begin_transaction();
  EXPECT_EQ(
      fetch_rows(worker, fmt::format("DECLARE claimed CURSOR FOR {}; FETCH 1 FROM claimed", format_claim(2))),
      "12");
  worker.run_query("CLOSE claimed; SAVEPOINT claim");
  EXPECT_EQ(
      fetch_rows(worker, fmt::format("DELETE FROM jobs WHERE id IN ({}) RETURNING id", format_claim(3))),
      "12 13 14");
  worker.run_query("ROLLBACK TO claim");
  EXPECT_EQ(fetch_committed_rows(format_claim(1)), "14");
  holder.run_query("COMMIT");
  expect_commit(worker);
}

TEST_P(SkipLockedTest, NoWaitFailsAtOnceAndKeepsEarlierLocks) {
  WireClient holder = lock_jobs("13");
  const std::string query = "SELECT id FROM jobs WHERE id > 11 FOR UPDATE NOWAIT";
  EXPECT_THAT(fetch_committed_rows(query), EndsWith("55P03"));
  EXPECT_EQ(fetch_committed_rows(fmt::format("DELETE FROM jobs WHERE id IN ({})", query)), "55P03");
  WireClient worker = begin_transaction();
  EXPECT_EQ(
      fetch_rows(worker, "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE NOWAIT; SAVEPOINT attempt"),
      "11");
  EXPECT_EQ(fetch_rows(worker, query), "55P03");
  worker.run_query("ROLLBACK TO attempt");
  EXPECT_EQ(fetch_committed_rows(format_claim(2)), "12 14");
  EXPECT_EQ(fetch_rows(holder, "DELETE FROM jobs WHERE id = 13; COMMIT"), "");
  EXPECT_EQ(fetch_rows(worker, query), "12 14 15 16");
  expect_commit(worker);
  EXPECT_EQ(engine_.get_counters().suspension_count, 0);
}

TEST_P(SkipLockedTest, FunctionHandlesTheErrorOfNoWait) {
  WireClient holder = lock_jobs("11");
  EXPECT_EQ(fetch_committed_rows("SELECT try_job(11)"), "f");
  WireClient worker = begin_transaction();
  EXPECT_EQ(fetch_rows(worker, "SELECT try_job(id) FROM generate_series(11, 12) AS id"), "f t");
  holder.run_query("COMMIT");
  EXPECT_EQ(fetch_committed_rows(format_claim(2)), "11 13");
  expect_commit(worker);
}

TEST_P(SkipLockedTest, OtherClauseOfTheStatementStillWaits) {
  WireClient holder = lock_jobs("11");
  WireClient worker = begin_transaction();
  worker.send_bytes(
      make_query("SELECT second.id FROM jobs AS first, jobs AS second WHERE first.id = 11 ORDER BY second.id "
                 "DESC LIMIT 1 "
                 "FOR UPDATE OF first FOR UPDATE OF second SKIP LOCKED"));
  wait_until([&] { return engine_.get_counters().suspension_count > 0; });
  const WireClient other_holder = lock_jobs("16");
  holder.run_query("COMMIT");
  EXPECT_EQ(worker.read_responses(), "T(id) D(15) C(SELECT 1) Z(T)");
}

using AdvisoryLockTest = SkipLockedTest;

INSTANTIATE_TEST_SUITE_P(BothPaths, AdvisoryLockTest, testing::Bool());

TEST_P(AdvisoryLockTest, WaiterSeesTheCommitOfThePreviousOwner) {
  const std::string lock = "SELECT pg_advisory_xact_lock(7)";
  for (const char* expected_rank : {"-10", "-9"}) {
    WireClient holder = begin_transaction();
    WireClient waiter = begin_transaction();
    EXPECT_EQ(holder.run_query(lock), "T(pg_advisory_xact_lock) D() C(SELECT 1) Z(T)");
    const uint64_t suspension_count = engine_.get_counters().suspension_count;
    waiter.send_bytes(make_query(lock));
    wait_until([&] { return engine_.get_counters().suspension_count > suspension_count; });
    EXPECT_EQ(fetch_rows(holder, "UPDATE jobs SET rank = rank + 1 WHERE id = 11; COMMIT"), "");
    EXPECT_THAT(waiter.read_responses(), EndsWith("C(SELECT 1) Z(T)"));
    EXPECT_EQ(fetch_rows(waiter, "SELECT rank FROM jobs WHERE id = 11"), expected_rank);
    expect_commit(waiter);
  }
}

TEST_P(AdvisoryLockTest, TransactionOfOneRoundTripWaits) {
  EXPECT_EQ(fetch_committed_rows("CREATE FUNCTION read_rank() RETURNS int LANGUAGE plpgsql AS $$ BEGIN "
                                 "PERFORM pg_advisory_xact_lock(1, 2);"
                                 "RETURN (SELECT rank FROM jobs WHERE id = 11); END $$"),
            "");
  WireClient holder = begin_transaction();
  EXPECT_EQ(fetch_rows(holder, "SELECT read_rank()"), "-11");
  WireClient waiter = connect_client();
  waiter.send_bytes(make_query("SELECT read_rank()"));
  wait_until([&] { return engine_.get_counters().suspension_count > 0; });
  EXPECT_EQ(fetch_rows(holder, "UPDATE jobs SET rank = 5 WHERE id = 11; COMMIT"), "");
  EXPECT_EQ(waiter.read_responses(), "T(read_rank) D(5) C(SELECT 1) Z(I)");
}

TEST_P(AdvisoryLockTest, AttemptKeepsItsResultAtCommit) {
  const std::string attempts =
      "SELECT pg_try_advisory_xact_lock(1) UNION ALL SELECT pg_try_advisory_xact_lock_shared(1) UNION ALL "
      "SELECT pg_try_advisory_xact_lock(0, 1) UNION ALL SELECT pg_try_advisory_xact_lock_shared(2)";
  WireClient holder = begin_transaction();
  holder.run_query("SELECT pg_advisory_xact_lock_shared(1), pg_advisory_xact_lock(2)");
  EXPECT_EQ(fetch_committed_rows(attempts), "f t t f");
  WireClient worker = begin_transaction();
  EXPECT_EQ(fetch_rows(worker, attempts), "f t t f");
  holder.run_query("COMMIT");
  EXPECT_EQ(fetch_committed_rows(attempts), "f t f t");
  expect_commit(worker);
  EXPECT_EQ(fetch_committed_rows(attempts), "t t t t");
  EXPECT_EQ(engine_.get_counters().suspension_count, 0);
}

TEST_P(AdvisoryLockTest, ConditionOfAWriteTakesLocksUntilRollbackTo) {
  const std::string update =
      "UPDATE jobs SET rank = 0 WHERE id < 14 AND pg_try_advisory_xact_lock(id) RETURNING id";
  WireClient holder = begin_transaction();
  holder.run_query("SELECT pg_advisory_xact_lock(11); SAVEPOINT locked; SELECT pg_advisory_xact_lock(12)");
  EXPECT_EQ(fetch_committed_rows(update), "13");
  holder.run_query("ROLLBACK TO locked");
  EXPECT_EQ(fetch_committed_rows(update), "12 13");
}

TEST_P(AdvisoryLockTest, MigrationWhoseLockIsLostDoesNotCommit) {
  settings_.session.row_lock_idle_timeout = 1s;
  restart_server();
  WireClient holder = begin_transaction();
  EXPECT_THAT(holder.run_query("SELECT pg_advisory_xact_lock(1); CREATE TABLE versions (id int)"),
              EndsWith("Z(T)"));
  WireClient waiter = begin_transaction();
  waiter.send_bytes(make_query("SELECT pg_advisory_xact_lock(1)"));
  wait_until([&] { return engine_.get_counters().suspension_count > 0; });
  engine_.advance_time(1100ms);
  EXPECT_THAT(waiter.read_responses(), EndsWith("C(SELECT 1) Z(T)"));
  EXPECT_EQ(fetch_rows(holder, "COMMIT"), "40001");
  EXPECT_EQ(fetch_rows(waiter, "CREATE TABLE versions (id int); COMMIT"), "");
}

}  // namespace
}  // namespace redoguard
