package shard

import (
	"sync/atomic"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/log/debt"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// estate is what a retired replica leaves on its disk. Its courier goes on, so that status names the files, and an operator can have them sent.
type estate struct {
	courier *debt.Courier // nil unless there are such files or was an order, and the shard sleeps
	logs    atomic.Pointer[[]*apiv1.SetAsideLog]
}

// Estate lists the logs that a retired replica had set aside, and that may have the only copy of some events. Any goroutine may call it.
func (s *Shard) Estate() []*apiv1.SetAsideLog {
	if logs := s.estate.logs.Load(); logs != nil {
		return *logs
	}
	return nil
}

func (s *Shard) tendEstate(courier *debt.Courier) {
	if s.estate.courier != courier {
		return
	} else if !courier.Watching() {
		s.estate.close()
		return
	}
	courier.Tick(s.view)
	s.estate.logs.Store(new(courier.Describe()))
	s.env.After(timing.Report, func() { s.tendEstate(courier) })
}

func (e *estate) close() {
	if e.courier != nil {
		e.courier.Close()
	}
	e.courier = nil
	e.logs.Store(nil)
}

// anyCourier returns the replica's courier, or else the estate's, which may be nil.
func (s *Shard) anyCourier() *debt.Courier {
	if s.replica != nil {
		return s.courier
	}
	return s.estate.courier
}
