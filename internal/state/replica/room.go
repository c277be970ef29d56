package replica

import (
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
)

// Footprint returns a running range's, as of the last beat. Any goroutine may call it.
func (h *Host) Footprint(id event.Range) checkpoint.Footprint { return h.measured.Get(id) }

// Reserve has a passive standby counted at its publisher's size, which a takeover would need. The standby's own size
// won't do: a cold one has none, and a flood or a backlog can fill a node between two checkpoints. Any goroutine may call it.
func (h *Host) Reserve(id event.Range, size checkpoint.Footprint) { h.reserved.Set(id, size) }

// measure returns the room that a range needs here. A range that is not held needs none, or is loading and of unknown size.
func (h *Host) measure(id event.Range) (size checkpoint.Footprint, held bool) {
	r, p := h.slots[id].Load(), h.preloads[id]
	if r != nil {
		r.mu.Lock()
		size = checkpoint.Footprint{Cells: int64(r.windows.CellCount()), Bytes: r.memoryBytes()}
		r.mu.Unlock()
		h.measured.Set(id, size)
	} else if p != nil {
		size = checkpoint.Footprint{Cells: p.cells, Bytes: p.bytes}
	}
	if h.reports[id].Role != checkpoint.Passive && !h.waking[id].Load() {
		return size, r != nil
	}
	reserved := h.reserved.Get(id)
	return checkpoint.Footprint{Cells: max(size.Cells, reserved.Cells), Bytes: max(size.Bytes, reserved.Bytes)}, true
}

// Room measures the node's ranges against its memory, and scales that to all the region's ranges.
func (s *sink) Room() *feedpb.Room {
	var cells, bytes, held int64
	for id := range s.slots {
		if size, ok := (*Host)(s).measure(event.Range(id)); ok {
			cells += size.Cells
			bytes += size.Bytes
			held++
		}
	}
	if held == 0 || s.cfg.Memory == nil {
		return nil
	}
	scaled := func(room budget.Room) (used, free int64) {
		return room.Used * int64(len(s.slots)) / held, room.Free * int64(len(s.slots)) / held
	}
	room, memory := new(feedpb.Room), s.cfg.Memory()
	room.Cells, room.FreeCells = scaled(memory.ForCells(cells))
	room.Bytes, room.FreeBytes = scaled(memory.ForWindows(bytes))
	return room
}

// DiskRoom does the same for the checkpoints here, and the disk.
func (s *sink) DiskRoom() *feedpb.DiskRoom {
	if s.cfg.Memory == nil || s.cfg.FreeDisk == nil {
		return nil
	}
	var bytes, held int64
	s.mu.Lock()
	for _, report := range s.reports {
		bytes, held = bytes+report.Bytes, held+1
	}
	s.mu.Unlock()
	free, known := s.cfg.FreeDisk()
	if held == 0 || !known {
		return nil
	}
	ranges := int64(len(s.slots))
	return &feedpb.DiskRoom{Bytes: bytes * ranges / held, FreeBytes: min(free/held, budget.Unlimited.Free/2/ranges) * ranges}
}

func (s *sink) Numbers() *registerpb.Numbers {
	var product event.Product
	var signal event.Signal
	var saved *registerpb.Numbers
	current := s.cfg.Cluster.Current()
	for _, r := range s.running {
		r.mu.Lock()
		ofProduct, ofSignal := r.windows.HighestNumbers()
		r.mu.Unlock()
		product = max(product, ofProduct)
		signal = max(signal, ofSignal)
		if int(ofProduct) > len(current.Products) || int(ofSignal) > len(current.Signals) {
			saved = catalog.JoinNumbers(saved, r.origin.Names)
		}
	}
	return catalog.JoinNumbers(catalog.NumbersOf(current, product, signal), saved)
}

func (s *sink) Busy() float64 { return s.cfg.Busy.Share() }

// listCells tells a log's leader which cells a range has in memory.
func (h *Host) listCells(to actor.Addr, ask *feedpb.ListCells) {
	if int(ask.Range) >= len(h.slots) || to.Region != h.region {
		return
	}
	if r := h.slots[ask.Range].Load(); r != nil {
		r.mu.Lock()
		cells := r.windows.Cells()
		r.mu.Unlock()
		set := budget.NewCellSet(len(cells)+int(ask.Room), ask.Salt)
		for _, cell := range cells {
			set.Add(cell)
		}
		h.env.Send(to, &feedpb.KnownCells{Range: ask.Range, Room: ask.Room, Salt: set.Salt, Slots: set.Slots})
	}
}
