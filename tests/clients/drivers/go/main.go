// The Go client's driver. ../../README.md has the protocol.
package main

import (
	"context"
	"cutwater"
	"encoding/json"
	"errors"
	"iter"
	"log"
	"os"
	"strings"
	"time"
)

type object = map[string]any

type command struct {
	Do, Name, After, Cursor, Way string
	Transactions                 []transaction
	Read                         struct {
		cutwater.ReadOptions
		AtLeast map[string]uint64 `json:"at_least"`
		History string
	}
	Queries   []string
	LeaseMs   int64 `json:"lease_ms"`
	OnlyLooks bool  `json:"only_looks"`
}

// A transaction is as the interface has it.
type transaction struct {
	cutwater.Transaction
	Follows     map[string]uint64
	IfPositions map[string]uint64 `json:"if_positions"`
}

func (t transaction) convert() cutwater.Transaction {
	for source, number := range t.Follows {
		t.Transaction.Follows = append(t.Transaction.Follows, cutwater.Position{Source: source, Number: number})
	}
	for source, number := range t.IfPositions {
		t.IfPosition = &cutwater.Position{Source: source, Number: number}
	}
	return t.Transaction
}

type driver struct {
	client   *cutwater.Client
	producer *cutwater.Producer
	next     func() (any, error)
	leave    func()
}

func main() {
	config := cutwater.Config{Gateways: strings.Split(os.Args[1], ","), Token: os.Args[2]}
	if strings.HasPrefix(config.Token, "/") {
		config.Token, config.TokenFunc = "", func(ctx context.Context, expired string) (string, error) {
			if expired != "" {
				show(object{"expired": expired})
			}
			return cutwater.TokenFile(os.Args[2])(ctx, expired)
		}
	}
	client, unusable := cutwater.New(config)
	timeout, err := time.ParseDuration(os.Args[3] + "s")
	if err := errors.Join(unusable, err); err != nil {
		log.Fatal(err)
	}
	d, commands := driver{client: client, producer: client.Producer("s", ""), leave: func() {}}, json.NewDecoder(os.Stdin)
	for commands.UseNumber(); commands.More(); {
		var c command
		if err := commands.Decode(&c); err != nil {
			log.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		if value, err := d.run(ctx, c); err != nil {
			show(object{"error": kind(err), "text": err.Error()})
		} else {
			show(object{"ok": value})
		}
		cancel()
	}
	d.leave()
}

func show(document object) {
	if err := json.NewEncoder(os.Stdout).Encode(document); err != nil {
		log.Fatal(err)
	}
}

func kind(err error) string {
	for name, each := range map[string]error{
		"Unavailable": cutwater.ErrUnavailable,
		"Unresolved":  cutwater.ErrUnresolved,
		"InDoubt":     cutwater.ErrInDoubt,
		"Interrupted": cutwater.ErrInterrupted,
	} {
		if errors.Is(err, each) {
			return name
		}
	}
	if code := cutwater.Code(err); code != "" {
		return code
	}
	return "Error"
}

func (d *driver) run(ctx context.Context, c command) (any, error) {
	onWaiting := func(it cutwater.Waiting) {
		show(object{"waiting": object{"code": it.Code, "cursor": it.Cursor, "rows": it.Rows}})
	}
	switch forever := context.Background(); c.Do {
	case "name":
		d.producer = d.client.Producer("s", c.Name)
	case "checkpoint":
		latest, err := d.client.Producer("s", c.Name).Resume(ctx)
		if latest.Checkpoint == "" {
			return nil, err
		}
		return latest.Checkpoint, err
	case "write", "send":
		var all []cutwater.Transaction
		for _, each := range c.Transactions {
			all = append(all, each.convert())
		}
		position, err := d.producer.Write(ctx, all...)
		return position.Number, err
	case "settle":
		position, err := d.producer.Settle(ctx)
		return position.Number, err
	case "read":
		var pages [][]cutwater.Row
		options := c.Read.ReadOptions
		for source, number := range c.Read.AtLeast {
			options.AtLeast = append(options.AtLeast, cutwater.Position{Source: source, Number: number, History: c.Read.History})
		}
		for page, err := range d.client.Pages(ctx, c.Name, options) {
			if err != nil {
				return nil, err
			}
			pages = append(pages, page.Rows)
		}
		return pages, nil
	case "watch":
		options := cutwater.WatchOptions{Queries: c.Queries, After: c.After, OnWaiting: onWaiting}
		d.follow(d.client.Watch(forever, options), d.client.WatchInParts(forever, options), c.Way)
	case "subscribe":
		lease := time.Duration(c.LeaseMs) * time.Millisecond
		options := cutwater.SubscribeOptions{After: c.After, Lease: lease, OnlyLooks: c.OnlyLooks, OnWaiting: onWaiting}
		d.follow(d.client.Subscribe(forever, c.Name, options), d.client.SubscribeInParts(forever, c.Name, options), c.Way)
	case "next":
		return d.next()
	case "leave":
		d.leave()
	case "acknowledge":
		return nil, d.client.Acknowledge(ctx, c.Cursor, c.Queries...)
	default:
		log.Fatal("there is no command ", c.Do)
	}
	return nil, nil
}

func (d *driver) follow(whole iter.Seq2[cutwater.Event, error], inParts iter.Seq2[cutwater.EventInParts, error], way string) {
	if way == "whole" {
		next, stop := iter.Pull2(whole)
		d.leave, d.next = stop, func() (any, error) {
			event, err, _ := next()
			changes := object{}
			for query, change := range event.Changes {
				changes[query] = object{"insert": change.Insert, "delete": change.Delete}
			}
			return describe(event.Head, "changes", changes), err
		}
		return
	}
	next, stop := iter.Pull2(inParts)
	d.leave, d.next = stop, func() (any, error) {
		event, err, _ := next()
		if err != nil {
			return nil, err
		}
		rows := 0
		for part, err := range event.Parts {
			if err != nil {
				return nil, err
			}
			if rows += len(part.Insert) + len(part.Delete); way == "parts" {
				show(object{"part": object{"query": part.Query, "insert": part.Insert, "delete": part.Delete}})
			}
		}
		return describe(event.Head, "rows", rows), nil
	}
}

func describe(head cutwater.Head, name string, value any) object {
	cause := object{}
	if head.Cause != nil {
		cause["meta"] = head.Cause.Meta
	}
	return object{
		"event": head.Kind, "cursor": head.Cursor, "cut": head.Cut, "positions": head.Positions, "history": head.History,
		"merged": head.Merged, "added": head.Added, "removed": head.Removed, "lease": head.Lease, "cause": cause, name: value,
	}
}
