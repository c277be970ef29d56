package kafka

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// If the cluster has another event for a record's offset, either Kafka was restored from copies of
// its disks and the record is new, or the record has counted under another mapping. Only the user
// knows which. A new record counts under a second name, which from then on every source looks for
// first, since the cluster may forget the offset's first event sooner.
// See journal/bugs/REC-8-kafka-repeats-an-offset.md.

// The values of Source.ReusedOffsets.
const (
	StopAtReused       = "stop"
	CountReused        = "count"
	DeadLetterOnReused = "dead-letter"
)

const offsetReused = "the cluster has another event for this offset: either the record has counted under another --mapping, " +
	"or Kafka was restored from copies of its disks, and this record has not counted"

var errOffsetsWentBack = fmt.Errorf("the group's offsets have gone back, as when Kafka is restored: %w", errStartOver)

// checkNotRestored must succeed before each commit. A source that runs through a restore may keep
// its place in its group, and its positions may then be past new records. Only the group's offsets
// show that, and a commit would overwrite them.
func (s *session) checkNotRestored(ctx context.Context) error {
	offsets, err := committed(ctx, s.admin, s.group, s.Topic)
	for partition, offset := range offsets {
		if offset.At >= 0 && s.positions.committedPast(partition, offset.At) {
			s.wentBack.Store(true)
		}
	}
	if s.wentBack.Load() {
		return errOffsetsWentBack
	}
	return err
}

// secondNamesClaim says that some of the topic's records have second names. It is made just before
// each is sent, and so lasts for as long as they can be sent again.
func (s *session) secondNamesClaim() stored.Claim {
	return stored.Claim{Source: registrySource, Content: "second names in " + s.readClaims()[1].Content}
}

// underSecondName returns a run by offset as it is sent when its offsets belong to lost records.
func (s *session) underSecondName(r run) run {
	r.source = fmt.Sprintf("%srestored/%.12x", s.Prefix, sha256.Sum256([]byte(r.source)))
	r.second, r.short = true, false
	return r
}

// afterReusedOffset deals with a run of one record, whose offset has another event.
func (s *session) afterReusedOffset(r run) (again []run, dead []letter, _ error) {
	if r.firstTried != nil { // the other reading has not helped
		r.events = r.firstTried
	}
	record := r.records[0]
	switch {
	case s.ReusedOffsets == DeadLetterOnReused:
		return nil, []letter{{record, client.IdentityReused, offsetReused}}, nil
	case s.ReusedOffsets == CountReused && !r.second:
		return []run{s.underSecondName(r)}, nil, nil
	}
	advice := "If Kafka was restored from copies of its disks, the record is new: run the source with --reused-offsets count until it has caught up. " +
		"If the record was read before under another --mapping, it has counted: use that mapping, or give --reused-offsets dead-letter"
	if r.second {
		advice = "The offset has been reused before, and can't count a third time: give --reused-offsets dead-letter, and write those records to the topic again if they are new"
	}
	return nil, nil, fmt.Errorf("the cluster has another event for offset %d of partition %d. %s", record.Offset, record.Partition, advice)
}

// announceSecondNames must succeed before any run is sent under a second name. It waits out a cut,
// in which the other region might lack the first event, and so count the record under its first name.
func (s *session) announceSecondNames(ctx context.Context) error {
	if err := stored.Store(ctx, s.Cluster, s.secondNamesClaim()); err != nil {
		return err
	}
	s.hasSecondNames.Store(true)
	for {
		if cutOff, err := s.hearTwin(ctx); err != nil || !cutOff {
			return err
		}
		s.Logger.Warn("waiting for the other region, before records with reused offsets are counted")
		if err := pause(ctx, startRetryEvery); err != nil {
			return err
		}
	}
}

// keepSecondNames splits off the records that the cluster has under their second names.
func (s *session) keepSecondNames(ctx context.Context, runs []run) (split []run, _ error) {
	if s.decoder.Identity != nil || !s.hasSecondNames.Load() {
		return runs, nil
	}
	taken := map[stored.Page][]span{}
	for _, r := range runs {
		second := s.underSecondName(r)
		from, wasSecond := 0, false
		flush := func(to int) {
			if wasSecond {
				split = append(split, second.part(from, to))
			} else if to > from {
				split = append(split, r.part(from, to))
			}
		}
		for i := range r.records {
			seq := r.firstSeq + uint64(i)
			page := stored.PageOf(second.source, seq)
			if _, asked := taken[page]; !asked {
				listed, err := s.Cluster.ListBatches(ctx, second.source, seq>>event.PageBits)
				if err != nil {
					return nil, err
				}
				taken[page] = nil
				for _, b := range listed.Batches {
					taken[page] = append(taken[page], span{int64(b.FirstSeq), int64(b.FirstSeq) + int64(b.Count)})
				}
			}
			if isSecond := anyHas(taken[page], int64(seq)); isSecond != wasSecond {
				flush(i)
				from, wasSecond = i, isSecond
			}
		}
		flush(len(r.records))
	}
	return split, nil
}

// withFareOf4 returns a run's one event as it was before the mapping of a topic that version 4 began
// got its fare.for. The record may be stored so, and is then a duplicate.
func (s *session) withFareOf4(r run) (_ event.Event, differs bool) {
	if s.reading == mendedReading {
		return event.Event{}, false
	}
	former := *s.decoder
	former.Mapping = former.WithFaresOf4()
	for n, c := range former.decode(r.records, s.Cluster.Grid(), true).shapes {
		if strings.HasSuffix(r.source, former.Shapes[n].Suffix()) && c.errs[0] == nil && c.events[0] != r.events[0] {
			return c.events[0], true
		}
	}
	return event.Event{}, false
}
