"""`verify` reads what the sites store, and fails unless it has compared current data."""

from faults.site_damage import (
    SETTINGS,
    create_marker_table,
    damage_page,
    damage_value,
    insert_large_value,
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
