"""Runs HAProxy and PgBouncer with the files of examples/, changing only addresses and paths."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path
from typing import Iterator

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.ports import reserve_ports

EXAMPLES_DIRECTORY = REPOSITORY_DIRECTORY / "examples"
# PgBouncer refuses to run as root.
PROXY_USER = "nobody" if os.geteuid() == 0 else None


def replace_once(text: str, replacements: dict[str, str]) -> str:
    for old_text, new_text in replacements.items():
        assert text.count(old_text) == 1, old_text
        text = text.replace(old_text, new_text)
    return text


def write_haproxy_files(cluster: Cluster, directory: Path, port: int) -> None:
    text = (EXAMPLES_DIRECTORY / "haproxy.cfg").read_text()
    processes = cluster.list_processes()
    replacements = {"*:5432": f"127.0.0.1:{port}"}
    for site, number, address in re.findall(r"^ *server (\S)(\S+) (.*)$", text, re.MULTILINE):
        name = f"{site}.{number}"
        replacements[address] = f"{cluster.endpoints[name].address} port {processes[name]['http_port']}"
    (directory / "haproxy.cfg").write_text(replace_once(text, replacements))


def write_pgbouncer_files(cluster: Cluster, directory: Path, port: int, haproxy_port: int) -> None:
    authority_certificate = next(cluster.directory.rglob("ca.crt"))
    shutil.copyfile(authority_certificate, directory / "ca.crt")
    users = map(str.split, authority_certificate.with_name("users").read_text().splitlines())
    user_lines = [f'"{name}" "{verifier}"\n' for name, _, verifier in users]
    (directory / "userlist.txt").write_text("".join(user_lines))
    replacements = {
        "host=db.example port=5432": f"host=127.0.0.1 port={haproxy_port}",
        "listen_port = 6432": f"listen_port = {port}",
    } | {f"/etc/pgbouncer/{name}": str(directory / name) for name in ("ca.crt", "userlist.txt")}
    text = (EXAMPLES_DIRECTORY / "pgbouncer.ini").read_text()
    (directory / "pgbouncer.ini").write_text(replace_once(text, replacements))


@contextlib.contextmanager
def run_proxies(cluster: Cluster) -> Iterator[tuple[int, int]]:
    """Yields the ports of HAProxy and of PgBouncer."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="redoguard-proxies-")))
        haproxy_port = stack.enter_context(reserve_ports())
        pgbouncer_port = haproxy_port + 1
        write_haproxy_files(cluster, directory, haproxy_port)
        write_pgbouncer_files(cluster, directory, pgbouncer_port, haproxy_port)
        if PROXY_USER:
            for path in (directory, *directory.iterdir()):
                shutil.chown(path, PROXY_USER)
        for port, command in (
            (haproxy_port, ["/usr/sbin/haproxy", "-n", "100", "-f", "haproxy.cfg"]),
            (pgbouncer_port, ["/usr/sbin/pgbouncer", "pgbouncer.ini"]),
        ):
            process = stack.enter_context(subprocess.Popen(command, cwd=directory, user=PROXY_USER))
            stack.callback(process.kill)
            wait_until(lambda: socket.create_connection(("127.0.0.1", port)), ignored=(OSError,)).close()
        yield haproxy_port, pgbouncer_port
