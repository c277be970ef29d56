package mapping

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"
)

// JSONReader fills records from objects of JSON.
type JSONReader struct {
	paths   []string // by slot
	fields  Fields   // one pass over an object finds the paths that are only names
	queries []int    // the slots of those that earlier releases read as queries, in gjson's syntax
	native  bool
}

// JSON returns the reader of the mapping's records.
func (m *Mapping) JSON() *JSONReader {
	r := NewJSONReader(m.paths)
	r.native = m.native
	return r
}

// NewJSONReader returns a reader of some paths, which are given by slot. The slot of an empty path is left alone.
func NewJSONReader(paths []string) *JSONReader {
	r := &JSONReader{paths: paths, fields: FieldsOf(paths)}
	for slot, path := range paths {
		steps := Steps(path)
		paddedIndex := false
		for i, name := range steps {
			steps[i] = gjson.Escape(name)
			paddedIndex = paddedIndex || len(name) > 1 && name[0] == '0'
		}
		if strings.Join(steps, ".") != path || paddedIndex {
			r.queries = append(r.queries, slot)
		}
	}
	return r
}

// Read fills an empty record from one object, also with a Doubt. The values point into the object, which must not change while they are in use.
func (r *JSONReader) Read(object []byte, record Record) error {
	const maxDepth = 10_000 // encoding/json's. gjson's check is several times faster, and has no such bound
	if (len(object) > maxDepth || !gjson.ValidBytes(object)) && !json.Valid(object) {
		return fmt.Errorf("not a JSON object: %w", json.Unmarshal(object, new(json.RawMessage)))
	}
	root := gjson.Parse(unsafe.String(unsafe.SliceData(object), len(object)))
	if !root.IsObject() {
		return errors.New("not a JSON object")
	}
	err := r.fields.scan(root.Raw, record, r.native)
	for _, slot := range r.queries {
		if was := root.Get(r.paths[slot]); err == nil && was.Type != gjson.Null && was.Type != gjson.JSON && valueOf(was) != record[slot] {
			err = Doubt{fmt.Errorf("%s: as a query this finds another value than as a path of names: put a backslash before each of its * ? | # @, and no zero before an index", r.paths[slot])}
		}
	}
	if IsDoubt(err) { // gjson looks in every object of a repeated key, and so did earlier releases
		for slot, path := range r.paths {
			if path != "" {
				record[slot] = valueOf(root.Get(path))
			}
		}
	}
	return err
}

// JSONScalar returns the value of a JSON document that is neither an object nor an array.
func JSONScalar(document []byte) (_ Value, ok bool) {
	value := gjson.ParseBytes(document)
	return valueOf(value), value.Type != gjson.JSON && json.Valid(document)
}

func valueOf(value gjson.Result) Value {
	switch value.Type {
	case gjson.String:
		return Text(value.Str)
	case gjson.Null:
		return Value{}
	default:
		return Text(value.Raw) // a float64 would round a 64-bit actor
	}
}

// scan goes through the members of a valid object or array, without parsing their numbers as gjson's ForEach would.
// It doubts an object that has one of the fields twice, since some readers of JSON take the first and others the last.
func (f Fields) scan(compound string, record Record, native bool) (err error) {
	var seen uint64
	for index, rest := 0, compound[1:]; ; index++ {
		var name, token string
		if token, rest = cutToken(rest); token == "" {
			return err
		} else if compound[0] == '[' {
			name = strconv.Itoa(index)
		} else {
			name = tokenText(token)
			token, rest = cutToken(rest)
		}
		switch i := f.Index(name); {
		case i < 0 && native:
			return errUnknown(name)
		case i < 0:
		case seen&(1<<i) != 0:
			err = Doubt{fmt.Errorf("%s: the record has this key twice", f[i].Name)}
		default:
			seen |= 1 << i
			f[i].Set(record, Text(tokenText(token)))
			if err == nil && f[i].Within != nil && (token[0] == '{' || token[0] == '[') {
				err = f[i].Within.scan(token, record, false)
			}
		}
	}
}

// cutToken returns the next key or whole value inside valid JSON, or "" at the end of the object or array.
func cutToken(text string) (token, rest string) {
	from := 0
	for text[from] <= ' ' || text[from] == ',' || text[from] == ':' {
		from++
	}
	for depth, at := 0, from; ; at++ {
		switch text[at] {
		case '"':
			for at++; text[at] != '"'; at++ {
				if text[at] == '\\' {
					at++
				}
			}
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return text[from:at], text[at:]
			}
		case ',', ':', ' ', '\t', '\r', '\n':
			if depth == 0 {
				return text[from:at], text[at:]
			}
		}
	}
}

func tokenText(token string) string {
	switch {
	case token == "null":
		return ""
	case token[0] != '"':
		return token
	case strings.IndexByte(token, '\\') < 0:
		return token[1 : len(token)-1]
	}
	return gjson.Parse(token).Str
}
