"""A client whose connections take 0.7 s to open writes and acknowledges, as it reads."""

import asyncio
import os
import ssl
import subprocess
import sys
import threading
import time

import pytest
from harness import PORT, ROOT, Cluster, eventually, wait_for
from harness.command import Command, start

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: number)",
}
URL = "https://127.0.0.1:32444"
OTHER_THREAD = """import threading, time
threading.Thread(target=lambda: [client.answer('q') for _ in range(1000)], daemon=True).start()
time.sleep(4)
"""


def forward(port, to, round_trip=0.0, opening=0.0, tls=None):
    async def pump(reader, writer, earliest):
        loop = asyncio.get_running_loop()
        while data := await reader.read(65536):
            earliest = max(earliest, loop.time()) + 1e-6
            loop.call_at(earliest + round_trip / 2, writer.write, data)
        loop.call_at(max(earliest, loop.time()) + round_trip / 2 + 1e-3, writer.close)

    async def serve(reader, writer):
        far = await asyncio.open_connection("127.0.0.1", to)
        await asyncio.gather(
            pump(reader, far[1], time.monotonic() + opening), pump(far[0], writer, 0), return_exceptions=True
        )

    async def main():
        await (await asyncio.start_server(serve, "127.0.0.1", port, ssl=tls)).serve_forever()

    threading.Thread(target=asyncio.run, args=(main(),), daemon=True).start()


@pytest.mark.bug(489)
@pytest.mark.parametrize("what", ["python_write", "python_subscribe", "command", "typescript"])
def test_a_client_on_a_slow_link_writes_and_acknowledges(what):
    with Cluster(FILES) as cluster:
        request = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=x"
        subprocess.run(
            [*request.split(), "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"],
            cwd=cluster.folder,
            check=True,
            capture_output=True,
        )
        cert, tls, round_trip = cluster.folder / "cert", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), 0.7
        tls.load_cert_chain(cert, cluster.folder / "key")
        forward(32443, PORT, tls=tls)
        forward(32444, 32443, round_trip, round_trip * (not what.startswith("python")))
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- e(x).")
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/sub", {"queries": ["q"]})

        def python(subject, text):
            script = (
                f"import cutwater\nclient = cutwater.Client({URL!r}, {cluster.token(subject)!r}, timeout=20)\n{text}"
            )
            environment = os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src"), "SSL_CERT_FILE": str(cert)}
            return Command(sys.executable, "-uc", script, environment=environment)

        if what == "python_write":
            reader = python("source:s", "client.latest_write('s', 'p')")
            writer = python("source:s", "client.producer('s').write(insert={'e': [[1]]})")
            eventually(lambda: reader.process.poll() == 0)
            assert wait_for(lambda: writer.process.poll() == 0, 25), "no write: " + writer.said().splitlines()[-1]
            return
        if what == "command":
            reader = start(cluster, "subscription", "read", "sub", "--ack", "-t", "t", "--url", URL, "--ca-cert", cert)
        elif what == "typescript":
            script = f"""import {{ Client }} from "{ROOT}/clients/typescript/dist/index.js";
                const client = new Client(["{URL}"], "{cluster.token("tenant:t")}");
                for await (const event of client.subscribe("sub")) console.log(event.kind);"""
            environment = os.environ | {"NODE_EXTRA_CA_CERTS": str(cert)}
            reader = Command("node", "--input-type=module", "-e", script, environment=environment)
        else:
            reader = python("tenant:t", OTHER_THREAD + "for event in client.subscribe('sub'): print(event.kind)")
        eventually(lambda: "snapshot" in reader.said())
        assert wait_for(lambda: cluster.ok("tenant:t", "GET", "/v1/subscriptions/sub")["acked"], 25), (
            "nothing is acknowledged"
        )
