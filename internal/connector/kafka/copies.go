package kafka

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// A topic and its mirror have nothing in common but their records, so the scheme that is stored in one Kafka binds no reader of the other.
// Every connector therefore claims its samples in the cluster, and stops at one that has been claimed under another scheme.
// It sends no record until the first of that record's partition and bucket is claimed, and none at all until its group is vetted.

const maxQuestionsAtOnce = 8

func (s *session) claimOf(content string, schemes ...string) stored.Claim {
	return stored.Claim{Source: s.Prefix + "claims", Content: content, Schemes: schemes}
}

// claimRecords must succeed before any of a poll's records is sent. It is for empty polls too.
func (s *session) claimRecords(ctx context.Context, d *decoded) error {
	if s.samples == nil {
		return nil
	}
	picked := append(s.firsts(s.samples, d), s.samples.takeLasts(time.Now().Truncate(bucketLength))...)
	samples := slices.Concat(picked, s.samples.takeRepeats())
	if len(samples) == 0 {
		return nil
	}
	standing, err := s.vet(ctx, samples)
	if vetted, _ := s.standings(); standing.Content == vetted.Content { // a group that began in a cut is the one to stop, and is vetted again
		s.samples.repeatLater(picked)
	}
	if err == nil {
		_, err = s.unclaimed(ctx, samples)
	}
	if err == nil {
		err = stored.Store(ctx, s.Cluster, slices.Concat(s.ownScheme().Announcement(), claimsOf(samples), []stored.Claim{standing})...)
	}
	if client.ReasonOf(err) == client.Forbidden {
		s.Logger.Warn("a mirror under another mapping can't be noticed: give a --source-prefix that the token allows", "error", err)
		s.samples = nil
		return nil
	}
	return err
}

func claimsOf(samples []sample) (claims []stored.Claim) {
	for _, sample := range samples {
		claims = append(claims, sample.claims...)
	}
	return claims
}

// unclaimed returns the samples that nobody has claimed. It fails if any is claimed under another scheme.
func (s *session) unclaimed(ctx context.Context, samples []sample) (free []sample, _ error) {
	states := make([]stored.State, len(samples))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxQuestionsAtOnce)
	for i, sample := range samples {
		asking.Go(func() (err error) {
			for _, claim := range sample.claims {
				if states[i], err = claim.State(ctx, s.Cluster); err != nil {
					return err
				} else if states[i] == stored.Contested {
					return sample.contested()
				}
			}
			return nil
		})
	}
	err := asking.Wait()
	for i, sample := range samples {
		if states[i] == stored.Free {
			free = append(free, sample)
		}
	}
	return free, err
}

func (s sample) contested() error {
	return fmt.Errorf("%w: another connector gives other identities to a copy of the record at offset %d of partition %d. "+
		"Give a topic and its mirrors the same --mapping. To go on past such records once they have it, give --replace-identity copies",
		errOtherScheme, s.offset, s.partition)
}
