"""No command erases the last trace of a dropped commit without exporting it."""

import contextlib
import json

import psycopg

from faults.disk_images import write_bulk_redo
from faults.pause_points import PausePoint, pause_command
from faults.site_damage import (
    LARGE_VALUE,
    SETTINGS,
    create_marker_table,
    damage_page,
    get_data_directory,
    lose_inserted_row,
    run_statement,
    wait_for_checkpoints,
    wait_for_stored_mismatch,
)
from faults.test_copy_sources import assert_refusal, commit_dropped_tail, get_site_status
from faults.test_exports import promote_c, promote_c_and_restart_a, start_cluster_with_partly_shipped_commit
from harness import wait_until
from operations.backups import commit_statement


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def recycle_redo(cluster):
    """Makes site a recycle the redo of all commits so far."""
    ((scn,),) = run_statement(cluster, "a", "SELECT current_scn()")
    write_bulk_redo(cluster, 140)
    arguments = ["redo", "dump", "--from-scn", scn, "--limit", 0]
    wait_until(lambda: "recycled" in cluster.run_command(*arguments, check=False).stderr, "recycled redo")


def apply_ranges(rows, lines):
    """Replaces the key ranges of `lines` in `rows`, which maps each row_id to its note."""
    for line in lines:
        if line["type"] == "range_start":
            start_id, range_rows = int(line.get("key", {"row_id": -1})["row_id"]), {}
        elif line["type"] == "row":
            range_rows[int(line["key"]["row_id"])] = line["values"]["note"]
        elif line["type"] == "range_end":
            end_id = int(line.get("key", {"row_id": 2**31})["row_id"])
            rows = {key: note for key, note in rows.items() if not start_id < key < end_id} | range_rows
    return rows


