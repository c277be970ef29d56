package trace

import (
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

// rowsAtOnce keeps the values of a few rows in the cache between their columns and their events.
const rowsAtOnce = 64

// IsParquet reports whether a file begins as Parquet does.
func IsParquet(file io.ReaderAt) bool {
	start := make([]byte, 4)
	n, _ := file.ReadAt(start, 0)
	return string(start[:n]) == "PAR1"
}

// Parquet is a file whose columns have been matched with a mapping's places. Its row groups may be read at once.
type Parquet struct {
	file    *parquet.File
	mapping *mapping.Mapping
	columns []parquetColumn
}

// parquetColumn is one that the mapping reads into a slot.
type parquetColumn struct {
	parquet.LeafColumn
	slot int
}

// OpenParquet reads a file's footer.
func OpenParquet(file *io.SectionReader, m *mapping.Mapping) (_ *Parquet, err error) {
	defer asDamage(&err)
	p := &Parquet{mapping: m}
	if p.file, err = parquet.OpenFile(file, file.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true)); err != nil {
		return nil, err
	}
	found := make([]bool, len(m.Paths()))
	for _, names := range p.file.Schema().Columns() {
		if err := m.CheckName(strings.ToLower(names[0])); err != nil && !strings.HasPrefix(names[0], "__index_level_") { // pandas' index
			return nil, err
		}
		leaf, _ := p.file.Schema().Lookup(names...)
		for slot, path := range m.Paths() {
			switch {
			case within(mapping.Steps(path), collectionOf(p.file.Schema(), names)):
				return nil, fmt.Errorf("%s: a list or a map in Parquet can't be read", path)
			case !slices.EqualFunc(mapping.Steps(path), names, strings.EqualFold) && !strings.EqualFold(path, strings.Join(names, "\x00")):
				continue
			case found[slot]:
				return nil, fmt.Errorf("two columns have the name %.64q", path)
			}
			found[slot] = true
			p.columns = append(p.columns, parquetColumn{leaf, slot})
		}
	}
	if place, lacks := m.Lacking(func(slot int) bool { return found[slot] }); lacks {
		var names []string
		for _, column := range p.file.Schema().Columns() {
			names = append(names, strings.Join(column, "."))
		}
		return nil, fmt.Errorf("%s: the mapping names it, but the file's columns are %.300s", place, strings.Join(names, ", "))
	}
	return p, nil
}

// collectionOf returns the names of the outermost list or map that a column is in, or nil.
func collectionOf(node parquet.Node, names []string) []string {
	for depth, name := range names {
		fields := node.Fields()
		node = fields[slices.IndexFunc(fields, func(f parquet.Field) bool { return f.Name() == name })]
		if node.Repeated() && depth > 0 && len(fields) == 1 { // its parent only wraps it
			return names[:depth]
		} else if node.Repeated() {
			return names[:depth+1]
		}
	}
	return nil
}

func within(steps, outer []string) bool {
	return outer != nil && len(steps) >= len(outer) && slices.EqualFunc(steps[:len(outer)], outer, strings.EqualFold)
}

// asDamage turns a panic of the Parquet library into an error.
func asDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the Parquet file is damaged: %v", cause)
	}
}

// Groups returns how many row groups the file has.
func (p *Parquet) Groups() int { return len(p.file.RowGroups()) }

// Read is the function Read for one row group. A record's Line is the number of its row.
func (p *Parquet) Read(group int, grid event.Grid) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var raw rawRecord
		raw.text = func() string { return p.rowText(raw.values) }
		for _, earlier := range p.file.RowGroups()[:group] {
			raw.line += int(earlier.NumRows())
		}
		cursors := make([]pageCursor, len(p.columns))
		for i, column := range p.columns {
			cursors[i] = pageCursor{parquetColumn: column, pages: p.file.RowGroups()[group].ColumnChunks()[column.ColumnIndex].Pages(),
				padded: paddedPagesOf(p.file, group, column.ColumnIndex)}
			defer cursors[i].close()
		}
		width := len(p.mapping.Paths())
		values := make([]mapping.Value, rowsAtOnce*width)
		for left := int(p.file.RowGroups()[group].NumRows()); left > 0; {
			rows, err := readRows(cursors, min(left, rowsAtOnce), values, width)
			if err != nil {
				yield(Record{}, fmt.Errorf("after row %d: %w", raw.line, err))
				return
			}
			for row := range rows {
				raw.place = uint64(raw.line)
				raw.line++
				if raw.values = values[row*width:][:width]; !raw.events(p.mapping, &grid, unlessSkipped(yield)) {
					return
				}
			}
			left -= rows
		}
	}
}

// rowText returns the values that the mapping reads, as JSON.
func (p *Parquet) rowText(values mapping.Record) string {
	byPath := map[string]string{}
	for _, column := range p.columns {
		byPath[p.mapping.Paths()[column.slot]] = values[column.slot].String()
	}
	text, _ := json.Marshal(byPath)
	return string(text)
}
