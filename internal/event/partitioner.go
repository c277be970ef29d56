package event

// Range numbers one of the equal parts into which cells are hashed.
type Range uint32

// LeaseShard returns the log shard that records who may price r's cells.
func (r Range) LeaseShard(shards int) Shard { return Shard(int(r) % shards) }

// Partitioner assigns cells to ranges. It is fixed for a cluster's life.
type Partitioner struct {
	Ranges int
	// Resolution is that of the parent by which a cell is hashed, so that neighbours share a range, with all their products.
	// It is no finer than the cells. With zero, each cell is hashed by itself, apart for each product.
	Resolution int
}

// Range returns the range that holds c. Stored data depends on this function: it may never change.
func (p Partitioner) Range(c Cell) Range {
	keep, set := p.masks()
	return Range((c&keep | set).Bucket(p.Ranges))
}

// masks returns the bits to keep and to set in a cell to get the value that is hashed.
func (p Partitioner) masks() (keep, set Cell) {
	if p.Resolution == 0 {
		return ^Cell(0), 0
	}
	return ^Cell(15 << resolutionShift), Cell(p.Resolution)<<resolutionShift | unusedDigits(p.Resolution)
}

// rangesOf gives each cell's range. It leaves what it can to the processor's vector unit.
func (p Partitioner) rangesOf(dst []Range, cells []uint64) {
	for i := hashVectors(dst, cells, p); i < len(dst); i++ {
		dst[i] = p.Range(Cell(cells[i]))
	}
}

// Bucket hashes c to a number below n. Stored data depends on this function: it may never change.
func (c Cell) Bucket(n int) int { return int(mix(uint64(c)) >> 32 * uint64(n) >> 32) }

// mix is the SplitMix64 finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
