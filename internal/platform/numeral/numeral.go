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
	written, length := digits(number)
	return written <= 6 && length > 6
}

// digits returns how many digits a number such as 1.5e+09 shows, and how many its whole part has.
// Both are zero for any other form.
func digits(number string) (written, length int) {
	mantissa, exponent, found := strings.Cut(strings.ToLower(number), "e+")
	if !found {
		return 0, 0
	}
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(mantissa, "-"), ".")
	shift, _ := strconv.Atoi(exponent)
	return len(whole) + len(fraction), len(whole) + shift
}

// Rounded reports whether an ID is Abridged, leaves out three or more digits as printf's %e does,
// or is written as a float and is too large for a float to hold its last digits.
func Rounded(number string) bool {
	if !strings.ContainsAny(number, ".eE") {
		return false
	}
	x, _ := strconv.ParseFloat(number, 64)
	written, length := digits(number)
	return math.Abs(x) >= 1<<53 || Abridged(number) || length > 6 && length-written >= 3
}
