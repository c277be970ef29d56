package mapping

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// Record returns the text at a place in a record, or "" if there is nothing there.
type Record func(place string) string

// places returns all that the mapping reads.
func (m *Mapping) places() []string {
	if m.native {
		return nativeNames
	}
	places := []string{m.Time.From, m.Cell, m.Lat, m.Lng, m.Kind.From, m.Actor.From, m.Fare.From, m.Product.From}
	places = append(places, slices.Sorted(maps.Values(m.Actor.For))...)
	return slices.DeleteFunc(places, func(place string) bool { return place == "" })
}

// JSON returns the record in one object, also with a Doubt. It keeps a copy.
func (m *Mapping) JSON(object []byte) (Record, error) {
	if !json.Valid(object) { // gjson would read what it can, and its own check has no bound on depth
		return nil, fmt.Errorf("not a JSON object: %w", json.Unmarshal(object, new(json.RawMessage)))
	}
	root := gjson.ParseBytes(object)
	if !root.IsObject() {
		return nil, errors.New("not a JSON object")
	}
	values := make([]string, len(m.keys))
	err := m.keys.scan(root, values, m.native)
	return func(path string) string {
		if i := m.keys.index(path); i >= 0 && m.keys[i].isPath {
			return values[i]
		}
		return textOf(root.Get(path))
	}, err
}

func textOf(value gjson.Result) string {
	switch value.Type {
	case gjson.String:
		return value.Str
	case gjson.Null:
		return ""
	default:
		return value.Raw // a float64 would round a 64-bit actor
	}
}

// keys are the names that a mapping's paths go through in one object of JSON.
type keys []key

type key struct {
	name   string
	isPath bool // the name alone is one of the paths
	within keys
}

var (
	pathStep  = regexp.MustCompile(`(?:\\.|[^.\\])+`)
	backslash = regexp.MustCompile(`\\(.)`)
)

func keysOf(paths []string) (root keys) {
	for _, path := range paths {
		level := &root
		for _, step := range pathStep.FindAllString(path, -1) {
			name := backslash.ReplaceAllString(step, "$1")
			if level.index(name) < 0 {
				*level = append(*level, key{name: name})
			}
			k := &(*level)[level.index(name)]
			k.isPath = k.isPath || name == path && gjson.Escape(name) == name
			level = &k.within
		}
	}
	return root
}

func (k keys) index(name string) int {
	for i := range k {
		if k[i].name == name {
			return i
		}
	}
	return -1
}

// scan fills in each key's value, unless values is nil. It doubts an object that has one
// of the keys twice, since some readers of JSON take the first and others the last.
func (k keys) scan(object gjson.Result, values []string, native bool) (err error) {
	var seen uint64
	object.ForEach(func(name, value gjson.Result) bool {
		switch i := k.index(name.String()); {
		case i < 0 && native:
			err = errUnknown(name.Str)
			return false
		case i < 0:
		case seen&(1<<i) != 0:
			err = Doubt{fmt.Errorf("%s: the record has this key twice", k[i].name)}
		default:
			seen |= 1 << i
			if values != nil {
				values[i] = textOf(value)
			}
			if err == nil && k[i].within != nil {
				err = k[i].within.scan(value, nil, false)
			}
		}
		return true
	})
	return err
}

// errUnknown refuses a field that may be a native one misspelt. A user's
// own mapping names what it wants, and so leaves the rest alone.
func errUnknown(name string) error {
	return fmt.Errorf("%.64s: unknown field: use %s, or give a mapping", name, strings.Join(nativeNames, ", "))
}

// Table finds places in rows of CSV.
type Table struct {
	columns map[string]int // by place
	width   int            // up to the last heading that isn't empty
	padded  int            // with the empty headings after that
	usual   int            // how many fields the rows have, if not padded
}

func heading(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// Table returns the table under some headings, in which case makes no difference.
func (m *Mapping) Table(given []string) (*Table, error) {
	t := &Table{columns: map[string]int{}, padded: len(given), usual: len(given)}
	headings := make([]string, len(given))
	for i, name := range given {
		if headings[i] = heading(name); headings[i] != "" {
			t.width = i + 1
		}
	}
	if m.native && !slices.Contains(headings, "kind") {
		return nil, fmt.Errorf("expected a JSON object, or CSV headings such as time_ms,lat,lng,kind,actor; other fields need a mapping. %s", describeHeadings(given))
	}
	for _, name := range headings {
		if m.native && name != "" && !slices.Contains(nativeNames, name) { // pandas leaves its index without a heading
			return nil, errUnknown(name)
		}
	}
	for _, place := range m.places() {
		switch i := slices.Index(headings, heading(place)); {
		case i < 0 && m.native:
		case i < 0:
			return nil, fmt.Errorf("%s: the mapping names it, but no column has that heading. %s", place, describeHeadings(given))
		case slices.Contains(headings[i+1:], headings[i]):
			return nil, fmt.Errorf("two columns have the heading %.64q", given[i])
		default:
			t.columns[place] = i
		}
	}
	return t, nil
}

func describeHeadings(headings []string) string {
	row := strings.TrimRight(strings.Join(headings, ","), ",")
	if !utf8.ValidString(row) {
		return "The header row " + textfile.ErrEncoding.Error()
	}
	return fmt.Sprintf("The header row must come first, with no title above it, and be separated by commas, tabs, semicolons or |; it is %.200q", row)
}

// Learn finds the length of a file's rows from its first, as when each ends in the same run of separators.
// A stray separator lengthens a row and a lost one shortens it, so a length is taken only if it is both the shortest and the commonest.
func (t *Table) Learn(rows [][]string) {
	counts := map[int]int{}
	for _, row := range rows {
		if t.covers(row) && !Blank(row) {
			counts[len(row)]++
		}
	}
	if len(counts) == 0 {
		return
	}
	shortest := slices.Min(slices.Collect(maps.Keys(counts)))
	if counts[shortest] == slices.Max(slices.Collect(maps.Values(counts))) {
		t.usual = shortest
	}
}

// covers reports whether a row has a field for each heading, and nothing past them.
func (t *Table) covers(row []string) bool {
	return len(row) >= t.width && Blank(row[min(len(row), t.padded):])
}

// Row returns the record in one row, which must be as long as the header row or the usual one.
// Any other length may come of a stray or a lost separator, which moves the later fields even if the last are empty.
func (t *Table) Row(row []string) (Record, error) {
	if !t.covers(row) || len(row) != t.padded && len(row) != t.usual {
		var cause string
		if len(row) < t.width && strings.ContainsAny(row[0], "\t;|") {
			cause = "; the row seems to have another separator"
		} else if t.covers(row) {
			cause = "; the rows differ in length, so a stray or a lost separator may have moved some fields: give every row as many as the header row"
		}
		return nil, fmt.Errorf("wrong number of fields: %d under %d headings%s", len(row), t.width, cause)
	}
	return func(place string) string {
		if i, ok := t.columns[place]; ok && i < len(row) {
			return strings.TrimSpace(row[i])
		}
		return ""
	}, nil
}

// Blank reports whether some fields of CSV hold nothing but spaces.
func Blank(fields []string) bool {
	return !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" })
}
