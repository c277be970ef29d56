package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// Within claimedWithin of sending a record, a connector has claimed that record or a later one of its partition.
	claimedWithin = bucketLength + pollTimeout + timing.Fresh
	// announcedSamples is how many of a window's samples are announced.
	announcedSamples = 8
)

// vet fails if this group's topic is a copy of one that is read under another scheme. A group may begin in the middle of a bucket, or ahead
// of the other reader, so its own first samples are not enough. It is vetted before it first sends, and again if that was in a cut.
// The standing that vet returns is to be stored with each claim, and so lasts as long as the group's events can be sent again.
func (s *session) vet(ctx context.Context, samples []sample) (standing stored.Claim, _ error) {
	vetted, provisional := s.standings()
	if made, err := vetted.Made(ctx, s.Cluster); made || err != nil {
		return vetted, err
	}
	if err := stored.Store(ctx, s.Cluster, s.ownScheme().Announcement()...); err != nil {
		return standing, err
	}
	cutOff, err := s.hearTwin(ctx)
	if err != nil {
		return standing, err
	}
	again, err := provisional.Made(ctx, s.Cluster)
	if again && cutOff || err != nil {
		return provisional, err
	}
	rivalled, err := s.ownScheme().Rivalled(ctx, s.Cluster)
	var windows [][]sample
	if err == nil && rivalled {
		if windows, err = s.windowsAround(ctx, samples, again); err == nil {
			cutOff, err = s.contend(ctx, append(windows, samples))
		}
	}
	if err == nil && s.from != nil { // so that a reader which begins earlier finds the bucket claimed that this group begins in
		var before []sample
		if before, err = s.sampleWindow(ctx, s.From.Add(-claimedWithin), s.From); err == nil {
			before, err = s.unclaimed(ctx, before)
		}
		windows = append(windows, before)
	}
	if err == nil {
		err = stored.Store(ctx, s.Cluster, claimsOf(slices.Concat(windows...))...)
	}
	if cutOff {
		return provisional, err
	}
	return vetted, err
}

func (s *session) standings() (vetted, provisional stored.Claim) {
	reader := fmt.Sprintf("%q %q %q %q", s.life.stamp(), s.Topic, s.group, schemeOf(s.decoder.Mapping))
	return s.claimOf("vetted " + reader), s.claimOf("vetted in a cut " + reader)
}

// ownScheme is announced by every connector, so that a group need look for no copies while all have one scheme.
func (s *session) ownScheme() stored.Claim {
	return s.claimOf("schemes", schemeOf(s.decoder.Mapping).String())
}

// hearTwin waits for all that the other region has stored so far, unless it is cut off.
func (s *session) hearTwin(ctx context.Context) (cutOff bool, _ error) {
	lister := stored.Lister{Client: s.Cluster}
	if _, err := lister.Page(ctx, s.ownScheme().Source, 0); err != nil && client.ReasonOf(err) != client.Conflict {
		return false, err
	}
	return lister.CutOff, nil
}

// windowsAround samples the whole topic around the earliest of some records, and at its end.
// It waits for other readers to claim more if this group has claimed the present bucket itself,
// or if the topic may be a mirror that has only just begun, without the first record of a bucket.
func (s *session) windowsAround(ctx context.Context, samples []sample, claimedAny bool) ([][]sample, error) {
	earliest := slices.MinFunc(samples, func(a, b sample) int { return a.timestamp.Compare(b.timestamp) }).timestamp
	from := earliest.Add(-claimedWithin)
	to := earliest.Add(claimedWithin)
	read := func() ([][]sample, error) {
		around, aroundErr := s.sampleWindow(ctx, from, to)
		end, endErr := s.sampleWindow(ctx, time.Now().Add(-claimedWithin), time.Now())
		return [][]sample{around, end}, cmp.Or(aroundErr, endErr)
	}
	young := maps.Equal(s.offsetsAt(ctx, from), listOffsets(ctx, s.admin.ListStartOffsets, s.Topic)) &&
		!anyBefore(listOffsets(ctx, s.admin.ListEndOffsets, s.Topic), s.offsetsAt(ctx, to))
	if !claimedAny {
		windows, err := read()
		if err != nil || !young {
			return windows, err
		}
		all := slices.Concat(windows...)
		if free, err := s.unclaimed(ctx, all); err != nil || len(free) < len(all) { // a claim under either scheme settles it
			return windows, err
		}
	}
	s.Logger.Info("other connectors have other identities; waiting to see that this topic is no mirror of theirs", "for", claimedWithin)
	if err := pause(ctx, claimedWithin); err != nil {
		return nil, err
	}
	return read()
}

