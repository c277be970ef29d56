package replica

import (
	"cmp"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// Room measures the node's ranges against its memory, and scales that to all the region's ranges.
func (s *sink) Room() *feedpb.Room {
	if len(s.running) == 0 || s.cfg.Memory == nil {
		return nil
	}
	var cells, bytes int64
	for _, r := range s.running {
		r.mu.Lock()
		cells, bytes = cells+int64(r.windows.CellCount()), bytes+r.memoryBytes()
		r.mu.Unlock()
	}
	held := int64(len(s.running))
	meanCells, meanBytes := cells/held, bytes/held // a cold standby needs its room too
	for _, p := range s.preloads {
		cells += cmp.Or(p.cells, meanCells)
		bytes += cmp.Or(p.bytes, meanBytes)
		held++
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

func (s *sink) HighestNumbers() (product event.Product, signal event.Signal) {
	for _, r := range s.running {
		r.mu.Lock()
		ofProduct, ofSignal := r.windows.HighestNumbers()
		r.mu.Unlock()
		product = max(product, ofProduct)
		signal = max(signal, ofSignal)
	}
	return product, signal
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
