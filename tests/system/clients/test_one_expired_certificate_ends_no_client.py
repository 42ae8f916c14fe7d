"""A client goes on at another gateway when one host's certificate has expired."""

import subprocess
import sys

import pytest
from harness import PORT, ROOT, Cluster, eventually, network
from harness.command import Command

PYTHON = """
import sys, ssl, cutwater
for event in cutwater.Client(sys.argv[1], sys.argv[2], tls=ssl.create_default_context(cafile=sys.argv[3])).watch("q"):
    print(event.changes, flush=True)
"""
NODE = f"""
const {{ Client }} = await import("{(ROOT / "clients/typescript/dist/index.js").as_uri()}");
for await (const event of new Client(process.argv[1], process.argv[2]).watch("q"))
  console.log(JSON.stringify(event.changes));
"""


@pytest.mark.bug(348)
@pytest.mark.parametrize(("trigger", "first"), [(True, 0), (True, 1), (False, 0)])
def test_one_expired_certificate_ends_no_client(trigger, first):
    def openssl(words):
        subprocess.run(["openssl", *words.split()], cwd=cluster.folder, check=True, capture_output=True)

    cluster = Cluster(network("item(name: symbol)"), hosts=3)
    try:
        key, ca = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes", str(cluster.folder / "ca.crt")
        openssl(f"req -x509 {key} -subj /CN=ca -keyout ca.key -out ca.crt")
        for n in 1, 2, 3:
            cluster.define({"ext": f"subjectAltName=IP:127.0.0.{n}\nbasicConstraints=CA:FALSE"})
            openssl(f"req {key} -subj /CN=host-{n} -keyout {n}.key -out {n}.csr")
            days = 0 if trigger and n == 2 else 30
            openssl(f"x509 -req -in {n}.csr -CA ca.crt -CAkey ca.key -days {days} -extfile ext -out {n}.crt")
            cluster.launch(n, "--tls-cert", cluster.folder / f"{n}.crt", "--tls-key", cluster.folder / f"{n}.key")
        urls, token = [f"https://127.0.0.{n}:{PORT}" for n in (1, 2, 3)], cluster.token("operator")

        def curl(who, method, path, body):
            words = [
                "curl",
                "-sf",
                "--noproxy",
                "*",
                "--cacert",
                ca,
                "-X",
                method,
                "--data-binary",
                body,
                f"{urls[2]}/v1/{path}",
            ]
            words += ["-H", f"Authorization: Bearer {cluster.token(who)}"]
            eventually(lambda: subprocess.run(words, capture_output=True).returncode == 0)

        curl("operator", "PUT", "queries/q", ".decl o(x: symbol) .output o o(x) :- item(x).")
        curl("source:db", "POST", "sources/db/transactions", '{"insert": {"item": [["first-row"]]}}')
        environment = cluster.access() | {"PYTHONPATH": str(ROOT / "clients/python/src"), "NODE_EXTRA_CA_CERTS": ca}
        environment["CUTWATER_URL"] = every = ",".join(urls[first:] + urls[:first])
        programs = {
            "python": [sys.executable, "-c", PYTHON, every, token, ca],
            "typescript": ["node", "--input-type=module", "-e", NODE, every, token],
            "cli": [cluster.binary, "watch", "q", "--ca-cert", ca],
        }
        watches = [
            (name, Command(*words, environment=environment)) for name, words in programs.items() for _ in range(5)
        ]
        eventually(lambda: all("first-row" in it.said() or it.has_ended() for _, it in watches))
        cluster.signal(cluster.nodes("gateway", 1)[0]["name"])
        curl("source:db", "POST", "sources/db/transactions", '{"insert": {"item": [["second-row"]]}}')
        eventually(lambda: all("second-row" in it.said() or it.has_ended() for _, it in watches))
        ended = [(name, it) for name, it in watches if it.has_ended()]
        why = {name: [line for line in it.said().splitlines() if "rror: " in line][-1:] for name, it in ended}
        assert not ended, f"these watches have ended: {[name for name, _ in ended]}: {why}"
    finally:
        cluster.__exit__()
