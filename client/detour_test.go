package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
)

const east, west = 0, 1

func (f *fakeCluster) answered(region int) (reads int64) {
	f.each(region, func(n *fakeNode) { reads += n.answeredMany.Load() })
	return reads
}

func (f *fakeCluster) slowDown(region int, delay time.Duration) {
	f.each(region, func(n *fakeNode) { n.delay.Store(int64(delay)) })
}

func TestALatePartIsHedgedToTheOtherRegion(t *testing.T) {
	const delay = 800 * time.Millisecond
	for name, test := range map[string]struct {
		pinned  bool
		twinLag time.Duration
		options func() client.ReadOptions
		hedged  bool
	}{
		"the latest":          {hedged: true},
		"pinned":              {pinned: true},
		"the twin is partial": {twinLag: 3 * time.Second},
		"or nearly so":        {twinLag: 1800 * time.Millisecond},
		"a past window":       {options: func() client.ReadOptions { return client.ReadOptions{WindowEnd: 1000} }},
		"a watermark that the twin has": {hedged: true,
			options: func() client.ReadOptions {
				return client.ReadOptions{MinWatermark: client.Millis(time.Now().UnixMilli())}
			}},
		"a watermark that it lacks": {twinLag: time.Second,
			options: func() client.ReadOptions {
				return client.ReadOptions{MinWatermark: client.Millis(time.Now().UnixMilli())}
			}},
	} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, client.Config{Pinned: test.pinned}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
				f.regions[east][1].delay.Store(int64(delay))
				f.lacksTwinMs[west].Store(test.twinLag.Milliseconds())
				var o client.ReadOptions
				if test.options != nil {
					o = test.options()
				}
				cells, began := cellsOfEveryNode()[:60], time.Now()
				got, err := c.Cells(ctx, cells, o)
				if took := time.Since(began); err != nil || (took < delay) != test.hedged {
					t.Fatalf("the read took %v: %v", took, err)
				}
				for i, answer := range got {
					if answer.Cell != cells[i].String() || answer.Partial || answer.WatermarkMs < int64(o.MinWatermark) {
						t.Fatalf("for %v it gave %v", cells[i], answer)
					}
				}
				if test.pinned && f.answered(west) > 0 {
					t.Error("the west was asked")
				}
			})
		})
	}
}

func TestASingleReadIsHedgedToTheOtherRegion(t *testing.T) {
	inMadeUpTime(t, client.Config{}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
		f.slowDown(east, 800*time.Millisecond)
		cell, began := cellsOfEveryNode()[0], time.Now()
		if got, err := c.Cell(ctx, cell, client.ReadOptions{}); err != nil || got.Cell != cell.String() || time.Since(began) > 200*time.Millisecond {
			t.Errorf("after %v it gave %v: %v", time.Since(began), got, err)
		}
	})
}

func TestASlowRegionSendsTheOtherOnlyATenthOfItsReads(t *testing.T) {
	const reads, saved = 1000, 100
	inMadeUpTime(t, client.Config{}, func(t *testing.T, _ context.Context, f *fakeCluster, c *client.Client) {
		f.slowDown(east, 150*time.Millisecond)
		for range reads {
			if _, err := c.Cell(t.Context(), cellsOfEveryNode()[0], client.ReadOptions{}); err != nil {
				t.Fatal(err)
			}
		}
		if hedged := f.answered(west); hedged < reads/10 || hedged > reads/10+saved+1 {
			t.Errorf("%d reads went to the west", hedged)
		}
	})
}

func TestTheOtherRegionIsReadWhileOnlyThisOneIsBehind(t *testing.T) {
	for name, test := range map[string]struct{ pinned, cut bool }{"a restart": {}, "pinned": {pinned: true}, "a cut": {cut: true}} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, client.Config{Pinned: test.pinned}, func(t *testing.T, ctx context.Context, f *fakeCluster, c *client.Client) {
				const away = 80 * time.Millisecond
				f.slowDown(west, away)
				f.lacksTwinMs[east].Store(20_000)
				if test.cut {
					f.lacksTwinMs[west].Store(20_000)
				}
				cells, wantPartial := cellsOfEveryNode()[:60], test.pinned || test.cut
				for i := range 20 {
					began := time.Now()
					one, err1 := c.Cell(ctx, cells[i], client.ReadOptions{})
					many, err2 := c.Cells(ctx, cells, client.ReadOptions{})
					if err1 != nil || err2 != nil {
						t.Fatal(err1, err2)
					}
					if i > 0 && (one.Partial != wantPartial || many[i].Partial != wantPartial || many[i].Cell != one.Cell) {
						t.Fatalf("round %d gave %v and %v", i, one, many[i])
					}
					if took := time.Since(began); wantPartial && took >= away {
						t.Fatalf("round %d waited %v for nothing", i, took)
					}
					time.Sleep(200 * time.Millisecond)
				}
			})
		})
	}
}
