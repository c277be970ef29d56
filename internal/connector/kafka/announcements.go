package kafka

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// unregistered is the name by which --distinct-from knows every scheme that only connectors of version 4 have used.
const unregistered = "version-4"

// anyUnregistered reports whether such a connector has lately sent records under another scheme than these.
// That version reserves a page for each bit of a hash of its scheme, so another shows as a bit that none of these has.
func (s *session) anyUnregistered(ctx context.Context, known []scheme) (bool, error) {
	var explained [stored.AnnouncedBits][2]bool
	for _, scheme := range known {
		scheme.Details = nil // which that version lacks
		for i := range explained {
			explained[i][stored.AnnouncedBit(scheme.String(), i)] = true
		}
	}
	var others []stored.Claim
	for i, values := range explained {
		for value, found := range values {
			if !found {
				others = append(others, stored.BitClaim(s.Prefix, i, value))
			}
		}
	}
	made, err := stored.WhichMade(ctx, s.Cluster, others...)
	if client.ReasonOf(err) == client.Forbidden { // nor could that version ask, under this token
		return false, nil
	}
	return slices.Contains(made, true), err
}

// vettedByVersion4 reports whether that version has lately sent records of the topic, in this group and under this scheme.
// It made one of these claims with each poll that it sent. Unlike its offsets, they outlast a rewind.
func (s *session) vettedByVersion4(ctx context.Context) (bool, error) {
	reader := fmt.Sprintf("%q %q %q %q", s.life.stamp(), s.Topic, s.group, scheme{By: s.scheme.By, Events: s.scheme.Events})
	made, err := stored.WhichMade(ctx, s.Cluster,
		stored.Claim{Source: s.Prefix + "claims", Content: "vetted " + reader},
		stored.Claim{Source: s.Prefix + "claims", Content: "vetted in a cut " + reader})
	if client.ReasonOf(err) == client.Forbidden { // nor could that version check anything, under this token
		return false, nil
	}
	return err == nil && slices.Contains(made, true), err
}

// refusedByVersion4 reports whether a record near where that version stopped is claimed under other identities.
// It claimed the first record of every 10 s of event time, and the last before a pause.
func (s *session) refusedByVersion4(ctx context.Context, partition int32, offset int64) (bool, error) {
	const near, bucketMs = 50, 10_000
	records, err := s.recordsBetween(ctx, partition, max(s.starts[partition], offset-near), offset+maxPollRecords)
	if err != nil {
		return false, err
	}
	d, err := s.decode(ctx, records, true)
	if err != nil {
		return false, err
	}
	schemes := []string{byOffsets}
	if s.decoder.Identity != nil {
		schemes = nil
		for _, shape := range s.decoder.Shapes {
			schemes = append(schemes, s.decoder.Identity.Digest()+shape.Suffix())
		}
	}
	for _, c := range d.shapes {
		var bucket int64
		for i, record := range records {
			e := c.events[i]
			if c.errs[i] != nil || int64(e.Time)/bucketMs <= bucket && record.Offset > offset+near {
				continue
			}
			bucket = int64(e.Time) / bucketMs
			content := fmt.Sprintf("%x %x %d %x %d", xxhash.Sum64(record.Key), xxhash.Sum64(record.Value), uint8(e.Kind), uint64(e.Cell), e.Time)
			state, err := stored.Claim{Source: s.Prefix + "claims", Content: content, Schemes: schemes}.State(ctx, s.Cluster)
			if client.ReasonOf(err) == client.Forbidden {
				return false, nil
			} else if err != nil || state == stored.Contested {
				return err == nil, err
			}
		}
	}
	return false, nil
}
