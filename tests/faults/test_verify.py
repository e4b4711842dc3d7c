"""`verify` reads what the sites store, and fails unless it has compared current data."""

import random

from faults.disk_images import flip_bit
from faults.site_damage import (
    SETTINGS,
    create_marker_table,
    damage_page,
    damage_value,
    get_data_directory,
    insert_large_value,
    replace_with_empty_disk,
    run_statement,
    wait_for_checkpoints,
)


def test_verify_finds_damage_of_a_cached_page(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    marker = create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "c")
    cluster.run_command("verify")
    damage_page(cluster, "c", marker)
    result = cluster.run_command("verify", check=False)
    assert result.returncode == 1 and "c=(damaged)" in result.stdout
    cluster.run_command("seed", "c")
    cluster.run_command("verify")


def test_verify_checks_current_data_beside_a_stale_standby(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    for site in "ab":
        cluster.run_dev("link", site, "c", "--cut")
    insert_large_value(cluster)
    wait_for_checkpoints(cluster, "a", "ab")
    result = cluster.run_command("verify", "--timeout", "3s", check=False)
    assert result.returncode == 1 and "skipping site c: it does not catch up" in result.stdout
    damage_value(cluster, "a")
    assert "site a repaired 1" in cluster.run_command("verify", "--timeout", "3s", check=False).stdout


def test_verify_names_every_damaged_value_while_a_site_is_unreachable(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    run_statement(cluster, "a", "CREATE TABLE documents (content bytea)")
    values = [random.Random(seed).randbytes(30000) for seed in range(3)]
    for value in values:
        run_statement(cluster, "a", "INSERT INTO documents VALUES (%b)", value)
    wait_for_checkpoints(cluster, "a", "abc")
    cluster.run_dev("kill", "c.storage")
    for value, sites in zip(values, ("ab", "ab", "a")):
        for site in sites:
            assert flip_bit(get_data_directory(cluster, site), "redo-0*", value[15000:15016])
    result = cluster.run_command("verify", "--timeout", "10s", check=False)
    assert result.returncode == 1 and "an unreachable site may have an intact copy" in result.stderr
    assert result.stdout.count("is damaged on site") == 4 and "site a repaired 1" in result.stdout


def test_verify_accepts_a_free_page_that_a_seed_omitted(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    run_statement(cluster, "a", "CREATE TABLE notes (row_id int PRIMARY KEY, note text)")
    rows = ",".join(f"({row_id}, '{f'note-{row_id}-':x<200}')" for row_id in range(600))
    insert = f"INSERT INTO notes VALUES {rows} ON CONFLICT DO NOTHING"
    run_statement(cluster, "a", insert)
    wait_for_checkpoints(cluster, "a", "a")
    data_file = get_data_directory(cluster, "a") / "data-000000"
    offset = data_file.read_bytes().rindex(b"note-300-")
    run_statement(cluster, "a", "DELETE FROM notes WHERE row_id BETWEEN 50 AND 550")
    wait_for_checkpoints(cluster, "a", "a")
    with data_file.open("r+b") as file:
        file.seek(offset)
        file.write(b"damage")
    replace_with_empty_disk(cluster, "c")
    cluster.run_command("seed", "c")
    cluster.run_command("verify", "--sites", "b,c")
    assert "nothing was copied" in cluster.run_command("seed", "c").stdout
    run_statement(cluster, "a", insert)
    cluster.run_command("verify", "--sites", "b,c")
