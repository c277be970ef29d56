package audit

import (
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// measurement is a signal's event that a read may hold.
type measurement struct {
	event.Event
	owed    bool
	offered [2]bool
}

// checkSignals holds each figure of a read's signals to those measurements.
func (l *Ledger) checkSignals(r *Read, all []measurement) error {
	var readings [event.MaxSignals + 1]window.SignalReading
	for got := range r.Signals.All {
		if readings[got.Signal] = got; int(got.Signal) > len(l.Signals) {
			return fmt.Errorf("invented: it has the signal %d", got.Signal)
		}
	}
	for i, spec := range l.Signals {
		own := only(all, func(m *measurement) bool { return m.Kind == event.Signal(i+1).Kind() })
		if err := checkSignal(&readings[i+1], spec.Keep, r.End, own); err != nil {
			return fmt.Errorf("%w, of signal %s", err, spec.Name)
		}
	}
	return nil
}

// only returns copies of the measurements that pass a test, which may change them.
func only(all []measurement, test func(*measurement) bool) (chosen []measurement) {
	for _, m := range all {
		if test(&m) {
			chosen = append(chosen, m)
		}
	}
	return chosen
}

func checkSignal(got *window.SignalReading, keep event.Keep, end event.Second, all []measurement) error {
	var err error
	check := func(part string, got window.SignalWindow, keep event.Keep, among []measurement) {
		if flaw := flawIn(got, keep, among); flaw != "" && err == nil {
			err = fmt.Errorf("%s in %s", flaw, part)
		}
	}
	total := func(part string, got window.SignalTotal, among []measurement) {
		check(part, window.SignalWindow{Count: got.Count, Sum: got.Sum}, event.KeepCount|event.KeepSum, among)
	}
	total("the total", got.Shards.Totals(), all)
	for region := range event.Region(2) {
		total(region.String()+"'s shard", got.Shards.ByRegion[region], only(all, func(m *measurement) bool {
			m.owed = m.owed && !m.offered[region.Twin()]
			return m.offered[region]
		}))
	}
	for w, length := range window.Lengths {
		check(fmt.Sprintf("the %d s window", length), got.Windows[w], keep, only(all, func(m *measurement) bool {
			return m.Time >= (end-length).Millis() && m.Time < end.Millis()
		}))
	}
	return err
}

// flawIn describes the first figure that no choice of the measurements which aren't owed could explain.
func flawIn(got window.SignalWindow, keep event.Keep, among []measurement) string {
	var least, most window.SignalWindow
	surely, maybe := map[uint64]bool{}, map[uint64]bool{}
	for _, m := range among {
		value := int64(m.Value())
		if maybe[m.Actor] = true; m.owed {
			surely[m.Actor] = true
			least.Count++
		}
		if m.owed || value < 0 {
			least.Sum += value
		}
		if m.owed || value > 0 {
			most.Sum += value
		}
	}
	for _, f := range []struct {
		what             event.Keep
		got, least, most int64
	}{
		{event.KeepCount, got.Count, least.Count, int64(len(among))},
		{event.KeepSum, got.Sum, least.Sum, most.Sum},
		{event.KeepDistinct, got.Distinct, int64(len(surely)), int64(len(maybe))},
	} {
		if keep.Has(f.what) && f.got < f.least {
			return fmt.Sprintf("lost: the %v is %d, and must be at least %d", f.what, f.got, f.least)
		} else if keep.Has(f.what) && f.got > f.most {
			return fmt.Sprintf("invented: the %v is %d, and may be at most %d", f.what, f.got, f.most)
		}
	}
	mayBeLast := func(m measurement) bool {
		return int64(m.Value()) == got.Last && !slices.ContainsFunc(among, func(other measurement) bool {
			return other.owed && (other.Time > m.Time || other.Time == m.Time && other.Value() > m.Value())
		})
	}
	if keep.Has(event.KeepLast) && !slices.ContainsFunc(among, mayBeLast) && (least.Count > 0 || got.Last != 0) {
		return fmt.Sprintf("lost: the last value can't be %d", got.Last)
	}
	return ""
}
