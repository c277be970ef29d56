//go:build !amd64

package event

func hashVectors([]Range, []uint64, int) int { return 0 }
