"""The life cycle of the large values that rows reference in redo segments."""

import json
import random
import re

import psycopg
import pytest

from faults.test_exports import promote_c_and_restart_a
from faults.test_role_changes import interrupt_until_finished
from harness import wait_until
from harness.cluster import SITES

SEGMENT_SIZE = 32 * 2**20
VALUE_SIZE = 256 * 1024
SEGMENT_ROW_COUNT = SEGMENT_SIZE // VALUE_SIZE
# Full segments soon leave the retained redo, and then exist only because rows reference them.
SETTINGS = {"redo_retention": "128MiB", "checkpoint_interval": "300ms"}


def make_content(row_id):
    return random.Random(row_id).randbytes(VALUE_SIZE)


def fill_table(cluster, table, row_ids):
    with cluster.connect("a.1") as connection, cluster.connect("c.1") as standby:
        connection.execute(f"CREATE TABLE {table} (row_id bigint PRIMARY KEY, content bytea)")
        for row_id in row_ids:
            connection.execute(f"INSERT INTO {table} VALUES (%s, %b)", [row_id, make_content(row_id)])
            # A standby that lags by redo_retention would need a seed.
            if row_id % SEGMENT_ROW_COUNT == 0 or row_id == row_ids[-1]:
                query = f"SELECT 1 FROM {table} WHERE row_id = {row_id}"
                wait_until(lambda: standby.execute(query).fetchone(), query, ignored=(psycopg.Error,))


def assert_contents(cluster, site, table, row_ids):
    with wait_until(lambda: cluster.connect(f"{site}.1"), ignored=(psycopg.OperationalError,)) as connection:
        rows = connection.execute(f"SELECT * FROM {table} ORDER BY row_id", binary=True).fetchall()
    assert [(row_id, content == make_content(row_id)) for row_id, content in rows] == [
        (row_id, True) for row_id in row_ids
    ]


def get_site_metric(cluster, site, name):
    """The sum over the site's instances."""
    texts = "".join(cluster.read_metrics(endpoint.name) for endpoint in cluster.get_endpoints(site))
    return sum(map(float, re.findall(rf"^redoguard_{re.escape(name)} (\S+)$", texts, re.MULTILINE)))


def wait_for_value_segments(cluster, site):
    wait_until(lambda: get_site_metric(cluster, site, "values_stored_bytes"), f"value segments on {site}")


def list_redo_files(cluster, site):
    return sorted((cluster.directory / f"{site}.storage").glob("redo-*"))


def damage_value(cluster, site, row_id):
    marker = make_content(row_id)[1000:1032]
    for file in list_redo_files(cluster, site):
        with file.open("r+b") as stream:
            if (offset := stream.read().find(marker)) >= 0:
                stream.seek(offset)
                stream.write(bytes(len(marker)))
                return
    pytest.fail(f"site {site} does not store the value of row_id={row_id}")


def test_interrupted_seed_copies_values_older_than_the_redo(start_scenario):
    scenario = start_scenario(instance_count=2, settings=SETTINGS)
    row_ids = range(3 * SEGMENT_ROW_COUNT)
    fill_table(scenario.cluster, "documents", row_ids)
    wait_for_value_segments(scenario.cluster, "a")
    scenario.run_dev("destroy", "c.storage")
    scenario.run_dev("start", "c.storage")
    interrupt_until_finished(scenario, "c", ["seed", "c"])
    scenario.check_promises("a", "bc")
    assert_contents(scenario.cluster, "c", "documents", row_ids)
    assert get_site_metric(scenario.cluster, "c", 'storage_repairs_total{site="c",outcome="repaired"}') == 0


