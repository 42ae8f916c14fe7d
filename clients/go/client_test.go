package cutwater

// What only this client has. The scenarios of all clients are in tests/clients.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
)

// serving is a client of a gateway that has this stream for every watch, and then stays silent.
func serving(t *testing.T, stream string, isTrusted bool) *Client {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		if r.URL.Path == "/v1/watch" {
			fmt.Fprint(w, stream)
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	if isTrusted {
		roots.AddCert(server.Certificate())
	}
	client, err := New(Config{Gateways: []string{server.URL}, Token: "token", TLS: &tls.Config{RootCAs: roots}})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

const diff = "event: diff\nid: c\ndata: {\"changes\": {\"q\": {\"insert\": [[1]]}}}\n\n"

// Bug 1087. Another transport adds HTTP/2 to a configuration that it shares, before or after the client is made.
func TestASharedTLSConfigGetsThroughAProxyWithHTTP2(t *testing.T) {
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNoContent)
	}))
	proxy.EnableHTTP2, proxy.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	proxy.StartTLS()
	defer proxy.Close()
	shared := &tls.Config{RootCAs: x509.NewCertPool()}
	shared.RootCAs.AddCert(proxy.Certificate())
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	config := Config{Gateways: []string{proxy.URL}, Token: "token", TLS: shared, OnRetry: cancel}
	earlier, _ := New(config)
	own := http.Client{Transport: &http.Transport{TLSClientConfig: shared, ForceAttemptHTTP2: true}}
	if response, err := own.Get(proxy.URL); err != nil || response.ProtoMajor != 2 {
		t.Fatal(response, err)
	}
	later, _ := New(config)
	for _, client := range []*Client{earlier, later} {
		if err := client.Acknowledge(ctx, "c", "q"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAWatchEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var errs []error
	for _, err := range serving(t, diff+diff, true).Watch(ctx, WatchOptions{Queries: []string{"q"}}) {
		errs = append(errs, err)
		cancel()
	}
	if !reflect.DeepEqual(errs, []error{nil, context.Canceled}) {
		t.Fatal(errs)
	}
}

func TestPartsThatAreReadTooLateAreAnErrorAndNotEmpty(t *testing.T) {
	var events []EventInParts
	for event, err := range serving(t, diff+diff, true).WatchInParts(t.Context(), WatchOptions{}) {
		if events = append(events, event); err != nil || len(events) == 2 {
			break
		}
	}
	for _, err := range events[0].Parts {
		if err != nil {
			return
		}
	}
	t.Fatal("the parts have ended as if the event were whole")
}

func TestAGatewayThatIsNotTrustedIsAnErrorAtOnce(t *testing.T) {
	_, err := serving(t, "", false).Read(t.Context(), "q", ReadOptions{})
	if !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Fatal(err)
	}
}

type octet byte

type blob struct{ Data []byte }

type label struct{ text string }

func (l label) MarshalText() ([]byte, error) { return []byte(l.text), nil }

type name string

func (n name) MarshalText() ([]byte, error) { return []byte("a"), nil }

func TestAValueThatGivesItsOwnTextIsSent(t *testing.T) {
	text, err := encode([]any{label{"é"}, (*label)(nil), name("\xff"), map[int]label{1: {"b"}}})
	if err != nil || string(text) != `["é",null,"a",{"1":"b"}]`+"\n" {
		t.Fatal(string(text), err)
	}
}

func TestBytesThatAreNotWrittenInBase64AreSent(t *testing.T) {
	text, err := encode([]any{net.IPv4(10, 0, 0, 1), [2]byte{1, 2}})
	if err != nil || string(text) != `["10.0.0.1",[1,2]]`+"\n" {
		t.Fatal(string(text), err)
	}
}

func TestWhatWouldBeWrittenAsSomethingElseIsNotSent(t *testing.T) {
	// Whatever it sent would fail for the certificate.
	producer := serving(t, "", false).Producer("s", "")
	row := func(value any) Transaction { return Transaction{Insert: Rows{"e": {{value}}}} }
	for _, mistake := range []struct {
		transactions []Transaction
		cause        string
	}{
		{[]Transaction{row("a\xff")}, "UTF-8"},
		{[]Transaction{row(map[string]any{"a": []struct{ B string }{{"\xff"}}})}, "UTF-8"},
		{[]Transaction{{Clear: []Clear{{"e", map[string]any{"name": "\xff"}}}}}, "UTF-8"},
		{[]Transaction{{Checkpoint: "\xff"}}, "UTF-8"},
		{[]Transaction{row(label{"\xff"})}, "UTF-8"},
		{[]Transaction{row([]*label{{"\xff"}})}, "UTF-8"},
		{[]Transaction{row(map[label]int{{"\xff"}: 1})}, "UTF-8"},
		{[]Transaction{row(map[name]int{"\xff": 1})}, "UTF-8"},
		{[]Transaction{row([]byte("a"))}, "base 64"},
		{[]Transaction{row(sql.RawBytes("a"))}, "base 64"},
		{[]Transaction{row(map[string]any{"a": []octet{1}})}, "base 64"},
		{[]Transaction{row(struct{ blob }{blob{[]byte("a")}})}, "base 64"},
		{[]Transaction{row(func() {})}, "unsupported type"},
		{[]Transaction{{Continued: true}, {}}, "last transaction"},
		{nil, "at least one"},
	} {
		if _, err := producer.Write(t.Context(), mistake.transactions...); !strings.Contains(fmt.Sprint(err), mistake.cause) {
			t.Errorf("%v: %v", mistake, err)
		}
	}
	if _, err := producer.Settle(t.Context()); err == nil {
		t.Error("a write that was never made has been settled")
	}
}

func TestARowHasOnlyStringsAndIntegers(t *testing.T) {
	var row Row
	err := json.Unmarshal([]byte(`[ "a\"]", -9223372036854775808 ,"\\" ]`), &row)
	if err != nil || !reflect.DeepEqual(row, Row{`a"]`, int64(-1 << 63), `\`}) {
		t.Fatal(row, err)
	}
	for _, text := range []string{`[1.5]`, `[9223372036854775808]`, `[[1]]`, `[null]`, `{}`, `7`} {
		if json.Unmarshal([]byte(text), &row) == nil {
			t.Error(text)
		}
	}
}
