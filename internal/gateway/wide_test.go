package gateway

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// busyState refuses one cell while it is busy, and counts the reads of the others.
type busyState struct {
	State
	busy  *atomic.Bool
	reads *atomic.Int64
}

func (s busyState) Read(cell event.Cell, end event.Second, into *replica.Reading) error {
	if cell != testCell {
		s.reads.Add(1)
	} else if s.busy.Load() {
		return refusal.Exhausted("CPU", "busy")
	}
	return s.State.Read(cell, end, into)
}

func TestAWideReadIsEitherFinishedOrNotBegun(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const begun, width = 4, 100
		busy, reads := new(atomic.Bool), new(atomic.Int64)
		w := newWorld(t, func(c *Config) { c.State = busyState{c.State, busy, reads} })
		read := func() error {
			_, err := w.nodes[0][1].client.ReadCells(t.Context(), connect.NewRequest(&apiv1.ReadCellsRequest{Cells: hexes(append(cellsAround(width-1), testCell))}))
			return err
		}
		busy.Store(true)
		var first sync.WaitGroup
		for range begun {
			first.Go(func() {
				if err := read(); err != nil {
					t.Errorf("a read that had begun: %v", err)
				}
			})
		}
		time.Sleep(200 * time.Millisecond)
		if err := read(); reasonOf(err) != refusal.Overloaded {
			t.Errorf("a read behind those: %v", err)
		}
		busy.Store(false)
		if first.Wait(); reads.Load() != begun*(width-1) {
			t.Errorf("%d reads of %d cells looked up %d", begun, width, reads.Load())
		}
		if err := read(); err != nil {
			t.Errorf("a read afterwards: %v", err)
		}
	})
}

func TestANodeThatServesManyWideReadsMayOweMoreOfThem(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const served, owed, width = 100, 10, 100
		busy := new(atomic.Bool)
		w := newWorld(t, func(c *Config) { c.State = busyState{c.State, busy, new(atomic.Int64)} })
		var reads sync.WaitGroup
		begin := func(n int) {
			for range n {
				reads.Go(func() {
					req := &apiv1.ReadCellsRequest{Cells: hexes(append(cellsAround(width-1), testCell))}
					if _, err := w.nodes[0][1].client.ReadCells(t.Context(), connect.NewRequest(req)); err != nil {
						t.Error(err)
					}
				})
			}
		}
		begin(served)
		reads.Wait()
		busy.Store(true)
		begin(owed)
		time.Sleep(100 * time.Millisecond)
		begin(1)
		time.Sleep(10 * time.Millisecond)
		busy.Store(false)
		reads.Wait()
	})
}
