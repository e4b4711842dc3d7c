"""A real S3 server on loopback: Ceph's gateway, with one monitor and one OSD with its data in memory."""

import contextlib
import socket
import subprocess
import uuid
from pathlib import Path
from typing import Iterator

from harness import wait_until
from harness.ports import reserve_ports
from harness.waiting import TIMEOUT_SCALE
from operations.deployment import kill_process_group

BUCKET = "backups"
ACCESS_KEY, SECRET_KEY = "test-access-key", "test/secret+key"
# A listing of any backup then needs several pages.
MAX_LISTING_SIZE = 5
CONFIG_TEMPLATE = """
[global]
fsid = {cluster_id}
mon host = v2:127.0.0.1:{port}
public addr = 127.0.0.1
cluster addr = 127.0.0.1
ms bind msgr1 = false
ms mon client mode = crc
ms bind port min = {first_osd_port}
ms bind port max = {last_osd_port}
auth cluster required = none
auth service required = none
auth client required = none
run dir = {directory}
admin socket =
crash dir = {directory}
log file = {directory}/$name.log
mon cluster log to file = false
mon data = {directory}/mon
mon data avail crit = 1
osd data = {directory}/osd
osd objectstore = memstore
osd pool default size = 1
osd pool default pg num = 1
osd pool default pg autoscale mode = off
osd crush chooseleaf type = 0
paxos propose interval = 0.01
paxos min wait = 0.01
rgw data = {directory}/rgw
rgw frontends = beast endpoint=127.0.0.1:{gateway_port}
rgw thread pool size = 8
# In Ceph 16 these threads can crash a restarting gateway.
rgw enable quota threads = false
rgw max listing results = {max_listing_size}
"""


class ObjectStore:
    """`environment` has the variables with which a command reaches it."""

    def __init__(self, stack: contextlib.ExitStack, directory: Path) -> None:
        self.stack = stack
        self.config_file = directory / "ceph.conf"
        port = stack.enter_context(reserve_ports())
        self.gateway_port = port + 1
        self.environment = {
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{self.gateway_port}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_SESSION_TOKEN": "",
            "AWS_REGION": "us-east-1",
            "no_proxy": "*",
        }
        (directory / "osd").mkdir(parents=True)
        cluster_id, osd_id = uuid.uuid4(), uuid.uuid4()
        self.config_file.write_text(
            CONFIG_TEMPLATE.format(
                cluster_id=cluster_id,
                directory=directory,
                port=port,
                gateway_port=self.gateway_port,
                first_osd_port=port + 2,
                last_osd_port=port + 20,
                max_listing_size=MAX_LISTING_SIZE,
            )
        )
        monitor_map = directory / "monitor.map"
        address = f"[v2:127.0.0.1:{port}]"
        self.run_tool("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", address, monitor_map)
        self.run_tool("ceph-mon", "--id=a", "--mkfs", "--monmap", monitor_map)
        self.start_daemon("ceph-mon", "--id=a")
        self.run_tool("ceph", "osd", "new", osd_id)
        self.run_tool("ceph-osd", "--id=0", "--mkfs", "--osd-uuid", osd_id)
        self.start_daemon("ceph-osd", "--id=0")
        keys = [f"--access-key={ACCESS_KEY}", f"--secret-key={SECRET_KEY}"]
        self.run_tool("radosgw-admin", "user", "create", "--uid=test", "--display-name=test", *keys)
        self.start_gateway()
        self.send_request("PUT", "")

    def run_tool(self, *arguments: object) -> None:
        command = [*map(str, arguments), "--conf", str(self.config_file)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120 * TIMEOUT_SCALE)
        assert result.returncode == 0, f"{command}: {result.stderr}"

    def start_daemon(self, *arguments: str) -> subprocess.Popen[bytes]:
        command = [*arguments, "--foreground", "--conf", str(self.config_file)]
        process = subprocess.Popen(command, start_new_session=True)
        self.stack.callback(kill_process_group, process)
        return process

    def start_gateway(self) -> None:
        self.gateway = self.start_daemon("radosgw")

        def is_listening() -> bool:
            with socket.socket() as client:
                return client.connect_ex(("127.0.0.1", self.gateway_port)) == 0

        wait_until(is_listening, "the S3 gateway", timeout=120, interval=0.1)

    def send_request(self, method: str, path: str) -> bytes:
        """Returns the body of a successful response. `path` follows the name of the bucket."""
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--request", method]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        url = f"{self.environment['AWS_ENDPOINT_URL_S3']}/{BUCKET}{path}"
        return subprocess.run([*command, url], check=True, capture_output=True).stdout


@contextlib.contextmanager
def run_object_store(directory: Path) -> Iterator[ObjectStore]:
    with contextlib.ExitStack() as stack:
        yield ObjectStore(stack, directory)
