"""Runs `redoguard bench` against PostgreSQL, where the right answers are known, and shows that its
checks fail.
"""

import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import REPOSITORY_DIRECTORY, run_redoguard, wait_until
from harness.bench import RECORD_TYPE, BenchRun
from harness.postgres import run_postgres

SMALL_RUN = ["--accounts", 500, "--rate", 300, "--connections", 8, "--warmup", "0"]


def start_bench(servers, output_directory, *arguments):
    endpoints = [server.endpoint for server in servers]
    return BenchRun(endpoints, servers[0].environment, output_directory, [*SMALL_RUN, *arguments])


@pytest.mark.parametrize(
    "arguments",
    [
        [],
        ["--key", "uuid", "--lookup-ratio", 1],
        ["--key", "text", "--style", "simple", "--lookup-ratio", 1],
        ["--key", "composite", "--style", "interactive", "--hot-account-share", 0.45],
        ["--key", "increasing", "--distribution", "uniform", "--burst-factor", 3, "--message-size", 13],
        ["--ledgers", 4, "--key", "composite"],
        ["--participants", 7, "--overdraft-share", 0.2],
        ["--rotate-tables", "500ms", "--hot-set-period", "300ms"],
    ],
    ids=str,
)
def test_workload_variant_passes_verification(postgres, output_directory, arguments):
    with start_bench([postgres], output_directory, *arguments) as run:
        run.wait_for_progress(line_count=2)
        report = run.finish_run()
    verification = report["verification"]
    assert report["passed"]
    assert report["payments_lost"] == 0
    assert report["payments"]["acknowledged"] > 0
    assert (report["payments"]["rejected_overdrafts"] > 0) == ("--overdraft-share" in arguments)
    assert verification["checked_payments"] + verification["truncated_payments"] == len(run.read_record())


@pytest.mark.parametrize(
    "damage, counter",
    [
        ("DELETE FROM payments WHERE payment_id = {first}", "payments_lost"),
        ("UPDATE payments SET amount = amount + 1 WHERE payment_id = {first}", "wrong_rows"),
        ("UPDATE payments SET message = 'x' WHERE payment_id = {first}", "wrong_rows"),
        ("UPDATE accounts SET balance = balance + 1 WHERE account_id = 7", "wrong_balances"),
        ("INSERT INTO payments VALUES ({first} + 1000000, 1, 2, 3, now(), '')", "unsent_rows"),
    ],
)
def test_damage_fails_verification(postgres, output_directory, damage, counter):
    with start_bench([postgres], output_directory, "--reset") as run, postgres.connect() as connection:
        run.wait_for_progress()
        connection.execute(damage.format(first="(SELECT min(payment_id) FROM payments)"))
        report = run.finish_run()
    assert not report["passed"]
    assert run.process.returncode == 1
    assert (report | report["verification"])[counter] == 1


def test_several_machines_drive_one_run(postgres, output_directory):
    def run_machine(index, number, *arguments):
        command = ["bench", "--endpoints", postgres.endpoint.address, *SMALL_RUN, "--duration=1s", "--json"]
        command += ["--machines", 3, "--machine", number, "--record", output_directory / f"{index}.record"]
        return run_redoguard(*command, *arguments, environment=postgres.environment, check=False)

    with ThreadPoolExecutor(3) as executor:
        futures = [executor.submit(run_machine, index, number) for index, number in enumerate((1, 2, 2))]
        assert "message_size=9" in run_machine(3, 3, "--message-size", 9).stderr
        duplicate = wait_until(lambda: next((future for future in futures if future.done()), None))
        assert "another process has --machine 2" in duplicate.result().stderr
        futures.remove(duplicate)
        last_result = run_machine(3, 3)
    results = [*(future.result() for future in futures), last_result]
    assert [result.returncode for result in results] == [0, 0, 0], results
    report = json.loads(results[0].stdout)
    record_sizes = sorted(file.stat().st_size for file in output_directory.glob("*.record"))
    assert record_sizes[1] > 0
    assert report["verification"]["checked_payments"] * RECORD_TYPE.itemsize == sum(record_sizes)
    assert report["target_rate"] == 300


@pytest.mark.parametrize("server_fixture", ["postgres", "shared_cluster"])
def test_tables_of_an_application_are_kept(request, server_fixture):
    server = request.getfixturevalue(server_fixture)
    endpoint = server.endpoint if server_fixture == "postgres" else server.endpoints["a.1"]

    def load_tables(*arguments):
        command = ["bench", "--endpoints", endpoint.address, "--accounts", 10, "--load-only", *arguments]
        return run_redoguard(*command, environment=server.environment, check=False)

    with server.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS accounts, payments")
        assert [load_tables("--reset").returncode for _ in range(2)] == [0, 0]
        connection.execute("DROP TABLE accounts, payments")

        connection.execute((REPOSITORY_DIRECTORY / "workloads" / "schema.sql").read_bytes())
        connection.execute("INSERT INTO accounts VALUES (1, 5)")
        for arguments in (["--reset"], []):
            result = load_tables(*arguments)
            assert result.returncode != 0
            assert "table=accounts is not marked as created by bench" in result.stderr
            assert connection.execute("SELECT * FROM accounts").fetchall() == [(1, 5)]

        connection.execute("DROP TABLE accounts, payments; CREATE TABLE payments (reference text)")
        assert "table=payments exists with other columns" in load_tables().stderr
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("SELECT * FROM accounts")
        connection.execute("DROP TABLE payments")


def test_load_follows_failover_and_resolves_unknown_outcomes(output_directory):
    with run_postgres(standby_count=1) as (primary, standby):
        with start_bench([primary, standby], output_directory) as run:
            run.wait_for_progress()
            # Commits now wait for a standby that never connects, so their outcome is unknown after the crash.
            with primary.connect() as connection:
                connection.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
                connection.execute("SELECT pg_reload_conf()")
            run.wait_for_progress()
            primary.kill_server()
            standby.run_program("pg_ctl", "promote", "--wait")
            run.wait_for_progress()
            report = run.finish_run()
    assert report["passed"]
    assert report["payments"]["resolved_as_duplicate"] > 0
    assert report["payments"]["unknown"] == 0
    assert all(endpoint["latency_ms"] for endpoint in report["endpoints"])
    assert report["endpoints"][1]["standby_lag_ms"] is not None


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--endpoints", "no-port"], "no-port"),
        (["--rate", "-1"], "--rate"),
        (["--key", "float"], "--key"),
        (["--duration", "0"], "--duration"),
        (["--machine", "2"], "--machines"),
        (["--ledgers", "4", "--key", "uuid"], "--ledgers"),
        ([], "--endpoints"),
    ],
)
def test_invalid_option_is_a_usage_error(arguments, message):
    result = run_redoguard("bench", *arguments, check=False)
    assert result.returncode == 2
    assert message in result.stderr
