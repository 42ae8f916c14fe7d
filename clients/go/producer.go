package cutwater

// Getting a write into a source's log once, and knowing whether it is there.
//
// An attempt without an answer is in doubt: it may have been written, or may yet be. The refusal of a retry does not
// settle that, as a revision may have removed a relation in between. So the write is then fenced: an empty one takes its
// seq, and keeps it out for good, or finds it there.
//
// Each write must directly follow the one before, in the same history. So none lands on a log that has lost some.
//
// A made-up name is temporary: a tenant's source may forget it, and then refuses it for good. With no attempt in doubt,
// the producer goes on under another.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// Rows are by the name of their relation.
type Rows map[string][]Row

// A Clear empties a relation, or takes out its rows that have these values in some leading columns.
type Clear struct {
	Relation string
	Where    map[string]any
}

// A Transaction clears, deletes and inserts, in that order. Only the net change flows on.
type Transaction struct {
	Clear          []Clear
	Delete, Insert Rows
	// Meta is logged with it. Only the operator and the source see it.
	Meta map[string]any
	// Alone gives it a cut of its own, whose diffs name it as their Cause.
	Alone bool

	// The rest is of a whole write, so only the last transaction of one may have it.

	// Checkpoint is kept until the producer's next write, for Resume.
	Checkpoint string
	// Continued keeps it, and all after it, out of every cut until the producer writes without this.
	Continued bool
	// No cut holds it without the positions that it Follows.
	Follows []Position
	// It is refused with "source_changed" if a transaction after IfPosition has changed its source.
	IfPosition *Position
}

// A LatestWrite is where a producer left off.
type LatestWrite struct {
	// Seq is 0 if it has never written.
	Seq uint64
	Position
	Checkpoint string
	// Continued says that it has yet to end a transaction in parts.
	Continued bool
}

// A Producer writes to one source, in order and exactly once. It takes one call at a time, so give each goroutine its
// own. Once a restore has undone one of its writes, all further ones are refused with "seq_conflict": make a new one.
type Producer struct {
	client       *Client
	source, name string
	// instance keeps a namesake's equal write from passing for a retry.
	instance string
	// With a name that its caller chose, a seq does not prove what was written.
	isNamed bool

	inUse sync.Mutex
	// latest is nil until that of the name has been read.
	latest  *LatestWrite
	pending *write
	stopped error
}

// A write has no outcome yet.
type write struct {
	endpoint string
	// members are all of its JSON but its place among the producer's writes.
	members []byte
	// latest is what it will be once it is written, with the number of its transactions as Seq.
	latest  LatestWrite
	inDoubt bool
	// refusal is that of a retry, which a fence is to make final.
	refusal error
}

// Producer makes a writer to a source. Without a name it makes one up. With one it continues after that name's latest
// write, so a job that runs twice writes twice, unless it goes on from the checkpoint that Resume gives.
func (c *Client) Producer(source, name string) *Producer {
	producer := &Producer{client: c, source: source, name: name, instance: rand.Text(), isNamed: name != ""}
	if name == "" {
		producer.name, producer.latest = temporaryName(), &LatestWrite{}
	}
	return producer
}

func temporaryName() string {
	return fmt.Sprintf("go-%s~made~%d", rand.Text(), time.Now().UnixMilli())
}

// Resume gives the latest write of its name. The next is refused unless it directly follows that one.
func (p *Producer) Resume(ctx context.Context) (LatestWrite, error) {
	if err := p.lock(false); err != nil {
		return LatestWrite{}, err
	}
	defer p.inUse.Unlock()
	if p.latest == nil {
		latest, err := p.readLatest(ctx)
		if err != nil {
			return LatestWrite{}, err
		}
		p.latest = &latest
	}
	return *p.latest, nil
}

// Write appends new transactions, all or none, and gives the position of the last. To write much, give many at once.
//
// After ErrUnavailable they may be written all the same, so do not write them again: call Settle until that gives
// another result. Meanwhile Write gives ErrUnresolved. After any other error but ErrInDoubt, none is written.
func (p *Producer) Write(ctx context.Context, transactions ...Transaction) (position Position, err error) {
	if err := p.lock(false); err != nil {
		return Position{}, err
	}
	defer p.inUse.Unlock()
	if p.pending, err = newWrite(transactions); err != nil {
		return Position{}, err
	}
	return p.settle(ctx)
}

