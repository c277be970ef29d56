package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// storedSchemes is the metadata of one of the topic's partitions, in a group that no connector reads with.
// Its maps are by --source-prefix, since a reading under another gives the records other names.
type storedSchemes struct {
	lifeStamp
	ByPrefix map[string]storedScheme    `json:"by_prefix,omitempty"` // only in partition 0
	Floors   map[string]kgo.EpochOffset `json:"floors,omitempty"`    // see changeover
}

type storedScheme struct {
	scheme
	Reading     int      `json:"reading,omitempty"`       // mendedReading, or zero for version 4's
	Groups      []string `json:"groups,omitempty"`        // the latest to have read it, which ACLs may hide
	FromMs      int64    `json:"from_ms,omitempty"`       // where the first reading began
	NotBeforeMs int64    `json:"not_before_ms,omitempty"` // see changeover
}

func (s *session) schemeGroup() string { return s.names.store + "-identities" }

// loadSchemes returns what is stored in partition 0, and in all.
func (s *session) loadSchemes(ctx context.Context) (*storedSchemes, map[int32]*storedSchemes, error) {
	offsets, err := committed(ctx, s.admin, s.schemeGroup(), s.Topic)
	all := map[int32]*storedSchemes{}
	for partition, offset := range offsets {
		if kept := s.emptySchemes(); json.Unmarshal([]byte(offset.Metadata), kept) == nil && kept.lifeStamp == s.life.stamp() {
			all[partition] = kept
		}
	}
	if all[0] == nil {
		all[0] = s.emptySchemes()
	}
	return all[0], all, err
}

func (s *session) emptySchemes() *storedSchemes {
	return &storedSchemes{s.life.stamp(), map[string]storedScheme{}, map[string]kgo.EpochOffset{}}
}

// schemeUpdate is the stored schemes with this connector's among them.
type schemeUpdate struct {
	byPartition map[int32]*storedSchemes
	changed     bool
	continues   bool           // the topic has been read under this scheme
	claims      []stored.Claim // to be made before it is stored
}

// claimScheme must come after the names are settled, and before any record is sent.
// Kafka is asked first and written last, so that a refusal by either Kafka or the cluster leaves nothing in the other.
func (s *session) claimScheme(ctx context.Context) error {
	defer s.reportWait(time.Now(), 0)()
	update, err := s.withOwnScheme(ctx)
	if err == nil && update.continues {
		err = s.findStanding(ctx)
	}
	if err == nil {
		err = explainForbidden(s.register(ctx))
	}
	if err == nil {
		err = stored.Store(ctx, s.Cluster, update.claims...)
	}
	if err == nil && update.changed {
		update, err = s.storeScheme(ctx)
	}
	if err != nil {
		return err
	}
	s.changeover = changeover{map[int32]kgo.EpochOffset{}, update.byPartition[0].ByPrefix[s.Prefix].NotBeforeMs}
	for partition, kept := range update.byPartition {
		if floor, found := kept.Floors[s.Prefix]; found {
			s.changeover.floors[partition] = floor
		}
	}
	s.useReading(update.byPartition[0].ByPrefix[s.Prefix].Reading)
	if s.reading != mendedReading {
		if err := s.decoder.CheckSameUnder4(); err != nil {
			return fmt.Errorf("%w: %w", errDefaultsOf4, err)
		}
	}
	s.adviseOnReading()
	s.standing = running
	s.leaveTrace(ctx)
	return stored.Store(ctx, s.Cluster, s.runningClaims()...)
}

var errDefaultsOf4 = errors.New("this topic keeps the reading of version 4, so the --mapping of all its sources must say more")

// explainForbidden is for an error of the registry.
func explainForbidden(err error) error {
	if client.ReasonOf(err) == client.Forbidden {
		return fmt.Errorf("the connector needs a write token that also has --source-prefix %s: %w", registrySource, err)
	}
	return err
}

// renewScheme is needed since Kafka expires the offsets of a group without members.
func (s *session) renewScheme(ctx context.Context) error {
	s.leaveTrace(ctx)
	_, err := s.storeScheme(ctx)
	return err
}

func (s *session) storeScheme(ctx context.Context) (update schemeUpdate, _ error) {
	err := s.updateSchemes(ctx, func() (_ map[int32]*storedSchemes, err error) {
		update, err = s.withOwnScheme(ctx)
		return update.byPartition, err
	})
	return update, err
}

// storeFrom comes before any wait, after which a restart would count a duration back from a later time.
func (s *session) storeFrom(ctx context.Context) error {
	return s.updateSchemes(ctx, func() (map[int32]*storedSchemes, error) {
		first, all, err := s.loadSchemes(ctx)
		if _, found := first.ByPrefix[s.Prefix]; !found {
			first.ByPrefix[s.Prefix] = storedScheme{FromMs: s.firstFromMs}
		}
		return all, err
	})
}

