package audit

import (
	"errors"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// The price is 2.0 at 10 s, and a second later it is back at 1.0 under another epoch.
func TestOnlyAnOverrideExcusesAReset(t *testing.T) {
	const s = time.Second
	all, none := func(event.Cell) bool { return true }, func(event.Cell) bool { return false }
	for name, c := range map[string]struct {
		override func(*Prices)
		epoch    lease.Epoch
		want     error
	}{
		"a takeover":                     {func(p *Prices) { p.Override(9*s, 12*s) }, lease.EpochOf(101, 1), nil},
		"a takeover that shows late":     {func(p *Prices) { p.Override(s, 2*s) }, lease.EpochOf(111, 1), nil},
		"an operator's takeover":         {func(p *Prices) { p.Move(); p.Takeover(101, all) }, lease.EpochOf(101, 1), nil},
		"a move after an operator's":     {func(p *Prices) { p.Takeover(100, all) }, lease.EpochOf(101, 1), errReset},
		"a move before an operator's":    {func(p *Prices) { p.Takeover(102, all) }, lease.EpochOf(101, 1), errReset},
		"a takeover by another log":      {func(p *Prices) { p.Takeover(101, none) }, lease.EpochOf(101, 1), errReset},
		"an abandonment":                 {func(p *Prices) { p.Abandon(9*s, 12*s) }, lease.EpochOf(100, 2), nil},
		"a new holder during a takeover": {func(p *Prices) { p.Override(9*s, 12*s) }, lease.EpochOf(100, 2), errReset},
		"going home after a takeover":    {func(p *Prices) { p.Override(s, 2*s); p.HandBack() }, lease.EpochOf(101, 1), errReset},
		"a move after a takeover":        {func(p *Prices) { p.Override(s, 2*s); p.Move() }, lease.EpochOf(101, 1), errReset},
	} {
		p, surging := NewPrices(50), board.Publication{Epoch: lease.EpochOf(100, 1)}
		surging.Version, surging.Published, surging.Previous, surging.Value = 9, 10_000, 190, 200
		reset := board.Publication{Epoch: c.epoch}
		reset.Previous, reset.Value = 100, 100
		c.override(p)
		if err := errors.Join(p.Saw("a", surging, 10*s), p.Saw("b", reset, 11*s)); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
