package event

// ZoneSet is some of the zones of one H3 cell of resolution 0. A zone's three digits, as nine bits, number its bit.
type ZoneSet [64]byte

// Add puts in a zone.
func (s *ZoneSet) Add(zone Cell) {
	digits := zone >> 36 & 511
	s[digits/8] |= 1 << (digits % 8)
}

// Meets reports whether two sets share a zone.
func (s *ZoneSet) Meets(other *ZoneSet) bool {
	for i := range s {
		if s[i]&other[i] != 0 {
			return true
		}
	}
	return false
}