def test_seed_exports_the_rows_of_commits_whose_redo_is_recycled(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE notes (row_id int PRIMARY KEY, note text)")
        with connection.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write("".join(f"{row_id}\t{row_id:x<100}\n" for row_id in range(5000)))
        connection.execute("UPDATE notes SET note = repeat('a', row_id * 10) WHERE row_id = 3000")
        wait_for_checkpoints(cluster, "a", "abc")
        cluster.run_dev("kill", "c.1")
        connection.execute("UPDATE notes SET note = 'paid' WHERE row_id = 500")
        connection.execute("DELETE FROM notes WHERE row_id = 0 OR row_id BETWEEN 1000 AND 1500")
        connection.execute("UPDATE notes SET note = repeat('b', row_id * 10) WHERE row_id = 3000")
        connection.execute("INSERT INTO notes VALUES (9000, %s)", [LARGE_VALUE.hex()])
        connection.execute("CREATE ROLE clerk NOLOGIN; GRANT SELECT ON notes TO clerk")
        connection.execute("CREATE SEQUENCE tickets START 7")
        connection.execute("SELECT nextval('tickets')")
        expected_rows = dict(connection.execute("SELECT * FROM notes").fetchall())
    recycle_redo(cluster)
    promote_c_and_restart_a(cluster)
    export_file = cluster.directory / "lost.jsonl"
    cluster.run_command("seed", "a", "--discard-data", "--export", export_file)
    lines = parse_lines(export_file.with_suffix(".jsonl.rows").read_text())
    objects = {(line["kind"], line["name"]): line["definition"] for line in lines if line["type"] == "object"}
    assert objects["role", "clerk"]["login"] is False
    assert {"role": "clerk", "privileges": ["select"]} in objects["privileges", "notes"]["grants"]
    assert objects["sequence", "tickets"]["is_called"] is True
    lines = [line for line in lines if line["table"] == "notes"]
    assert apply_ranges(dict(run_statement(cluster, "c", "SELECT * FROM notes")), lines) == expected_rows
    assert len(lines) < 1000


def test_seed_keeps_a_site_whose_changed_rows_are_unreadable(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    commit_dropped_tail(cluster)
    recycle_redo(cluster)
    promote_c_and_restart_a(cluster)
    damage_page(cluster, "a", "marker-of-dropped")
    assert_refusal(cluster, ["seed", "a", "--discard-data"], "cannot export all rows")
    assert get_site_status(cluster, "a")["role"] == "deposed"


def test_incomplete_rows_file_has_the_rows_after_a_damaged_page(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    marker = create_marker_table(cluster, "archive")
    commit_dropped_tail(cluster)
    recycle_redo(cluster)
    promote_c_and_restart_a(cluster)
    damage_page(cluster, "a", marker)
    export_file = cluster.directory / "lost.jsonl"
    assert_refusal(cluster, ["seed", "a", "--discard-data", "--export", export_file], "damaged page")
    lines = parse_lines(export_file.with_suffix(".jsonl.rows.incomplete").read_text())
    line_types = [line["type"] for line in lines if line["table"] == "archive"]
    assert line_types == ["table", "range_start", "unreadable", "range_end"]
    dropped_lines = [line for line in lines if line["table"] == "dropped"]
    assert apply_ranges({}, dropped_lines) == {1: "marker-of-dropped"}


def test_rows_file_has_the_tables_that_recycled_redo_has_swapped(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    for name in ("live", "staged", "indexed"):
        create_marker_table(cluster, name)
    run_statement(cluster, "a", "CREATE INDEX ON indexed (note)")
    wait_for_checkpoints(cluster, "a", "abc")
    cluster.run_dev("kill", "c.1")
    for old_name, new_name in (("live", "spare"), ("staged", "live"), ("spare", "staged")):
        run_statement(cluster, "a", f"ALTER TABLE {old_name} RENAME TO {new_name}")
    recycle_redo(cluster)
    promote_c_and_restart_a(cluster)
    export_file = cluster.directory / "lost.jsonl"
    cluster.run_command("seed", "a", "--discard-data", "--export", export_file)
    lines = parse_lines(export_file.with_suffix(".jsonl.rows").read_text())
    expected_rows = {"live": {1: "marker-of-staged"}, "staged": {1: "marker-of-live"}, "indexed": {}}
    for name, rows in expected_rows.items():
        assert apply_ranges({}, [line for line in lines if line["table"] == name]) == rows


def test_dry_run_refuses_the_export_files_that_the_command_refuses(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    commit_dropped_tail(cluster)
    promote_c_and_restart_a(cluster)
    directory = cluster.directory / "exports"
    directory.mkdir()
    export_file = directory / "lost.jsonl"
    cluster.run_command("rejoin", "a", "--export", export_file, "--dry-run")
    assert not list(directory.iterdir())
    export_file.write_text("an earlier export")
    for command in (["rejoin", "a"], ["seed", "a", "--discard-data"]):
        for path in (export_file, directory):
            assert_refusal(cluster, [*command, "--export", path], "has other content")


def test_repeated_command_accepts_only_a_file_with_its_transactions(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    commit_dropped_tail(cluster)
    promote_c_and_restart_a(cluster)
    export_file = cluster.directory / "lost.jsonl"
    arguments = ["rejoin", "a", "--export", export_file]
    with pause_command(cluster, "a", PausePoint("after", "WritePages", 2), *arguments):
        exported_text = export_file.read_text()
    for text in ('{"scn":1,"changes":[]}\n', exported_text[:-10]):
        export_file.write_text(text)
        assert_refusal(cluster, arguments, "has other content")
    export_file.write_text(exported_text)
    assert "is left unchanged" in cluster.run_command(*arguments).stdout


def test_seed_of_a_closed_standby_exports_the_commit_that_the_primary_lost(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    lose_inserted_row(cluster, "a")
    cluster.wait_for_primary("a")
    with contextlib.suppress(psycopg.errors.TransactionResolutionUnknown):
        run_statement(cluster, "a", "INSERT INTO notes VALUES (3, 'later row')")
    wait_for_stored_mismatch(cluster, "c")
    cluster.run_dev("kill", "c.1")
    epoch = cluster.get_status()["epoch"]
    for action in ("kill", "start"):
        cluster.run_dev(action, "a.storage")
    wait_until(lambda: cluster.get_status()["epoch"] > epoch, "the next epoch")
    export_file = cluster.directory / "lost.jsonl"
    arguments = ["seed", "c", "--discard-data", "--export", export_file]
    with pause_command(cluster, "c", PausePoint("before", "ResetStreams"), *arguments):
        assert "lost row" in export_file.read_text()


def test_promoted_site_exports_beside_the_file_of_another_fork(start_cluster):
    cluster, content = start_cluster_with_partly_shipped_commit(start_cluster)
    directory = get_data_directory(cluster, "c") / "exports"
    directory.mkdir()
    export_file = directory / "dropped-c-epoch-2.jsonl"
    export_file.write_text("an earlier export")
    (directory / ".epoch-2").write_text("0123456789abcdef")
    promote_c(cluster)
    wait_until(lambda: content in export_file.read_text(), "the export", ignored=(FileNotFoundError,))
    assert (directory / "dropped-c-fork-0123456789abcdef-epoch-2.jsonl").read_text() == "an earlier export"


def test_dump_describes_changes_of_a_definition(start_cluster):
    cluster = start_cluster(instance_count=1)

    def list_changes(statement):
        with cluster.connect("a.1") as connection:
            ((scn,),) = connection.execute("SELECT current_scn()")
            connection.execute(statement)
        lines = parse_lines(cluster.run_command("redo", "dump", "--from-scn", scn + 1).stdout)
        return [change for line in lines for change in line["changes"]]

    def list_operations(statement):
        return [change["operation"] for change in list_changes(statement)]

    assert list_operations("CREATE TABLE notes (row_id int PRIMARY KEY, note text)") == ["create"]
    (change,) = list_changes("ALTER TABLE notes RENAME TO memos; ALTER TABLE memos RENAME note TO memo")
    assert (change["operation"], change["table"]) == ("alter", "memos")
    definitions = (change["old_definition"], change["definition"])
    names = [(definition["name"], definition["columns"][1]["name"]) for definition in definitions]
    assert names == [("notes", "note"), ("memos", "memo")]
    (change,) = list_changes("ALTER TABLE memos ADD amount numeric(9,2) NOT NULL DEFAULT 5")
    expected_column = {"name": "amount", "type": "numeric(9,2)", "not_null": True, "default": "5"}
    assert change["definition"]["columns"][2] == expected_column | {"initial_value": "5.00"}
    (change,) = list_changes("ALTER TABLE memos ADD CHECK (amount > 0)")
    assert change["definition"]["checks"][0]["condition"] == "amount > 0"
    assert list_operations("CREATE INDEX ON memos (amount)") == ["create_index"]
    assert "alter" not in list_operations("TRUNCATE memos")
    for statement, cause in (("TRUNCATE memos", "truncate"), ("ALTER TABLE memos DROP amount", "rewrite")):
        drops = [change for change in list_changes(statement) if change["operation"] == "drop"]
        assert drops == [{"operation": "drop", "cause": cause, "table": "memos"}]
    assert "alter" not in list_operations("DROP TABLE memos; CREATE TABLE memos (memo text)")


def test_dump_shows_no_column_that_was_added_after_a_row(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    run_statement(cluster, "a", "CREATE TABLE notes (row_id int PRIMARY KEY)")
    recycle_redo(cluster)
    scn = commit_statement(cluster, "INSERT INTO notes VALUES (1)")
    run_statement(cluster, "a", "ALTER TABLE notes ADD fee bigint DEFAULT 7")
    wait_for_checkpoints(cluster, "a", "a")
    (line,) = parse_lines(cluster.run_command("redo", "dump", "--from-scn", scn, "--to-scn", scn).stdout)
    assert line["changes"][0]["values"] == {"row_id": "1"}
