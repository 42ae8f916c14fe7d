package cutwater

// What a reader of a subscription does beyond any other watch.
//
// An event counts as applied once the next is asked for. A goroutine acknowledges the latest such event, which also
// renews the lease. So a reader keeps its lease however long an event takes, and loses it when its process dies, is
// paused or is cut off.

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"
)

const (
	// How often events are acknowledged, unless the lease needs more.
	ackInterval = time.Second
	// A lease is renewed at least so many times within its duration.
	renewals = 4
	// The most that an acknowledgement is given on account of a slow link, and the last one in all.
	longestAck = 5 * time.Second
)

// SubscribeOptions say how to read a subscription.
type SubscribeOptions struct {
	// After is the cursor that you have stored with its event's effect, or else Acked. Without it, or while nothing has
	// been acknowledged, a snapshot comes first. A cursor is acknowledged. Another instance may have gone beyond it, so
	// act on an event only if the stored cursor is still the one before.
	After string
	// With a Lease, it waits until no other reader has one. If it loses that, it is refused with "lease_conflict".
	Lease time.Duration
	// OnlyLooks acknowledges nothing.
	OnlyLooks bool
	// These are as for a watch.
	Partial   bool
	OnWaiting func(Waiting)
}

// Subscribe gives each event of a subscription, as Watch does. Any may be a snapshot, which replaces all that you have.
// One is acknowledged once you go on to the next. When you leave the loop, the lease is given up.
func (c *Client) Subscribe(ctx context.Context, name string, options SubscribeOptions) iter.Seq2[Event, error] {
	return whole(c.SubscribeInParts(ctx, name, options))
}

// SubscribeInParts is Subscribe for events of any size.
func (c *Client) SubscribeInParts(ctx context.Context, name string, options SubscribeOptions) iter.Seq2[EventInParts, error] {
	return untilError(func(take func(EventInParts) bool) error {
		a := &acknowledger{client: c, path: "subscriptions/" + segment(name), options: options}
		// The caller may still be handling an event when its context ends.
		defer a.start(context.WithoutCancel(ctx))()
		w := watch{client: c, path: a.path + "/events", onWaiting: options.OnWaiting, take: take, acknowledger: a}
		w.fixed = parameters(options.Partial)
		for after := options.After; ; {
			switch err := w.follow(ctx, parameters(false, "after", after)); {
			case Code(err) == "not_acked":
				after = ""
			case Code(err) == "lease_conflict" && options.Lease != 0 && a.due().Lease == 0:
				// The other reader may be the first to acknowledge.
				after = options.After
				pause(ctx)
			default:
				return err
			}
		}
	})
}

type acknowledgement struct {
	Cursor         string `json:"cursor,omitempty"`
	UnchangedSince string `json:"unchanged_since,omitempty"`
	Lease          uint64 `json:"lease,omitempty"`
}

// The methods that a watch calls do nothing if the acknowledger is nil.
type acknowledger struct {
	client  *Client
	path    string
	options SubscribeOptions

	mutex sync.Mutex
	next  acknowledgement
	// renewed is when the last request was sent that has renewed the lease.
	renewed time.Time
}

// start has it run until the result is called, which acknowledges once more and gives the lease up.
func (a *acknowledger) start(ctx context.Context) func() {
	interval := ackInterval
	if a.options.Lease > 0 {
		interval = min(interval, a.options.Lease/renewals)
	}
	running, stop := context.WithCancel(ctx)
	go func() {
		for sleep(running, interval) {
			// A failure needs no more than the next attempt. If the lease is lost, the stream ends.
			_ = a.acknowledge(running)
		}
	}()
	return func() {
		stop()
		ctx, cancel := context.WithTimeout(ctx, longestAck)
		defer cancel()
		if lease := a.due().Lease; a.acknowledge(ctx) == nil && lease != 0 {
			// It runs out by itself, too.
			_ = a.client.call(ctx, request{method: http.MethodDelete, path: fmt.Sprint(a.path, "/leases/", lease)}, nil)
		}
	}
}

func (a *acknowledger) due() acknowledgement {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.next
}

func (a *acknowledger) acknowledge(ctx context.Context) error {
	due, began := a.due(), time.Now()
	body, err := encode(due)
	if err != nil || due == (acknowledgement{}) {
		return err
	}
	post := request{method: http.MethodPost, path: a.path + "/acks", body: body, waitsForQuota: true}
	post.patience = func(attempt int) time.Duration {
		return max(a.options.Lease/renewals, min(time.Duration(attempt)*ackInterval, longestAck))
	}
	// An event from beyond the retention cannot be acknowledged. Later ones can, and the lease is renewed all the same.
	if err := a.client.call(ctx, post, nil); err != nil && Code(err) != "cursor_gone" {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.next.Cursor == due.Cursor {
		a.next.Cursor, a.next.UnchangedSince = "", ""
	}
	if began.After(a.renewed) {
		a.renewed = began
	}
	return nil
}

// parameters are those that ask for the lease.
func (a *acknowledger) parameters() url.Values {
	if a == nil || a.options.Lease == 0 {
		return nil
	}
	values := parameters(false, "lease", fmt.Sprint(a.options.Lease.Milliseconds(), "ms"), "renew", "acks")
	if lease := a.due().Lease; lease != 0 {
		values.Set("lease_number", fmt.Sprint(lease))
	}
	return values
}

func (a *acknowledger) onOpened(header http.Header, asked time.Time) {
	if a != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.next.Lease, _ = strconv.ParseUint(header.Get("Cutwater-Lease"), 10, 64)
		a.renewed = asked
	}
}

func (a *acknowledger) onApplied(cursor, lastChange string) {
	if a != nil && !a.options.OnlyLooks {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.next.Cursor, a.next.UnchangedSince = cursor, lastChange; lastChange == Acked {
			a.next.UnchangedSince = ""
		}
	}
}

// checkLease fails if the lease is lost.
func (a *acknowledger) checkLease(ctx context.Context) error {
	if a == nil || a.options.Lease == 0 {
		return nil
	}
	a.mutex.Lock()
	hasLapsed := time.Since(a.renewed) >= a.options.Lease
	a.mutex.Unlock()
	if hasLapsed {
		return a.acknowledge(ctx)
	}
	return nil
}
