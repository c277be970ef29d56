package mapping

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Place is where a value is in a record: a path in JSON, Avro or Protobuf, or the heading of a column.
// It may be a list of those, of which a record's first that holds something is taken.
type Place struct {
	paths []string
	slots []int // of the paths, in a Record
}

func placeAt(path string) Place { return Place{paths: []string{path}} }

// UnmarshalYAML takes one path or a list.
func (p *Place) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.SequenceNode {
		err := node.Decode(&p.paths)
		if err == nil && (len(p.paths) == 0 || slices.Contains(p.paths, "")) {
			return errors.New("a list of places is empty, or has an empty one")
		}
		return err
	}
	var path string
	err := node.Decode(&path)
	if path != "" {
		*p = placeAt(path)
	}
	return err
}

func (p Place) String() string { return strings.Join(p.paths, " or ") }

func (p *Place) given() bool { return p.paths != nil }

var missing Value

// in returns the record's value at the place, which is not to be changed.
func (p *Place) in(record Record) *Value {
	for _, slot := range p.slots {
		if value := &record[slot]; !value.Missing() {
			return value
		}
	}
	return &missing
}

// Record holds the value at each of a mapping's Paths.
type Record []Value

// NewRecord returns one with every value missing.
func (m *Mapping) NewRecord() Record { return make(Record, len(m.paths)) }

// Paths returns all that the mapping reads, in the order of a Record's slots.
func (m *Mapping) Paths() []string { return m.paths }

// Fields returns the Paths as a tree.
func (m *Mapping) Fields() Fields { return m.fields }

// assignSlots gives each path one slot, however many places have it.
func (m *Mapping) assignSlots(places []*Place) {
	for _, place := range places {
		place.slots = nil
		for _, path := range place.paths {
			if !slices.Contains(m.paths, path) {
				m.paths = append(m.paths, path)
			}
			place.slots = append(place.slots, slices.Index(m.paths, path))
		}
	}
	m.fields = FieldsOf(m.paths)
}

// Fields are the names that some paths go through in one object, message or list.
type Fields []Field

// Field is one step of some paths.
type Field struct {
	Name   string
	Slots  []int // of the paths that end here
	Within Fields
}

// Set gives a value to the paths that end at the field.
func (f *Field) Set(record Record, value Value) {
	for _, slot := range f.Slots {
		record[slot] = value
	}
}

var (
	pathStep  = regexp.MustCompile(`(?:\\.|[^.\\])+`)
	backslash = regexp.MustCompile(`\\(.)`)
)

// Steps returns the names in a path.
func Steps(path string) []string {
	steps := pathStep.FindAllString(path, -1)
	for i, step := range steps {
		steps[i] = backslash.ReplaceAllString(step, "$1")
	}
	return steps
}

// FieldsOf returns the tree of some paths, which are given by slot. An empty path is left out.
func FieldsOf(paths []string) Fields {
	var root Field
	for slot, path := range paths {
		field := &root
		for _, name := range Steps(path) {
			field = field.step(name)
		}
		field.Slots = append(field.Slots, slot)
	}
	return root.Within
}

// Index returns the position of the field of that name, or -1.
func (f Fields) Index(name string) int {
	for i := range f {
		if f[i].Name == name {
			return i
		}
	}
	return -1
}

// Named returns the fields that have any of some names, merged into one, or nil if there is none.
func (f Fields) Named(names ...string) (merged *Field) {
	for i := range f {
		if slices.Contains(names, f[i].Name) {
			merged = cmp.Or(merged, &Field{Name: f[i].Name})
			merged.merge(&f[i])
		}
	}
	return merged
}

func (f *Field) merge(other *Field) {
	f.Slots = append(f.Slots, other.Slots...)
	for i := range other.Within {
		f.step(other.Within[i].Name).merge(&other.Within[i])
	}
}

// step returns the field of that name within f, which it adds if need be.
func (f *Field) step(name string) *Field {
	if f.Within.Index(name) < 0 {
		f.Within = append(f.Within, Field{Name: name})
	}
	return &f.Within[f.Within.Index(name)]
}
