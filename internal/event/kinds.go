package event

// KindCounts holds a number for each Kind, the signals included.
type KindCounts [Kinds + MaxSignals]uint64

// AddBlock counts a block's events by kind. It reads only their tags, and passes over what is malformed.
func (counts *KindCounts) AddBlock(block []byte) {
	var single Event
	if readSingle(block, &single) && int(single.Kind) < len(counts) {
		counts[single.Kind]++
		return
	}
	var copied []byte
	if lacksRoom(block) {
		loan := bytePool.Get().(*[]byte)
		defer func() { *loan = copied; bytePool.Put(loan) }()
		copied = *loan
	}
	n, r := openBlock(block, &copied)
	_, _, tags := r.Next(n), r.Next(n), r.Next(n)
	switch {
	case r.Bad:
	case n >= 32 && tags.Below(1<<tagSignalShift):
		for kind, count := range tags.CountLowBits(n) {
			counts[kind] += count
		}
	default:
		for i := range n {
			tag := tags.At(i)
			if kind := int(Kind(tag&tagKind) | kindOfSignal[uint8(tag>>tagSignalShift)]); kind < len(counts) {
				counts[kind]++
			}
		}
	}
}

var kindNames = [Kinds]string{"DRIVER_AVAILABLE", "DRIVER_BUSY", "RIDE_REQUEST", "TRIP_COMPLETED"}

// KindName returns a kind's name in the API, or else its signal's.
func (ss Signals) KindName(k Kind) string {
	if k < Kinds {
		return kindNames[k]
	}
	return ss.Name(k.Signal())
}
