package trace

import (
	"bufio"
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
		if s.err == nil && (s.raw.bad == nil || mapping.IsDoubt(s.raw.bad)) {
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
	lines  *bufio.Reader // which rows reads
	quotes string

	row    []string // the latest, which raw describes
	raw    rawRecord
	begun  bool
	places uint64 // that the rows so far have taken
	err    error  // ends the file
}

func newCSVSplitter(text io.Reader, m *mapping.Mapping, separator rune) *csvSplitter {
	s := &csvSplitter{budget: io.LimitedReader{R: text}, quotes: m.Quotes}
	s.lines = bufio.NewReader(&s.budget)
	s.rows = csv.NewReader(s.lines)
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
		} else {
			s.raw.unplaced = true
		}
		if !mapping.Blank(s.row) && !(first && preamble.MatchString(strings.Join(s.row, string(s.rows.Comma)))) {
			return nil
		}
	}
}

func (s *csvSplitter) readRow() (err error) {
	s.budget.N = maxRecordBytes
	if s.quotes == mapping.NoQuotes {
		err = s.readPlainRow()
	} else {
		err = s.readQuotedRow()
	}
	if s.budget.N == 0 {
		err = fmt.Errorf("a record is over %d bytes long", maxRecordBytes)
	}
	return err
}

func (s *csvSplitter) readPlainRow() error {
	line, err := s.lines.ReadString('\n')
	if s.begun {
		s.raw.line++
	}
	s.row = strings.Split(strings.TrimRight(line, "\r\n"), string(s.rows.Comma))
	if err == io.EOF && line != "" {
		return nil
	}
	return err
}

func (s *csvSplitter) readQuotedRow() (err error) {
	s.row, err = s.rows.Read()
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		s.raw.line = bad.StartLine
		return fmt.Errorf("%w; if the file's quotes are plain text, give the mapping quotes: none", bad.Err)
	} else if err != nil {
		return err
	}
	s.raw.line, _ = s.rows.FieldPos(0)
	for _, field := range s.row {
		if s.quotes == "" && len(s.row) > 1 && strings.Contains(field, "\n") && strings.Count(field, string(s.rows.Comma)) >= len(s.row)-1 {
			return errors.New("a quoted field holds what may be whole rows: give the mapping quotes: none if the file's quotes are plain text, or else quotes: csv")
		}
	}
	return nil
}

func (s *csvSplitter) rowText() string {
	if s.quotes == mapping.NoQuotes {
		return strings.Join(s.row, string(s.rows.Comma))
	}
	var text strings.Builder
	rows := csv.NewWriter(&text)
	rows.Comma = s.rows.Comma
	rows.WriteAll([][]string{s.row})
	return strings.TrimSuffix(text.String(), "\n")
}
