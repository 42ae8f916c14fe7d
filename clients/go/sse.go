package cutwater

// Server-sent events, as a gateway writes them, in bounded memory.
//
// In a large event, a line that ends with ] ends with a row. The text up to such a line is closed and parsed, and the
// rest is opened again, so each fragment is JSON of its own. A null in place of a row marks the list that was divided.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
)

// An event is divided once so much of it has come.
const fragmentBytes = 64 << 10

// A fragment is some of an event. Only the first has its Head. If the last does not come, the event never happened.
type fragment struct {
	Event
	// text is the JSON of an event that has no changes, such as an error.
	text   []byte
	isLast bool
}

type eventReader struct {
	lines *bufio.Reader
	kind  Kind
	id    string
	text  []byte
}

func (k Kind) hasChanges() bool {
	return k == Snapshot || k == Diff || k == Progress
}

// next gives nil once the stream is over.
func (r *eventReader) next() (*fragment, error) {
	for {
		line, err := r.lines.ReadBytes('\n')
		if err != nil {
			return nil, nil
		}
		switch field, value, _ := bytes.Cut(line[:len(line)-1], []byte(":")); {
		case string(field) == "event":
			r.kind = Kind(bytes.TrimSpace(value))
		case string(field) == "id":
			r.id = string(bytes.TrimSpace(value))
		case string(field) == "data" && r.kind.hasChanges() && len(r.text) >= fragmentBytes && r.text[len(r.text)-1] == ']':
			r.text = append(r.text, ",null]}}}"...)
			first, err := r.take(false)
			r.text = append(r.text, value...)
			return first, err
		case string(field) == "data":
			r.text = append(r.text, value...)
		case len(line) == 1 && len(r.text) > 0:
			last, err := r.take(true)
			r.kind, r.id = "", ""
			return last, err
		}
	}
}

// take parses the text, and leaves in its place what opens the divided list again.
func (r *eventReader) take(isLast bool) (*fragment, error) {
	f, text := &fragment{isLast: isLast}, r.text
	if r.text = nil; !r.kind.hasChanges() {
		f.text = text
	} else if err := decode(text, &f.Event); err != nil {
		return nil, fmt.Errorf("cutwater: %w", err)
	}
	f.Kind, f.Cursor = r.kind, r.id
	for query, change := range f.Changes {
		for sign, rows := range map[string]*[]Row{"insert": &change.Insert, "delete": &change.Delete} {
			if len(*rows) > 0 && (*rows)[0] == nil {
				*rows = (*rows)[1:]
			}
			if last := len(*rows) - 1; last >= 0 && (*rows)[last] == nil {
				name, _ := json.Marshal(query)
				*rows, r.text = (*rows)[:last], fmt.Appendf(text[:0], `{"changes":{%s:{"%s":[null`, name, sign)
			}
		}
		f.Changes[query] = change
	}
	return f, nil
}
