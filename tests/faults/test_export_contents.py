"""An export names the table, the row and the values of each dropped change, or the command fails."""

import json
import os
import resource
import subprocess

from faults.disk_images import write_bulk_redo
from faults.site_damage import (
    LARGE_VALUE,
    SETTINGS,
    create_marker_table,
    damage_page,
    damage_value,
    insert_large_value,
    run_statement,
    wait_for_checkpoints,
)
from faults.test_exports import promote_c, promote_c_and_restart_a
from harness import get_binary_path, wait_until
from harness.program import get_clean_environment


def list_row_changes(text):
    return [change for line in text.splitlines() for change in json.loads(line)["changes"] if "key" in change]


def start_cluster_with_recycled_tables(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    for name in ("truncated_table", "dropped_table"):
        run_statement(cluster, "a", f"CREATE TABLE {name} (row_id int PRIMARY KEY, content bytea)")
    write_bulk_redo(cluster, 70)

    def has_recycled_definitions():
        return "dropped_table" not in cluster.run_command("redo", "dump", "--limit", 2).stdout

    wait_until(has_recycled_definitions, "recycled redo")
    cluster.run_dev("kill", "c.1")
    for name in ("truncated_table", "dropped_table"):
        run_statement(cluster, "a", f"INSERT INTO {name} VALUES (1, %b)", LARGE_VALUE)
    return cluster


def assert_exported_inserts(cluster, *arguments):
    export_file = cluster.directory / "lost.jsonl"
    cluster.run_command(*arguments, "--export", export_file)
    expected_values = {"row_id": "1", "content": "\\x" + LARGE_VALUE.hex()}
    assert [(change["table"], change["values"]) for change in list_row_changes(export_file.read_text())] == [
        ("truncated_table", expected_values),
        ("dropped_table", expected_values),
    ]


def test_export_has_rows_of_tables_that_both_histories_have_removed(start_cluster):
    cluster = start_cluster_with_recycled_tables(start_cluster)
    statements = [
        "ALTER TABLE truncated_table RENAME COLUMN content TO body",
        "TRUNCATE truncated_table",
        "DROP TABLE dropped_table",
    ]
    for statement in statements:
        run_statement(cluster, "a", statement)
    wait_for_checkpoints(cluster, "a", "a")
    promote_c(cluster)
    cluster.wait_for_primary("c")
    for statement in statements:
        run_statement(cluster, "c", statement)
    cluster.run_dev("start", "a")
    assert_exported_inserts(cluster, "rejoin", "a")


def test_export_takes_a_damaged_definition_from_another_site(start_cluster):
    cluster = start_cluster_with_recycled_tables(start_cluster)
    wait_for_checkpoints(cluster, "a", "a")
    promote_c_and_restart_a(cluster)
    damage_page(cluster, "a", "truncated_table")
    assert_exported_inserts(cluster, "seed", "a", "--discard-data")


def test_export_is_incomplete_while_the_holder_of_a_damaged_value_is_down(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    cluster.run_dev("kill", "c.1")
    insert_large_value(cluster)
    marker = create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "ab")
    promote_c_and_restart_a(cluster)
    damage_value(cluster, "a")
    export_file = cluster.directory / "lost.jsonl"
    result = cluster.run_command("rejoin", "a", "--export", export_file, check=False)
    assert result.returncode == 1 and "site b may have an intact copy" in result.stderr
    assert marker in export_file.with_suffix(".jsonl.incomplete").read_text()
    cluster.run_dev("start", "b")
    wait_until(lambda: cluster.get_status()["sites"]["b"]["role"] == "deposed", "role=deposed on b")
    cluster.run_command("rejoin", "a", "--export", export_file)
    assert LARGE_VALUE.hex() in export_file.read_text()


def test_dump_omits_a_void_value_that_the_site_never_received(start_cluster):
    cluster = start_cluster(instance_count=2, settings={"assisted_shipping": "false"})
    insert_large_value(cluster)
    wait_until(lambda: "documents" in cluster.run_command("redo", "dump", "--site", "c").stdout, "the table")
    cluster.run_dev("link", "a.2", "c", "--cut")
    # The value is in the thread of a.2, and the record in that of a.1, which holds the row lock.
    with cluster.connect("a.2") as connection, connection.transaction():
        connection.execute("SELECT 1 FROM documents FOR UPDATE")
        connection.execute("INSERT INTO documents VALUES (%b)", [LARGE_VALUE])
    arguments = ["redo", "dump", "--site", "c", "--include-void"]
    wait_until(lambda: "omitted_columns" in cluster.run_command(*arguments).stdout, "the record on c")
    promote_c(cluster)
    cluster.wait_for_primary("c")
    # Each commit also extends the other thread by a frame.
    for _ in range(20):
        run_statement(cluster, "c", "INSERT INTO documents VALUES (NULL)")
    assert "omitted_columns" in cluster.run_command(*arguments).stdout


def test_dump_does_not_decode_the_transactions_that_it_passes(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"checkpoint_interval": "1h"})
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE accounts (account_id int PRIMARY KEY)")
        with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
            copy.write("".join(f"{account_id}\n" for account_id in range(500000)))
        ((scn,),) = connection.execute("SELECT last_commit_scn()")
    environment = get_clean_environment() | cluster.environment

    # The peak memory of a child process includes that of its parent.
    def count_page_faults(*options):
        command = [get_binary_path(environment), "redo", "dump", *options]
        with subprocess.Popen(command, env=environment) as process:
            _, exit_status, usage = os.wait4(process.pid, 0)
        assert exit_status == 0
        return usage.ru_minflt

    fault_count = count_page_faults("--from-scn", str(scn + 1)) - count_page_faults("--limit", "1")
    assert fault_count * resource.getpagesize() < 64 * 2**20


def test_dump_names_the_row_that_a_change_replaces(start_cluster):
    cluster = start_cluster(instance_count=1)
    for statement in (
        "CREATE TABLE entries (payment_id int, amount int)",
        "CREATE TABLE rates (rate numeric PRIMARY KEY)",
        "INSERT INTO entries VALUES (1, 100), (2, 200)",
        "UPDATE entries SET amount = 0 WHERE payment_id = 2",
        "DELETE FROM entries WHERE payment_id = 1",
        "INSERT INTO rates VALUES (1.500)",
        "UPDATE rates SET rate = 2.50",
        "DELETE FROM rates",
    ):
        run_statement(cluster, "a", statement)
    first, second, update, delete, *rates = list_row_changes(cluster.run_command("redo", "dump").stdout)
    assert [change["key"]["rate"] for change in rates] == ["1.500", "1.500", "2.50", "2.50"]
    assert update["row_id"] == second["row_id"] != first["row_id"] == delete["row_id"]
    assert (update["old_values"], delete["old_values"]) == (second["values"], first["values"])
