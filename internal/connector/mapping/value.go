package mapping

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"
)

// Value is what a record has at one place. Every value can be read as text, and means the same that way:
// the types only spare the conversion, except that a timestamp also says what its unit is.
// The zero Value is missing, as is empty text.
type Value struct {
	kind   valueKind
	marked bool  // it is text by which exports of CSV often mean null
	single bool  // a float of 32 bits
	nanos  int32 // of a timestamp, past its millisecond
	text   string
	number uint64
}

type valueKind uint8

const (
	textKind valueKind = iota
	bytesKind
	compoundKind
	wholeKind // not negative
	floatKind
	timestampKind      // in Unix milliseconds
	localTimestampKind // what some zone's clocks showed, as if the zone were UTC
)

// Text returns a value that is written out.
func Text(text string) Value { return Value{text: text} }

// Bytes returns a value that need not be UTF-8.
func Bytes(bytes string) Value { return Value{kind: bytesKind, text: bytes} }

// Compound returns what stands for a whole record, message, list or map. It reads as the name of its type, and is nobody's ID.
// A condition, or a setting's values, may also name the type by one of its aliases.
func Compound(typeName string, aliases ...string) Value {
	text := typeName
	for _, alias := range aliases {
		text += " " + alias
	}
	return Value{kind: compoundKind, text: text, number: uint64(len(typeName))}
}

// otherSpellings returns what else a mapping may call the value.
func (v *Value) otherSpellings() []string {
	if v.kind == compoundKind {
		return strings.Fields(v.text[v.number:])
	} else if v.mayBeFloat32() {
		return []string{strconv.FormatFloat(v.float(), 'f', -1, 32)}
	}
	return nil
}

// mayBeFloat32 reports whether the value is a fraction that 32 bits hold, as 4.699999809 is for 4.7.
func (v *Value) mayBeFloat32() bool {
	x := v.float()
	return v.kind == floatKind && float64(float32(x)) == x && x != math.Trunc(x)
}

// lostDigits reports whether the value is a float of 32 bits that is too large to hold every whole number.
func (v *Value) lostDigits() bool { return v.single && math.Abs(v.float()) >= 1<<24 }

// Uint returns a whole number.
func Uint(n uint64) Value { return Value{kind: wholeKind, number: n} }

// Int returns an integer.
func Int(n int64) Value {
	if n < 0 {
		return Text(strconv.FormatInt(n, 10))
	}
	return Uint(uint64(n))
}

// Float returns a number in floating point.
func Float(x float64) Value { return Value{kind: floatKind, number: math.Float64bits(x)} }

// Float32 is Float for one of 32 bits.
func Float32(x float32) Value {
	v := Float(float64(x))
	v.single = true
	return v
}

// Bool returns true or false.
func Bool(b bool) Value { return Text(strconv.FormatBool(b)) }

// UUID returns the usual text of 16 bytes.
func UUID(id []byte) Value {
	return Text(fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]))
}

// Decimal returns an integer, given as text, over 10^scale. A whole number has no point, so that 7.000 isn't taken for 7,000.
func Decimal(unscaled string, scale int) Value {
	const maxScale = 400
	if scale < -maxScale || scale > maxScale {
		return Text(fmt.Sprintf("%se%d", unscaled, -scale))
	}
	digits, negative := strings.CutPrefix(unscaled, "-")
	digits = strings.Repeat("0", max(0, scale+1-len(digits))) + digits + strings.Repeat("0", max(0, -scale))
	point := len(digits) - max(0, scale)
	text := strings.TrimSuffix(digits[:point]+"."+strings.TrimRight(digits[point:], "0"), ".")
	if negative {
		text = "-" + text
	}
	return Text(text)
}

// DecimalBytes is Decimal for an integer in big-endian two's complement, as Avro and Parquet store it.
func DecimalBytes(unscaled []byte, scale int) Value {
	negative := len(unscaled) > 0 && unscaled[0] >= 0x80
	var small uint64
	fits := !negative
	for _, b := range unscaled {
		fits = fits && small>>56 == 0
		small = small<<8 | uint64(b)
	}
	if fits {
		return Decimal(strconv.FormatUint(small, 10), scale)
	}
	n := new(big.Int).SetBytes(unscaled)
	if negative {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(unscaled))))
	}
	return Decimal(n.String(), scale)
}

// Timestamp returns a moment, or if local is set, what the clocks of an unnamed zone showed.
func Timestamp(unixMs int64, local bool) Value {
	if local {
		return Value{kind: localTimestampKind, number: uint64(unixMs)}
	}
	return Value{kind: timestampKind, number: uint64(unixMs)}
}

// FineTimestamp is Timestamp for one that has so many units to a millisecond, at most a million. Only an identity keeps those.
func FineTimestamp(count, unitsAMs int64, local bool) Value {
	return Timestamp(count/unitsAMs, local).PlusNanos(count % unitsAMs * (1e6 / unitsAMs))
}

// PlusNanos returns a timestamp that is less than a millisecond later.
func (v Value) PlusNanos(nanos int64) Value {
	v.nanos = int32(nanos)
	return v
}

// Missing reports whether there is nothing at the place.
func (v *Value) Missing() bool { return v.kind <= bytesKind && v.text == "" }

func (v *Value) float() float64 { return math.Float64frombits(v.number) }

func (v *Value) time() time.Time { return time.UnixMilli(int64(v.number)).UTC() }

func (v *Value) String() string {
	if v.kind < compoundKind {
		return v.text
	}
	return v.format()
}

func (v *Value) format() string {
	switch v.kind {
	case compoundKind:
		return v.text[:v.number]
	case wholeKind:
		return strconv.FormatUint(v.number, 10)
	case floatKind:
		if math.Abs(v.float()) >= 1<<53 { // the exponent shows that its last digits are lost
			return strconv.FormatFloat(v.float(), 'e', 17, 64)
		}
		return strconv.FormatFloat(v.float(), 'f', -1, 64)
	case timestampKind:
		return v.time().Format(time.RFC3339Nano)
	}
	return v.time().Format("2006-01-02T15:04:05.999")
}
