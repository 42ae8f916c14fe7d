// Quarantines and releases each port exactly once, by a line in the outbox that its argument names. See ../README.md.
package main

import (
	"bytes"
	"context"
	"cutwater"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"syscall"
)

type line struct {
	Cursor      string
	Quarantined map[string]bool
}

func main() {
	outbox := must(os.OpenFile(os.Args[1], os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600))
	must(0, syscall.Flock(int(outbox.Fd()), syscall.LOCK_EX)) // A second agent stands by here.
	state := line{Quarantined: map[string]bool{}}
	for text := range bytes.Lines(must(os.ReadFile(os.Args[1]))) {
		_ = json.Unmarshal(text, &state) // The lines add up. One that was torn is no JSON, and never happened.
	}
	client := must(cutwater.New(cutwater.FromEnvironment()))
	for event, err := range client.Subscribe(context.Background(), "quarantine", cutwater.SubscribeOptions{After: state.Cursor}) {
		actions, change := map[string]bool{}, must(event, err).Changes["alarms"]
		for port, is := range state.Quarantined {
			actions[port] = is && event.Kind != cutwater.Snapshot && !slices.Contains(event.Removed, "alarms")
		}
		for index, row := range append(change.Insert, change.Delete...) {
			actions[fmt.Sprint(row[0], ":", row[1])] = index < len(change.Insert)
		}
		maps.DeleteFunc(actions, func(port string, is bool) bool { return state.Quarantined[port] == is })
		if maps.Copy(state.Quarantined, actions); event.Kind != cutwater.Progress {
			must(fmt.Fprintf(outbox, "\n%s\n", must(json.Marshal(line{event.Cursor, actions}))))
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
