//go:build !amd64

package column

func (c *Column) unpackVectors([]uint64, int) int { return 0 }
