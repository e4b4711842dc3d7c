"""Steps that the tests of backup and restore share."""

import contextlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterator, Mapping

from harness import Cluster, get_binary_path, wait_until
from harness.program import get_clean_environment
from operations.deployment import Deployment


@contextlib.contextmanager
def start_command(environment: Mapping[str, str], *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `redoguard ARGUMENTS` in the background, and kills it afterwards."""
    command = [str(get_binary_path(environment)), *map(str, arguments)]
    variables = get_clean_environment() | dict(environment)
    with subprocess.Popen(command, env=variables, start_new_session=True) as process:
        try:
            yield process
        finally:
            process.kill()


def commit_statement(cluster: Cluster, statement: str, instance: str = "a.1") -> int:
    """Returns the SCN of the commit."""
    with cluster.connect(instance) as connection:
        connection.execute(statement)
        return int(connection.execute("SELECT last_commit_scn()").fetchall()[0][0])


def is_cluster_reachable(deployment: Deployment) -> bool:
    status = deployment.get_status()
    roles = {site["role"] for site in status["sites"].values()}
    return bool(status["etcd_majority"]) and "unreachable" not in roles


class Backup:
    """A backup directory of `cluster`."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.directory = cluster.directory.with_name("backup")

    def run_command(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.cluster.run_command("backup", self.directory, *arguments, check=check)

    def get_listing(self) -> Any:
        return json.loads(self.run_command("--list", "--json").stdout)

    def wait_for_scn(self, scn: int) -> None:
        def is_covered() -> bool:
            series = self.get_listing()["series"][-1]
            return bool(series["bases"][0]["restorable"] and series["last_scn"] >= scn)

        wait_until(is_covered, f"a backup up to SCN {scn}", interval=0.1, ignored=(RuntimeError, IndexError))

    @contextlib.contextmanager
    def follow_redo(self, *arguments: object) -> Iterator[None]:
        """Enters when the directory is restorable."""
        environment = self.cluster.environment
        with start_command(environment, "backup", self.directory, "--follow", *arguments) as process:
            self.wait_for_scn(0)
            yield
            assert process.poll() is None

    def dump_redo(self, *arguments: object) -> list[Any]:
        output = self.cluster.run_command("redo", "dump", "--backup", self.directory, *arguments).stdout
        return [json.loads(line) for line in output.splitlines()]

    @contextlib.contextmanager
    def start_target(self, instance_counts: Mapping[str, int] | None = None) -> Iterator[Deployment]:
        """A running cluster without a database."""
        directory = Path(tempfile.mkdtemp(prefix="copy-", dir=self.directory.parent))
        with contextlib.ExitStack() as stack:
            stack.callback(shutil.rmtree, directory / "127.0.0.1", ignore_errors=True)
            target = Deployment(stack, directory, instance_counts or {"a": 1}, creates_database=False)
            # Otherwise the startup would count towards the --timeout of a restore.
            wait_until(lambda: is_cluster_reachable(target), "etcd and storage of the target", interval=0.1)
            yield target

    @contextlib.contextmanager
    def restore_copy(self, *arguments: object) -> Iterator[Deployment]:
        with self.start_target() as target:
            target.run_command("restore", self.directory, *arguments)
            yield target

    def query_copy(self, query: str, *arguments: object) -> Any:
        with self.restore_copy(*arguments) as copy:
            return copy.execute_statement("a.1", query)
