package event

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxSignals is how many signals a cluster may declare.
const MaxSignals = 32

// Signal numbers a measure that a cluster has declared, such as an ETA or a model's output, from 1 to MaxSignals.
// Its events have a Kind from Kinds up, and their value in place of a fare.
type Signal uint8

// Kind returns the kind of the signal's events.
func (s Signal) Kind() Kind { return Kinds - 1 + Kind(s) }

// Signal returns the signal that k stands for, or zero for one of the four built-in kinds.
func (k Kind) Signal() Signal { return Signal(max(k, Kinds-1) - (Kinds - 1)) }

// keyShift is where the top byte of an H3 index begins. That byte is keyBase in every cell.
const keyShift, keyBase = 56, 8

// KeyOf returns the key under which a range counts a signal in a cell. For signal zero that is the cell itself.
func KeyOf(cell Cell, signal Signal) Cell { return cell + Cell(signal)<<keyShift }

// SplitKey is the inverse of KeyOf.
func SplitKey(key Cell) (Cell, Signal) {
	if signal := Signal(key>>keyShift - keyBase); signal <= MaxSignals {
		return key - Cell(signal)<<keyShift, signal
	}
	return key, 0
}

// SignalSet has a bit for each of some signals.
type SignalSet uint64

// With adds a signal.
func (set SignalSet) With(s Signal) SignalSet { return set | 1<<s }

// Has reports whether s is a member.
func (set SignalSet) Has(s Signal) bool { return set&(1<<s) != 0 }

// Value returns the value of a signal's event.
func (e *Event) Value() int32 { return int32(e.FareCents>>1) ^ -int32(e.FareCents&1) }

// SetValue stores it in zigzag form, so that small values of either sign pack into few bits.
func (e *Event) SetValue(v int32) { e.FareCents = uint32(v<<1 ^ v>>31) }

// Amount returns what the event adds to a sum that wraps: its fare, or its signal's value.
func (e *Event) Amount() uint64 {
	amount, value := uint64(e.FareCents), uint64(e.Value())
	if e.Kind >= Kinds {
		amount = value
	}
	return amount
}

// Keep is a set of the aggregates that a signal has in each window.
type Keep uint8

// The aggregates.
const (
	KeepCount    Keep = 1 << iota
	KeepSum           // of the values
	KeepDistinct      // actors
	KeepLast          // the value of the latest event; of two at one time, the higher

	KeepAll = KeepCount | KeepSum | KeepDistinct | KeepLast
)

var keepNames = []string{"count", "sum", "distinct", "last"}

// ParseKeep is the inverse of Keep.Names, and takes the names in any order.
func ParseKeep(names []string) (keep Keep, _ error) {
	for _, name := range names {
		i := slices.Index(keepNames, name)
		if i < 0 {
			return 0, fmt.Errorf("%.32q can't be kept: use count, sum, distinct or last; a mean needs count and sum", name)
		}
		keep |= 1 << i
	}
	if keep == 0 {
		return 0, errors.New("it is missing: give one or more of count, sum, distinct and last")
	}
	return keep, nil
}

// Has reports whether k includes all of other.
func (k Keep) Has(other Keep) bool { return k&other == other }

// Names lists the aggregates as the API does.
func (k Keep) Names() (names []string) {
	for i, name := range keepNames {
		if k.Has(1 << i) {
			names = append(names, name)
		}
	}
	return names
}

func (k Keep) String() string { return strings.Join(k.Names(), ",") }

// SignalSpec is a signal as it was declared.
type SignalSpec struct {
	Name string
	Keep Keep
}

// Signals are a cluster's signals from 1 up, in the order of their declaration.
type Signals []SignalSpec

// ErrUndeclared is wrapped by every error about a signal or a product that a Grid lacks. A later Grid may have it.
var ErrUndeclared = errors.New("is not declared")

// Find returns the signal of that name.
func (ss Signals) Find(name string) (Signal, error) {
	for i := range ss {
		if ss[i].Name == name {
			return Signal(i + 1), nil
		}
	}
	return 0, fmt.Errorf("%.32q %w: see 'twinsurge signal list', and declare it with 'twinsurge signal add'", name, ErrUndeclared)
}

// Name is the inverse of Find. A signal that isn't declared gets a name that no cluster has.
func (ss Signals) Name(s Signal) string {
	if s == 0 {
		return ""
	} else if int(s) > len(ss) {
		return fmt.Sprint("#", uint8(s))
	}
	return ss[s-1].Name
}
