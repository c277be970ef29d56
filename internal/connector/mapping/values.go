package mapping

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/platform/numeral"
	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// The errors of this file follow the value that they are about.

var (
	errCompound  = errors.New("holds more than an ID")
	errNullMark  = Doubt{errors.New("may be a mark for null: list it under the mapping's nulls if it is, or else give nulls: []")}
	errNotWhole  = errors.New("is not a whole number of at most 64 bits")
	errNotCents  = errors.New("is not a whole number of cents below 2^32")
	errNotAmount = errors.New("is not an amount from 0 to 42949672.95")
)

var actorFormats = map[string]func(string) (uint64, error){
	"number": func(text string) (uint64, error) { return wholeNumber(text, math.MaxUint64, errNotWhole) },
	"string": stringActor,
	"uuid":   uuidActor,
}

func uuidActor(text string) (uint64, error) {
	digits := make([]byte, 0, 32)
	for part := range strings.SplitSeq(text, "-") {
		digits = append(digits, part...)
	}
	id, err := hex.AppendDecode(make([]byte, 0, 16), digits)
	if err != nil || len(id) != 16 {
		return 0, errors.New("is not a UUID")
	}
	return digest(id), nil
}

// stringActor takes the text as it is, so 0123, 123 and 123.0 are three people.
func stringActor(text string) (uint64, error) {
	err := checkID(text)
	if err == nil && !utf8.ValidString(text) { // any other sender would make another actor of the name
		err = Doubt{textfile.ErrEncoding}
	}
	return digest([]byte(text)), err
}

// checkID refuses text that can't be relied on to stand for one thing.
func checkID(text string) error {
	if (text[0] == '{' || text[0] == '[') && json.Valid([]byte(text)) {
		return errCompound
	}
	if isFloatForm(text) {
		if _, ok := parseDecimal(strings.TrimPrefix(text, "-")); ok && numeral.Rounded(text) {
			return Doubt{errRounded}
		}
	}
	return nil
}

// isFloatForm reports whether text ends as a float's whole number does, in a point and zeros or in
// an exponent. An ID in hex such as 12e345 does not.
func isFloatForm(text string) bool {
	return strings.HasSuffix(strings.TrimRight(text, "0"), ".") || strings.ContainsAny(text, ".+") && strings.ContainsAny(text, "eE")
}

var fareUnits = map[string]func(string) (uint32, error){
	"cents": func(text string) (uint32, error) {
		n, err := wholeNumber(text, math.MaxUint32, errNotCents)
		return uint32(n), err
	},
	"decimal": func(text string) (uint32, error) {
		d, ok := parseDecimal(text)
		if !ok {
			return 0, notANumber(text, errNotAmount)
		}
		mills, fits := d.shifted(3)
		if !fits || mills >= math.MaxUint32*10+5 {
			return 0, errNotAmount
		}
		return uint32((mills + 5) / 10), nil
	},
}

// lookUp finds a record's text among a mapping's values.
func lookUp(values map[string]string, value *Value) (name string, known bool) {
	text := value.String()
	if name, known = values[text]; known || values == nil {
		return name, known
	}
	for _, other := range append(value.otherSpellings(), asCode(text)) {
		if name, known = values[other]; known {
			break
		}
	}
	return name, known
}

// asCode returns 2 for 2.0, and any text that is no whole number as it is.
func asCode(text string) string {
	if strings.Contains(text, ".") {
		if code, err := wholeNumber(text, math.MaxUint64, errNotWhole); err == nil {
			return strconv.FormatUint(code, 10)
		}
	}
	return text
}

// digest can be worked out in any language, and nobody can choose a name that collides with another's.
func digest(name []byte) uint64 {
	sum := sha256.Sum256(name)
	return binary.BigEndian.Uint64(sum[:])
}

func degrees(limit float64) func(string) (float64, error) {
	return func(text string) (float64, error) {
		x, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		if err != nil || !(math.Abs(x) <= limit) {
			return 0, notANumber(text, fmt.Errorf("is not degrees within ±%v, written like -73.9855", limit))
		}
		return x, nil
	}
}

// MayLocate reports whether some mapping could take a field for a cell or a latitude. A record that has no such field makes no event under any.
// Events' identities depend on this function: it may never change.
func MayLocate(field string) bool {
	_, noCell := event.ParseCell(strings.TrimSpace(field))
	_, noLatitude := degrees(90)(field)
	return noCell == nil || noLatitude == nil
}

func degreesIn(record Record, place *Place, limit float64) (float64, error) {
	value := place.in(record)
	if value.kind == floatKind && math.Abs(value.float()) <= limit {
		return value.float(), nil
	}
	return parse(place, value, degrees(limit))
}

// CellAt returns the cell around a point that is given in degrees.
func CellAt(lat, lng string, resolution int) (event.Cell, error) {
	y, badLat := parse(new(placeAt("lat")), new(Text(lat)), degrees(90))
	x, badLng := parse(new(placeAt("lng")), new(Text(lng)), degrees(180))
	return grid.CellAt(y, x, resolution), cmp.Or(badLat, badLng)
}
