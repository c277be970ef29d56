package rule

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// Inputs are what a Formula may read of a cell, the shortest window first.
type Inputs struct {
	Drivers, Riders [3]uint32 // distinct
	Requests, Trips [3]uint64
	FreeDrivers     uint32
	Signals         []float64 // one for each of the Formula's
}

// Variable is one of the Inputs, or one of the two further numbers in a Receipt. The order is stored.
type Variable uint8

const (
	ownTarget Variable = iota
	neighboursTarget
	// FirstVariable is the first that a Formula may read, and FreeDrivers the last.
	FirstVariable
	firstRiders   = FirstVariable
	firstDrivers  = firstRiders + 3
	firstRequests = firstDrivers + 3
	firstTrips    = firstRequests + 3
	FreeDrivers   = firstTrips + 3
)

var names = [FreeDrivers + 1]string{"own_target", "neighbours_target", "riders_60", "riders_300", "riders_900", "drivers_60", "drivers_300", "drivers_900",
	"requests_60", "requests_300", "requests_900", "trips_60", "trips_300", "trips_900", "free_drivers"}

func (v Variable) String() string { return names[v] }

// Read returns a Variable from FirstVariable on.
func (in *Inputs) Read(v Variable) uint64 {
	switch {
	case v < firstDrivers:
		return uint64(in.Riders[v-firstRiders])
	case v < firstRequests:
		return uint64(in.Drivers[v-firstDrivers])
	case v < firstTrips:
		return in.Requests[v-firstRequests]
	case v < FreeDrivers:
		return in.Trips[v-firstTrips]
	}
	return uint64(in.FreeDrivers)
}

// silent leaves out what isn't read, since a change in that is not reported.
func (in *Inputs) silent(reads Set) bool {
	if in.Drivers != [3]uint32{} || in.Riders != [3]uint32{} {
		return false
	}
	for v := range reads.All {
		if in.Read(v) != 0 {
			return false
		}
	}
	return !slices.ContainsFunc(in.Signals, func(value float64) bool { return value != 0 })
}

// Set has a bit for each of some Variables.
type Set uint16

// Rides are the Variables that count events. They can change while no distinct count does.
const Rides Set = 1<<FreeDrivers - 1<<firstRequests

// With adds a Variable.
func (s Set) With(v Variable) Set { return s | 1<<v }

// Has reports whether v is a member.
func (s Set) Has(v Variable) bool { return s&(1<<v) != 0 }

// All yields the members in order.
func (s Set) All(yield func(Variable) bool) {
	for ; s != 0 && yield(Variable(bits.TrailingZeros16(uint16(s)))); s &= s - 1 {
	}
}

// Receipt is what a publication's target was worked out from, beyond its demand and supply.
// It is varints: a Set, and then its members. Signals' variables follow, each as a name with its length and a packFloat,
// so that a reader needs no list of signals. A Rule with neither a Formula nor Smoothing gives an empty one.
type Receipt string

// Receipt records the arguments of Own and of Target.
func (r *Rule) Receipt(in *Inputs, own Hundredths, neighbours Mean) Receipt {
	var has Set
	if r.Formula != nil {
		has = r.Formula.Reads.With(ownTarget)
	}
	if r.Smoothing != 0 {
		has = has.With(ownTarget).With(neighboursTarget)
	}
	if own == Failed {
		has &^= 1 << ownTarget
	}
	if neighbours == Unheard {
		has &^= 1 << neighboursTarget
	}
	if has == 0 && len(in.Signals) == 0 {
		return ""
	}
	packed := binary.AppendUvarint(make([]byte, 0, 64), uint64(has))
	for v := range has.All {
		switch v {
		case ownTarget:
			packed = binary.AppendUvarint(packed, uint64(own.Code()))
		case neighboursTarget:
			packed = binary.AppendUvarint(packed, uint64(encode(uint32(neighbours), firstFineMean)))
		default:
			packed = binary.AppendUvarint(packed, in.Read(v))
		}
	}
	for i, value := range in.Signals {
		name := r.Formula.Signals[i].Name
		packed = append(binary.AppendUvarint(packed, uint64(len(name))), name...)
		packed = binary.AppendUvarint(packed, packFloat(value))
	}
	return Receipt(packed)
}

// MessageBytes bounds the size in protobuf of its Values. A signal's variable takes at least ten bytes here, and twelve more there.
func (r Receipt) MessageBytes() int {
	const longestEntry = len("neighbours_target") + 14
	has, _ := binary.Uvarint([]byte(r))
	return bits.OnesCount64(has)*longestEntry + len(r)*22/10
}

// packFloat reverses a number's bytes, so that a round one makes a short varint.
func packFloat(value float64) uint64 { return bits.ReverseBytes64(math.Float64bits(value)) }

// Values returns the numbers by name, or nil if there are none.
func (r Receipt) Values() map[string]float64 {
	if r == "" {
		return nil
	}
	rest, values := []byte(r), map[string]float64{}
	next := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest = rest[max(size, 0):]
		return n
	}
	for v := range (Set(next()) & (2<<FreeDrivers - 1)).All {
		switch n := next(); v {
		case ownTarget:
			values[names[v]] = Code(n).Price().Float()
		case neighboursTarget:
			values[names[v]] = Mean(decode(uint32(n), firstFineMean)).Float()
		default:
			values[names[v]] = float64(n)
		}
	}
	for size := next(); size > 0 && size < uint64(len(rest)); size = next() {
		name := string(rest[:size])
		rest = rest[size:]
		values[name] = math.Float64frombits(bits.ReverseBytes64(next()))
	}
	return values
}
