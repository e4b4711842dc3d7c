"""AWS_CA_BUNDLE replaces the authorities of the system."""

import http.server
import ssl
import subprocess
import threading

import pytest

from harness import get_binary_path
from harness.program import get_clean_environment


class RefusingHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(403)


def test_bundle_excludes_the_authorities_of_the_system(tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a mount namespace")
    for name in ("system", "private"):
        (tmp_path / name).mkdir()
        command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}"]
        command += ["-addext", "subjectAltName=IP:127.0.0.1"]
        command += ["-keyout", f"{name}.key", "-out", f"{name}/ca.crt"]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    subprocess.run(["openssl", "rehash", tmp_path / "system"], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "system/ca.crt", tmp_path / "system.key")

    def list_backup(port, authority):
        environment = get_clean_environment() | {
            "AWS_ENDPOINT_URL_S3": f"https://127.0.0.1:{port}",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_CA_BUNDLE": str(tmp_path / authority / "ca.crt"),
            "no_proxy": "*",
        }
        script = 'mount --bind system /etc/ssl/certs && exec "$0" backup s3://backups/production --list'
        command = ["unshare", "--mount", "--propagation", "private", "sh", "-c", script, get_binary_path()]
        return subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True).stderr

    with http.server.HTTPServer(("127.0.0.1", 0), RefusingHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            assert "status=403" in list_backup(server.server_port, "system")
            assert "certificate" in list_backup(server.server_port, "private")
        finally:
            server.shutdown()
