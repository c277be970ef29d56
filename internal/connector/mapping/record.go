package mapping

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// Record returns the text at a place in a record, or "" if there is nothing there.
type Record func(place string) string

// JSON returns the record in one object. It keeps a copy.
func (m *Mapping) JSON(object []byte) (Record, error) {
	root := gjson.ParseBytes(object)
	if !root.IsObject() || !json.Valid(object) { // gjson would read what it can, and its own check has no bound on depth
		return nil, errors.New("not a JSON object")
	}
	var err error
	if m.native {
		root.ForEach(func(name, _ gjson.Result) bool {
			err = checkNative(name.Str)
			return err == nil
		})
	}
	return func(path string) string {
		switch value := root.Get(path); value.Type {
		case gjson.String:
			return value.Str
		case gjson.Null:
			return ""
		default:
			return value.Raw // a float64 would round a 64-bit actor
		}
	}, err
}

// checkNative refuses an unknown field, which may be a known one misspelt. A
// user's own mapping names what it wants, and so leaves the rest alone.
func checkNative(name string) error {
	if !slices.Contains(nativeNames, name) {
		return fmt.Errorf("%.64s: unknown field: use %s, or give a mapping", name, strings.Join(nativeNames, ", "))
	}
	return nil
}

// Table finds places in rows of CSV.
type Table map[string]int

func heading(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// Table returns the table under some headings, in which case makes no difference.
func (m *Mapping) Table(headings []string) (Table, error) {
	if m.native && !slices.ContainsFunc(headings, func(name string) bool { return heading(name) == "kind" }) {
		return nil, errors.New("expected a JSON object, or CSV headings such as time_ms,lat,lng,kind,actor; other fields need a mapping")
	}
	table := Table{}
	for i, name := range headings {
		if _, twice := table[heading(name)]; twice {
			return nil, fmt.Errorf("two columns have the heading %.64q", name)
		}
		table[heading(name)] = i
	}
	if m.native {
		for _, name := range headings {
			if err := checkNative(heading(name)); err != nil {
				return nil, err
			}
		}
		return table, nil
	}
	for _, place := range slices.AppendSeq([]string{m.Time.From, m.Cell, m.Lat, m.Lng, m.Kind.From, m.Actor.From, m.Fare.From, m.Product.From}, maps.Values(m.Actor.For)) {
		if _, ok := table[heading(place)]; !ok && place != "" {
			return nil, fmt.Errorf("%s: the mapping names it, but no column has that heading", place)
		}
	}
	return table, nil
}

// Row returns the record in one row.
func (t Table) Row(row []string) (Record, error) {
	if len(row) != len(t) {
		return nil, fmt.Errorf("wrong number of fields: %d under %d headings", len(row), len(t))
	}
	return func(place string) string {
		if i, ok := t[heading(place)]; ok {
			return strings.TrimSpace(row[i])
		}
		return ""
	}, nil
}
