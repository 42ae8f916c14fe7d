package cutwater

// Events that outlive their connections, whole or in parts.
//
// When a stream breaks, the next goes on after the last event that was whole. So none is repeated, and none is skipped.

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// Acked, as After, is the cursor that was last acknowledged. Events that you have had may then come again, and a
// snapshot comes in place of a merged diff.
const Acked = "acked"

// ordered, as After, stands for the snapshot that is ordered.
const ordered = "resnapshot"

const (
	// A live stream carries something at least every 5 s.
	silenceTimeout = 7 * time.Second
	// A stream that has lasted for this long is resumed at once. One that keeps breaking is given a pause.
	steadyStream = time.Second
)

// WatchOptions say what to watch, and from where.
type WatchOptions struct {
	Queries []string
	// After is a cursor or Acked, for the diffs since. Without it, a snapshot comes first.
	After string
	// That includes AtLeast these positions. If it may be Stale, it is of the latest cut that is ready.
	AtLeast []Position
	Stale   bool
	// After so long without a diff, Progress comes. The default is a second.
	Progress time.Duration
	// Partial, for the operator, goes on while single tenants wait for a failed program. Those are Behind.
	Partial bool
	// OnWaiting is called when the watch waits, and again if it reconnects meanwhile.
	OnWaiting func(Waiting)
}

// A Part has some of an event's rows. A query may have many.
type Part struct {
	Query string
	Change
}

// An EventInParts is an event in bounded memory. It is whole when its Parts end without an error.
//
// After ErrInterrupted it never happened: undo what you have taken of it, and go on to the next event. That may be
// another, or a snapshot. Parts can be read once, and only before you go on.
type EventInParts struct {
	Head
	Parts iter.Seq2[Part, error]
}

// Watch gives each event of some queries, once and in order, whatever becomes of the gateways. An error is the last
// item, and one comes when the context ends.
func (c *Client) Watch(ctx context.Context, options WatchOptions) iter.Seq2[Event, error] {
	return whole(c.WatchInParts(ctx, options))
}

// WatchInParts is Watch for events of any size.
func (c *Client) WatchInParts(ctx context.Context, options WatchOptions) iter.Seq2[EventInParts, error] {
	return untilError(func(take func(EventInParts) bool) error {
		if slices.ContainsFunc(options.Queries, func(name string) bool { return strings.Contains(name, ",") }) {
			return errors.New("cutwater: a query's name has no comma; give each by itself")
		}
		w := watch{client: c, path: "watch", onWaiting: options.OnWaiting, take: take}
		w.fixed = parameters(options.Partial, "queries", strings.Join(options.Queries, ","), "notices", "true")
		w.fixed.Set("progress_ms", fmt.Sprint(cmp.Or(options.Progress, time.Second).Milliseconds()))
		return w.follow(ctx, options.start())
	})
}

// Acknowledge keeps a watch's cursor good beyond the retention, and for Acked. Call it once the event is applied.
func (c *Client) Acknowledge(ctx context.Context, cursor string, queries ...string) error {
	body, err := encode(map[string]any{"queries": queries, "cursor": cursor})
	if err != nil {
		return err
	}
	inDoubt := false
	err = c.call(ctx, request{method: http.MethodPost, path: "acks", body: body, inDoubt: &inDoubt}, nil)
	// Only the registry knows of earlier attempts, and its refusal for one query says nothing of the others.
	if err != nil && inDoubt && (Code(err) != "cursor_gone" || len(queries) > 1) {
		return unsettled(err)
	}
	return err
}

func (o WatchOptions) start() url.Values {
	if o.After != "" {
		return parameters(false, "after", o.After)
	}
	var positions []string
	numbers, history := vector(o.AtLeast)
	for source, number := range numbers {
		positions = append(positions, fmt.Sprint(source, ":", number))
	}
	start := parameters(false, "at_least", strings.Join(positions, ","), "history", history)
	if o.Stale {
		start.Set("stale", "ok")
	}
	return start
}

// parameters takes names and values in turn, and leaves out those that are empty.
func parameters(isPartial bool, pairs ...string) url.Values {
	values := url.Values{}
	if isPartial {
		values.Set("partial", "ok")
	}
	for pair := range slices.Chunk(pairs, 2) {
		if pair[1] != "" {
			values.Set(pair[0], pair[1])
		}
	}
	return values
}

// errLeft says that the caller has left its loop.
var errLeft = errors.New("left")

func untilError(run func(take func(EventInParts) bool) error) iter.Seq2[EventInParts, error] {
	return func(yield func(EventInParts, error) bool) {
		if err := run(func(event EventInParts) bool { return yield(event, nil) }); err != errLeft {
			yield(EventInParts{}, err)
		}
	}
}

func whole(events iter.Seq2[EventInParts, error]) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
	next:
		for inParts, err := range events {
			if err != nil {
				yield(Event{}, err)
				return
			}
			changes := map[string]Change{}
			for part, err := range inParts.Parts {
				if err != nil {
					// Unless the event was only cut off, that error comes next.
					continue next
				}
				earlier := changes[part.Query]
				changes[part.Query] = Change{append(earlier.Insert, part.Insert...), append(earlier.Delete, part.Delete...)}
			}
			if !yield(Event{inParts.Head, changes}, nil) {
				return
			}
		}
	}
}

