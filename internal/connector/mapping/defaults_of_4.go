package mapping

import (
	"errors"
	"time"
)

// CheckSameUnder4 fails if the mapping leaves out a setting whose default was another in version 4.
// A topic that keeps that version's reading would otherwise get the old default for good.
func (m *Mapping) CheckSameUnder4() (err error) {
	var fares, times bool
	for _, s := range m.Shapes {
		fares = fares || s.fareOnlyAtEnd && s.Fare.For == nil
		if s.zone != nil && s.Time.Prompt == nil {
			_, nextChange := time.Now().In(s.zone).ZoneBounds()
			times = times || !nextChange.IsZero()
		}
	}
	if fares {
		err = errors.New("it gives a record's fare to every kind, so a ride's fare can count twice: " +
			"add 'for: [TRIP_COMPLETED]' under fare, or list the kinds that have a fare of their own")
	}
	if times {
		err = errors.Join(err, errors.New("it guesses a local time in the hour that repeats from the record's Kafka timestamp: "+
			"add 'prompt: true' under time if records reach Kafka within minutes, or else 'prompt: false'"))
	}
	return err
}

// WithFaresOf4 returns a mapping that gives every kind the fare, as version 4 did by default.
func (m *Mapping) WithFaresOf4() *Mapping {
	return m.withShapes(func(s *Shape) { s.version4, s.Fare.For = true, nil })
}

// isPrompt reports whether a record's Kafka timestamp may settle the hour that repeats.
func (s *Shape) isPrompt() bool {
	if s.Time.Prompt == nil {
		return s.version4
	}
	return *s.Time.Prompt
}
