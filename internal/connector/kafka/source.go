package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

// Source sends a topic's records to a cluster as events.
//
// Every connector gives a record the same identity (see names), so it may be sent any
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
	Format      Format
	Mapping     *mapping.Mapping // nil if the records are the API's events
	Logger      *slog.Logger

	decode  decoder
	meters  *sourceMeters
	current atomic.Pointer[session] // nil until the first knows its topic
}

// Register must come before Run. It needs no other field, so a source that can't reach the cluster yet has metrics too.
func (s *Source) Register(metrics prometheus.Registerer) {
	s.meters = newSourceMeters(metrics, lagMeter{s})
}

// Run returns when ctx ends, or on a failure that needs an operator.
func (s *Source) Run(ctx context.Context) (err error) {
	if len(s.Prefix) > maxPrefixBytes {
		return fmt.Errorf("--source-prefix has %d bytes, and the most is %d", len(s.Prefix), maxPrefixBytes)
	}
	if s.decode, err = s.Format.decoder(s.Mapping, s.Cluster.Grid()); err != nil {
		return err
	}
	for s.Cluster.ClusterName() == "" {
		s.Logger.Info("waiting for the nodes to give the cluster's name; those of an earlier release don't, so upgrade them first")
		if err := pause(ctx, startRetryEvery); err != nil {
			return err
		}
	}
	err = startingOver(ctx, s.Logger, s.runSession)
	if errors.Is(err, kerr.GroupAuthorizationFailed) {
		return fmt.Errorf("under Kafka's ACLs, this user needs Read on the groups whose names start with %q, and on its --group: %w", groupPrefix, err)
	}
	return err
}

// eventOf fails with mapping.ErrSkipped for a record that is meant to make no event.
// written is as for mapping.WrittenAt.
func (s *Source) eventOf(value []byte, written time.Time) (event.Event, error) {
	if len(value) > maxValueBytes {
		return event.Event{}, fmt.Errorf("the value has %d bytes, and the most is %d", len(value), maxValueBytes)
	}
	e, err := s.decode(value, written)
	if err != nil {
		return e, err
	}
	return e, e.Check(s.Cluster.Grid()) // or it would fail its whole run before it is sent
}

// groups returns the group to join, and the one that an earlier release joined when it was given the same flags.
func (s *Source) groups(cluster string) (group, earlier string) {
	region := s.Cluster.Region()
	return cmp.Or(s.Group, groupPrefix+cluster+"-"+region), cmp.Or(s.Group, groupPrefix+region)
}
