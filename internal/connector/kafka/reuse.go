package kafka

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

// The cluster keeps a digest for each batch. So it takes an event with a known identity for a duplicate if the event comes in a batch of other
// bounds, and its time lies within the stored batch's. Records' own identities can be reused in that way, so the connector looks for that itself.

const (
	chunkSeqs = 32
	// Each of two generations has up to this many chunks, which is 4 million events in about 30 MB.
	maxChunks = 1 << 17
)

// recent has a digest of each event that was lately sent in a run of several. The cluster has a digest of each that went alone.
type recent struct{ young, old map[chunkKey]*chunk }

type chunkKey struct {
	source string
	number uint64
}

type chunk struct {
	digests [chunkSeqs]uint32 // zero for a seq that hasn't been sent
	// The times of the runs that these were in. The cluster judges an event outside those, and may have rightly forgotten the first.
	earliest, latest event.Millis
}

func digestOf(e []event.Event) uint32 { return max(1, event.Summarize(0, e).Digest) }

func (m *recent) find(key chunkKey, create bool) *chunk {
	if found := m.young[key]; found != nil {
		return found
	}
	found := m.old[key]
	if !create {
		return found
	} else if found == nil {
		found = new(chunk)
	}
	if m.young == nil || len(m.young) == maxChunks {
		m.old = m.young
		m.young = map[chunkKey]*chunk{}
	}
	m.young[key] = found
	return found
}

// admit remembers a run's events, and returns the indexes of those whose identities have had other events.
func (m *recent) admit(r run) (reused []int) {
	times := event.Summarize(r.firstSeq, r.events)
	for i := 0; i < len(r.events); {
		seq := r.firstSeq + uint64(i)
		slot := int(seq % chunkSeqs)
		c := m.find(chunkKey{r.source, seq / chunkSeqs}, len(r.events) > 1)
		if c == nil {
			return nil
		}
		for ; slot < chunkSeqs && i < len(r.events); slot++ {
			digest := digestOf(r.events[i : i+1])
			if t := r.events[i].Time; c.digests[slot] == 0 {
				c.digests[slot] = digest
			} else if c.digests[slot] != digest && t >= c.earliest && t <= c.latest {
				reused = append(reused, i)
			} else if c.digests[slot] != digest {
				*c = chunk{} // which of the two the cluster holds is no longer known
			}
			i++
		}
		if c.earliest == 0 || times.Earliest < c.earliest {
			c.earliest = times.Earliest
		}
		c.latest = max(c.latest, times.Latest)
	}
	return reused
}

// sift takes out of some runs the events that reuse an identity.
func (m *recent) sift(runs []run) (kept []run, dead []letter) {
	kept = make([]run, 0, len(runs))
	for _, r := range runs {
		from := 0
		for _, i := range m.admit(r) {
			dead = append(dead, letter{r.records[i], client.IdentityReused, fieldsReused})
			if from < i {
				kept = append(kept, r.part(from, i))
			}
			from = i + 1
		}
		if from < len(r.events) {
			kept = append(kept, r.part(from, len(r.events)))
		}
	}
	return kept, dead
}

const batchDiffers = "the cluster has this record's identity in a batch with other events, but can't say which of them differ, so the record may not have counted. " +
	"Do two producers share a name, or has a mirror's connector another --mapping?"

// storeSingly is for a run by fields that the cluster has refused. It sends each record alone, to learn which is to blame.
// But an event alone is judged only by its time. So if a stored batch differs and none of its records is refused, all are dead letters.
func (s *session) storeSingly(ctx context.Context, r run) ([]letter, error) {
	dead, err := s.store(ctx, r.singles())
	if err != nil {
		return nil, err
	}
	blamed := map[*kgo.Record]bool{}
	for _, l := range dead {
		blamed[l.of] = true
	}
	for firstSeq, records := range event.Pages(r.firstSeq, r.records) {
		listed, err := s.Cluster.ListBatchesAt(ctx, r.source, firstSeq, len(records))
		if err != nil {
			return nil, err
		}
		var suspects []*kgo.Record
		for _, batch := range listed.Batches {
			from := int(batch.FirstSeq - r.firstSeq)
			if from < 0 || from+int(batch.Count) > len(r.records) {
				continue
			}
			covered := r.part(from, from+int(batch.Count))
			if event.Summarize(batch.FirstSeq, covered.events).Digest != batch.Digest &&
				!slices.ContainsFunc(covered.records, func(record *kgo.Record) bool { return blamed[record] }) {
				suspects = append(suspects, covered.records...)
			}
		}
		for _, record := range suspects {
			if !blamed[record] { // batches overlap if both regions took them
				blamed[record] = true
				dead = append(dead, letter{record, client.IdentityReused, batchDiffers})
			}
		}
	}
	return dead, nil
}
