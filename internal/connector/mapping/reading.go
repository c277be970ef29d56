package mapping

import (
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// AsVersion4 returns a mapping that makes the events, and gives the names, that version 4 did. It is for what that version has begun.
// The two differ in the spelling of identities, in rounding, in the kinds that have a fare, and in the hour that repeats. See journal/readings.md.
func (m *Mapping) AsVersion4() *Mapping {
	old := m.withShapes(func(s *Shape) { s.version4 = true })
	return old.Keeping(func([]byte, uint64) bool { return true })
}

// WithOtherContents returns a mapping that gives the same names, and makes the events of the other reading.
func (m *Mapping) WithOtherContents() *Mapping {
	return m.withShapes(func(s *Shape) { s.version4 = !s.version4 })
}

// Keeping returns a mapping under which a record keeps the identity that version 4 gave it, if keeps says so.
func (m *Mapping) Keeping(keeps func(source []byte, seq uint64) bool) *Mapping {
	copied := *m
	if m.Identity != nil {
		copied.Identity = new(*m.Identity)
		copied.Identity.keeps = keeps
	}
	return &copied
}

// ReadOtherwiseBy4 reports whether version 4 may have made other events of a file's records.
func (m *Mapping) ReadOtherwiseBy4() bool {
	return slices.ContainsFunc(m.Shapes, func(s *Shape) bool { return s.Value.Scale != 0 || s.fareOnlyAtEnd })
}

func (m *Mapping) withShapes(change func(*Shape)) *Mapping {
	changed := *m
	changed.Shapes = nil
	for _, shape := range m.Shapes {
		copied := *shape
		change(&copied)
		changed.Shapes = append(changed.Shapes, &copied)
	}
	return &changed
}

// spelling returns a value as an identity has it, whichever format brought it. text is its String.
// Events' identities depend on this function: it may never change.
func spelling(value *Value, text string) string {
	const local = "2006-01-02T15:04:05.999999999"
	exact := value.time().Add(time.Duration(value.nanos))
	switch {
	case value.kind == timestampKind:
		return exact.Format(time.RFC3339Nano)
	case value.kind == localTimestampKind:
		return exact.Format(local)
	case value.single && value.mayBeFloat32():
		return value.otherSpellings()[0]
	case value.kind == bytesKind && len(text) == 16 && (!utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl)):
		return UUID([]byte(text)).text
	case len(text) == uuidBytes && isUUID(strings.ToUpper(text)):
		return strings.ToLower(text)
	case len(text) < len(time.DateTime) || text[4] != '-' || text[13] != ':':
		return asInteger(text)
	}
	if t, ok := parseRFC3339(text); ok {
		return t.UTC().Format(time.RFC3339Nano)
	} else if t, ok := parseRFC3339(text + "Z"); ok {
		return t.Format(local)
	}
	return text
}

// amount returns a float of 32 bits as it was written, so that it is rounded as its copy in text is.
func (s *Shape) amount(value *Value) *Value {
	if value.single && value.mayBeFloat32() && !s.version4 {
		return new(Text(value.otherSpellings()[0]))
	}
	return value
}

// scaled multiplies the shortest decimals of two numbers exactly, and rounds a half away from zero.
func scaled(x, scale float64) float64 {
	a, finite := new(big.Rat).SetString(strconv.FormatFloat(x, 'g', -1, 64))
	b, alsoFinite := new(big.Rat).SetString(strconv.FormatFloat(scale, 'g', -1, 64))
	if !finite || !alsoFinite {
		return x * scale
	}
	rounded, _ := strconv.ParseFloat(a.Mul(a, b).FloatString(0), 64)
	return rounded
}
