// Package numeral tells from the way a number is written that it has lost its last digits.
package numeral

import (
	"math"
	"strconv"
	"strings"
)

// Abridged reports whether a number has the form in which Excel and printf's %g keep only six
// digits of a longer one, as in 1.23457E+14.
func Abridged(number string) bool {
	mantissa, exponent, found := strings.Cut(strings.ToLower(number), "e+")
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(mantissa, "-"), ".")
	shift, _ := strconv.Atoi(exponent)
	return found && len(whole)+len(fraction) <= 6 && len(whole)+shift > 6
}

// Rounded reports whether a number is Abridged, or is written as a float and is too large for a
// float to hold its last digits.
func Rounded(number string) bool {
	if !strings.ContainsAny(number, ".eE") {
		return false
	}
	x, _ := strconv.ParseFloat(number, 64)
	return math.Abs(x) >= 1<<53 || Abridged(number)
}
