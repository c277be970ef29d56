package debt

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// files is a log that was set aside, open for reading. Entries that are not known to be committed count too,
// since a disk is the last to hear of a commit, and a send that was never answered may count once.
type files struct {
	log       *wal.Log
	state     ledger.Bare // as of end
	end       uint64      // the last entry that can be read
	confirmed event.Millis
}

func openFiles(aside wal.Aside, region event.Region, cluster *settings.Cluster) (*files, error) {
	log, snapshot, err := aside.Inspect()
	if err != nil {
		return nil, err
	}
	f := &files{log: log, end: log.Base().Index, state: ledger.Bare{Ledger: ledger.New(region, cluster, ledger.NewHistory(region), 0)}}
	err = quorum.RestoreBase(log, snapshot, f.state)
	for ; err == nil && f.end < min(log.Last().Index, aside.Last.Index); f.end++ {
		var e wal.Entry
		if e, err = log.Entry(f.end + 1); err == nil && !e.Roster && len(e.Data) > 0 {
			err = f.apply(e)
		}
	}
	if err != nil {
		log.Close()
		return nil, err
	}
	f.confirmed = f.state.TwinSaw()
	if p := f.state.Pairing(); p.GetLeftOut() == 0 {
		f.confirmed = max(f.confirmed, event.Millis(p.GetSalvagedThrough()))
	}
	return f, nil
}

func (f *files) apply(e wal.Entry) error {
	return f.state.Apply(quorum.Committed{Index: e.Index, Data: e.Data})
}

// blank returns a Handover that carries nothing.
func (f *files) blank() *shardpb.Handover {
	return &shardpb.Handover{Pairing: f.state.Pairing(), Numbers: f.state.Recovery().GetNumbers(), Confirmed: int64(f.confirmed)}
}

// read returns the next of a region's events after an index, and how far those go. The Handover is nil if nothing is left.
func (f *files) read(region event.Region, after uint64) (_ *shardpb.Handover, through uint64, _ error) {
	h, own := f.blank(), region == f.state.Region()
	bytes := 0
	for through = max(after, f.log.Base().Index); through < f.end && bytes < ledger.MaxShipmentBytes; through++ {
		stored, err := f.log.Entry(through + 1)
		e := new(shardpb.Entry)
		if err == nil && !stored.Roster {
			err = wire.Unmarshal(stored.Data, e)
		}
		if err != nil {
			return nil, after, err
		}
		add := func(closed int64, spans []byte) {
			if len(spans) > 0 {
				h.Entries = append(h.Entries, &shardpb.Held{Term: stored.Term, Index: stored.Index, Closed: closed, Spans: spans})
				bytes += ledger.WeighAll(spans)
			}
		}
		if own {
			add(e.Closed, e.Accepted)
			continue
		}
		for _, m := range e.Merged {
			add(cmp.Or(m.Closed, e.Closed), slices.Concat(m.Fresh, m.Echoes))
		}
	}
	if own && after == 0 && f.state.LastAmended() > f.confirmed {
		h.Register = f.state.Register().Records()
	}
	if h.Entries == nil && h.Register == nil {
		return nil, through, nil
	}
	return h, through, nil
}
