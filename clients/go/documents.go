package cutwater

// What the cluster sends.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Row that is read has a string for each symbol, and an int64 for each number. One that is written may have any
// integer, and in a json column whatever encoding/json takes.
type Row []any

// A Position is a number of a source's transactions. After a restore it is refused, if that has undone it.
type Position struct {
	Source  string
	Number  uint64 `json:"position"`
	History string
}

// A Stamp is a cut, and what it stands for.
type Stamp struct {
	// A watch that starts after the Cursor carries exactly the changes since.
	Cursor string
	Cut    uint64
	// Revision is that of the network in force at the cut.
	Revision  uint64
	Time      time.Time
	Positions map[string]uint64
	History   string
	// Stale has those of its sources that have been silent for longer than expected.
	Stale []string
	// Behind has, with Partial, the tenants that wait for a failed program, and the cuts that their rows are of.
	Behind map[string]struct {
		Cut       uint64
		Positions map[string]uint64
	}
}

// Position is that of one source, for AtLeast or Follows.
func (s Stamp) Position(source string) Position {
	return Position{Source: source, Number: s.Positions[source], History: s.History}
}

// Kind says what an event is.
type Kind string

const (
	// A Snapshot has the whole answers as inserts. They replace all that you have.
	Snapshot Kind = "snapshot"
	// A Diff has what one cut did to them.
	Diff Kind = "diff"
	// Progress has no rows.
	Progress Kind = "progress"
)

// A Head is all of an event but its rows.
type Head struct {
	Stamp
	Kind Kind
	// Merged says that it stands for several diffs that were too old to be kept apart.
	Merged bool
	// Cause is, in a diff, the only transaction that is new in its cut, if that was Alone.
	Cause *Cause
	// Added are the queries that a subscription has from this cut on. Their whole answers are the inserts.
	Added []string
	// Removed are those that it has no more. Forget their answers first, as another of the same name may be added.
	Removed []string
	// Lease is the number of the reader's.
	Lease uint64
}

// A Cause is the transaction of which a diff is the whole effect. Only the operator is told its Meta.
type Cause struct {
	Source   string
	Position uint64
	Meta     json.RawMessage
}

// A Change inserts only absent rows, and deletes only present ones.
type Change struct {
	Insert, Delete []Row
}

// An Event is one cut of a watch. A query without rows in it may be missing from Changes.
type Event struct {
	Head
	Changes map[string]Change
}

// Waiting is the notice that a watch waits, as for a failed program or a held diff. Its next event ends the wait.
type Waiting struct {
	Code, Detail string
	SinceCut     uint64 `json:"since_cut"`
	// With the code "held", the diff has so many Rows, and leads from After to Cursor.
	After, Cursor string
	Rows          uint64
}

// UnmarshalJSON reads an array of strings and integers, and rounds none. The text must be valid JSON.
//
// It scans by hand, which takes a third off a large event.
func (r *Row) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		return nil
	}
	rest, isArray := bytes.CutPrefix(text, []byte("["))
	row := make(Row, 0, 4)
	for isArray && len(rest) > 0 {
		var value any
		var err error
		switch rest[0] {
		case ']':
			*r = row
			return nil
		case ',', ' ', '\t', '\r', '\n':
			rest = rest[1:]
			continue
		case '"':
			value, rest, err = cutString(rest)
		default:
			end := max(0, bytes.IndexAny(rest, ",] \t\r\n"))
			value, err = strconv.ParseInt(string(rest[:end]), 10, 64)
			rest = rest[end:]
		}
		if err != nil {
			break
		}
		row = append(row, value)
	}
	return fmt.Errorf("a row is an array of strings and integers, unlike %.64s", text)
}

func cutString(text []byte) (value string, rest []byte, err error) {
	end, hasEscapes := 1, false
	for ; end < len(text) && text[end] != '"'; end++ {
		if text[end] == '\\' {
			end, hasEscapes = end+1, true
		}
	}
	if end >= len(text) {
		return "", nil, io.ErrUnexpectedEOF
	}
	if !hasEscapes {
		return string(text[1:end]), text[end+1:], nil
	}
	var unescaped string
	err = json.Unmarshal(text[:end+1], &unescaped)
	return unescaped, text[end+1:], err
}

func decode(text []byte, document any) error {
	if err := json.Unmarshal(text, document); err != nil {
		return fmt.Errorf("its answer was cut off, or is no gateway's: %w", err)
	}
	return nil
}

// vector gives the latest of some positions for each source, and the history of all.
func vector(positions []Position) (map[string]uint64, string) {
	numbers, items := map[string]uint64{}, []string{}
	for _, position := range positions {
		numbers[position.Source] = max(numbers[position.Source], position.Number)
		if position.History != "" && !slices.Contains(items, position.History) {
			items = append(items, position.History)
		}
	}
	return numbers, strings.Join(items, ",")
}
