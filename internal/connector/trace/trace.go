// Package trace reads events from the files that people have them in: one
// JSON object a line, or CSV.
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
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	maxRecordBytes = 1 << 20
	byteOrderMark  = "\ufeff"
)

// Record is an event, and where in the file it began.
type Record struct {
	event.Event
	Line int
	// Place counts the records before it, with those that make no event, so mending a mapping doesn't change it.
	// A row of headings is not counted, even if the mapping has its own.
	Place uint64
}

// Misfit is a record that makes no event.
type Misfit struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
	Record  string `json:"record"`
}

func (m *Misfit) Error() string { return fmt.Sprintf("line %d: %s", m.Line, m.Message) }

// Read yields the records of r that the mapping doesn't skip. It goes on after
// a *Misfit, and ends after any other error.
func Read(r io.Reader, m *mapping.Mapping, grid event.Grid) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for next, place := splitter(r, m), uint64(0); ; {
			raw, err := next()
			if err != nil {
				if err != io.EOF {
					yield(Record{}, fmt.Errorf("line %d: %w", raw.line, err))
				}
				return
			}
			var e event.Event
			if err = raw.bad; err == nil {
				e, err = m.Event(raw.values, grid)
			}
			record := Record{e, raw.line, place}
			if !raw.headings {
				place++
			}
			if err == mapping.ErrSkipped {
				continue
			} else if err != nil {
				err = &Misfit{raw.line, err.Error(), raw.text()}
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

// finished returns a file's length without a last line that its writer may be in the middle of, and that line's length.
// A row of CSV may be cut anywhere and still make an event, but an object of JSON shows its own end.
func finished(file io.ReadSeeker) (length int64, unfinished int, err error) {
	if length, err = file.Seek(0, io.SeekEnd); err != nil {
		return 0, 0, err
	}
	tail := make([]byte, min(length, maxRecordBytes))
	if _, err = file.Seek(length-int64(len(tail)), io.SeekStart); err == nil {
		_, err = io.ReadFull(file, tail)
	}
	line := tail[bytes.LastIndexByte(tail, '\n')+1:]
	text := bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark)))
	if len(text) > 0 && len(line) < maxRecordBytes && (text[0] != '{' || !json.Valid(text)) {
		unfinished = len(line)
	}
	_, rewind := file.Seek(0, io.SeekStart)
	return length - int64(unfinished), unfinished, cmp.Or(err, rewind)
}

// rawRecord is a record whose end has been found.
type rawRecord struct {
	line     int
	values   mapping.Record // unless it is bad
	bad      error
	text     func() string // until the next is read
	headings bool          // it is a file's first row, and no mapping makes an event of it
}

// splitter tells the format by the first character, and returns a function
// that gives one record after another and then io.EOF.
func splitter(r io.Reader, m *mapping.Mapping) func() (rawRecord, error) {
	in := bufio.NewReader(r)
	if start, _ := in.Peek(len(byteOrderMark)); string(start) == byteOrderMark {
		in.Discard(len(byteOrderMark))
	}
	if start, _ := in.Peek(in.Size()); bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) {
		return splitJSON(in, m)
	}
	return splitCSV(in, m)
}

func splitJSON(r io.Reader, m *mapping.Mapping) func() (rawRecord, error) {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxRecordBytes)
	raw := rawRecord{text: lines.Text}
	return func() (rawRecord, error) {
		for raw.line++; lines.Scan(); raw.line++ {
			if len(bytes.TrimSpace(lines.Bytes())) > 0 {
				raw.values, raw.bad = m.JSON(lines.Bytes())
				return raw, nil
			}
		}
		return raw, cmp.Or(lines.Err(), io.EOF)
	}
}

func splitCSV(r io.Reader, m *mapping.Mapping) func() (rawRecord, error) {
	budget := &io.LimitedReader{R: r} // an unclosed quote would swallow the file
	rows := csv.NewReader(budget)
	rows.FieldsPerRecord = -1
	var row []string
	raw := rawRecord{line: 1, text: func() string { return joinCSV(row) }}
	readRow := func() (err error) {
		budget.N = maxRecordBytes
		row, err = rows.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			raw.line, err = bad.StartLine, bad.Err
		} else if err == nil {
			raw.line, _ = rows.FieldPos(0)
		}
		if budget.N == 0 {
			err = fmt.Errorf("a record is over %d bytes long", maxRecordBytes)
		}
		return err
	}
	var table mapping.Table
	var err error
	if row = m.Columns; row == nil {
		err = readRow()
	}
	if err == nil {
		table, err = m.Table(row)
	}
	if i := slices.IndexFunc(row, mapping.MayLocate); err == nil && m.Columns == nil && i >= 0 {
		// Under a mapping with columns this row takes a place, so the file would have two numberings.
		err = fmt.Errorf("the heading %q could be a cell or degrees, so this row can't be told from a record: "+
			"rename it, or take the row out and give the mapping columns", row[i])
	}
	first := m.Columns != nil
	return func() (rawRecord, error) {
		if err == nil {
			if err = readRow(); err == nil {
				raw.values, raw.bad = table.Row(row)
				raw.headings, first = first && !slices.ContainsFunc(row, mapping.MayLocate), false
			}
		}
		return raw, err
	}
}

func joinCSV(row []string) string {
	var text strings.Builder
	csv.NewWriter(&text).WriteAll([][]string{row})
	return strings.TrimSuffix(text.String(), "\n")
}