func (s *session) updateSchemes(ctx context.Context, update func() (map[int32]*storedSchemes, error)) error {
	return updateGroup(ctx, s.kafka, s.schemeGroup(), func() (kmsg.OffsetCommitRequestTopic, error) {
		offsets := kmsg.OffsetCommitRequestTopic{Topic: s.Topic, TopicID: s.life.topic}
		byPartition, err := update()
		for partition, kept := range byPartition {
			text, _ := json.Marshal(kept)
			offsets.Partitions = append(offsets.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: partition, Offset: -1, LeaderEpoch: noEpoch, Metadata: new(string(text))})
		}
		return offsets, err
	})
}

// withOwnScheme fails if this connector's scheme is at odds with the one that is stored.
func (s *session) withOwnScheme(ctx context.Context) (schemeUpdate, error) {
	first, all, err := s.loadSchemes(ctx)
	update := schemeUpdate{byPartition: all}
	if err != nil {
		return update, err
	}
	if err := s.checkOtherPrefixes(ctx, first.ByPrefix); err != nil {
		return update, err
	}
	update.claims = append(update.claims, s.prefixClaim(s.Prefix))
	was := first.ByPrefix[s.Prefix]
	claimed := was.By != ""
	floors := map[int32]kgo.EpochOffset{}
	if !claimed {
		was = storedScheme{FromMs: cmp.Or(was.FromMs, s.firstFromMs), NotBeforeMs: s.changeover.notBeforeMs}
		maps.Copy(floors, s.changeover.floors)
		if was.scheme, err = s.schemeOfOffsets(ctx); err != nil {
			return update, err
		}
		if was.Reading, err = s.firstReading(ctx); err != nil {
			return update, err
		}
	}
	next := was
	switch {
	case was.By == "" && s.ReplacesIdentity != "": // a mirror that is first read now
		next.scheme, next.NotBeforeMs = s.scheme, s.firstFromMs
	case was.By == "":
		next.scheme = s.scheme
	case was.includes(s.scheme):
		next.scheme, update.continues = was.with(s.scheme), true
	case s.scheme.includes(was.scheme):
		next.scheme = s.scheme.with(was.scheme)
	case was.String() != s.ReplacesIdentity:
		return update, fmt.Errorf("%w: the topic's records have had the identities %q, and this --mapping's identity and events give them %q. "+
			"To change over, see 'Changing identities' in docs/guides/kafka.md, and give --replace-identity %[2]s", errOtherScheme, was.scheme, s.scheme)
	default:
		next.scheme = s.scheme
		if floors, err = s.findFloors(ctx, was.Groups); err != nil {
			return update, err
		}
		if next.NotBeforeMs, err = s.findNotBefore(ctx, was.scheme); err != nil {
			return update, err
		} else if next.NotBeforeMs == 0 {
			update.claims = append(update.claims, s.originalClaim(was.scheme))
		}
		if next.Reading, err = s.readingOfIdentity(ctx); err != nil {
			return update, err
		}
		next.NotBeforeMs = max(next.NotBeforeMs, was.NotBeforeMs)
	}
	for partition, floor := range floors {
		if all[partition] == nil {
			all[partition] = s.emptySchemes()
		}
		all[partition].Floors[s.Prefix] = floor
	}
	if next.Groups, err = s.withReaders(ctx, was.Groups); err != nil {
		return update, err
	}
	first.ByPrefix[s.Prefix] = next
	update.changed = !slices.Equal(next.Groups, was.Groups) || !claimed || next.String() != was.String() || next.Reading != was.Reading
	return update, nil
}

// withReaders adds this connector's group to some, and those of version 4, which lists none.
func (s *session) withReaders(ctx context.Context, groups []string) ([]string, error) {
	const maxGroups = 10 // a broker bounds the metadata
	progress, err := s.progress(ctx)
	for _, r := range append(progress, groupOffset{group: s.group}) {
		if r.stamp.Scheme == "" && !slices.Contains(groups, r.group) {
			groups = append(slices.Clip(groups), r.group)
		}
	}
	return groups[max(0, len(groups)-maxGroups):], err
}

// schemeOfOffsets returns the scheme that the group has read under, or else that of an earlier release, or else none.
func (s *session) schemeOfOffsets(ctx context.Context) (scheme, error) {
	offsets, err := s.checkOffsets(ctx)
	for _, offset := range offsets {
		if stamp, _ := stampOf(offset); s.isOwn(stamp) && stamp.Scheme != "" {
			return parseScheme(stamp.Scheme), nil
		}
	}
	if s.names.anyShort() {
		return scheme{By: byOffsets}, err
	}
	return scheme{}, err
}
