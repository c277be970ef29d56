//go:build !amd64

package event

func hashVectors([]Range, []uint64, Partitioner) int { return 0 }
