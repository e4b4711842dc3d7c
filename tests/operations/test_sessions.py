"""pg_stat_activity, signals between instances, the rows-only role, and the records of who did what."""

import json
import re
import socket
import struct
import time

import psycopg
import pytest

from faults.scenario import wait_for_writable_primary
from harness import wait_until

ENDLESS_QUERY = f"SELECT wait_for_scn({2 ** 62})"


def fetch_value(connection, query, *parameters):
    return connection.execute(query, parameters).fetchone()[0]


def fetch_activity(observer, process_id, columns):
    return observer.execute(f"SELECT {columns} FROM pg_stat_activity WHERE pid = %s", [process_id]).fetchone()


def wait_for_state(observer, session, state):
    process_id = session.info.backend_pid
    wait_until(lambda: fetch_activity(observer, process_id, "state") == (state,), f"state={state}")


def start_query(observer, session, query=ENDLESS_QUERY):
    session.pgconn.send_query(query.encode())
    wait_for_state(observer, session, "active")


def read_sqlstate(session):
    result = session.pgconn.get_result()
    session.pgconn.get_result()
    return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE).decode()


def wait_for_log_line(cluster, process, pattern):
    return wait_until(lambda: re.search(pattern, cluster.read_log(process), re.MULTILINE), pattern)


def add_teller(cluster):
    cluster.run_command("user", "add", "teller", "--rows-only", "--password-stdin", input_text="secret")


@pytest.fixture
def teller(shared_cluster):
    add_teller(shared_cluster)
    with shared_cluster.connect("a.2", user="teller", password="secret") as connection:
        yield connection


def test_activity_shows_the_states_of_a_session_on_another_instance(shared_cluster):
    session = shared_cluster.connect("a.3", application_name="x y")
    with session, shared_cluster.connect() as observer:
        process_id = fetch_value(session, "SELECT pg_backend_pid()")
        assert process_id == session.info.backend_pid
        with socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client_socket:
            expected_address = client_socket.getsockname()
        assert fetch_activity(observer, process_id, "client_addr, client_port") == expected_address
        assert fetch_activity(observer, process_id, "instance, usename, application_name, state, query") == (
            "a.3", session.info.user, "x y", "idle", "SELECT pg_backend_pid()",
        )
        session.execute("BEGIN")
        times = "backend_start <= xact_start AND xact_start <= query_start AND now() - query_start > '0s'"
        assert fetch_activity(observer, process_id, f"state, {times}") == ("idle in transaction", True)
        with pytest.raises(psycopg.errors.DivisionByZero):
            session.execute("SELECT 1 / 0")
        wait_for_state(observer, session, "idle in transaction (aborted)")
        with observer.transaction():
            assert len(fetch_activity(observer, process_id, "*")) == 23
            observer.execute("CREATE TABLE observed_rows (id int); INSERT INTO observed_rows VALUES (1)")
            observer_id = fetch_value(observer, "SELECT pg_backend_pid() FROM observed_rows")
        assert observer_id == observer.info.backend_pid


@pytest.mark.parametrize("query", [
    ENDLESS_QUERY,
    "COPY terminated_rows FROM STDIN",
    "SELECT repeat('x', 16000000), repeat('y', 16000000)",  # The client does not read the result.
])
def test_termination_ends_a_waiting_session_and_its_transaction(shared_cluster, query):
    session = shared_cluster.connect("a.4")
    process_id = session.info.backend_pid
    session.execute("BEGIN; CREATE TABLE terminated_rows (id int)" if query != ENDLESS_QUERY else "BEGIN")
    with shared_cluster.connect() as observer:
        start_query(observer, session, query)
        assert fetch_activity(observer, process_id, "pg_terminate_backend(pid)") == (True,)
        # Well below the 60 s after which the server closes a stalled connection anyway.
        wait_until(lambda: fetch_activity(observer, process_id, "pid") is None, timeout=30)
        assert fetch_value(observer, "SELECT to_regclass('terminated_rows')") is None
        for unknown_id in (process_id, 0, -1, 2 ** 31 - 1):
            assert fetch_value(observer, "SELECT pg_terminate_backend(%s)", unknown_id) is False
    session.close()


