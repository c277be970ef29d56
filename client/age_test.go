package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

type dated interface {
	GetWatermarkMs() int64
	GetPartial() bool
}

func TestAPartThatWaitedForAnotherIsPartial(t *testing.T) {
	t.Parallel()
	cells := slices.Repeat([]client.Cell{0x892a100d2c3ffff}, 1001) // two requests
	for name, read := range map[string]func(context.Context, *client.Client) ([]dated, error){
		"windows": func(ctx context.Context, c *client.Client) (answers []dated, _ error) {
			got, err := c.Cells(ctx, cells, client.ReadOptions{})
			for _, cell := range got {
				answers = append(answers, cell)
			}
			return answers, err
		},
		"multipliers": func(ctx context.Context, c *client.Client) (answers []dated, _ error) {
			got, err := c.Multipliers(ctx, cells)
			for _, price := range got {
				answers = append(answers, price)
			}
			return answers, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, f, c := dial(t, client.Config{})
			f.each(0, func(n *fakeNode) { n.price.Store(&apiv1.Multiplier{Epoch: 1}) })
			f.slowParts.Store(true)
			began := time.Now().UnixMilli()
			answers, err := read(ctx, c)
			if err != nil {
				t.Fatal(err)
			}
			early := slices.MinFunc(answers, func(a, b dated) int { return int(a.GetWatermarkMs() - b.GetWatermarkMs()) })
			late := slices.MaxFunc(answers, func(a, b dated) int { return int(a.GetWatermarkMs() - b.GetWatermarkMs()) })
			if !early.GetPartial() || late.GetPartial() {
				t.Errorf("a call from %d to %d gave %v and %v", began, time.Now().UnixMilli(), early, late)
			}
		})
	}
}

func TestOldWindowsArePartialEvenIfTheirNodeCallsThemWhole(t *testing.T) {
	t.Parallel()
	ctx, f, c := dial(t, client.Config{})
	f.pausedMs.Store(5000)
	const cell client.Cell = 0x892a100d2c3ffff
	if one, err := c.Cell(ctx, cell, client.ReadOptions{}); !one.GetPartial() {
		t.Errorf("a single read gave %v, %v", one, err)
	}
	if many, err := c.Cells(ctx, []client.Cell{cell, cell}, client.ReadOptions{}); err != nil || !many[0].Partial {
		t.Errorf("a read of two gave %v, %v", many, err)
	}
}
