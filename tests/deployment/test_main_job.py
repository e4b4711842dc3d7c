"""The job of scripts/demo, short enough to run under the sanitizers."""

import pytest

from harness.bench import BenchRun


@pytest.mark.parametrize("uses_tls", [False, True], ids=["plaintext", "tls"])
def test_payments_survive_the_loss_of_primary_storage(start_cluster, output_directory, uses_tls):
    cluster = start_cluster(settings={"tls_on_loopback": uses_tls, "client_tls": uses_tls})
    arguments = ["--rate", 100, "--accounts", 1000, "--connections", 8]
    with BenchRun(cluster.endpoints.values(), cluster.environment, output_directory, arguments) as bench:
        bench.wait_for_progress(3)
        cluster.run_dev("destroy", "a.storage")
        cluster.wait_for_primary("b")
        bench.wait_for_progress(3)
        report = bench.finish_run()
    assert report["passed"] and report["payments_lost"] == 0
    assert "identical on sites b, c" in cluster.run_command("verify", "--sites", "b,c").stdout
    with cluster.connect("b.1") as connection:
        assert bool(connection.pgconn.ssl_in_use) == uses_tls
