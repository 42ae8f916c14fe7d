"""Large writes arrive over an uplink that they fill themselves, though the client knows two gateways.

The way to both gateways is one link of 2 Mbit/s with a router's queue of 0.6 s, and no other fault. Four Go programs
each write 4 MB, which takes that link 68 s in all. In the control they name a gateway as `localhost`, so they learn
of no other.
"""

import os
import subprocess

import pytest
from harness import PORT, Cluster
from harness.cluster import ROOT
from harness.sinks import FILES

LINK = f"""set -e
    ip link set lo mtu 1500; ip route replace local 127.0.0.1 dev lo table local congctl cubic
    ip link add name slow type ifb; ip link set slow up; tc qdisc add dev slow root tbf rate 2mbit burst 20k limit 150k
    tc qdisc add dev lo ingress
    tc filter add dev lo parent ffff: protocol ip u32 match ip dport {PORT} 0xfffe \
        action mirred egress redirect dev slow"""
PROGRAM = """package main

import ("context"; "cutwater"; "fmt"; "log"; "os"; "strings"; "time")

func main() {
	config := cutwater.Config{Gateways: strings.Split(os.Args[1], ","), Token: os.Args[2]}
	config.OnRetry = func(err error) { fmt.Println(err) }
	client, err := cutwater.New(config)
	if err != nil { log.Fatal(err) }
	var rows []cutwater.Row
	for n := range 4000 { rows = append(rows, cutwater.Row{strings.Repeat("x", 1000), n}) }
	ctx, cancel := context.WithTimeout(context.Background(), 120*time.Second)
	defer cancel()
	write := cutwater.Transaction{Insert: cutwater.Rows{"e": rows}}
	if _, err := client.Producer("s", "").Write(ctx, write); err != nil { log.Fatal(err) }
}
"""


@pytest.mark.slow
@pytest.mark.timeout(240)
@pytest.mark.bug(1086)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_large_write_arrives_over_a_full_uplink(trigger, tmp_path):
    (tmp_path / "main.go").write_text(PROGRAM)
    (tmp_path / "go.mod").write_text(
        f"module writer\ngo 1.24\nrequire cutwater v0.0.0\nreplace cutwater => {ROOT / 'clients/go'}\n"
    )
    environment = (
        {"GOCACHE": str(tmp_path / "cache")} | os.environ | {"GOTOOLCHAIN": "local", "GOFLAGS": "-buildvcs=false"}
    )
    subprocess.run([os.environ["GO"], "build", "-o", "writer"], cwd=tmp_path, env=environment, check=True)
    with Cluster(FILES) as cluster:
        subprocess.run(LINK, shell=True, check=True)
        command = [tmp_path / "writer", ",".join(cluster.urls()) if trigger else f"http://localhost:{PORT}"]
        writers = [
            subprocess.Popen([*command, cluster.token("source:s")], stdout=subprocess.PIPE, text=True) for _ in range(4)
        ]
        given_up = sum(writer.communicate()[0].count("another gateway answers sooner") for writer in writers)
        unwritten = sum(writer.returncode != 0 for writer in writers)
        assert not unwritten, f"{unwritten} of 4 are not written after 120 s, and {given_up} uploads were thrown away"