def test_only_a_read_write_user_has_access_to_other_users_sessions(shared_cluster, teller):
    with shared_cluster.connect() as administrator:
        process_id = administrator.info.backend_pid
        assert fetch_activity(teller, process_id, "usename, query, state, client_addr") == (
            administrator.info.user, "<insufficient privilege>", None, None,
        )
        for function in ("pg_cancel_backend", "pg_terminate_backend"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                teller.execute(f"SELECT {function}({process_id})")
        with shared_cluster.connect("a.3", user="teller", password="secret") as own_session:
            start_query(administrator, own_session)
            assert fetch_value(teller, "SELECT pg_cancel_backend(%s)", own_session.info.backend_pid)
            assert read_sqlstate(own_session) == "57014"
            with pytest.raises(psycopg.errors.QueryCanceled):
                own_session.execute("SELECT pg_cancel_backend(pg_backend_pid())")


def test_a_forwarded_cancel_request_needs_the_secret(shared_cluster):
    endpoint = shared_cluster.endpoints["a.1"]
    with shared_cluster.connect() as observer:
        session = shared_cluster.connect("a.2")
        start_query(observer, session)
        with socket.create_connection((endpoint.host, endpoint.port)) as connection:
            connection.sendall(struct.pack("!IIII", 16, 80877102, session.info.backend_pid, 0))
            assert connection.recv(1) == b""
        assert fetch_value(observer, "SELECT pg_terminate_backend(%s)", session.info.backend_pid)
        assert read_sqlstate(session) == "57P01"
        session.close()


def test_a_rows_only_user_changes_rows_and_no_schema(shared_cluster, teller):
    with shared_cluster.connect() as administrator:
        administrator.execute("CREATE TABLE ledger (id int PRIMARY KEY, amount int)")
        administrator.execute("CREATE INDEX ledger_amounts ON ledger (amount)")
    teller.execute("INSERT INTO ledger VALUES (1, 1), (2, 2); UPDATE ledger SET amount = 5")
    teller.execute("DELETE FROM ledger WHERE id = 2")
    for statement in (
        "TRUNCATE ledger", "DROP TABLE ledger", "CREATE TABLE ledger_copy (id int)",
        "ALTER TABLE ledger ADD note text", "ALTER TABLE ledger RENAME TO ledger_copy",
        "DROP INDEX ledger_amounts", "CREATE INDEX ON ledger (amount, id)",
        "ALTER INDEX ledger_amounts RENAME TO ledger_copy", "SELECT * INTO ledger_copy FROM ledger",
        "CREATE TABLE ledger_copy AS SELECT * FROM ledger",
    ):
        script = f"DELETE FROM ledger; {statement}"
        for text, is_prepared in ((statement, False), (statement, True), (script, False)):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                teller.execute(text, prepare=is_prepared)
        with teller.transaction():
            teller.execute("UPDATE ledger SET amount = amount + 1")
            with pytest.raises(psycopg.errors.InsufficientPrivilege), teller.transaction():
                teller.execute(statement)
    assert teller.execute("SELECT * FROM ledger").fetchall() == [(1, 15)]


def test_log_lines_name_the_client_and_omit_its_values(shared_cluster):
    with shared_cluster.connect("a.2", application_name='{}" user="x\n') as session:
        client = re.escape(f'pid={session.info.backend_pid} user="{session.info.user}" ')
        client += re.escape(r'application="{}\" user=\"x?" ')
        with session.transaction():
            with session.transaction(force_rollback=True):
                session.execute("CREATE TABLE discarded_table (id int)")
            session.execute("""CREATE TABLE "清算\n1" (note text DEFAULT 'private default') -- private""")
            session.execute("""INSERT INTO "清算\n1" VALUES (%s), ('private literal')""", ["private parameter"])
            with shared_cluster.connect() as observer:
                is_slow = "now() - state_change > '1.1s'"
                wait_until(lambda: fetch_activity(observer, session.info.backend_pid, is_slow) == (True,))
        scn = fetch_value(session, "SELECT last_commit_scn()")
    stages = r"total_ms=\S+ client_ms=(\S+) session_ms=\S+ execution_ms=\S+ protection_ms=\S+ "
    slow_line = wait_for_log_line(shared_cluster, "a.2", f"slow transaction: {client}{stages}.*")
    assert float(slow_line[1]) >= 1000
    assert r'INSERT INTO \"清算\n1\" VALUES ($1), (?)' in slow_line[0]
    log = shared_cluster.read_log("a.2")
    assert re.search(f"login: {client}host=127.0.0.1", log)
    assert re.findall(f"schema change: {client}(.*)", log) == [
        rf'outcome=committed scn={scn} statement="CREATE TABLE \"清算\n1\" (note text DEFAULT ?)"'
    ]
    assert "private" not in log


def test_sessions_with_a_stopped_instance_and_after_a_failover(start_cluster):
    cluster = start_cluster(instance_count=2)
    with cluster.connect("a.2") as session:
        process_id = session.info.backend_pid
    for fault in ("pause", "kill"):
        cluster.run_dev(fault, "a.2")
        with wait_until(lambda: cluster.connect("a.1"), ignored=(psycopg.OperationalError,)) as observer:
            warnings = []
            observer.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
            assert observer.execute("SELECT instance, backend_type FROM pg_stat_activity WHERE pid IS NULL"
                                    ).fetchall() == [("a.2", "unreachable instance")]
            assert "lacks the sessions of instance a.2" in warnings[0]
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="a.2 did not answer"):
                observer.execute(f"SELECT pg_terminate_backend({process_id})")

    cluster.run_command("set-protection", "maximum-availability")
    cluster.run_command("set-protection", "maximum-protection")
    cluster.run_dev("kill", "a")
    cluster.run_command("failover", "--to", "b")
    wait_for_writable_primary(cluster, "b")
    with cluster.connect("b.1") as observer, cluster.connect("b.2") as session:
        start_query(observer, session)
        assert fetch_activity(observer, session.info.backend_pid, "pg_cancel_backend(pid)") == (True,)
        assert read_sqlstate(session) == "57014"

    changes = json.loads(cluster.run_command("history", "--json").stdout)["protection_changes"]
    assert (changes[0]["epoch"], changes[0]["mode"]) == (1, "maximum-availability")
    assert (changes[-1]["epoch"], changes[-1]["mode"]) == (2, "maximum-protection")
    assert "in epoch 1, maximum-availability, synchronous standby b" in cluster.run_command("history").stdout
    for command in ("set-protection maximum-availability", "failover --to=b"):
        pattern = f'role command: command="{command}" account=.* state="finished"'
        wait_for_log_line(cluster, "b.storage", pattern)


