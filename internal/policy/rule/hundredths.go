package rule

import (
	"fmt"
	"math"
)

// Hundredths is a multiplier times a hundred.
type Hundredths uint32

const (
	// Par is the multiplier of a cell where nothing happens, and the lowest there is.
	Par Hundredths = 100
	// Tenth is the default tick. Before version 6 every price was a multiple of it.
	Tenth Hundredths = 10
	// Highest is the most that any number of a rule or a cap may be.
	Highest Hundredths = 100_000
)

// HundredthsOf refuses a number that it would have to round.
func HundredthsOf(multiplier float64) (Hundredths, error) {
	whole := math.Round(multiplier * 100)
	if !(whole >= 0 && whole <= float64(Highest) && math.Abs(whole-multiplier*100) < 1e-3) {
		return 0, fmt.Errorf("%v is not a whole number of hundredths from 0 to %v", multiplier, Highest)
	}
	return Hundredths(whole), nil
}

// Float returns the multiplier itself.
func (h Hundredths) Float() float64 { return float64(h) / 100 }

// String has a second decimal only if that is not zero.
func (h Hundredths) String() string {
	if h.InTenths() {
		return fmt.Sprintf("%d.%d", h/100, h/10%10)
	}
	return fmt.Sprintf("%d.%02d", h/100, h%100)
}

// Show writes a multiplier of the API as String does.
func Show(multiplier float64) string { return Hundredths(math.Round(multiplier * 100)).String() }

// InTenths reports whether h is a whole number of tenths.
func (h Hundredths) InTenths() bool { return h%Tenth == 0 }

// Code is a price as it is stored and streamed: its tenths if those are whole, as in every version,
// and otherwise its hundredths plus firstFineCode. It has at most 17 bits.
type Code uint32

const firstFineCode = 1 << 14

// Code returns the stored form of h.
func (h Hundredths) Code() Code { return Code(encode(uint32(h), firstFineCode)) }

// Price is the inverse of Hundredths.Code.
func (c Code) Price() Hundredths { return Hundredths(decode(uint32(c), firstFineCode)) }

func encode(n, firstFine uint32) uint32 {
	if n%10 == 0 {
		return n / 10
	}
	return firstFine + n
}

func decode(code, firstFine uint32) uint32 {
	if code < firstFine {
		return code * 10
	}
	return code - firstFine
}