def test_rewind_exports_new_values_and_keeps_old_ones(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    row_ids = range(3 * SEGMENT_ROW_COUNT)
    fill_table(cluster, "documents", row_ids)
    wait_for_value_segments(cluster, "a")
    cluster.run_dev("kill", "c.1")
    with cluster.connect("a.1") as connection:
        connection.execute("DELETE FROM documents")
        connection.execute("INSERT INTO documents VALUES (1000, %b)", [make_content(1000)])
        connection.execute("SELECT count(*) FROM documents")
    scn = cluster.get_status()["sites"]["a"]["watermark_scn"]
    wait_until(lambda: get_site_metric(cluster, "a", "applier_checkpoint_scn") >= scn, "a checkpoint")
    expected_values = {"row_id": "1000", "content": "\\x" + make_content(1000).hex()}
    last_line = cluster.run_command("redo", "dump").stdout.splitlines()[-1]
    assert json.loads(last_line)["changes"][0]["values"] == expected_values

    promote_c_and_restart_a(cluster)
    export_file = cluster.directory / "lost.jsonl"
    assert "pages from the primary" in cluster.run_command("rejoin", "a", "--export", export_file).stdout
    assert json.loads(export_file.read_text().splitlines()[-1])["changes"][0]["values"] == expected_values
    assert_contents(cluster, "a", "documents", row_ids)
    output = cluster.run_command("verify", "--sites", "a,c").stdout
    assert f"{len(row_ids)} values are intact on sites a, c" in output and "repaired" not in output


def test_export_reports_a_damaged_value(start_cluster):
    cluster = start_cluster(instance_count=1)
    fill_table(cluster, "documents", range(1))
    assert_contents(cluster, "c", "documents", range(1))
    cluster.run_dev("kill", "c.1")
    with cluster.connect("a.1") as connection:
        connection.execute("INSERT INTO documents VALUES (1, %b)", [make_content(1)])
    for site in "ab":
        damage_value(cluster, site, 1)
    promote_c_and_restart_a(cluster)
    cluster.run_dev("start", "b")
    export_file = cluster.directory / "lost.jsonl"
    output = cluster.run_command("rejoin", "a", "--export", export_file).stdout
    assert "missing from the export: 1 damaged or deleted large values" in output
    assert json.loads(export_file.read_text())["changes"][0]["omitted_columns"] == ["content"]


def test_damaged_values_are_repaired_or_named(start_cluster):
    cluster = start_cluster(instance_count=1)
    fill_table(cluster, "documents", range(3))
    damage_value(cluster, "a", 0)
    with cluster.connect("a.1") as connection:
        assert connection.execute("SELECT content FROM documents WHERE row_id = 0").fetchone() == (
            make_content(0),
        )
    assert get_site_metric(cluster, "a", 'storage_repairs_total{site="a",outcome="repaired"}') == 1

    damage_value(cluster, "c", 1)
    output = cluster.run_command("verify").stdout
    assert re.findall(r"site (\w+) repaired (\d+)", output) == [("c", "1")]

    for site in SITES:
        damage_value(cluster, site, 2)
    result = cluster.run_command("verify", check=False)
    assert result.returncode == 1
    assert re.findall(r"table documents is damaged on site (\w+)", result.stdout) == list(SITES)
    with pytest.raises(psycopg.errors.DataCorrupted), cluster.connect("b.1") as connection:
        connection.execute("SELECT content FROM documents WHERE row_id = 2")


@pytest.mark.slow
def test_space_returns_after_delete_truncate_and_drop(start_scenario):
    scenario = start_scenario(instance_count=1, settings=SETTINGS)
    cluster = scenario.cluster
    row_ids = range(4 * SEGMENT_ROW_COUNT)
    for table in ("purged", "truncated", "dropped"):
        fill_table(cluster, table, row_ids)
    with cluster.connect("a.1") as connection:
        connection.execute("DELETE FROM purged WHERE row_id % 8 <> 0")
        connection.execute("TRUNCATE truncated")
        connection.execute("DROP TABLE dropped")
    wait_until(lambda: get_site_metric(cluster, "a", "values_relocated_total"), "a relocation", timeout=90)
    scenario.check_promises("a", "bc")

    def get_excess_size(site):
        stored_size = sum(file.stat().st_blocks * 512 for file in list_redo_files(cluster, site))
        retained_size = scenario.get_site_status(site)["retained_redo_bytes"]
        return stored_size - retained_size - 1.5 * get_site_metric(cluster, site, "values_live_bytes")

    for site in SITES:
        # Less than each of the three tables took.
        wait_until(
            lambda: get_excess_size(site) < 3 * SEGMENT_SIZE,
            f"free space on {site}",
            timeout=120,
            interval=0.5,
            ignored=(FileNotFoundError,),
        )
        assert_contents(cluster, site, "purged", row_ids[::8])
    scenario.run_command("verify")
