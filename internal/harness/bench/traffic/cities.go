package traffic

import "math"

// A load above the standard rate has more cities, and not hotter ones. A city is a set of cells
// whose popularity follows the shape. All cities have the same number of cells and the same
// share of the events, so one table of popularity serves them all, whatever the load.

// maxCityCells bounds that table, and maxAreaCells leaves an area's zones room to spare.
const maxCityCells, maxAreaCells = 30_000_000, 30_000_000

// cities returns the fewest cities among which the highest rate can be divided so that no city
// has more than the standard rate, and no cell more than the standard load's hottest.
func (s Spec) cities() int {
	peak := max(s.Rate, s.PeakRate)
	if peak <= StandardRate {
		return 1
	}
	hottest := func(rate float64, cells int) float64 { // under Zipf's law, the steepest of the shapes
		const eulerGamma = 0.5772
		return rate / (math.Log(float64(cells)) + eulerGamma)
	}
	most := s.Cells / minCells
	n := int(min(math.Ceil(peak/StandardRate), float64(most)))
	for n < most && hottest(peak/float64(n), s.Cells/n) > hottest(StandardRate, StandardCells)*(1+1e-9) {
		n++
	}
	return n
}