def test_roles_records_and_the_schema_work_after_a_failover(start_cluster):
    cluster = start_cluster(instance_count=1)
    add_teller(cluster)
    with cluster.connect() as administrator:
        columns = "id uuid PRIMARY KEY DEFAULT gen_random_uuid(), code int UNIQUE"
        administrator.execute(f"CREATE TABLE fees ({columns})")
        fee_id = fetch_value(administrator, "INSERT INTO fees (code) VALUES (1) RETURNING id")
        administrator.execute("ALTER TABLE fees ADD period interval DEFAULT '1 day'")
    cluster.run_dev("kill", "a")
    wait_for_writable_primary(cluster, "b")

    with cluster.connect("b.1", user="teller", password="secret") as session:
        with session.transaction():
            with pytest.raises(psycopg.errors.InsufficientPrivilege), session.transaction():
                session.execute("TRUNCATE fees")
            with pytest.raises(psycopg.errors.UniqueViolation), session.transaction():
                session.execute("INSERT INTO fees (code) VALUES (1)")
            session.execute("INSERT INTO fees (code) VALUES (2)")
            time.sleep(1.1)  # Exceeds slow_transaction_threshold.
        assert fetch_value(session, "SELECT period::text FROM fees WHERE id = ANY(%s)", [fee_id]) == "1 day"
        query = "SELECT count(*) FROM information_schema.columns WHERE table_name = 'fees'"
        assert fetch_value(session, query) == 3
    wait_until(lambda: cluster.read_metric("b.1", "commit_duration_seconds_count") > 0, "a recorded commit")
    with cluster.connect("b.1") as administrator:
        administrator.execute("DROP TABLE fees")
    for pattern in ("login: .*teller", "slow transaction: .*teller", "schema change: .*DROP TABLE"):
        wait_for_log_line(cluster, "b.1", pattern)


