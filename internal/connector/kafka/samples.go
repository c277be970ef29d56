package kafka

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	bucketLength = 10 * time.Second
	bucketMs     = event.Millis(bucketLength / time.Millisecond)
	maxBuckets   = 1 << 17
	// clockSlack is how far this machine's clock may be from the cluster's, for every event that can count to be sampled.
	clockSlack = 5 * time.Minute
)

// sample is a record, with a claim for each kind and cell of its events.
type sample struct {
	partition int32
	offset    int64
	timestamp time.Time
	claims    []stored.Claim
}

// sampler picks records that a reader of a mirror picks too: each partition's first in every bucket of event time, and its last before a lull.
// A mirror with other partitions still shares one for each bucket, since the first record that it copies is a first on both sides.
type sampler struct {
	seen  map[bucket]bool
	lasts map[int32]last // by partition

	repeats   []sample // see repeatLater
	repeatsAt time.Time
}

type bucket struct {
	partition, shape int32
	number           event.Millis
}

type last struct {
	sample
	readAt time.Time
}

func newSampler() *sampler { return &sampler{seen: map[bucket]bool{}, lasts: map[int32]last{}} }

// firsts returns the records that begin a bucket. It passes over events that the cluster will refuse for their age.
func (s *session) firsts(m *sampler, d *decoded) (firsts []sample) {
	if len(m.seen) > maxBuckets {
		clear(m.seen)
	}
	now := time.Now()
	maxAge, maxAhead := s.Cluster.AgeLimits()
	oldest := event.Millis(now.Add(-maxAge - clockSlack).UnixMilli())
	latest := event.Millis(now.Add(maxAhead + clockSlack).UnixMilli())
	for shape, c := range d.shapes {
		var current bucket
		previous := -1
		sampled := -1
		endPartition := func() {
			if previous != sampled {
				m.lasts[current.partition] = last{s.sampleOf(d, previous), now}
			}
		}
		for i, record := range d.records {
			t := c.events[i].Time
			if c.errs[i] != nil || t < oldest || t > latest || s.ReplacesIdentity != "" && record.Timestamp.Before(s.began) {
				continue
			}
			if b := (bucket{record.Partition, int32(shape), t / bucketMs}); b != current {
				if b.partition != current.partition {
					endPartition()
				}
				current = b
				if !m.seen[b] {
					m.seen[b] = true
					firsts = append(firsts, s.sampleOf(d, i))
					sampled = i
				}
			}
			previous = i
		}
		endPartition()
	}
	return firsts
}

// takeLasts returns the last record of each partition that has had none since some time.
func (m *sampler) takeLasts(since time.Time) (samples []sample) {
	for partition, l := range m.lasts {
		if !l.readAt.After(since) {
			samples = append(samples, l.sample)
			delete(m.lasts, partition)
		}
	}
	return samples
}

// repeatLater has samples claimed once more, as other content and after a random wait. Two readers that are
// in step can each make every first claim before the other's has arrived, and would never notice each other.
func (m *sampler) repeatLater(samples []sample) {
	if len(m.repeats) == 0 {
		m.repeatsAt = time.Now().Add(rand.N(bucketLength))
	}
	for _, repeat := range samples {
		repeat.claims = slices.Clone(repeat.claims)
		for i := range repeat.claims {
			repeat.claims[i].Content += " again"
		}
		m.repeats = append(m.repeats, repeat)
	}
}

func (m *sampler) takeRepeats() (due []sample) {
	if time.Now().After(m.repeatsAt) {
		due = m.repeats
		m.repeats = nil
	}
	return due
}

// sampleOf has the kind and cell in a claim's content, since another mapping may rightly make other events of the same record.
// It has the time too, since records of equal bytes may take theirs from Kafka.
func (s *session) sampleOf(d *decoded, i int) sample {
	record := d.records[i]
	var claims []stored.Claim
	for n, shape := range s.decoder.Shapes {
		if d.shapes[n].errs[i] != nil {
			continue
		}
		e := d.shapes[n].events[i]
		content := fmt.Sprintf("%x %x %d %x %d", xxhash.Sum64(record.Key), xxhash.Sum64(record.Value), uint8(e.Kind), uint64(e.Cell), e.Time)
		at := slices.IndexFunc(claims, func(c stored.Claim) bool { return c.Content == content })
		if at < 0 {
			at = len(claims)
			claims = append(claims, s.claimOf(content))
		}
		// Equal records that carry no identity may be two events, so readers by offset never contest each other.
		scheme := byOffsets
		if s.decoder.Identity != nil {
			scheme = s.decoder.Identity.Digest() + shape.Suffix()
		}
		claims[at].Schemes = append(claims[at].Schemes, scheme)
	}
	return sample{record.Partition, record.Offset, record.Timestamp, claims}
}
