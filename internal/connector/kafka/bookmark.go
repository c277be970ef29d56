package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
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

	ends map[int32]int64
}

func (b bookmark) sum() (records int64) {
	for _, end := range b.ends {
		records += end
	}
	return records
}

func (s *Sink) group() string { return "twinsurge-sink-" + s.Topic }

func (s *Sink) subject() string {
	return fmt.Sprintf("%s/%v/%s", s.Cluster.ClusterName(), s.life.stamp(), s.zone())
}

func (s *Sink) loadBookmark(ctx context.Context) bookmark {
	ctx, cancel := context.WithTimeout(ctx, bookmarkWithin)
	defer cancel()
	offsets, err := kadm.NewClient(s.kafka).FetchOffsets(ctx, s.group())
	b := bookmark{ends: map[int32]int64{}}
	for partition, offset := range offsets[s.Topic] {
		b.ends[partition] = offset.At
	}
	if err != nil || json.Unmarshal([]byte(offsets[s.Topic][0].Metadata), &b) != nil || b.Of != s.subject() || b.Records != b.sum() {
		return bookmark{}
	}
	return b
}

func (s *Sink) saveBookmark(ctx context.Context, b bookmark) error {
	ctx, cancel := context.WithTimeout(ctx, bookmarkWithin)
	defer cancel()
	b.Of, b.Records = s.subject(), b.sum()
	metadata, _ := json.Marshal(b)
	var offsets kadm.Offsets
	for partition, end := range b.ends {
		offsets.Add(kadm.Offset{Topic: s.Topic, Partition: partition, At: end, LeaderEpoch: -1, Metadata: string(metadata)})
	}
	answers, err := kadm.NewClient(s.kafka).CommitOffsets(ctx, s.group(), offsets)
	return cmp.Or(err, answers.Error())
}

func (s *Sink) keepBookmark(ctx context.Context) error {
	for warned := false; pause(ctx, bookmarkEvery) == nil; {
		if err := s.saveBookmark(ctx, s.extent.bookmark()); needsOperator(err) && !warned {
			warned = true
			s.Logger.Warn("the sink can't note its progress, so each start reads the whole history, and an emptied topic gets all of it", "group", s.group(), "error", err)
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