def test_rewind_does_not_repeat_a_signal(shared_cluster):
    with shared_cluster.connect() as sender, shared_cluster.connect() as target:
        process_id = target.info.backend_pid
        sender.execute("CREATE TABLE rewound_rows (id int)")
        sender.execute("INSERT INTO rewound_rows VALUES " + ", ".join(["(1)"] * 80))
        # An error after more than 64 MiB of held results rewinds the round.
        with pytest.raises(psycopg.errors.DivisionByZero):
            sender.execute(
                f"SELECT pg_cancel_backend({process_id}); SELECT pg_cancel_backend({process_id});"
                "INSERT INTO rewound_rows VALUES (0); SELECT repeat('x', 1000000) FROM rewound_rows;"
                "SELECT 1 / id FROM rewound_rows"
            )
        assert fetch_value(sender, "SELECT pg_terminate_backend(%s)", process_id)
        wait_for_log_line(shared_cluster, "a.1", f"signal=terminate target_pid={process_id}")
        assert shared_cluster.read_log("a.1").count(f"signal=cancel target_pid={process_id}") == 2


def test_access_to_sessions_follows_the_acting_role(shared_cluster):
    def connect_as_alice():
        return shared_cluster.connect("a.2", user="alice", password="secret")

    def has_access(connection, target, prefix):
        process_id = target.info.backend_pid
        is_visible = fetch_value(connection, f"SELECT {prefix}_read_state(%s)", process_id) is not None
        try:
            is_signalled = fetch_value(connection, f"SELECT {prefix}_cancel(%s)", process_id)
        except psycopg.errors.InsufficientPrivilege:
            is_signalled = False
        assert is_visible == is_signalled
        return is_visible

    with shared_cluster.connect() as admin:
        admin.execute("CREATE USER alice PASSWORD 'secret'; CREATE ROLE bob")
        for prefix, option in (("invoker", ""), ("bob", "SECURITY DEFINER")):
            for name, result_type, query in (
                (f"{prefix}_read_state", "text", "SELECT state FROM pg_stat_activity WHERE pid = $1"),
                (f"{prefix}_cancel", "bool", "SELECT pg_cancel_backend($1)"),
            ):
                admin.execute(f"CREATE FUNCTION {name}(int) RETURNS {result_type} {option} LANGUAGE sql "
                              f"AS '{query}'; ALTER FUNCTION {name} OWNER TO bob")
        with connect_as_alice() as dropped:
            admin.execute("DROP ROLE alice; CREATE USER alice PASSWORD 'secret'")
            with connect_as_alice() as target:
                assert not has_access(dropped, target, "invoker")
                assert has_access(admin, target, "invoker")
                assert not has_access(admin, target, "bob")
                admin.execute("SET ROLE bob")
                assert not has_access(admin, target, "invoker")
                admin.execute("SET ROLE alice")
                assert has_access(admin, target, "invoker")
        admin.execute("RESET ROLE; DROP OWNED BY bob; DROP ROLE alice, bob")
