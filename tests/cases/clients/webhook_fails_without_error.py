"""With an IPv6 range in a replica's NO_PROXY, no notification arrives and `cluster webhook` shows no failure.

The receiver is this script's HTTPS server on 127.0.0.2. The control's NO_PROXY lacks the range.
"""

import datetime
import ipaddress
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from harness import ENVIRONMENT, IS_CONTROL, Cluster, run_scenario, wait_until

HOST = "127.0.0.2"
received_bodies = []


class ReceiverHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        received_bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *arguments):
        pass


def write_certificate(path):
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name, day = x509.Name.from_rfc4514_string("CN=receiver"), datetime.timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
        .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(HOST))]), False)
        .sign(key, hashes.SHA256())
    )
    encoding = serialization.Encoding.PEM
    key_pem = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(certificate.public_bytes(encoding) + key_pem)


def check_delivery():
    with (
        Cluster(site_count=2, row_count=1000) as cluster,
        ThreadingHTTPServer((HOST, 0), ReceiverHandler) as server,
    ):
        write_certificate(certificate_path := cluster.root / "receiver.pem")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate_path)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.deploy_replicas()
        cluster.kill_process("replica-1")
        ENVIRONMENT["SSL_CERT_FILE"] = str(certificate_path)
        ENVIRONMENT["NO_PROXY"] = "localhost,10.0.0.0/8" + ("" if IS_CONTROL else ",fd00::/8")
        cluster.start_replica("replica-1")
        del ENVIRONMENT["NO_PROXY"]
        if not wait_until(cluster.find_leader, 60):
            raise RuntimeError("the replica has no quorum 60 s after its restart")
        cluster.run_command(
            "cluster", "set-webhook", f"https://{HOST}:{server.server_port}/", identity="admin"
        )
        wait_until(lambda: received_bodies, 20)
        result = cluster.run_command("cluster", "webhook", identity="admin", check=False)
        if IS_CONTROL and not received_bodies:
            raise RuntimeError(f"the control received no notification: {result.stdout} {result.stderr}")
        traceback_count = (cluster.root / "replica-1.log").read_text().count('"duty failed"')
        return (
            not received_bodies and result.returncode == 0,
            f"{len(received_bodies)} arrived; `cluster webhook` exits with {result.returncode}: "
            f"{result.stdout.strip()} {result.stderr.strip()}; the log has {traceback_count} tracebacks",
        )


run_scenario(check_delivery)
