package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // the container image has no zone files

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/numeral"
)

// The errors of a time's reader follow the value that they are about.

var timeFormats = map[string]func(string) (event.Millis, error){
	"unix_s": unixTime(3, "seconds"), "unix_ms": unixTime(0, "milliseconds"),
	"unix_us": unixTime(-3, "microseconds"), "unix_ns": unixTime(-6, "nanoseconds"),
	"rfc3339": rfc3339,
	typedTime: func(string) (event.Millis, error) {
		return 0, errors.New("has no timestamp's type in its schema: give its unit or pattern as time.format")
	},
}

// typedTime is the format of times whose schema says that they are timestamps. Those are read under every other format too.
const typedTime = "timestamp"

// A time outside these years is a placeholder, or a number in another unit. The cluster
// would refuse it for its age, but a replay moves it to the present.
const (
	year1990 event.Millis = 631152000000
	year2200 event.Millis = 7258118400000
)

// Credible reports whether an event may have happened at t.
func Credible(t event.Millis) bool { return year1990 <= t && t < year2200 }

const maxTimeMs = 1 << 48

func unixTime(places int, unit string) func(string) (event.Millis, error) {
	refusal := fmt.Errorf("is not a Unix time in the expected unit, %s", unit)
	return func(text string) (event.Millis, error) {
		d, ok := parseDecimal(text)
		if !ok {
			return 0, notANumber(text, refusal)
		}
		ms, fits := d.shifted(places)
		switch t := event.Millis(ms); {
		case !fits || ms == 0 || ms >= maxTimeMs:
			return 0, refusal
		case !Credible(t):
			return t, Doubt{fmt.Errorf("is in the year %d if its unit is %s: give a mapping whose time.format has the right unit", time.UnixMilli(int64(t)).UTC().Year(), unit)}
		case numeral.Abridged(d.text):
			return t, Doubt{errRounded}
		default:
			return t, nil
		}
	}
}

// rfc3339 also reads the space in place of T, and the shorter offsets, that pandas and databases write.
func rfc3339(text string) (event.Millis, error) {
	if t, ok := parseRFC3339(text); ok {
		return writtenTime(t)
	}
	return 0, errors.New("is not a time with its zone's offset, like 2027-01-31T18:30:00Z: others need a mapping with a pattern and a zone")
}

func parseRFC3339(text string) (_ time.Time, ok bool) {
	if date := len(time.DateOnly); len(text) > date && text[date] != 'T' {
		text = strings.ToUpper(strings.Replace(text, " ", "T", 1))
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		if t, err := time.ParseInLocation(layout, text, time.UTC); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

func writtenTime(t time.Time) (event.Millis, error) {
	ms := event.Millis(t.UnixMilli())
	if !Credible(ms) {
		return ms, Doubt{fmt.Errorf("is in the year %d: a time before 1990 or after 2199 is taken for a placeholder, or the work of a wrong unit or pattern", t.Year())}
	}
	return ms, nil
}

// timeReader also returns the zone of local times, or nil.
func timeReader(format, zone string) (_ func(string) (event.Millis, error), location *time.Location, err error) {
	errZone := errors.New("time.zone, such as UTC or America/New_York, goes with a time.format that is timestamp or a pattern without %z, and with no other")
	if zone == "Local" {
		return nil, nil, errZone
	} else if zone != "" {
		if location, err = time.LoadLocation(zone); err != nil {
			return nil, nil, fmt.Errorf("time.zone: %w", err)
		}
	}
	if !strings.Contains(format, "%") {
		read, err := choose("time.format, unless it is a pattern with %Y and so on,", format, timeFormats)
		if err == nil && zone != "" && format != typedTime {
			return nil, nil, errZone
		}
		return read, location, err
	}
	p, err := newPattern(format)
	if err != nil {
		return nil, nil, fmt.Errorf("time.format %q %w", format, err)
	}
	if p.hasOffset == (zone != "") {
		return nil, nil, errZone
	}
	return func(text string) (event.Millis, error) {
		t, doubt := p.parse(text)
		if doubt != nil && !IsDoubt(doubt) {
			return 0, doubt
		}
		ms, err := inZone(t, cmp.Or(location, time.UTC))
		return ms, Gravest(doubt, err)
	}, location, nil
}

var errNoZone = errors.New("is a local time: give a mapping whose time.format is timestamp, with its time.zone")

// nearWriting settles a local time in the hour that repeats, for a record that was written at a known time.
// It is whichever of its two moments is close to the writing, and stays a Doubt if neither is.
func nearWriting(t event.Millis, err error, written time.Time) (event.Millis, error) {
	if repeated, ok := errors.AsType[repeatedHour](err); ok && !written.IsZero() {
		margin := max(t-repeated.other, repeated.other-t) / 4
		for _, moment := range []event.Millis{t, repeated.other} {
			if apart := event.Millis(written.UnixMilli()) - moment; max(apart, -apart) <= margin {
				return moment, nil
			}
		}
	}
	return t, err
}

// ErrRepeatedHour is the Doubt about a local time that came twice.
var ErrRepeatedHour = errors.New("is ambiguous, as it came twice in time.zone when daylight saving time ended: it needs its offset from UTC, or in Kafka time.prompt")

// repeatedHour is ErrRepeatedHour, with the moment that was not returned.
type repeatedHour struct {
	error
	other event.Millis
}

func (r repeatedHour) Unwrap() error { return r.error }

// inZone returns the moment at which a zone's clocks showed what UTC's show at clock.
func inZone(clock time.Time, zone *time.Location) (event.Millis, error) {
	year, month, day := clock.Date()
	hour, minute, second := clock.Clock()
	t := time.Date(year, month, day, hour, minute, second, clock.Nanosecond(), zone)
	ms, err := writtenTime(t)
	if err != nil {
		return ms, err
	}
	offset := offsetAt(t)
	if !t.Add(offset).Equal(clock) {
		return ms, Doubt{errors.New("never came in time.zone, whose clocks skipped it when daylight saving time began")}
	}
	for _, near := range []time.Duration{-3 * time.Hour, 3 * time.Hour} { // no zone moves its clocks further
		if other := offsetAt(t.Add(near)); other != offset && offsetAt(t.Add(offset-other)) == other {
			return ms, Doubt{repeatedHour{ErrRepeatedHour, ms + event.Millis((offset - other).Milliseconds())}}
		}
	}
	return ms, nil
}

func offsetAt(t time.Time) time.Duration {
	_, seconds := t.Zone()
	return time.Duration(seconds) * time.Second
}
