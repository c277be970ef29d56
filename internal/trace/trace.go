// Package trace reads events from the files that people have them in: one
// JSON object a line, or CSV under a row of headings.
//
// The fields are those of the API: time_ms, cell or lat and lng, kind, actor
// and fare_cents. A time in RFC 3339 may stand in for time_ms. Any other
// field is an error: it may be one of these, misspelt.
package trace

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"strings"

	"github.com/twinsurge/twinsurge/internal/event"
)

const maxRecordBytes = 1 << 20

// Record is an event, and where in the file it began.
type Record struct {
	event.Event
	Line int
}

// fields returns a record's value for a name, or "" if it has none.
type fields func(name string) string

// Read yields the records of r, and ends at the first bad one with an error
// that names its line. A lat and lng become a cell of that resolution.
func Read(r io.Reader, resolution int) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		next := splitter(r)
		for {
			values, line, err := next()
			if err == io.EOF {
				return
			}
			var e event.Event
			if err == nil {
				e, err = parse(values, resolution)
			}
			if err != nil {
				yield(Record{}, fmt.Errorf("line %d: %w", line, err))
				return
			}
			if !yield(Record{e, line}, nil) {
				return
			}
		}
	}
}

// splitter tells the format by the first character, and returns a function
// that gives one record after another and then io.EOF.
func splitter(r io.Reader) func() (fields, int, error) {
	const byteOrderMark = "\ufeff"
	in := bufio.NewReader(r)
	if start, _ := in.Peek(len(byteOrderMark)); string(start) == byteOrderMark {
		in.Discard(len(byteOrderMark))
	}
	if start, _ := in.Peek(in.Size()); bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) {
		return splitJSON(in)
	}
	return splitCSV(in)
}

func splitJSON(r io.Reader) func() (fields, int, error) {
	lines, line := bufio.NewScanner(r), 0
	lines.Buffer(nil, maxRecordBytes)
	return func() (fields, int, error) {
		for line++; lines.Scan(); line++ {
			if len(bytes.TrimSpace(lines.Bytes())) == 0 {
				continue
			}
			var object map[string]json.RawMessage
			if err := json.Unmarshal(lines.Bytes(), &object); err != nil {
				return nil, line, fmt.Errorf("not a JSON object: %w", err)
			}
			return func(name string) string { return text(object[name]) }, line, checkNames(maps.Keys(object))
		}
		if err := lines.Err(); err != nil {
			return nil, line, err
		}
		return nil, line, io.EOF
	}
}

// text returns a string's content, "" for null, and a number as it was written.
func text(value json.RawMessage) string {
	var s string
	if len(value) > 0 && (value[0] == '"' || value[0] == 'n') && json.Unmarshal(value, &s) == nil {
		return s
	}
	return string(value)
}

func splitCSV(r io.Reader) func() (fields, int, error) {
	budget := &io.LimitedReader{R: r} // an unclosed quote would swallow the file
	rows, line := csv.NewReader(budget), 0
	readRow := func() ([]string, error) {
		budget.N = maxRecordBytes
		row, err := rows.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			line, err = bad.StartLine, bad.Err
		} else if err == nil {
			line, _ = rows.FieldPos(0)
		}
		if budget.N == 0 {
			err = fmt.Errorf("a record is over %d bytes long", maxRecordBytes)
		}
		return row, err
	}
	headings, err := readRow()
	columns := make(map[string]int)
	for i, name := range headings {
		columns[strings.ToLower(strings.TrimSpace(name))] = i
	}
	if _, ok := columns["kind"]; err == nil && !ok {
		err = errors.New("expected a JSON object, or CSV headings such as time_ms,lat,lng,kind,actor")
	}
	if err == nil && len(columns) < len(headings) {
		err = errors.New("two columns have the same heading")
	}
	err = cmp.Or(err, checkNames(maps.Keys(columns)))
	return func() (fields, int, error) {
		if err != nil {
			return nil, line, err
		}
		row, err := readRow()
		return func(name string) string {
			if i, ok := columns[name]; ok {
				return strings.TrimSpace(row[i])
			}
			return ""
		}, line, err
	}
}
