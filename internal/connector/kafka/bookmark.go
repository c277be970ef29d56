package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	bookmarkEvery  = time.Second
	bookmarkWithin = 3 * time.Second
	settleWithin   = 2 * time.Second
)

// bookmark says how far a sink had got when its topic had some ends. It is kept as a group's offsets, which outlast the records.
// A sink can do without: it then compares the whole history with the topic. See journal/sink-by-topic.md.
type bookmark struct {
	Of        string  `json:"of"`         // the cluster, the topic's life and the zone
	ThroughMs int64   `json:"through_ms"` // all that was committed by then has been written; zero if there is no bookmark
	BeforeMs  byOwner `json:"before_ms"`  // nothing that was published from then on has been written
	Records   int64   `json:"records"`    // the sum of ends, which shows a commit that only some partitions took
	// What the sink took retention to have removed, and the sum of the start offsets then.
	ExpiredBeforeMs byOwner `json:"expired_before_ms"`
	Removed         int64   `json:"removed"`
	// Each partition's copy has its part of settled.
	SettledEnd      int64   `json:"settled_end,omitempty"`
	SettledBeforeMs byOwner `json:"settled_before_ms"`

	ends    map[int32]int64
	settled front
}

// front is the ends that a topic once had. Nothing before them was published from beforeMs on.
type front struct {
	ends     map[int32]int64
	beforeMs byOwner
}

func (b bookmark) sum() (records int64) {
	for _, end := range b.ends {
		records += end
	}
	return records
}

func sinkGroup(topic string) string { return "twinsurge-sink-" + topic }

func (s *Sink) subject() string {
	return fmt.Sprintf("%s/%v/%s", s.Cluster.ClusterName(), s.life.stamp(), s.zone())
}

func loadBookmark(ctx context.Context, kafka *kgo.Client, topic, subject string) bookmark {
	ctx, cancel := context.WithTimeout(ctx, bookmarkWithin)
	defer cancel()
	offsets, err := kadm.NewClient(kafka).FetchOffsets(ctx, sinkGroup(topic))
	b := bookmark{ends: map[int32]int64{}, settled: front{ends: map[int32]int64{}}}
	for partition, offset := range offsets[topic] {
		b.ends[partition] = offset.At
		var own bookmark
		_ = json.Unmarshal([]byte(offset.Metadata), &own) // or else none of the partition is settled
		b.settled.ends[partition] = own.SettledEnd
		for owner, ms := range own.SettledBeforeMs {
			b.settled.beforeMs[owner] = max(b.settled.beforeMs[owner], ms)
		}
	}
	if err != nil || json.Unmarshal([]byte(offsets[topic][0].Metadata), &b) != nil || b.Of != subject || b.Records != b.sum() {
		return bookmark{}
	}
	return b
}

func (s *Sink) saveBookmark(ctx context.Context, b bookmark) error {
	return b.save(ctx, s.kafka, s.Topic, s.subject())
}

func (b bookmark) save(ctx context.Context, kafka *kgo.Client, topic, subject string) error {
	ctx, cancel := context.WithTimeout(ctx, bookmarkWithin)
	defer cancel()
	b.Of, b.Records = subject, b.sum()
	var offsets kadm.Offsets
	for partition, end := range b.ends {
		b.SettledEnd, b.SettledBeforeMs = b.settled.ends[partition], b.settled.beforeMs
		metadata, _ := json.Marshal(b)
		offsets.Add(kadm.Offset{Topic: topic, Partition: partition, At: end, LeaderEpoch: -1, Metadata: string(metadata)})
	}
	answers, err := kadm.NewClient(kafka).CommitOffsets(ctx, sinkGroup(topic), offsets)
	return cmp.Or(err, answers.Error())
}

func (s *Sink) keepBookmark(ctx context.Context) error {
	for warned := false; pause(ctx, bookmarkEvery) == nil; {
		if err := s.saveBookmark(ctx, s.extent.bookmark()); needsOperator(err) && !warned {
			warned = true
			s.Logger.Warn("the sink can't note its progress, so each start reads the whole history, and an emptied topic gets all of it", "group", sinkGroup(s.Topic), "error", err)
		}
	}
	return ctx.Err()
}

// awaitStop lets the sink run on until its bookmark covers what it had written when it was told to stop.
func (s *Sink) awaitStop(ctx, untilStop context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-untilStop.Done():
	}
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	for stopMs := time.Now().UnixMilli(); s.extent.bookmark().ThroughMs < stopMs; {
		if pause(ctx, settleWithin/40) != nil {
			break
		}
	}
	return untilStop.Err()
}