type watch struct {
	client    *Client
	path      string
	fixed     url.Values
	onWaiting func(Waiting)
	take      func(EventInParts) bool
	// acknowledger is nil, unless it reads a subscription.
	acknowledger *acknowledger

	// start says where the next stream would begin.
	start url.Values
	// lastChange is the cursor of the last snapshot or diff, or else the one that it began after.
	lastChange string
	// isReplay says that the caller may have applied events which were never acknowledged, and has had no snapshot since.
	isReplay bool
}

// follow reads one stream after another. It always gives an error.
func (w *watch) follow(ctx context.Context, start url.Values) error {
	w.start, w.lastChange, w.isReplay = start, start.Get("after"), start.Get("after") == Acked
	for resumes := false; ; resumes = true {
		stream, err := w.open(ctx, resumes)
		if err != nil {
			return err
		}
		// Whoever stored the cursor may have died before it acknowledged that, and the next event may be held for long.
		if after := w.start.Get("after"); !resumes && after != "" && after != Acked && after != ordered {
			w.acknowledger.onApplied(after, after)
		}
		opened := time.Now()
		if err := w.read(ctx, stream); err != nil {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if w.client.gateways.leave(stream.gateway); time.Since(opened) < steadyStream {
			pause(ctx)
		}
	}
}

func (w *watch) open(ctx context.Context, resumes bool) (stream *attempt, err error) {
	all := maps.Clone(w.fixed)
	maps.Copy(all, w.start)
	maps.Copy(all, w.acknowledger.parameters())
	if w.isReplay {
		all.Set("replay", "true")
	}
	// A gateway's streams all come back at once, and a lost one counts against the quota for a while.
	get, asked := request{method: http.MethodGet, path: w.path + "?" + all.Encode(), waitsForQuota: resumes}, time.Now()
	if all.Has("after") {
		get.patience = func(int) time.Duration { return silenceTimeout }
	}
	err = w.client.persist(ctx, get, func(a *attempt) error {
		if !strings.HasPrefix(a.response.Header.Get("Content-Type"), "text/event-stream") {
			return errors.New("its answer is no stream of events")
		}
		stream, a.timeout = a, silenceTimeout
		w.acknowledger.onOpened(a.response.Header, asked)
		return nil
	})
	return stream, err
}

// read gives nil if the stream is over, and can be resumed.
func (w *watch) read(ctx context.Context, stream *attempt) error {
	defer stream.close()
	reader := &eventReader{lines: bufio.NewReaderSize(stream, fragmentBytes)}
	for ctx.Err() == nil {
		first, err := reader.next()
		switch {
		case first == nil:
			return err
		case first.Kind.hasChanges():
			w.client.gateways.learn(stream.gateway, w.client.token)
			if err = w.handOut(ctx, reader, first); err == ErrInterrupted {
				return nil
			}
		case first.Kind == "waiting" && w.onWaiting != nil:
			var notice Waiting
			if err = decode(first.text, &notice); err == nil {
				w.onWaiting(notice)
			}
		case first.Kind == "error":
			refusal := &Refusal{}
			if decode(first.text, refusal) != nil || refusal.Code == "unavailable" || refusal.Code == "token_expired" {
				return nil
			}
			return refusal
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// handOut passes an event to the caller. It succeeds if that was whole, and the caller asks for the next.
func (w *watch) handOut(ctx context.Context, reader *eventReader, first *fragment) error {
	// After a pause, the events that have been waiting may have gone to another reader.
	failure := w.acknowledger.checkLease(ctx)
	if failure != nil {
		return failure
	}
	current, isRead := first, false
	advance := func() {
		if current, failure = reader.next(); current != nil {
			failure = w.acknowledger.checkLease(ctx)
		} else if failure == nil {
			failure = ErrInterrupted
		}
	}
	goesOn := w.take(EventInParts{first.Head, func(yield func(Part, error) bool) {
		if isRead {
			yield(Part{}, errors.New("cutwater: an event's parts can be read once, and only before the next event"))
			return
		}
		for isRead = true; failure == nil; advance() {
			for query, change := range current.Changes {
				if !yield(Part{query, change}, nil) {
					return
				}
			}
			if current.isLast {
				return
			}
		}
		yield(Part{}, failure)
	}})
	if isRead = true; !goesOn {
		return errLeft
	}
	for failure == nil && !current.isLast {
		advance()
	}
	if failure != nil {
		return failure
	}
	w.start, w.isReplay = parameters(false, "after", first.Cursor), w.isReplay && first.Kind != Snapshot
	if first.Kind == Progress {
		w.start.Set("unchanged_since", w.lastChange)
	} else {
		w.lastChange = first.Cursor
	}
	w.acknowledger.onApplied(first.Cursor, w.lastChange)
	return nil
}
