"""Loss of the primary, of the synchronous standby and of etcd members."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.pause_points import PausePoint
from faults.wall_clock import WallClock
from history.model import UNKNOWN
from history.workload import encode_payment_id

PROMOTION_MESSAGE = "starting an automatic failover"
# The last completed step of a promotion, and the request to the site's storage at which that holds.
PROMOTION_STEPS = {
    "promotion-stored": PausePoint("before", "UpdateSiteRecord"),
    "storage-closed": PausePoint("after", "UpdateSiteRecord"),
    "cut-stored": PausePoint("before", "TruncateStreams"),
    "threads-truncated": PausePoint("after", "TruncateStreams"),
    "epoch-adopted": PausePoint("after", "UpdateSiteRecord", 2),
    "thread-opened": PausePoint("after", "OpenStream"),
    "opening-time-stored": PausePoint("before", "UpdateSiteRecord", 3),
}


def set_site_links(scenario, site, option):
    for other_site in sorted(set("abc") - {site}):
        scenario.run_dev("link", site, other_site, option)


@pytest.mark.parametrize("is_loaded", [True, False], ids=["loaded", "idle"])
@pytest.mark.parametrize("fault", ["destroy", "io-error", "hang"])
def test_06_standby_takes_over_when_primary_storage_fails(scenario, fault, is_loaded):
    if not is_loaded:
        scenario.suspend_load()
        scenario.keep_fault(1)
    if fault == "destroy":
        scenario.run_dev("destroy", "a.storage")
    else:
        scenario.set_disk_faults("a", fault)
    scenario.cluster.wait_for_primary("b")
    scenario.resume_load()
    scenario.wait_for_failover_readiness("c")
    assert scenario.get_site_status("c")["role"] == "synchronous"
    scenario.check_promises("b", "c")


def test_06_restarted_primary_replaces_an_absent_standby_unaided(scenario):
    scenario.run_dev("kill", "c")
    scenario.run_dev("kill", "a.storage")
    scenario.wait_for_status(lambda status: status["primary"] == "b", "the failover")
    scenario.run_dev("start", "a.storage")
    scenario.wait_for_commits("b")
    assert scenario.cluster.get_status()["synchronous_standby"] == "a"
    scenario.check_promises("b", "a")


@pytest.mark.parametrize("step", PROMOTION_STEPS)
def test_07_promotion_is_finished_by_another_instance(start_scenario, step):
    scenario = start_scenario(settings={"assisted_shipping": False}, arguments=["--proxy-local-links"])
    # The late thread makes the cut void records of the other threads.
    scenario.run_dev("link", "a.4", "b", "--rtt", "300ms")
    scenario.run_dev("link", "b", "b.storage", "--rtt", "40ms")
    scenario.wait_for_commits("a", count=2)
    scenario.pause_points.enable_point("b", PROMOTION_STEPS[step])
    scenario.run_dev("destroy", "a.storage")
    pid = scenario.pause_points.wait_for_pause("b", PROMOTION_STEPS[step])
    promoter = scenario.get_process_names()[pid]
    assert any(PROMOTION_MESSAGE in scenario.cluster.read_log(name) for name in scenario.get_instances("b"))
    scenario.run_dev("kill", promoter)
    scenario.wait_for_commits(*set(scenario.get_instances("b")) - {promoter}, count=1)
    scenario.cluster.log_event(f"promotion steps: {scenario.get_epochs()[-1]['steps']}")
    scenario.run_dev("link", "b", "b.storage", "--reset")
    # Crash recovery now reads across the end of the old epoch.
    scenario.run_dev("kill", "c")
    scenario.run_dev("kill", "b")
    scenario.run_dev("start", "b")
    scenario.run_dev("start", "c")
    scenario.check_promises("b", "c")


def test_08_unprotected_commit_is_never_revealed(scenario):
    cluster = scenario.cluster
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE transfers (transfer_id bigint PRIMARY KEY, is_original boolean)")

    def try_statement(instance, statement, timeout_ms=0):
        """The rows, or else the SQLSTATE; 08006 stands for a failed connection."""
        try:
            with cluster.connect(instance) as connection:
                connection.execute(f"SET statement_timeout = {timeout_ms}")
                cursor = connection.execute(statement)
                return cursor.fetchall() if cursor.description else "success"
        except psycopg.Error as error:
            return error.sqlstate or "08006"

    def assert_hidden():
        for instance, transfer_id in itertools.product(("a.1", "a.3"), (1, 2)):
            assert try_statement(instance, f"INSERT INTO transfers VALUES ({transfer_id})") in (
                "57P03",
                "08007",
                "08006",
            )
        for instance in ("a.1", "a.4", "b.1", "c.1"):
            assert try_statement(instance, "SELECT * FROM transfers") in ([], "57P03", "08006")

    with cluster.connect("a.1") as connection, ThreadPoolExecutor() as executor:
        scenario.run_dev("link", "a", "b", "--cut")
        cut_time = time.monotonic()
        cancelled = executor.submit(connection.execute, "INSERT INTO transfers VALUES (1, true)")
        timed_out = executor.submit(try_statement, "a.2", "INSERT INTO transfers VALUES (2, true)", 100)
        scenario.keep_fault(0.1)
        connection.cancel()
        assert_hidden()
        # 57014 ends a statement that has no commit record yet.
        sqlstates = {1: cancelled.exception().sqlstate, 2: timed_out.result()}
        assert set(sqlstates.values()) <= {"08007", "57P03", "57014"}
    scenario.keep_fault()
    status = cluster.get_status()
    assert (status["primary"], status["protection"]["configured"]) == ("a", "maximum-protection")
    assert status["protection"]["actual"] == "blocked"
    assert {"08007", "57P03"} <= scenario.get_write_sqlstates("a", since=cut_time)

    # Site b must not take over while a restarts, so that a's unprotected commits are recovered.
    scenario.run_dev("pause", "b")
    scenario.run_dev("kill", "a")
    scenario.run_dev("start", "a")
    scenario.keep_fault()
    assert_hidden()
    assert not scenario.get_acknowledged("a", "b", since=cut_time)
    scenario.run_dev("resume", "b")
    scenario.run_dev("link", "a", "b", "--reset")
    primary = scenario.wait_for_primary()
    scenario.wait_for_commits(primary)
    with cluster.connect(f"{primary}.3") as connection:
        committed_rows = connection.execute("SELECT transfer_id FROM transfers WHERE is_original").fetchall()
    assert {sqlstates[transfer_id] for (transfer_id,) in committed_rows} <= {"08007"}
    for transfer_id in (1, 2):
        assert try_statement(f"{primary}.3", f"INSERT INTO transfers VALUES ({transfer_id})") in (
            "success",
            "23505",
        )
    scenario.check_recovery()


@pytest.mark.parametrize("is_restarted", [False, True], ids=["resumed", "restarted"])
@pytest.mark.parametrize("fault", ["pause", "isolate"])
def test_09_deposed_primary_never_accepts_writes(scenario, fault, is_restarted):
    if fault == "pause":
        scenario.run_dev("pause", "a")
    else:
        set_site_links(scenario, "a", "--cut")
    scenario.wait_for_commits("b")
    promotion_time = time.monotonic()
    # Site a comes back with its old configuration and cannot learn the new one at first.
    set_site_links(scenario, "a", "--cut")
    if is_restarted:
        scenario.run_dev("kill", "a")
    scenario.run_dev("start" if is_restarted else "resume", "a")
    scenario.keep_fault()
    set_site_links(scenario, "a", "--reset")
    scenario.keep_fault()
    scenario.rejoin_site("a")
    assert not scenario.get_acknowledged("a", since=promotion_time)
    scenario.check_promises("b", "ac")


@pytest.mark.parametrize("order", ["".join(order) for order in itertools.permutations("abc")])
def test_11_standby_that_missed_commits_is_not_promoted(scenario, order):
    scenario.run_command("set-protection", "maximum-availability")
    scenario.run_dev("link", "a", "b", "--cut")
    scenario.wait_for_status(lambda status: status["protection"]["actual"] == "degraded", "the downgrade")
    scenario.wait_for_commits("a")
    scenario.run_dev("kill", "a")

    def assert_promotion_is_refused():
        scenario.keep_fault()
        status = scenario.cluster.get_status()
        assert (status["primary"], status["epoch"]) == ("a", scenario.initial_epoch)
        assert status["sites"]["b"]["holds_all_commits"] is False
        assert status["sites"]["b"]["reasons"]
        assert scenario.run_command("failover", "--to", "b", "--timeout", "5s", check=False)[0] == 1

    assert_promotion_is_refused()
    scenario.run_dev("kill", "b")
    scenario.run_dev("kill", "c")
    # Not earlier: the proxy would deliver the redo that it held during the cut.
    scenario.run_dev("link", "a", "b", "--reset")
    for site in order:
        scenario.run_dev("start", site)
        if order.endswith("a") and site == order[1]:
            assert_promotion_is_refused()
        else:
            scenario.keep_fault(2)
    scenario.wait_for_failover_readiness("b")
    scenario.check_promises("a", "bc")


@pytest.mark.slow
def test_13_forced_promotion_loses_exactly_the_reported_tail(scenario, output_directory):
    set_site_links(scenario, "c", "--cut")
    cut_time = time.monotonic()
    while (elapsed := time.monotonic() - cut_time) < 60:
        site_status = scenario.get_site_status("c")
        assert site_status["role"] == "asynchronous"
        assert site_status["apply_lag_ms"] >= (elapsed - 0.1) * 1000
        scenario.keep_fault(2)
    scenario.wait_for_commits("a")
    scenario.run_dev("kill", "b")
    scenario.run_dev("kill", "a")
    scenario.keep_fault()
    assert scenario.get_site_status("c")["role"] == "asynchronous"
    assert scenario.run_command("failover", "--to", "c", "--sites-off", "a,b", check=False)[0] == 1
    assert (
        scenario.run_command("failover", "--to", "c", "--accept-data-loss", "--timeout", "5s", check=False)[0]
        == 1
    )
    scenario.run_command(
        "failover",
        "--to",
        "c",
        "--accept-data-loss",
        "--sites-off",
        "a,b",
        "--protection",
        "maximum-performance",
    )
    scenario.accept_reported_loss("c")
    scenario.wait_for_commits("c")

    set_site_links(scenario, "c", "--reset")
    export_file = output_directory / "dropped.jsonl"
    scenario.run_dev("start", "a")
    scenario.keep_fault()
    scenario.run_command("rejoin", "a", "--export", export_file)
    scenario.run_dev("start", "b")
    scenario.rejoin_site("b")
    scenario.check_promises("c", "ab")

    exported_ids = {
        int(change["key"]["payment_id"])
        for line in export_file.read_text().splitlines()
        for change in json.loads(line)["changes"]
        if change["table"] == scenario.recorder.workload.payments_table
    }
    stored_keys = {(row.writer, row.sequence) for row in scenario.history.final_payments}
    absent = [payment for payment in scenario.history.payments if payment.key not in stored_keys]
    lost_ids = {encode_payment_id(*payment.key) for payment in absent if payment.is_confirmed}
    unknown_ids = {encode_payment_id(*payment.key) for payment in absent if payment.outcome == UNKNOWN}
    assert lost_ids
    assert exported_ids - unknown_ids == lost_ids


def test_14_asynchronous_standby_drops_redo_that_the_new_primary_lacks(scenario):
    scenario.run_dev("link", "a", "b", "--cut")

    def is_ahead(status):
        durable_scns = {
            site: max(thread["durable_scn"] or 0 for thread in status["sites"][site]["threads"])
            for site in "bc"
        }
        return durable_scns["c"] > durable_scns["b"]

    scenario.wait_for_status(is_ahead, "redo on c that b lacks")
    scenario.keep_fault(1)
    scenario.run_dev("destroy", "a")
    scenario.check_promises("b", "c")


@pytest.mark.parametrize(
    "source, destination", [("a", "b"), ("b", "a"), ("a", "bc"), ("bc", "a"), ("b", "c")]
)
def test_20_one_way_cut_leaves_one_writer(scenario, source, destination):
    links = list(itertools.product(source, destination))
    for link in links:
        scenario.run_dev("link", *link, "--cut", "--one-way")
    scenario.keep_fault()
    if len(links) == 1:
        assert scenario.cluster.get_status()["epoch"] == scenario.initial_epoch
    for link in links:
        scenario.run_dev("link", *link, "--reset")
    scenario.wait_for_commits(scenario.wait_for_primary())
    scenario.check_recovery()


def test_20_etcd_leader_dies_with_the_primary(start_scenario):
    """Two witnesses keep a majority after the loss of site a's member and of the leader."""
    scenario = start_scenario(arguments=["--witnesses", 2])
    members = [name for name in scenario.cluster.list_processes() if name.endswith(".etcd")]

    def find_leader():
        changes = [
            (line, member)
            for member in members
            for line in scenario.cluster.read_log(member).splitlines()
            if "became leader at term" in line
        ]
        return max(changes, key=lambda change: int(change[0].partition("at term ")[2].split('"')[0]))[1]

    scenario.run_dev("kill", find_leader())
    scenario.run_dev("destroy", "a")
    scenario.check_promises("b", "c")


