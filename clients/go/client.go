// Package cutwater is a client of Cutwater. It does what is easy to get wrong: retrying safely, failing over and resuming.
//
// Every request of the interface can be repeated. So one whose outcome is unknown goes to another gateway, until one
// answers or its context ends.
package cutwater

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const (
	connectTimeout, handshakeTimeout = 2 * time.Second, 4 * time.Second
	// A gateway may wait 30 s for positions before it answers.
	answerTimeout = 35 * time.Second
	// A body has a second for so many bytes, up to the time for which a gateway waits for it.
	uploadRate    = 16 << 10
	longestUpload = 2 * time.Minute
	// For so long, a function for tokens is asked again if it gives one that has expired.
	renewalTimeout = 5 * time.Second
	// Pauses are random, so that the clients do not all come back at once after an outage.
	longestPause = 250 * time.Millisecond
	// No gateway takes a longer target. It closes the connection, so its answer may never be read.
	targetBytes = 64 << 10
)

// Config says how to reach a cluster.
type Config struct {
	// Gateways are addresses such as http://127.0.0.1:7400. The client learns of the others from these.
	Gateways []string
	// Token is a fixed token. Give either that or TokenFunc.
	Token string
	// TokenFunc gives the token for each request, so that a watch outlives any one. It is called from several
	// goroutines. If its last was refused as expired, it is told which that was, and is asked again for 5 s.
	TokenFunc func(ctx context.Context, expired string) (string, error)
	// TLS says whom to trust, if not the system's authorities. The client takes a copy.
	TLS *tls.Config
	// OnRetry hears why an attempt has failed, from any goroutine. Without it, an outage is silent until a context ends.
	OnRetry func(error)
}

// A Client is one subject's connection to one cluster. Goroutines may share it, and it need not be closed.
type Client struct {
	config    Config
	http      *http.Client
	gateways  *gateways
	wasServed atomic.Bool
}

// New makes a client, and sends nothing yet.
func New(config Config) (*Client, error) {
	if (config.Token == "") == (config.TokenFunc == nil) {
		return nil, errors.New("cutwater: give either a token or a function for tokens; for FromEnvironment, set CUTWATER_TOKEN or CUTWATER_TOKEN_FILE")
	}
	// Another transport adds HTTP/2 to the protocols of a configuration that it shares, and this one speaks only HTTP/1.1.
	trust := config.TLS.Clone()
	if trust != nil {
		trust.NextProtos = []string{"http/1.1"}
	}
	transport := &http.Transport{
		Proxy:           http.ProxyFromEnvironment,
		DialContext:     (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig: trust,
		// A dial outlasts the request that began it.
		TLSHandshakeTimeout: handshakeTimeout,
		MaxIdleConnsPerHost: 8,
		IdleConnTimeout:     30 * time.Second,
	}
	// Only a known gateway may have the token.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	client := &Client{config: config, http: &http.Client{Transport: transport, CheckRedirect: stay}}
	var err error
	if client.gateways, err = newGateways(config.Gateways, client.http); err != nil {
		return nil, err
	}
	return client, nil
}

// FromEnvironment is the Config of CUTWATER_URL, and CUTWATER_TOKEN or CUTWATER_TOKEN_FILE, which the commands take too.
func FromEnvironment() Config {
	urls := cmp.Or(os.Getenv("CUTWATER_URL"), "http://127.0.0.1:7400")
	config := Config{Gateways: strings.Split(urls, ","), Token: os.Getenv("CUTWATER_TOKEN")}
	if path := os.Getenv("CUTWATER_TOKEN_FILE"); path != "" {
		config.TokenFunc = TokenFile(path)
	}
	return config
}

// TokenFile is a TokenFunc that reads a file each time. That may be missing or empty for 2 s, while it is rewritten.
func TokenFile(path string) func(context.Context, string) (string, error) {
	return func(ctx context.Context, _ string) (string, error) {
		for began := time.Now(); ; pause(ctx) {
			token, err := os.ReadFile(path)
			if len(bytes.TrimSpace(token)) > 0 || time.Since(began) > 2*time.Second || ctx.Err() != nil {
				return string(token), err
			}
		}
	}
}

type request struct {
	method string
	// path is below /v1/.
	path string
	body []byte
	// patience is how long the nth attempt waits for the gateway, if not answerTimeout.
	patience func(attempt int) time.Duration
	// waitsForQuota has a gateway's 429 pass like its 503.
	waitsForQuota bool
	// inDoubt is set once an attempt may have taken effect, or may yet. The refusal of another is then no outcome.
	inDoubt *bool
}

// call reads the JSON of a good answer into a document, unless that is nil.
func (c *Client) call(ctx context.Context, r request, document any) error {
	return c.persist(ctx, r, func(a *attempt) error {
		body, err := io.ReadAll(a)
		a.close()
		if err != nil || document == nil {
			return err
		}
		// A proxy that speaks HTTP/1.0 takes a gateway's death for a body's end. Only the JSON then shows it.
		return decode(body, document)
	})
}

// persist goes from gateway to gateway until one refuses the request, or accept takes over an attempt.
func (c *Client) persist(ctx context.Context, r request, accept func(*attempt) error) error {
	if len(r.path) > targetBytes {
		detail := "a request's target may be 64 KiB; divide a watch of so many names among several"
		return &Refusal{Code: "bad_request", Detail: detail, Status: http.StatusRequestURITooLong}
	}
	var (
		failure           error
		location, expired string
		firstExpired      time.Time
		untrusted         int
	)
	for n := 1; ctx.Err() == nil; n++ {
		token, err := c.token(ctx, expired)
		if err != nil {
			return err
		}
		a := c.gateways.begin(ctx, r.timeout(n))
		if err = c.send(a, r, token, location); err == nil {
			if err = accept(a); err == nil {
				c.wasServed.Store(true)
				c.gateways.learn(a.gateway, c.token)
				return nil
			}
		}
		a.close()
		var refusal *Refusal
		var redirect redirection
		var network *net.OpError
		switch expired, location = "", ""; {
		case errors.As(err, &refusal) && refusal.Code == "token_expired" && c.config.TokenFunc != nil:
			if firstExpired = cmp.Or(firstExpired, time.Now()); time.Since(firstExpired) >= renewalTimeout {
				return err
			}
			expired = token
		case refusal != nil && !refusal.passes(r.waitsForQuota):
			return err
		case refusal != nil && refusal.Code != notAGateway:
			// A quota is reached, which says nothing of this gateway.
		case errors.As(err, &redirect):
			location = c.gateways.redirect(a.gateway, string(redirect))
		case errors.As(err, new(*tls.CertificateVerificationError)):
			// Otherwise the fault is one gateway's, and not the caller's.
			if untrusted++; untrusted == n && n >= len(c.config.Gateways) && !c.wasServed.Load() {
				return fmt.Errorf("cutwater: %s: %w; say with Config.TLS whom to trust", a.gateway, err)
			}
			c.gateways.leave(a.gateway)
		default:
			if r.inDoubt != nil && !(errors.As(err, &network) && network.Op == "dial") {
				*r.inDoubt = true
			}
			if ctx.Err() == nil {
				c.gateways.leave(a.gateway)
			}
		}
		if failure == nil || ctx.Err() == nil {
			failure = fmt.Errorf("%s: %w", a.gateway, err)
		}
		if c.config.OnRetry != nil && ctx.Err() == nil {
			c.config.OnRetry(failure)
		}
		if n >= len(c.config.Gateways) || refusal != nil {
			pause(ctx)
		}
	}
	if failure == nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	return fmt.Errorf("%w: %w (%v)", ErrUnavailable, ctx.Err(), failure)
}

func (r request) timeout(attempt int) time.Duration {
	if r.patience != nil {
		return r.patience(attempt)
	}
	return answerTimeout + min(time.Duration(len(r.body)/uploadRate)*time.Second, longestUpload)
}

func (c *Client) token(ctx context.Context, expired string) (token string, err error) {
	if token = c.config.Token; c.config.TokenFunc != nil {
		if token, err = c.config.TokenFunc(ctx, expired); err != nil {
			return "", fmt.Errorf("cutwater: there is no token: %w", err)
		}
	}
	token = strings.TrimSpace(token)
	if token == "" || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", errors.New("cutwater: the token is empty, or has characters that no token has")
	}
	return token, nil
}

