"""The data files return the space of dropped tables."""

import pytest

from harness import wait_until

ROW_COUNT = 40000
TABLE_SIZE = 4 * 2**20  # At least.


def get_data_size(cluster, site):
    return sum(path.stat().st_blocks * 512 for path in cluster.directory.glob(f"{site}.storage/data-*"))


def load_table(connection, row_count):
    connection.execute("CREATE TABLE archive (entry_id bigint PRIMARY KEY, label text)")
    with connection.cursor().copy("COPY archive FROM STDIN") as copy:
        copy.write("".join(f"{entry_id}\t{entry_id:0100}\n" for entry_id in range(row_count)))


@pytest.mark.slow
def test_dropped_table_returns_its_space_and_its_pages_can_be_used_again(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"checkpoint_interval": "500ms"})
    with cluster.connect("a.1") as connection:
        load_table(connection, ROW_COUNT)
        wait_until(lambda: min(get_data_size(cluster, site) for site in "abc") > TABLE_SIZE, "page writes")
        connection.execute("DROP TABLE archive")
        wait_until(lambda: max(get_data_size(cluster, site) for site in "abc") < TABLE_SIZE / 8, "free space")
        load_table(connection, ROW_COUNT // 2)
    cluster.run_dev("down")
    cluster.run_dev("up")
    assert "identical on sites a, b, c" in cluster.run_command("verify").stdout
    with cluster.connect("a.1") as connection:
        assert connection.execute("SELECT count(*) FROM archive").fetchone() == (ROW_COUNT // 2,)
