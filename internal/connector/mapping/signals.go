package mapping

import (
	"errors"
	"fmt"
	"math"

	"github.com/twinsurge/twinsurge/internal/event"
)

// isSignal reports whether a record's event is a signal's.
func (s *Shape) isSignal(record Record) bool {
	if s.native {
		return !s.Signal.From.in(record).Missing()
	}
	return s.Signal.given()
}

func (s *Shape) signal(record Record, signals event.Signals) (_ event.Kind, err error) {
	name := s.Signal.Always
	if name == "" {
		if name, err = s.Signal.nameIn(record, "signal"); err != nil {
			return 0, err
		}
	}
	if kind := s.Kind.From.in(record).String(); kind != "" && kind != "KIND_UNSPECIFIED" {
		return 0, errors.New("signal: give either a kind or a signal, not both")
	}
	signal, err := s.findSignal(signals, name)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", s.Signal.From, err)
	}
	return signal.Kind(), nil
}

// findSignal refuses a signal that keeps what the shape doesn't give.
func (s *Shape) findSignal(signals event.Signals, name string) (event.Signal, error) {
	signal, err := signals.Find(name)
	if err != nil {
		return 0, err
	}
	if keep := signals[signal-1].Keep; keep.Has(event.KeepDistinct) && !s.Actor.From.given() {
		return 0, fmt.Errorf("%q keeps distinct actors, so the mapping needs actor.from", name)
	} else if (keep.Has(event.KeepSum) || keep.Has(event.KeepLast)) && !s.Value.From.given() {
		return 0, fmt.Errorf("%q keeps values, so the mapping needs value.from", name)
	}
	return signal, nil
}

func (s *Shape) value(record Record) (int32, error) {
	place := &s.Value.From
	value := s.amount(place.in(record))
	if !place.given() || s.native && value.Missing() {
		return 0, nil
	}
	x, err := numberOf(place, value)
	if product := x * s.Value.Scale; !s.version4 && math.Abs(product-math.Round(product)) > 0.499 { // a float's error matters only near a half
		x = scaled(x, s.Value.Scale)
	} else if s.Value.Scale != 0 {
		x = math.Round(product)
	}
	if err == nil && (x != math.Trunc(x) || x < math.MinInt32 || x > math.MaxInt32) {
		return 0, blame(place, value.String(), errors.New("is not a whole number of 32 bits; a fraction needs a value.scale"))
	}
	return int32(x), err
}

// setAmount gives an event its fare, or its signal's value. Only a native record is refused for having the other.
func (s *Shape) setAmount(record Record, e *event.Event) (err error) {
	if e.Kind < event.Kinds {
		if s.native && !s.Value.From.in(record).Missing() {
			if value, err := s.value(record); value != 0 || err != nil {
				return errors.New("value: only a signal's event has one")
			}
		}
		if e.FareCents, err = s.fare(record, e.Kind); !s.hasFare(e.Kind) {
			e.FareCents = 0
		}
		return err
	}
	if s.native {
		if fare, err := s.fare(record, e.Kind); fare != 0 || err != nil {
			return errors.New("fare_cents: a signal's event has none: use value")
		}
	}
	value, err := s.value(record)
	e.SetValue(value)
	return err
}
