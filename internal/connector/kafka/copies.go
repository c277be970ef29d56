package kafka

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A topic and its mirror have nothing in common but their records, so the scheme that is stored in one Kafka binds no reader of the other.
// Every connector therefore claims a sample of its records in the cluster, and stops at one that has been claimed under another scheme.
// The sample is the record of least hash in each bucket of event time, which every reader finds whatever its order, partitions or rate.

const (
	bucketMs event.Millis = 10_000
	// Of a backlog, only the latest buckets are claimed.
	maxSamplesAtOnce = 8
	maxBuckets       = 1 << 12
)

// sample is a record, with a claim for each kind and cell of its events.
type sample struct {
	record *kgo.Record
	claims []stored.Claim
}

type sampler struct {
	mu        sync.Mutex
	least     map[event.Millis]uint64 // hash, by bucket
	unclaimed map[event.Millis]sample
	forbidden sync.Once
}

func newSampler() *sampler {
	return &sampler{least: map[event.Millis]uint64{}, unclaimed: map[event.Millis]sample{}}
}

// noteSamples keeps each record that has the least hash so far in its bucket.
func (s *session) noteSamples(d *decoded) {
	s.samples.mu.Lock()
	defer s.samples.mu.Unlock()
	if len(s.samples.least) > maxBuckets {
		clear(s.samples.least)
	}
	for i, record := range d.records {
		shape := slices.IndexFunc(d.shapes, func(c column) bool { return c.errs[i] == nil })
		if shape < 0 || s.ReplacesIdentity != "" && record.Timestamp.Before(s.began) {
			continue
		}
		bucket := d.shapes[shape].events[i].Time / bucketMs
		hash := xxhash.Sum64(record.Value)
		if least, known := s.samples.least[bucket]; !known || hash < least {
			s.samples.least[bucket] = hash
			s.samples.unclaimed[bucket] = sample{record, s.claimsOf(d, i)}
		}
	}
}

// claimsOf has the kind and cell in the content, since another mapping may rightly make other events of the same record.
func (s *session) claimsOf(d *decoded, i int) (claims []stored.Claim) {
	for n, shape := range s.decoder.Shapes {
		if d.shapes[n].errs[i] != nil {
			continue
		}
		e := d.shapes[n].events[i]
		content := fmt.Sprintf("%x %x %d %x", xxhash.Sum64(d.records[i].Key), xxhash.Sum64(d.records[i].Value), uint8(e.Kind), uint64(e.Cell))
		at := slices.IndexFunc(claims, func(c stored.Claim) bool { return c.Content == content })
		if at < 0 {
			at = len(claims)
			claims = append(claims, stored.Claim{Source: s.Prefix + "claims", Content: content})
		}
		// Equal records that carry no identity may be two events, so readers by offset never contest each other.
		scheme := byOffsets
		if s.decoder.Identity != nil {
			scheme = s.decoder.Identity.Digest() + shape.Suffix()
		}
		claims[at].Schemes = append(claims[at].Schemes, scheme)
	}
	return claims
}

func (s *sampler) take() (samples []sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	buckets := slices.Sorted(maps.Keys(s.unclaimed))
	for _, bucket := range buckets[max(0, len(buckets)-maxSamplesAtOnce):] {
		samples = append(samples, s.unclaimed[bucket])
	}
	clear(s.unclaimed)
	return samples
}

// keepClaiming waits at random, so that two readers of one record seldom both ask before either has claimed it.
func (s *session) keepClaiming(ctx context.Context) error {
	for {
		if err := pause(ctx, rand.N(timing.Fresh)); err != nil {
			return err
		}
		if err := s.claimSamples(ctx); err != nil {
			return err
		}
	}
}

// claimSamples fails only for a record that is contested. If the cluster doesn't answer, there will be other samples.
func (s *session) claimSamples(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Stuck)
	defer cancel()
	var claims []stored.Claim
	for _, sample := range s.samples.take() {
		for _, claim := range sample.claims {
			switch contested, err := claim.Contested(ctx, s.Cluster); {
			case contested:
				return fmt.Errorf("%w: another connector has given other identities to a copy of the record at offset %d of partition %d. "+
					"Give a topic and its mirrors the same --mapping. To go on past such records once they have it, give --replace-identity copies",
					errOtherScheme, sample.record.Offset, sample.record.Partition)
			case err == nil:
				claims = append(claims, claim)
			case client.ReasonOf(err) == client.Forbidden:
				s.samples.forbidden.Do(func() {
					s.Logger.Warn("a mirror under another mapping can't be noticed: give a --source-prefix that the token allows", "error", err)
				})
			}
		}
	}
	for _, claim := range claims {
		_ = claim.Store(ctx, s.Cluster)
	}
	return nil
}