// anyBefore reports whether some partition's offset is before its end.
func anyBefore(ends, offsets map[int32]int64) bool {
	for partition, offset := range offsets {
		if offset < ends[partition] {
			return true
		}
	}
	return false
}

// contend fails if any sample is claimed under another scheme, or is about to be.
// Two groups that are vetted at once each announce samples before they ask, so at least one sees the other.
func (s *session) contend(ctx context.Context, windows [][]sample) (cutOff bool, _ error) {
	var announced []sample
	for _, window := range windows {
		free, err := s.unclaimed(ctx, window)
		if err != nil {
			return false, err
		}
		slices.SortFunc(free, func(a, b sample) int { return cmp.Compare(a.claims[0].Content, b.claims[0].Content) })
		announced = append(announced, free[:min(len(free), announcedSamples)]...)
	}
	var announcements []stored.Claim
	for _, claim := range claimsOf(announced) {
		announcements = append(announcements, claim.Announcement()...)
	}
	if err := stored.Store(ctx, s.Cluster, announcements...); err != nil {
		return false, err
	}
	cutOff, err := s.hearTwin(ctx)
	if err != nil {
		return false, err
	}
	for _, sample := range announced {
		for _, claim := range sample.claims {
			if rivalled, err := claim.Rivalled(ctx, s.Cluster); err != nil {
				return false, err
			} else if rivalled {
				return false, sample.contested()
			}
		}
	}
	_, err = s.unclaimed(ctx, slices.Concat(windows...)) // the twin's latest claims have crossed by now
	return cutOff, err
}

// offsetsAt returns each partition's first offset with a timestamp from t on, or else its end.
func (s *session) offsetsAt(ctx context.Context, t time.Time) map[int32]int64 {
	return listOffsets(ctx, func(ctx context.Context, topics ...string) (kadm.ListedOffsets, error) {
		return s.admin.ListOffsetsAfterMilli(ctx, max(0, t.UnixMilli()), topics...)
	}, s.Topic)
}

// sampleWindow reads every partition that has a leader between two timestamps, and sends nothing.
func (s *session) sampleWindow(ctx context.Context, from, to time.Time) (samples []sample, _ error) {
	err := whenReady(ctx, s.Logger, func() error {
		samples = nil
		starts := s.offsetsAt(ctx, from)
		ends := s.offsetsAt(ctx, to)
		if len(starts) == 0 || len(ends) == 0 {
			return errors.New("no partition's leader gives its offsets")
		}
		var mu sync.Mutex
		var reading errgroup.Group
		reading.SetLimit(maxQuestionsAtOnce)
		for partition, start := range starts {
			reading.Go(func() error {
				found, err := s.sampleOffsets(ctx, partition, span{start, ends[partition]})
				mu.Lock()
				defer mu.Unlock()
				samples = append(samples, found...)
				return err
			})
		}
		return reading.Wait()
	})
	return samples, err
}

func (s *session) sampleOffsets(ctx context.Context, partition int32, offsets span) (samples []sample, _ error) {
	m := newSampler()
	for next := offsets.From; next < offsets.To; {
		records, after, err := fetchOnce(ctx, s.kafka, s.Topic, partition, next, readCommitted)
		if err != nil && !errors.Is(err, kerr.OffsetOutOfRange) {
			return nil, err
		} else if after <= next {
			break
		}
		d, err := s.decode(ctx, records, true)
		if err != nil {
			return nil, err
		}
		samples = append(samples, s.firsts(m, d)...)
		next = after
	}
	return append(samples, m.takeLasts(time.Now())...), nil
}
