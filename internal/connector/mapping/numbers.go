package mapping

import (
	"errors"
	"strconv"
	"strings"

	"github.com/twinsurge/twinsurge/internal/platform/numeral"
)

// decimal is a number that is not negative, as it was written. In floating point,
// 0.29 * 100 would come out as 28, and two actors as one.
type decimal struct {
	text   string
	digits string
	point  int // how many digits come before the decimal point; it may lie outside them
}

func parseDecimal(text string) (d decimal, ok bool) {
	mantissa := text
	var exponent int64
	if i := max(strings.IndexByte(text, 'e'), strings.IndexByte(text, 'E')); i >= 0 {
		var err error
		if exponent, err = strconv.ParseInt(text[i+1:], 10, 10); err != nil {
			return d, false
		}
		mantissa = text[:i]
	}
	whole, fraction, _ := strings.Cut(mantissa, ".")
	d = decimal{text, whole + fraction, len(whole) + int(exponent)}
	return d, d.digits != "" && countDigits(d.digits) == len(d.digits)
}

// sameNumber reports whether two texts, of which one has a point or an exponent, are exactly one number.
func sameNumber(a, b string) bool {
	if !strings.ContainsAny(a, ".eE") && !strings.ContainsAny(b, ".eE") || strings.HasPrefix(a, "-") != strings.HasPrefix(b, "-") {
		return false
	}
	x, isX := parseDecimal(strings.TrimPrefix(a, "-"))
	y, isY := parseDecimal(strings.TrimPrefix(b, "-"))
	padded := func(d decimal) bool { return d.text[0] == '0' && countDigits(d.text) > 1 } // as a code is
	return isX && isY && !padded(x) && !padded(y) && x.trimmed() == y.trimmed()
}

// trimmed leaves out the zeros at either end.
func (d decimal) trimmed() decimal {
	digits := strings.TrimLeft(d.digits, "0")
	if digits == "" {
		return decimal{}
	}
	return decimal{digits: strings.TrimRight(digits, "0"), point: d.point - len(d.digits) + len(digits)}
}

// countDigits returns how many digits text starts with.
func countDigits(text string) (n int) {
	for n < len(text) && '0' <= text[n] && text[n] <= '9' {
		n++
	}
	return n
}

// shifted moves the decimal point to the right, and drops the fraction.
func (d decimal) shifted(places int) (n uint64, fits bool) {
	point := d.point + places
	if point <= 0 {
		return 0, true
	}
	digits := d.digits + strings.Repeat("0", max(point-len(d.digits), 0))
	n, err := strconv.ParseUint(digits[:point], 10, 64)
	return n, err == nil
}

var (
	errRounded = errors.New("has lost digits to floating point or a spreadsheet's scientific notation: export it as an integer or as text")
	errComma   = errors.New("has a comma: write numbers with a decimal point, not a decimal comma, and with no thousands separator")
)

// wholeNumber reads 1042, 1042.0 and 1.042e3 alike. Its error is refusal, unless it knows the cause better.
func wholeNumber(text string, limit uint64, refusal error) (uint64, error) {
	if text != "" && len(text) < 20 && countDigits(text) == len(text) {
		if n, _ := strconv.ParseUint(text, 10, 64); n <= limit {
			return n, nil
		}
	}
	d, ok := parseDecimal(text)
	if !ok {
		return 0, notANumber(text, refusal)
	}
	n, fits := d.shifted(0)
	switch fraction := d.digits[min(max(d.point, 0), len(d.digits)):]; {
	case !fits || n > limit || strings.Trim(fraction, "0") != "":
		return 0, refusal
	case d.text == d.digits:
	case numeral.Rounded(text):
		return 0, errRounded
	case strings.HasSuffix(text, ".000") && n > 0 && n < 1000:
		return 0, errors.New("is ambiguous, as the point may be a thousands separator: write it without one")
	}
	return n, nil
}

// notANumber returns refusal, unless the text is a number in the way of some locale.
func notANumber(text string, refusal error) error {
	if strings.Contains(text, ",") && strings.Trim(text, "+-0123456789.,' \u00a0\u202f") == "" {
		return errComma
	}
	return refusal
}