// Settle goes on with the Write that has given ErrUnavailable, and has the same results.
func (p *Producer) Settle(ctx context.Context) (Position, error) {
	if err := p.lock(true); err != nil {
		return Position{}, err
	}
	defer p.inUse.Unlock()
	return p.settle(ctx)
}

func (p *Producer) lock(settles bool) (err error) {
	switch {
	case !p.inUse.TryLock():
		return errors.New("cutwater: a producer takes one call at a time")
	case p.stopped != nil:
		err = fmt.Errorf("cutwater: the producer has stopped at an earlier write: %v", p.stopped)
	case p.pending != nil && !settles:
		err = ErrUnresolved
	case p.pending == nil && settles:
		err = errors.New("cutwater: every write of this producer has had its outcome")
	default:
		return nil
	}
	p.inUse.Unlock()
	return err
}

func (p *Producer) settle(ctx context.Context) (Position, error) {
	err := p.deliver(ctx, p.pending)
	for p.pending.inDoubt && isOfToken(err) {
		if Code(err) == "token_expired" && p.client.config.TokenFunc == nil {
			err = p.inDoubt(err)
			break
		}
		if onRetry := p.client.config.OnRetry; onRetry != nil {
			onRetry(err)
		}
		if pause(ctx); ctx.Err() != nil {
			err = errors.Join(unsettled(err), ctx.Err())
			break
		}
		err = p.deliver(ctx, p.pending)
	}
	if !errors.Is(err, ErrUnavailable) {
		p.pending = nil
	}
	if errors.Is(err, ErrInDoubt) {
		p.stopped = err
	}
	if err != nil {
		return Position{}, err
	}
	return p.latest.Position, nil
}

func (p *Producer) deliver(ctx context.Context, w *write) error {
	if p.latest == nil {
		latest, err := p.readLatest(ctx)
		if err != nil {
			return err
		}
		if latest.Continued && !w.latest.Continued {
			detail := "`%s` has left a transaction in parts unfinished, and this write would publish half of it; to end it, call Resume"
			return &Refusal{Code: "seq_conflict", Detail: fmt.Sprintf(detail, p.name), Status: http.StatusConflict}
		}
		p.latest = &latest
	}
	if w.refusal == nil {
		err := p.post(ctx, w)
		if Code(err) == "producer_forgotten" && !p.isNamed && !w.inDoubt {
			p.name, p.latest.Seq = temporaryName(), 0
			err = p.post(ctx, w)
		}
		if !w.inDoubt || !isVerdict(err) {
			return err
		}
		w.refusal = err
	}
	return p.fence(ctx, w)
}

// fence gives a write's refusal, unless an attempt that was in doubt has come first.
func (p *Producer) fence(ctx context.Context, w *write) error {
	empty, err := newWrite([]Transaction{{Checkpoint: p.latest.Checkpoint, Continued: p.latest.Continued}})
	if err != nil {
		return err
	}
	var latest LatestWrite
	if err = p.post(ctx, empty); Code(err) == "seq_conflict" {
		latest, err = p.readLatest(ctx)
	}
	switch {
	case err != nil && !isVerdict(err):
		return err
	case err == nil && latest.Seq <= p.latest.Seq:
		// It is fenced, or its predecessor is undone.
		return w.refusal
	case err == nil && !p.isNamed && latest.Seq == p.latest.Seq+w.latest.Seq:
		p.latest = &latest
		return nil
	}
	return p.inDoubt(w.refusal)
}

// inDoubt gives up a write whose retry has had this refusal.
func (p *Producer) inDoubt(refusal error) error {
	advice := fmt.Sprintf("in the log of `%s`, look for the producer `%s` with `seq` %d", p.source, p.name, p.latest.Seq+1)
	return fmt.Errorf("%w, and its retry was refused (%v); %s", ErrInDoubt, refusal, advice)
}

