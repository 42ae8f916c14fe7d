package cutwater

import (
	"errors"
	"net/http"
)

var (
	// ErrUnavailable says that no gateway answered before the context ended. The call may have taken effect, or may yet.
	ErrUnavailable = errors.New("cutwater: no gateway served the request")
	// ErrUnresolved says that nothing was sent, as an earlier write has no outcome yet.
	ErrUnresolved = errors.New("cutwater: an earlier write may have been made, so do not write it again; Settle gives its outcome")
	// ErrInDoubt says that a write may be in the log, and that its producer cannot tell, and has stopped.
	ErrInDoubt = errors.New("cutwater: the write may have been made")
	// ErrInterrupted says that an event in parts was cut off, and so never happened.
	ErrInterrupted = errors.New("cutwater: the event was cut off; undo what you have taken of it, and go on to the next")
)

// notAGateway is the code of an answer that a proxy has given in a gateway's place.
const notAGateway = "not_a_gateway"

// A Refusal says that the cluster said no, and nothing changed; or that it has ended a watch for good.
type Refusal struct {
	// Code is stable, such as "cursor_gone" or "lease_conflict".
	Code   string
	Detail string
	// Status is that of the response, or 0 at the end of a watch.
	Status int
	// Limit is the quota or other limit that was reached, if that is the reason.
	Limit string
	// Temporary says that a query has failed only until it fits again. A watch can then go on after its last cursor.
	Temporary bool
}

func (r *Refusal) Error() string { return "cutwater: " + r.Detail }

// passes says whether it is only of the moment. A proxy's 429 always is.
func (r *Refusal) passes(waitsForQuota bool) bool {
	isWaitedFor := r.Code == notAGateway || waitsForQuota && r.Code != "too_many_facts"
	return r.Status == http.StatusTooManyRequests && isWaitedFor
}

// Code is that of the Refusal in an error, or "" if there is none.
func Code(err error) string {
	if refusal := (*Refusal)(nil); errors.As(err, &refusal) {
		return refusal.Code
	}
	return ""
}