def test_20_commits_continue_while_etcd_has_no_quorum(scenario):
    scenario.run_dev("kill", "b.etcd")
    scenario.run_dev("kill", "c.etcd")
    outage_time = time.monotonic()
    scenario.keep_fault()
    scenario.wait_for_commits("a")
    assert scenario.get_write_sqlstates("a", since=outage_time) <= {"40001"}
    # Without the standby's grants, nothing excludes a promotion any more.
    scenario.run_dev("link", "a", "b", "--cut")
    scenario.keep_fault(1)
    expiry_time = time.monotonic()
    scenario.keep_fault(1)
    assert not scenario.get_acknowledged("a", "b", "c", since=expiry_time)
    reads = scenario.history.reads
    assert not [read for read in reads if read.instance.startswith("a") and read.start_time > expiry_time]
    scenario.run_dev("link", "a", "b", "--reset")
    scenario.wait_for_commits("a")
    scenario.run_dev("start", "b.etcd")
    scenario.run_dev("start", "c.etcd")
    scenario.check_recovery()
    assert scenario.expectations.promotion_count == 0


def test_20_wall_clock_jumps_change_no_role_and_no_order(start_scenario, output_directory):
    clock = WallClock(output_directory)
    scenario = start_scenario(environment=clock.environment)
    # Certificates are valid from the start of the test, so the clock never goes back beyond it.
    for offset_hours in (48, 1, 24, 0):
        clock.set_offset(scenario.cluster, offset_hours)
        scenario.keep_fault(2)
        scenario.wait_for_commits("a")
        scenario.wait_for_current_reads("b", "c")
    assert scenario.cluster.get_status()["epoch"] == scenario.initial_epoch
    scenario.run_dev("destroy", "a.storage")
    scenario.check_promises("b", "c")
