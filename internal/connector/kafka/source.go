package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
)

// Source sends a topic's records to a cluster as events.
//
// Every connector gives a record the same identity (see names and scheme), so it may be sent any
// number of times, by any number of connectors. That leaves one rule: an offset
// is committed only after every record before it is acknowledged, by the cluster
// or as a dead letter. No transaction is needed.
type Source struct {
	Kafka       []kgo.Opt
	Cluster     *client.Client
	Topic       string
	DeadLetters string // a topic
	Group       string // or "" for one that is named for the cluster and the region
	Prefix      string // of the events' sources
	Logger      *slog.Logger
	Encoding
	// From is where the cluster's first reading of the topic begins, by the records' timestamps. Zero is the topic's start.
	From time.Time
	// ReplacesIdentity names a scheme of identities that the topic has had, and that the mapping's is to replace.
	ReplacesIdentity string
	// DistinctFrom names identities under which, on the user's word, none of the topic's records is ever read.
	DistinctFrom []string
	// WithoutTwin is the user's word that the other region, while it is cut off, reads none of the topic's records under other identities.
	WithoutTwin bool
	// AllowCompacted and AllowNoTopicID accept a topic in which records could be lost unnoticed.
	AllowCompacted, AllowNoTopicID bool
	// ReusedOffsets says what to do with a record whose offset has another event. Empty is StopAtReused.
	ReusedOffsets string

	decoder  *decoder
	decoder4 *decoder // for what version 4 began
	scheme   scheme
	meters   *sourceMeters
	current  atomic.Pointer[session] // nil until the first knows its topic
}

// Register must come before Run. It needs no other field, so a source that can't reach the cluster yet has metrics too.
func (s *Source) Register(metrics prometheus.Registerer) {
	s.meters = newSourceMeters(metrics, lagMeter{s})
}

// Check refuses settings that are at odds. It needs no cluster, and must come before Run.
func (s *Source) Check() (err error) {
	if !slices.Contains([]string{"", StopAtReused, CountReused, DeadLetterOnReused}, s.ReusedOffsets) {
		return errors.New("--reused-offsets must be stop, count or dead-letter")
	}
	if s.decoder, err = s.Encoding.decoder(); err != nil {
		return err
	}
	former := s.Encoding
	former.version4 = true
	if s.decoder4, err = former.decoder(); err != nil {
		return err
	}
	s.scheme = s.decoder.scheme()
	for _, shape := range s.decoder.Shapes {
		if most := maxPrefixBytes - len(shape.Suffix()); len(s.Prefix) > most {
			return fmt.Errorf("--source-prefix has %d bytes, and the most is %d", len(s.Prefix), most)
		}
	}
	return nil
}

// Run returns when ctx ends, or on a failure that needs an operator.
func (s *Source) Run(ctx context.Context) (err error) {
	if err := s.decoder.CheckGrid(s.Cluster.Grid()); err != nil {
		return err
	}
	if err := s.awaitUpgrade(ctx); err != nil {
		return err
	}
	err = startingOver(ctx, s.Logger, s.runSession)
	if errors.Is(err, kerr.GroupAuthorizationFailed) {
		return fmt.Errorf("under Kafka's ACLs, this user needs Read on the groups whose names start with %q, and on its --group: %w", groupPrefix, err)
	}
	return err
}

// groups returns the group to join, and the one that an earlier release joined when it was given the same flags.
func (s *Source) groups(cluster string) (group, earlier string) {
	region := s.Cluster.Region()
	return cmp.Or(s.Group, groupPrefix+cluster+"-"+region), cmp.Or(s.Group, groupPrefix+region)
}