// A redirection is the location of a 307.
type redirection string

func (redirection) Error() string { return "it is slow, or far from here" }

// send succeeds if the head of a good answer has come.
func (c *Client) send(a *attempt, r request, token, location string) error {
	if !strings.HasPrefix(location, a.gateway+"/") {
		location = a.gateway + "/v1/" + r.path
	}
	outgoing, err := http.NewRequestWithContext(a.ctx, r.method, location, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	outgoing.Header.Set("Authorization", "Bearer "+token)
	outgoing.Header.Set("Content-Type", "application/json")
	if err := a.do(outgoing); err != nil {
		return err
	}
	status := a.response.StatusCode
	switch {
	case status/100 == 2:
		return nil
	case status == http.StatusTemporaryRedirect:
		return redirection(a.response.Header.Get("Location"))
	}
	body, err := io.ReadAll(io.LimitReader(a, 1<<20))
	if err != nil {
		return err
	}
	isProblem := strings.HasPrefix(a.response.Header.Get("Content-Type"), "application/problem+json")
	if isProblem && !json.Valid(body) {
		return errors.New("its answer was cut off")
	}
	// A proxy may send a problem too, but without a gateway's code.
	refusal := &Refusal{}
	if !isProblem || json.Unmarshal(body, refusal) != nil || refusal.Code == "" {
		detail := fmt.Sprintf("%s answers %s, as no gateway would, but a proxy may", a.gateway, a.response.Status)
		refusal = &Refusal{Code: notAGateway, Detail: detail}
	}
	if refusal.Status = status; status >= 500 || status == http.StatusRequestTimeout {
		return errors.New(refusal.Detail)
	}
	return refusal
}

// segment is a name as one step of a path, even if it is "." or "..".
func segment(name string) string {
	return strings.ReplaceAll(url.PathEscape(name), ".", "%2E")
}

func pause(ctx context.Context) {
	sleep(ctx, rand.N(longestPause))
}

// sleep says whether the context has lasted.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
