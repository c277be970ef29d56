// Package trace reads events from the files that people have them in: one
// JSON object a line, or CSV.
package trace

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"time"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	maxRecordBytes = 1 << 20
	startBytes     = 64 << 10 // a file's form is told from so much of it
)

// Record is an event, and where in the file it began.
type Record struct {
	event.Event
	Line int
	// Place counts the records before it, with those that make no event, so mending a mapping doesn't change it.
	// A record takes a place for each of the mapping's shapes.
	// Every row of CSV counts, but for a first one that no mapping could make an event of, as with most headings.
	Place uint64
	// Doubted marks a misfit whose Event an earlier release may have stored: see mapping.Doubt.
	Doubted bool
	// Source and Seq are the identity that the record carries, if the mapping names one.
	Source string
	Seq    uint64
}

// Misfit is a record that makes no event.
type Misfit struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
	Record  string `json:"record"`
}

func (m *Misfit) Error() string { return fmt.Sprintf("line %d: %s", m.Line, m.Message) }

// Read yields the events of some text that the mapping doesn't skip. It goes on after
// a *Misfit, and ends after any other error.
func Read(text io.Reader, m *mapping.Mapping, grid event.Grid) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		readEach(text, m, grid)(unlessSkipped(yield))
	}
}

// unlessSkipped also leaves out a record's misfits after its first.
func unlessSkipped(yield func(Record, error) bool) func(Record, error) bool {
	var named int
	return func(record Record, err error) bool {
		if _, misfit := err.(*Misfit); misfit && record.Line == named {
			return true
		} else if misfit {
			named = record.Line
		}
		return err == mapping.ErrSkipped || yield(record, err)
	}
}

// readEach is Read, and also yields mapping.ErrSkipped, and a *Misfit for each of a record's events.
func readEach(text io.Reader, m *mapping.Mapping, grid event.Grid) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for next := splitter(text, m); ; {
			raw, err := next()
			if err != nil {
				if err != io.EOF {
					yield(Record{}, fmt.Errorf("line %d: %w", raw.line, err))
				}
				return
			}
			if !raw.events(m, &grid, yield) {
				return
			}
		}
	}
}

// events yields what each shape makes of the record, and reports whether to go on.
func (raw *rawRecord) events(m *mapping.Mapping, grid *event.Grid, yield func(Record, error) bool) bool {
	record := Record{Line: raw.line, Place: raw.place * uint64(len(m.Shapes))}
	if raw.bad != nil && !mapping.IsDoubt(raw.bad) {
		return yield(record, &Misfit{raw.line, raw.bad.Error(), raw.text()})
	}
	var source []byte
	var unnamed error
	if m.Identity != nil {
		source, record.Seq, unnamed = m.Identity.Of(raw.values, make([]byte, 0, event.MaxSourceBytes))
	}
	for _, shape := range m.Shapes {
		err := shape.Fill(&record.Event, raw.values, grid, time.Time{})
		if source != nil {
			record.Source = string(source) + shape.Suffix()
		}
		if raw.bad != nil || unnamed != nil {
			err = mapping.Gravest(raw.bad, err, unnamed)
		}
		record.Doubted = err != nil && mapping.IsDoubt(err)
		if err != nil && err != mapping.ErrSkipped {
			err = &Misfit{raw.line, err.Error(), raw.text()}
		}
		if !yield(record, err) {
			return false
		}
		record.Place++
	}
	return true
}

// finishedLines is text without a last line that its writer may be in the middle of.
// A row of CSV may be cut anywhere and still make an event, but an object of JSON shows its own end.
type finishedLines struct {
	text       *bufio.Reader
	line       []byte // what is yet to be read of it
	err        error  // follows line
	begun      bool
	unfinished int // the length of the line that was left out
}

func newFinishedLines(text io.Reader) *finishedLines {
	return &finishedLines{text: bufio.NewReaderSize(text, maxRecordBytes)}
}

func (f *finishedLines) Read(p []byte) (int, error) {
	if len(f.line) == 0 && f.err == nil {
		switch f.line, f.err = f.text.ReadSlice('\n'); f.err {
		case bufio.ErrBufferFull: // the splitter refuses so long a record
			f.err = nil
		case io.EOF:
			last := bytes.TrimSpace(f.line)
			refused := !f.begun && endsLinesWithCR(last) // by the splitter, which names the cause
			if len(last) > 0 && !refused && (last[0] != '{' || !json.Valid(last)) {
				f.unfinished = len(f.line)
				f.line = nil
			}
		}
		f.begun = true
	}
	if len(f.line) == 0 {
		return 0, f.err
	}
	n := copy(p, f.line)
	f.line = f.line[n:]
	return n, nil
}

func endsLinesWithCR(text []byte) bool {
	return bytes.Contains(text, []byte("\r")) && !bytes.Contains(text, []byte("\n"))
}

// rawRecord is a record whose end has been found.
type rawRecord struct {
	line     int
	place    uint64
	unplaced bool           // the file's first row has taken no place
	values   mapping.Record // unless it is bad beyond a doubt
	bad      error
	text     func() string // until the next is read
}

// jsonDocument matches the start of an array of objects, or of an indented object.
var jsonDocument = regexp.MustCompile(`^(\[\s*\{|\{\r?\n\s*")`)

// splitter tells the format by the first character, and returns a function
// that gives one record after another and then io.EOF.
func splitter(text io.Reader, m *mapping.Mapping) func() (rawRecord, error) {
	in := bufio.NewReaderSize(text, startBytes)
	start, err := in.Peek(startBytes)
	switch trimmed := bytes.TrimSpace(start); {
	case err != nil && err != io.EOF:
	case endsLinesWithCR(trimmed):
		err = errors.New("the line ends are carriage returns alone, as on old Macs: save the file with LF or CRLF")
	case jsonDocument.Match(trimmed):
		err = errors.New("this is a JSON array or indented JSON: write one object a line (NDJSON), as jq -c does")
	case bytes.HasPrefix(trimmed, []byte("{")):
		return splitJSON(in, m)
	default:
		return splitCSV(in, start, m)
	}
	return func() (rawRecord, error) { return rawRecord{line: 1}, err }
}

func splitJSON(r io.Reader, m *mapping.Mapping) func() (rawRecord, error) {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxRecordBytes)
	raw := rawRecord{text: lines.Text, values: m.NewRecord()}
	reader := m.JSON()
	var records uint64
	return func() (rawRecord, error) {
		for raw.line++; lines.Scan() && lines.Err() == nil; raw.line++ {
			if len(bytes.TrimSpace(lines.Bytes())) > 0 {
				raw.place = records
				records++
				clear(raw.values)
				raw.bad = reader.Read(lines.Bytes(), raw.values)
				return raw, nil
			}
		}
		return raw, cmp.Or(lines.Err(), io.EOF)
	}
}
