import re
from pathlib import Path

from drivers.clients import JAVA_COMMAND, run_client
from harness import Cluster

CHECKS_FILE = Path(__file__).with_name("JdbcChecks.java")


def test_jdbc_checks(shared_cluster: Cluster) -> None:
    # The standby comes first, so the driver has to find the primary.
    hosts = ",".join(shared_cluster.endpoints[name].address for name in ("b.1", "a.2"))
    url = f"jdbc:postgresql://{hosts}/{shared_cluster.environment['PGDATABASE']}?targetServerType=primary"
    result = run_client(shared_cluster, *JAVA_COMMAND, CHECKS_FILE, url, environment={"TZ": "Asia/Shanghai"})
    assert result.stdout.split() == re.findall(r"static void (check\w+)", CHECKS_FILE.read_text())
