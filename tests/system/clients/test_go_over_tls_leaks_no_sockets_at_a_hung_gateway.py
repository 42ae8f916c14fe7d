"""The Go client gives up a TLS handshake that a paused gateway never answers, and so gains no sockets."""


import os
import signal
import subprocess
import time

import pytest
from harness import ROOT, Cluster, eventually
from harness.command import Command
from harness.sinks import ALARMS, FILES

PROGRAM = """package main
import ("context"; "crypto/tls"; "crypto/x509"; "cutwater"; "fmt"; "os")
func main() {
	pool := x509.NewCertPool()
	pem, _ := os.ReadFile(os.Args[2])
	pool.AppendCertsFromPEM(pem)
	trust := &tls.Config{RootCAs: pool}
	client, _ := cutwater.New(cutwater.Config{Gateways: os.Args[1:2], Token: os.Args[3], TLS: trust})
	options := cutwater.WatchOptions{Queries: []string{"alarms"}}
	for range 20 {
		go func() {
			for event, err := range client.Watch(context.Background(), options) {
				fmt.Println(event.Kind, err)
			}
		}()
	}
	select {}
}"""
CERTIFICATE = """openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=x -days 1
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"""


@pytest.mark.slow
@pytest.mark.bug(1351)
def test_go_over_tls_leaks_no_sockets_at_a_hung_gateway(tmp_path):
    folder = tmp_path
    subprocess.run(CERTIFICATE.split(), cwd=folder, check=True, capture_output=True)
    (folder / "main.go").write_text(PROGRAM)
    (folder / "go.mod").write_text(f"module m\ngo 1.24\nrequire cutwater v0.0.0\nreplace cutwater => {ROOT}/clients/go\n")
    environment = {"GOCACHE": str(folder / "cache"), "GOPROXY": "off"} | os.environ
    subprocess.run([os.environ["GO"], "build", "-o", "m", "."], cwd=folder, check=True, env=environment)
    with Cluster(FILES) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/alarms", ALARMS)
        cluster.stop()
        url = f"https://127.0.0.1:{cluster.port}"
        cluster.launch(1, "--tls-cert", folder / "cert", "--tls-key", folder / "key")
        program = Command(folder / "m", url, folder / "cert", cluster.token("operator"), environment={})
        eventually(lambda: program.said().count("progress") > 60)
        before = len(os.listdir(f"/proc/{program.process.pid}/fd"))
        os.kill(cluster.ups[1].pid, signal.SIGSTOP)
        for gateway in cluster.nodes("gateway"):
            cluster.signal(gateway["name"], signal.SIGSTOP)
        time.sleep(20)
        after = len(os.listdir(f"/proc/{program.process.pid}/fd"))
        assert after < before + 150, f"it had {before} open files, and has {after}"
