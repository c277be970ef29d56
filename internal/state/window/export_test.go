package window

// CatchUp lets a benchmark time the work that was put off, apart from whatever would bring it on.
func (r *Range) CatchUp() { r.catchUp() }

// BruteForce is the definition of a Reading.
var BruteForce = bruteForce
