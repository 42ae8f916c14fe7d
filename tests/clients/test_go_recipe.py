"""The recipe in the Go client's README acts on each diff once, though a standby takes over with an old cursor."""

import os
import re
import subprocess

import pytest
from harness import ROOT, eventually, wait_for
from harness.command import Command

PROGRAM = """package main

import (
	"context"
	"cutwater"
	"fmt"
	"log"
	"os"
	"sync"
	"time"
)

// A Store prints the diffs that it acts on.
type Store struct {
	sync.Mutex
	cursor string
}

func (s *Store) Cursor() string {
	s.Lock()
	defer s.Unlock()
	return s.cursor
}

func (s *Store) ApplyIf(before string, event cutwater.Event) bool {
	s.Lock()
	defer s.Unlock()
	if s.cursor != before {
		return false
	}
	if s.cursor = event.Cursor; event.Kind != cutwater.Progress {
		fmt.Fprintln(out, event.Kind, event.Changes["all"].Insert)
	}
	return true
}

var out, _ = os.Create(os.Args[1])

func recipe(ctx context.Context, client *cutwater.Client, store *Store) error {
%s}

func main() {
	store, config, stoodBy := &Store{}, cutwater.FromEnvironment(), make(chan string)
	client, _ := cutwater.New(config)
	ctx, stop := context.WithCancel(context.Background())
	go recipe(ctx, client, store)
	for store.Cursor() == "" {
		time.Sleep(time.Millisecond)
	}
	// The standby asks for a token once it has read the cursor.
	token, once := config.Token, sync.OnceFunc(func() { close(stoodBy) })
	config.Token, config.TokenFunc = "", func(context.Context, string) (string, error) { once(); return token, nil }
	standby, _ := cutwater.New(config)
	go func() { log.Fatal(recipe(context.Background(), standby, store)) }()
	<-stoodBy
	fmt.Fprintln(out, "standing by")
	for _, err := os.Stat(os.Args[2]); err != nil; _, err = os.Stat(os.Args[2]) {
		time.Sleep(time.Millisecond)
	}
	stop()
	fmt.Fprintln(out, "stopped")
	select {}
}
"""


@pytest.mark.bug(1093)
@pytest.mark.skipif("GO" not in os.environ, reason="it needs Go")
def test_a_standby_that_follows_the_recipe_repeats_no_diff(cluster):
    section = (ROOT / "clients/go/README.md").read_text().split("## Acting exactly once")[1]
    assert (recipe := re.search(r"```go\n(.*?)```", section, re.DOTALL)), "the README has no recipe to run"
    module = f"module main\ngo 1.24\nrequire cutwater v0.0.0\nreplace cutwater => {ROOT / 'clients/go'}\n"
    cluster.define({"main.go": PROGRAM % recipe[1], "go.mod": module, "acted": ""})
    offline = os.environ | {"GOPROXY": "off", "GOTOOLCHAIN": "local", "CGO_ENABLED": "0"}
    subprocess.run([os.environ["GO"], "build", "-o", "main", "main.go"], cwd=cluster.folder, env=offline, check=True)

    def acted():
        return (cluster.folder / "acted").read_text().splitlines()

    cluster.ok("tenant:t", "PUT", "/v1/subscriptions/quarantine", {"queries": ["all"]})
    access = {"CUTWATER_URL": ",".join(cluster.urls()), "CUTWATER_TOKEN": cluster.token("tenant:t")}
    program = Command(*(cluster.folder / name for name in ("main", "acted", "stop")), environment=access)
    eventually(lambda: "standing by" in acted())
    cluster.write("s", insert={"e": [[1]]})
    eventually(lambda: "diff [[1]]" in acted())
    cluster.define({"stop": ""})
    eventually(lambda: "stopped" in acted())
    cluster.write("s", insert={"e": [[2]]})
    assert wait_for(lambda: "diff [[2]]" in acted()), program.said()
    assert acted() == ["snapshot []", "standing by", "diff [[1]]", "stopped", "diff [[2]]"]
