package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// scheme is how a mapping gives identities to a topic's records. A record that is read under two schemes counts twice,
// and the cluster can't tell. So a topic's first connector stores its scheme in Kafka, and the others are held to that.
type scheme struct {
	By     string   `json:"by"`               // offsets, or a digest of the mapping's identity
	Events []string `json:"events,omitempty"` // the names under the mapping's events, in order
}

const byOffsets = "offsets"

var errOtherScheme = errors.New("records that are read both ways would count twice")

func schemeOf(m *mapping.Mapping) scheme {
	s := scheme{By: byOffsets}
	if m.Identity != nil {
		s.By = "fields-" + m.Identity.Digest()
	}
	for _, shape := range m.Shapes {
		if shape.Name() != "" {
			s.Events = append(s.Events, shape.Name())
		}
	}
	return s
}

func (s scheme) String() string { return strings.Join(append([]string{s.By}, s.Events...), "+") }

func parseScheme(text string) scheme {
	by, events, found := strings.Cut(text, "+")
	if !found {
		return scheme{By: by}
	}
	return scheme{by, strings.Split(events, "+")}
}

// includes reports whether s makes all the events that another scheme does, under the same identities.
func (s scheme) includes(other scheme) bool {
	return s.By == other.By && (s.Events == nil) == (other.Events == nil) &&
		!slices.ContainsFunc(other.Events, func(name string) bool { return !slices.Contains(s.Events, name) })
}

// storedSchemes is the metadata of the topic's partition 0, in a group that no connector reads with.
type storedSchemes struct {
	lifeStamp
	ByPrefix map[string]scheme `json:"by_prefix"` // a reading under another --source-prefix is meant to count again
}

func (s *session) schemeGroup() string { return s.names.store + "-identities" }

// claimScheme must come after the names are settled, and before any record is sent.
// Kafka is asked first and written last, so that a refusal by either Kafka or the cluster leaves nothing in the other.
func (s *session) claimScheme(ctx context.Context) error {
	_, changed, err := s.withOwnScheme(ctx)
	if err != nil {
		return err
	}
	defer s.reportWait(time.Now(), 0)()
	if err := s.register(ctx); err != nil || !changed {
		return err
	}
	return s.storeScheme(ctx)
}

// storeScheme also renews what is stored, since Kafka expires the offsets of a group without members.
func (s *session) storeScheme(ctx context.Context) error {
	return updateGroup(ctx, s.kafka, s.schemeGroup(), func() (kmsg.OffsetCommitRequestTopic, error) {
		stored, _, err := s.withOwnScheme(ctx)
		text, _ := json.Marshal(stored)
		return kmsg.OffsetCommitRequestTopic{Topic: s.Topic, TopicID: s.life.topic,
			Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: -1, LeaderEpoch: noEpoch, Metadata: new(string(text))}}}, err
	})
}

// withOwnScheme returns the stored schemes with this connector's among them, unless it is at odds with the one that is there.
func (s *session) withOwnScheme(ctx context.Context) (stored storedSchemes, changed bool, _ error) {
	offsets, err := committed(ctx, s.admin, s.schemeGroup(), s.Topic)
	if err != nil {
		return stored, false, err
	}
	if json.Unmarshal([]byte(offsets[0].Metadata), &stored) != nil || stored.lifeStamp != s.life.stamp() || stored.ByPrefix == nil {
		stored = storedSchemes{s.life.stamp(), map[string]scheme{}}
	}
	own := schemeOf(s.decoder.Mapping)
	was, claimed := stored.ByPrefix[s.Prefix]
	if !claimed && s.names.anyShort() {
		was.By = byOffsets
	}
	switch {
	case claimed && was.includes(own):
		return stored, false, nil
	case was.By != "" && !own.includes(was) && was.String() != s.ReplacesIdentity:
		return stored, false, fmt.Errorf("%w: the topic's records have had the identities %q, and this --mapping's identity and events give them %q. "+
			"To change over, see 'Changing identities' in docs/guides/kafka.md, and give --replace-identity %[2]s", errOtherScheme, was, own)
	}
	stored.ByPrefix[s.Prefix] = own
	return stored, true, nil
}
