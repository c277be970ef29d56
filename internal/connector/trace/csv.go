package trace

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// separatorOf returns the first separator under which a file's first row has the mapping's columns, which is no guess.
// If none has, it returns the one that makes the most fields, so that the error names the column that is missing.
func separatorOf(start []byte, m *mapping.Mapping) rune {
	best, most := ',', 0
	for _, separator := range ",\t;|" {
		s := newCSVSplitter(bytes.NewReader(start), m, separator)
		if m.Columns != nil && s.err == nil {
			s.err = s.advance()
			s.table.Learn([][]string{s.row})
			s.raw.bad = s.table.Row(s.row, s.raw.values)
		}
		if s.err == nil && s.raw.bad == nil {
			return separator
		} else if m.Columns == nil && len(s.row) > most { // under columns, the row is one misfit and says nothing of the rest
			best, most = separator, len(s.row)
		}
	}
	return best
}

// splitCSV learns the separator and the rows' usual length from the start of the text.
func splitCSV(text io.Reader, start []byte, m *mapping.Mapping) func() (rawRecord, error) {
	separator := separatorOf(start, m)
	var rows [][]string
	for sample := newCSVSplitter(bytes.NewReader(start), m, separator); sample.err == nil && sample.advance() == nil; {
		rows = append(rows, slices.Clone(sample.row))
	}
	s := newCSVSplitter(text, m, separator) // only now, since reading the text may overwrite start
	if s.err == nil {
		s.table.Learn(rows)
	}
	return s.next
}

// csvSplitter finds the records of CSV.
type csvSplitter struct {
	budget io.LimitedReader // an unclosed quote would swallow the file
	rows   *csv.Reader
	table  *mapping.Table

	row    []string // the latest, which raw describes
	raw    rawRecord
	begun  bool
	places uint64 // that the rows so far have taken
	err    error  // ends the file
}

func newCSVSplitter(text io.Reader, m *mapping.Mapping, separator rune) *csvSplitter {
	s := &csvSplitter{budget: io.LimitedReader{R: text}}
	s.rows = csv.NewReader(&s.budget)
	s.rows.Comma = separator
	s.rows.FieldsPerRecord = -1
	s.rows.ReuseRecord = true
	s.rows.TrimLeadingSpace = separator != '\t' // which it would trim too
	s.raw = rawRecord{line: 1, text: s.rowText, values: m.NewRecord()}
	headings := m.Columns
	if headings == nil {
		s.err = s.advance()
		headings = s.row
	}
	if s.err == nil {
		s.table, s.err = m.Table(headings)
	}
	return s
}

func (s *csvSplitter) next() (rawRecord, error) {
	if s.err == nil {
		s.err = s.advance()
	}
	if s.err == nil {
		clear(s.raw.values)
		s.raw.bad = s.table.Row(s.row, s.raw.values)
	}
	return s.raw, s.err
}

// preamble matches the first line that tells Excel the separator, and the one that PowerShell's Export-Csv writes.
var preamble = regexp.MustCompile(`^(sep=.|#TYPE \S+)$`)

// advance goes to the next row that holds something. The rows that it passes over still take
// their places: a place is part of an identity, so the row alone decides whether it takes one.
func (s *csvSplitter) advance() error {
	for {
		if err := s.readRow(); err != nil {
			return err
		}
		first := !s.begun
		s.begun = true
		s.raw.place = s.places
		if !first || slices.ContainsFunc(s.row, mapping.MayLocate) {
			s.places++
		}
		if !mapping.Blank(s.row) && !(first && preamble.MatchString(strings.Join(s.row, string(s.rows.Comma)))) {
			return nil
		}
	}
}

func (s *csvSplitter) readRow() (err error) {
	s.budget.N = maxRecordBytes
	s.row, err = s.rows.Read()
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		s.raw.line, err = bad.StartLine, bad.Err
	} else if err == nil {
		s.raw.line, _ = s.rows.FieldPos(0)
	}
	if s.budget.N == 0 {
		err = fmt.Errorf("a record is over %d bytes long", maxRecordBytes)
	}
	return err
}

func (s *csvSplitter) rowText() string {
	var text strings.Builder
	rows := csv.NewWriter(&text)
	rows.Comma = s.rows.Comma
	rows.WriteAll([][]string{s.row})
	return strings.TrimSuffix(text.String(), "\n")
}
