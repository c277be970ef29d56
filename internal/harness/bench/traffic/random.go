package traffic

import "math/bits"

// hash mixes two words into one that looks random.
func hash(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a^0xa0761d6478bd642f, b^0xe7037ed1a0b428db)
	hi, lo = bits.Mul64(hi^b^0x8ebc6af09c88c6e3, lo^a^0x589965cc75374cc3)
	return hi ^ lo
}

// dice is a stream of random numbers that costs nothing to seed.
type dice uint64

func (d *dice) roll() uint64 {
	*d += 0x9e3779b97f4a7c15
	return scatter(uint64(*d))
}

// scatter is a permutation of the 64-bit integers.
func scatter(x uint64) uint64 {
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

// below maps a random word to [0, n).
func below(random, n uint64) uint64 {
	hi, _ := bits.Mul64(random, n)
	return hi
}

// fraction maps a random word to [0, 1).
func fraction(random uint64) float64 { return float64(random>>11) / (1 << 53) }

// odds is a probability in 65,536ths, so that one word decides four things.
type odds uint32

func chance(p float64) odds { return odds(p*(1<<16) + 0.5) }

// hit decides by the low 16 bits of random.
func (o odds) hit(random uint64) bool { return odds(uint16(random)) < o }