// isVerdict says whether an error is a refusal that neither time nor another token would change.
func isVerdict(err error) bool {
	var refusal *Refusal
	return errors.As(err, &refusal) && refusal.Status != http.StatusUnauthorized
}

// isOfToken says whether a delivery has failed for want of a token or of trust, which says nothing of its write.
func isOfToken(err error) bool {
	return err != nil && !isVerdict(err) && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrInDoubt)
}

func unsettled(err error) error {
	if errors.Is(err, ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w: an attempt may have taken effect, and the next has failed: %v", ErrUnavailable, err)
}

func (p *Producer) post(ctx context.Context, w *write) error {
	header := map[string]any{"producer": p.name, "instance": p.instance, "seq": p.latest.Seq + 1, "consecutive": true}
	if p.latest.History != "" {
		header["previous"] = p.latest.History
	}
	place, err := encode(header)
	if err != nil {
		return err
	}
	body := append(append(place[:len(place)-len("}\n")], ','), w.members[len("{"):]...)
	path := "sources/" + segment(p.source) + "/" + w.endpoint
	latest := w.latest
	post := request{method: http.MethodPost, path: path, body: body, waitsForQuota: true, inDoubt: &w.inDoubt}
	if err := p.client.call(ctx, post, &latest.Position); err != nil {
		return err
	}
	latest.Source, latest.Seq = p.source, p.latest.Seq+w.latest.Seq
	p.latest = &latest
	return nil
}

func (p *Producer) readLatest(ctx context.Context) (LatestWrite, error) {
	latest := LatestWrite{Position: Position{Source: p.source}}
	path := "sources/" + segment(p.source) + "/producers/" + segment(p.name)
	err := p.client.call(ctx, request{method: http.MethodGet, path: path, waitsForQuota: true}, &latest)
	if Code(err) == "unknown_producer" {
		err = nil
	}
	return latest, err
}

func newWrite(transactions []Transaction) (*write, error) {
	if len(transactions) == 0 {
		return nil, errors.New("cutwater: a write has at least one transaction")
	}
	var each []map[string]any
	for index, t := range transactions {
		if index < len(transactions)-1 && (t.Checkpoint != "" || t.Continued || len(t.Follows) > 0 || t.IfPosition != nil) {
			return nil, errors.New("cutwater: only a write's last transaction may have Checkpoint, Continued, Follows or IfPosition")
		}
		each = append(each, t.changes())
	}
	last, endpoint, members := transactions[len(each)-1], "transactions", each[0]
	if len(each) > 1 {
		endpoint, members = "batches", map[string]any{"transactions": each}
	}
	named := last.Follows
	members["follows"], _ = vector(named)
	if at := last.IfPosition; at != nil {
		members["if_positions"], named = map[string]uint64{at.Source: at.Number}, append([]Position{*at}, named...)
	}
	if _, history := vector(named); history != "" {
		members["history"] = history
	}
	if members["continued"] = last.Continued; last.Checkpoint != "" {
		members["checkpoint"] = last.Checkpoint
	}
	text, err := encode(members)
	if err != nil {
		return nil, err
	}
	latest := LatestWrite{Seq: uint64(len(each)), Checkpoint: last.Checkpoint, Continued: last.Continued}
	return &write{endpoint: endpoint, members: text, latest: latest}, nil
}

// changes are the members that a transaction of a batch has.
func (t Transaction) changes() map[string]any {
	members := map[string]any{}
	var clears []any
	for _, clear := range t.Clear {
		// An empty Where is the cluster's to refuse: it is no wish to empty the relation.
		if clear.Where == nil {
			clears = append(clears, clear.Relation)
		} else {
			clears = append(clears, map[string]any{"relation": clear.Relation, "where": clear.Where})
		}
	}
	if clears != nil {
		members["clear"] = clears
	}
	for name, rows := range map[string]Rows{"delete": t.Delete, "insert": t.Insert} {
		lists := Rows{}
		for relation, some := range rows {
			// A nil slice would be written as null.
			lists[relation] = append([]Row{}, some...)
		}
		members[name] = lists
	}
	if t.Meta != nil {
		members["meta"] = t.Meta
	}
	if t.Alone {
		members["alone"] = true
	}
	return members
}
