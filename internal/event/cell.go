package event

import (
	"fmt"
	"math/bits"
	"strconv"
)

// Cell is an H3 cell index, for one Product. The few operations needed for each event are done
// on its bits, because a call into the H3 library costs more than the rest of
// ingest; the tests hold them against that library.
type Cell uint64

const (
	zoneResolution  = 3
	resolutionShift = 52
	baseCellShift   = 45
	digitBits       = 3
	digitsMask      = 1<<baseCellShift - 1
	digitLowBits    = 0o111111111111111 // the lowest bit of each of the 15 digits
	baseCells       = 122
)

var pentagons = [128]bool{4: true, 14: true, 24: true, 38: true, 49: true, 58: true,
	63: true, 72: true, 83: true, 97: true, 107: true, 117: true}

// ParseCell reads a cell in hex.
func ParseCell(s string) (Cell, error) {
	v, err := strconv.ParseUint(s, 16, 64)
	if err != nil || !Cell(v).Valid() {
		return 0, fmt.Errorf("%.32q is not an H3 cell index in hex, such as 892a100d2c3ffff", s)
	}
	return Cell(v), nil
}

// String returns the H3 index in hex, without the product.
func (c Cell) String() string {
	if bare := c.For(0); bare != c && bare.Valid() {
		c = bare
	}
	return strconv.FormatUint(uint64(c), 16)
}

// Resolution returns the cell's H3 resolution, 0 to 15.
func (c Cell) Resolution() int { return int(c >> resolutionShift & 15) }

// CheckResolution returns an error unless c has the cluster's resolution.
func (c Cell) CheckResolution(resolution int) error {
	if c.Resolution() != resolution {
		return fmt.Errorf("%v has resolution %d, and this cluster counts cells of resolution %d", c, c.Resolution(), resolution)
	}
	return nil
}

// Base returns the number of the cell of resolution 0 that c lies in.
func (c Cell) Base() int { return int(c >> baseCellShift & 127) }

// Digit returns which child of its parent c's ancestor of that resolution is, from 1 to 15.
func (c Cell) Digit(resolution int) int { return int(c >> ((15 - resolution) * digitBits) & 7) }

// WithDigit returns c with another Digit.
func (c Cell) WithDigit(resolution, digit int) Cell {
	return c ^ Cell(c.Digit(resolution)^digit)<<((15-resolution)*digitBits)
}

// InPentagon reports whether c's Base is one of the twelve pentagons.
func (c Cell) InPentagon() bool { return pentagons[c.Base()] }

// unusedDigits masks the digits below a resolution, which H3 fills with ones.
func unusedDigits(resolution int) Cell { return 1<<((15-resolution)*digitBits) - 1 }

// Valid reports whether c is a bare H3 index, of any resolution.
func (c Cell) Valid() bool {
	const cellMode = 0x08
	base, unused := c.Base(), unusedDigits(c.Resolution())
	digits := c & digitsMask &^ unused
	hasSeven := digits&(digits>>1)&(digits>>2)&digitLowBits != 0
	if c>>56 != cellMode || base >= baseCells || c&unused != unused || hasSeven {
		return false
	}
	// A pentagon has no child in direction 1, so its first non-zero digit is never 1.
	return !pentagons[base] || bits.Len64(uint64(digits))%digitBits != 1
}

// Parent returns the cell of that resolution that c lies in; for a coarser c, the one at its centre. It has no product.
func (c Cell) Parent(resolution int) Cell {
	c &^= unusedDigits(c.Resolution()) | 15<<resolutionShift
	return c | Cell(resolution)<<resolutionShift | unusedDigits(resolution)
}

// Zone returns c's Parent of resolution 3.
func (c Cell) Zone() Cell { return c.Parent(zoneResolution) }
