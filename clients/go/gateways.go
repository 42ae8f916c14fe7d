package cutwater

// Which gateway a client uses. A request may rightly take long, and a stream may rightly be quiet, so neither shows that
// its gateway is out of reach. While one waits, that gateway is asked for /readyz, and is left if only another answers.
// An upload, a request with a large body, may fill the link that the checks take too. So it stays until its gateway has
// answered no check for as long as it had lasted before, which is what sending it again would cost.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A wait of so long begins the checks. A healthy stream has an event every second.
	checkAfter   = 1500 * time.Millisecond
	checkTimeout = time.Second
	// The least body of an upload, and the longest silence that one outlasts.
	uploadBytes, uploadPatience = 256 << 10, 10 * time.Second
	// So many other gateways are asked at once.
	rivals = 4
	// The list of gateways is asked for again when an answer or an event comes this much later, or sooner after a failure.
	listLasts, listRetry = 30 * time.Second, 2 * time.Second
)

type gateways struct {
	http  *http.Client
	named []string

	mutex   sync.Mutex
	known   []string
	current string
	// isDirect says that the cluster has listed a gateway by the name that the client reaches it under, unlike a proxy.
	isDirect bool
	nextList time.Time
}

func newGateways(addresses []string, client *http.Client) (*gateways, error) {
	unusable := errors.New("cutwater: give the gateways' addresses, such as http://127.0.0.1:7400")
	var named []string
	for _, address := range addresses {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, unusable
		}
		if address = strings.TrimRight(address, "/"); !slices.Contains(named, address) {
			named = append(named, address)
		}
	}
	if named == nil {
		return nil, unusable
	}
	return &gateways{http: client, named: named, known: named, current: named[0]}, nil
}

// leave turns from a gateway that has failed to the next.
func (g *gateways) leave(failed string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.current == failed {
		g.current = g.known[(slices.Index(g.known, failed)+1)%len(g.known)]
	}
}

// redirect turns to the gateway of a location, and gives that back, if it is a known one.
func (g *gateways) redirect(from, location string) string {
	g.mutex.Lock()
	index := slices.IndexFunc(g.known, func(known string) bool { return strings.HasPrefix(location, known+"/") })
	if index >= 0 {
		g.current = g.known[index]
	}
	g.mutex.Unlock()
	if index < 0 {
		g.leave(from)
		return ""
	}
	return location
}

// learn asks a gateway that has just served for the others, in the background, if that is due.
func (g *gateways) learn(own string, token func(context.Context, string) (string, error)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Now().Before(g.nextList) {
		return
	}
	g.nextList = time.Now().Add(listRetry)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), listLasts)
		defer cancel()
		var listed []struct{ URL string }
		bearer, err := token(ctx, "")
		if err != nil || !g.get(ctx, own+"/v1/gateways", http.Header{"Authorization": {"Bearer " + bearer}}, &listed) {
			return
		}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		known := slices.Clone(g.named)
		// So the clients of one that fails do not all go to the same.
		for _, index := range rand.Perm(len(listed)) {
			g.isDirect = g.isDirect || listed[index].URL == own
			if !slices.Contains(known, listed[index].URL) {
				known = append(known, listed[index].URL)
			}
		}
		if g.nextList = time.Now().Add(listLasts); g.isDirect {
			g.known = known
		}
	}()
}

// get makes one request on a connection of its own, so that it waits behind no other, and says whether that went well.
func (g *gateways) get(ctx context.Context, address string, header http.Header, document any) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return false
	}
	request.Header, request.Close = header, true
	response, err := g.http.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && (document == nil || json.NewDecoder(response.Body).Decode(document) == nil)
}

func (g *gateways) isReady(ctx context.Context, gateway string) bool {
	return g.get(ctx, gateway+"/readyz", http.Header{}, nil)
}

// firstReady is the first of some gateways to say that it is ready, or "".
func (g *gateways) firstReady(ctx context.Context, candidates ...string) string {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	ready := make(chan string, len(candidates))
	for _, candidate := range candidates {
		go func() {
			if g.isReady(ctx, candidate) {
				ready <- candidate
			}
		}()
	}
	select {
	case gateway := <-ready:
		return gateway
	case <-ctx.Done():
		return ""
	}
}

// An attempt is one request to one gateway, and reads its response. It is timed only while its caller waits for it.
type attempt struct {
	gateways *gateways
	gateway  string
	timeout  time.Duration
	ctx      context.Context
	cancel   context.CancelCauseFunc
	response *http.Response
	began    time.Time
	isUpload bool
	// heard is how long it had lasted when its gateway last answered a check.
	heard atomic.Int64
}

func (g *gateways) begin(ctx context.Context, timeout time.Duration) *attempt {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	return &attempt{gateways: g, gateway: g.current, timeout: timeout, ctx: ctx, cancel: cancel}
}

func (a *attempt) do(request *http.Request) (err error) {
	a.began, a.isUpload = time.Now(), request.ContentLength >= uploadBytes
	defer a.wait()()
	a.response, err = a.gateways.http.Do(request)
	if wrapper := (*url.Error)(nil); errors.As(err, &wrapper) {
		return wrapper.Err
	}
	return err
}

func (a *attempt) Read(buffer []byte) (int, error) {
	defer a.wait()()
	return a.response.Body.Read(buffer)
}

func (a *attempt) close() {
	if a.response != nil {
		a.response.Body.Close()
	}
	a.cancel(nil)
}

// wait ends the attempt if its gateway stays silent or is out of reach, until the result is called.
func (a *attempt) wait() func() {
	waiting, stop := context.WithCancel(a.ctx)
	timeout := a.timeout
	silence := time.AfterFunc(timeout, func() { a.cancel(fmt.Errorf("nothing came for %v", timeout)) })
	checks := time.AfterFunc(checkAfter, func() {
		for a.check(waiting); sleep(waiting, checkTimeout); {
			a.check(waiting)
		}
	})
	return func() {
		silence.Stop()
		checks.Stop()
		stop()
	}
}

func (a *attempt) check(waiting context.Context) {
	g := a.gateways
	g.mutex.Lock()
	others := slices.DeleteFunc(slices.Clone(g.known), func(known string) bool { return known == a.gateway })
	g.mutex.Unlock()
	if len(others) == 0 || a.isAnswered(waiting) {
		return
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if other := g.firstReady(waiting, others[:min(len(others), rivals)]...); other != "" && waiting.Err() == nil {
		g.mutex.Lock()
		g.current = other
		g.mutex.Unlock()
		if heard := time.Duration(a.heard.Load()); !a.isUpload || time.Since(a.began)-heard >= min(heard, uploadPatience) {
			a.cancel(errors.New("another gateway answers sooner"))
		}
	}
}

// isAnswered says whether its gateway passes a check in time. A later answer still shows that it was there.
func (a *attempt) isAnswered(waiting context.Context) bool {
	answered, within := make(chan struct{}), checkTimeout
	if a.isUpload {
		within = uploadPatience
	}
	go func() {
		ctx, cancel := context.WithTimeout(waiting, within)
		defer cancel()
		if a.gateways.isReady(ctx, a.gateway) {
			a.heard.Store(int64(time.Since(a.began)))
			close(answered)
		}
	}()
	select {
	case <-answered:
		return true
	case <-time.After(checkTimeout):
		return false
	}
}
