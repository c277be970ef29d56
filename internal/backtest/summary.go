package backtest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// A change is reversed if its cell's price moves the other way within ReversedWithin.
const ReversedWithin event.Millis = 60_000

// maxPoints bounds a line of the chart.
const maxPoints = 360

// Result is what a backtest has found.
type Result struct {
	Span
	Events   int64     `json:"events"` // those of the warm-up included, and copies left out
	Requests int64     `json:"requests"`
	Policies []Summary `json:"policies"`
}

// Span is the time that Summaries cover.
type Span struct {
	From  event.Millis `json:"from_ms,string"`
	To    event.Millis `json:"to_ms,string"`
	width event.Millis // of each of the chart's points
}

func newSpan(from, to event.Millis) Span {
	return Span{from, to, (((to - from) / maxPoints).Second() + 1).Millis()}
}

func (s Span) point(at event.Millis) int { return int((min(at, s.To-1) - s.From) / s.width) }

// Summary describes one policy's prices.
type Summary struct {
	Policy string `json:"policy"`
	// These are over the ride requests, each with the price that was in force in its cell.
	Mean         float64 `json:"mean_multiplier"`
	SurgedShare  float64 `json:"surged_share"`
	Percentile99 float64 `json:"p99_multiplier"`

	Highest       float64 `json:"highest_multiplier"`
	Changes       int64   `json:"changes"`
	ReversedShare float64 `json:"reversed_share"`
	FailedCells   int     `json:"failed_cells"` // for which the target gave no number at some time

	Labels []LabelSummary `json:"labels,omitempty"` // in order, if the policy has any

	means   []float64 // by point of the chart, or zero where there was no request
	surging []float64 // cells, at the end of each point
}

// LabelSummary describes the prices that ride requests met while a label was in force in their cells.
type LabelSummary struct {
	Label       string  `json:"label"`
	Requests    int64   `json:"requests"`
	Mean        float64 `json:"mean_multiplier"`
	SurgedShare float64 `json:"surged_share"`
}

type labelTally struct{ requests, surged, hundredths int64 }

// tally is what one part has seen of one policy.
type tally struct {
	span              Span
	met               []int64 // requests, by price
	highest           rule.Hundredths
	changes, reversed int64
	failed            map[event.Cell]bool
	points            []point
	labels            map[string]labelTally
}

type point struct {
	requests, hundredths int64
	surges               int64 // begun, less ended
}

func newTally(span Span) tally {
	return tally{span: span, highest: rule.Par, failed: map[event.Cell]bool{}, labels: map[string]labelTally{}, points: make([]point, span.point(span.To)+1)}
}

func (t *tally) noteRequest(at event.Millis, price rule.Hundredths) {
	if at >= t.span.From {
		t.meet(price, 1)
		p := &t.points[t.span.point(at)]
		p.requests++
		p.hundredths += int64(price)
	}
}

func (t *tally) noteLabel(at event.Millis, label string, price rule.Hundredths) {
	if at >= t.span.From {
		t.addToLabel(label, labelTally{1, int64(min(price-rule.Par, 1)), int64(price)})
	}
}

func (t *tally) addToLabel(label string, more labelTally) {
	l := t.labels[label]
	t.labels[label] = labelTally{l.requests + more.requests, l.surged + more.surged, l.hundredths + more.hundredths}
}

func (t *tally) meet(price rule.Hundredths, requests int64) {
	for len(t.met) <= int(price) {
		t.met = append(t.met, 0)
	}
	t.met[price] += requests
}

func (t *tally) noteFailure(at event.Millis, cell event.Cell) {
	if at >= t.span.From {
		t.failed[cell] = true
	}
}

// noteChange takes a price whose quote is new.
func (t *tally) noteChange(p *price) {
	q := &p.quote
	if surges := &t.points[t.span.point(max(q.Published, t.span.From))].surges; q.Previous == rule.Par {
		*surges++
	} else if q.Value == rule.Par {
		*surges--
	}
	if q.Published < t.span.From {
		return
	}
	t.changes++
	t.highest = max(t.highest, q.Value, q.Previous)
	recent, _ := slices.BinarySearch(p.unreversed, q.Published-ReversedWithin)
	if rising := q.Value > q.Previous; rising != p.rising {
		t.reversed += int64(len(p.unreversed) - recent)
		recent = len(p.unreversed)
		p.rising = rising
	}
	p.unreversed = append(slices.Delete(p.unreversed, 0, recent), q.Published)
}

func (t *tally) add(r *pricer) {
	for price, requests := range r.tally.met {
		t.meet(rule.Hundredths(price), requests)
	}
	t.highest = max(t.highest, r.tally.highest)
	for i := range r.prices { // one may have stood, or failed, since the warm-up
		t.highest = max(t.highest, r.prices[i].quote.Value)
		if cell := r.prices[i].quote.Cell; r.aimed[i].own == rule.Failed || r.tally.failed[cell] {
			t.failed[cell] = true
		}
	}
	for label, l := range r.tally.labels {
		t.addToLabel(label, l)
	}
	t.changes += r.tally.changes
	t.reversed += r.tally.reversed
	for i, p := range r.tally.points {
		t.points[i].requests += p.requests
		t.points[i].hundredths += p.hundredths
		t.points[i].surges += p.surges
	}
}

func (r *runner) result(span Span) *Result {
	result := &Result{Span: span}
	for _, p := range r.parts {
		result.Events += p.counted
	}
	for i, policy := range r.Policies {
		total := newTally(span)
		for _, p := range r.parts {
			total.add(p.pricers[i])
		}
		var summary Summary
		summary, result.Requests = total.summary()
		summary.Policy = policy.Name
		result.Policies = append(result.Policies, summary)
	}
	return result
}

func ratio(a, b int64) float64 { return float64(a) / float64(cmp.Or(b, 1)) }

func (t *tally) summary() (s Summary, requests int64) {
	s = Summary{Highest: t.highest.Float(), Changes: t.changes, ReversedShare: ratio(t.reversed, t.changes), FailedCells: len(t.failed)}
	var hundredths, surging int64
	for _, p := range t.points {
		requests += p.requests
		hundredths += p.hundredths
		surging += p.surges
		s.means = append(s.means, ratio(p.hundredths, 100*p.requests))
		s.surging = append(s.surging, float64(surging))
	}
	s.Mean = ratio(hundredths, 100*requests)
	for _, label := range slices.Sorted(maps.Keys(t.labels)) {
		l := t.labels[label]
		s.Labels = append(s.Labels, LabelSummary{label, l.requests, ratio(l.hundredths, 100*l.requests), ratio(l.surged, l.requests)})
	}
	var below int64
	for price, met := range t.met {
		if 100*below < 99*requests {
			s.Percentile99 = rule.Hundredths(price).Float()
		}
		if below += met; price == int(rule.Par) {
			s.SurgedShare = ratio(requests-below, requests)
		}
	}
	return s, requests
}
