package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

const mirroredCell Cell = 0x892a100d2c3ffff

// mirrorRig plays a stream, and the Client's reads, to a Mirror of one zone.
type mirrorRig struct {
	*Mirror
	t *testing.T
}

func newMirrorRig(t *testing.T, o MirrorOptions) mirrorRig {
	c := &Client{seen: newVersions(1 << 10)}
	c.grid.Store(&Grid{Resolution: 9})
	c.table.Store(&table{own: &region{ranges: make([][]*node, 8)}})
	m := newMirror(c, o)
	c.mirrors.add(m)
	return mirrorRig{m, t}
}

func (r mirrorRig) open() {
	if err := r.begin([]uint64{uint64(mirroredCell.Zone())}); err != nil {
		r.t.Fatal(err)
	}
}

func (r mirrorRig) update(u *apiv1.MirrorUpdate) {
	if _, err := r.apply(u); err != nil {
		r.t.Fatal(err)
	}
}

func (r mirrorRig) row(version, tenths uint64, watermark time.Time) {
	step := &apiv1.MirrorUpdate_Step{RangeTerm: 1, WatermarkMs: watermark.UnixMilli()}
	for _, v := range []uint64{uint64(mirroredCell), 0, version, 0, tenths, 10, 0, 0, 0, 0} {
		step.Rows = binary.AppendUvarint(step.Rows, v)
	}
	r.update(&apiv1.MirrorUpdate{Steps: []*apiv1.MirrorUpdate_Step{step}})
}

func (r mirrorRig) tell(snapshotDone bool) {
	time.Sleep(time.Millisecond)
	r.update(&apiv1.MirrorUpdate{SnapshotDone: snapshotDone, WatermarkMs: time.Now().UnixMilli()})
}

func readOf(version uint64, multiplier float64) *apiv1.Multiplier {
	return &apiv1.Multiplier{Epoch: 1, Version: version, Multiplier: multiplier, WatermarkMs: time.Now().UnixMilli()}
}

func (r mirrorRig) read(version uint64, multiplier float64) {
	r.client.admit(mirroredCell, readOf(version, multiplier))
}

func (r mirrorRig) gives(want string) {
	r.t.Helper()
	m, err := r.Multiplier(mirroredCell)
	got := fmt.Sprintf("%v at version %d", m.GetMultiplier(), m.GetVersion())
	if m.GetPartial() {
		got += ", partial"
	} else if errors.Is(err, ErrStale) {
		got = "stale"
	} else if err != nil {
		got = string(ReasonOf(err))
	}
	if got != want {
		r.t.Errorf("got %s, want %s", got, want)
	}
}

func TestAMirror(t *testing.T) {
	for name, play := range map[string]func(mirrorRig){
		"refuses once its watermark is 2 s old": func(r mirrorRig) {
			r.open()
			r.tell(true)
			time.Sleep(1999 * time.Millisecond)
			r.gives("1 at version 0")
			time.Sleep(time.Millisecond)
			r.gives("stale")
			r.options.AllowPartial = true
			r.gives("1 at version 0, partial")
		},
		"goes by the node's clock if its own is slow": func(r mirrorRig) {
			r.open()
			r.update(&apiv1.MirrorUpdate{SnapshotDone: true, WatermarkMs: time.Now().Add(time.Hour).UnixMilli(), AgeMs: 1500})
			time.Sleep(500 * time.Millisecond)
			r.gives("stale")
		},
		"gives a price no watermark that was told before it came": func(r mirrorRig) {
			r.open()
			r.tell(true)
			r.row(1, 20, time.Now().Add(-time.Minute))
			r.gives("stale")
			r.tell(false)
			r.gives("2 at version 1")
		},
		"goes back neither from its client's read, nor on a stream that trails the last": func(r mirrorRig) {
			r.open()
			r.row(1, 20, time.Now())
			r.tell(true)
			r.read(2, 2.1)
			r.gives("2.1 at version 2")
			r.open()
			r.row(1, 20, time.Now())
			time.Sleep(time.Minute)
			r.tell(true)
			r.gives("2.1 at version 2")
		},
		"doesn't go back from a read that came before it": func(r mirrorRig) {
			r.read(5, 2)
			r.open()
			r.row(4, 19, time.Now())
			r.tell(true)
			r.gives("stale")
			r.row(5, 20, time.Now())
			r.gives("2 at version 5")
		},
		"keeps no surge that ended between two streams": func(r mirrorRig) {
			r.open()
			r.row(1, 20, time.Now())
			r.tell(true)
			time.Sleep(time.Minute)
			r.open()
			r.tell(true)
			r.gives("stale")
			r.keep(mirroredCell, r.mirroredOf(readOf(2, 1)), true)
			time.Sleep(time.Minute)
			r.tell(false)
			r.gives("1 at version 2")
		},
		"keeps no surge that a slow read brought from before the snapshot": func(r mirrorRig) {
			r.open()
			r.tell(true)
			r.read(1, 2)
			r.gives("2 at version 1")
			time.Sleep(2 * time.Second)
			r.tell(false)
			r.gives("stale")
		},
		"keeps a watch of its client from going back": func(r mirrorRig) {
			r.open()
			r.row(2, 11, time.Now())
			r.tell(true)
			r.gives("1.1 at version 2")
			if r.client.record(mirroredCell, readOf(1, 1), fromStream) != outdated {
				r.t.Error("an earlier version was admitted")
			}
		},
		"knows no cell outside its area": func(r mirrorRig) {
			r.open()
			r.tell(true)
			for _, cell := range []Cell{0x8928308280fffff, mirroredCell.For(1), mirroredCell.Parent(8), 0} {
				if m, err := r.Multiplier(cell); ReasonOf(err) != Invalid {
					r.t.Errorf("%v: got %v, %v", cell, m, err)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { play(newMirrorRig(t, MirrorOptions{})) })
		})
	}
}

func TestAReadElsewhereDoesNotWaitForAMirrorsUpdate(t *testing.T) {
	r := newMirrorRig(t, MirrorOptions{})
	r.open()
	elsewhere, _ := ParseCell("8928308280fffff")
	r.mu.Lock()
	defer r.mu.Unlock()
	admitted := make(chan bool, 1)
	go func() { admitted <- r.client.admit(elsewhere, readOf(1, 1)) }()
	select {
	case <-admitted:
	case <-time.After(10 * time.Second):
		t.Error("the read is waiting for the mirror's lock")
	}
}

func TestNoMirrorGoesBackFromAnotherOfItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ahead := newMirrorRig(t, MirrorOptions{})
		behind := mirrorRig{newMirror(ahead.client, MirrorOptions{}), t}
		ahead.client.mirrors.add(behind.Mirror)
		for _, r := range []mirrorRig{ahead, behind} {
			r.open()
			r.row(1, 15, time.Now())
			r.tell(true)
		}
		for i, look := range []func(){func() { ahead.Multiplier(mirroredCell) }, func() { ahead.Surges() }} {
			version := uint64(2 + i)
			ahead.row(version, 20, time.Now())
			look()
			if m, err := behind.Multiplier(mirroredCell); m.GetVersion() != version {
				t.Errorf("after version %d from one mirror, the other gives %v, %v", version, m, err)
			}
		}
	})
}
