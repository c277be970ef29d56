package trace

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// byFields reports whether events are sent under their records' own identities. A replay's are new events, so they are not.
func (l Load) byFields() bool { return l.Mapping.Identity != nil && !l.Replay }

// checkUnsent refuses a file whose records the cluster has under the file's own source.
func checkUnsent(ctx context.Context, c *client.Client, source string, survey Survey) error {
	found, err := storedBatches(ctx, &stored.Lister{Client: c}, source, survey.Places*mapping.MaxShapes)
	if len(found) > 0 {
		return &client.Error{Reason: client.IdentityReused, Message: fmt.Sprintf("the file has been sent under the source %q, by a mapping without an identity, and would count twice", source)}
	}
	return err
}

// Key is a digest of a record's own identity.
type Key [16]byte

// Key is for a record that has a Source.
func (r *Record) Key() Key {
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(make([]byte, 0, 8+event.MaxSourceBytes), r.Seq), r.Source...))
	return Key(sum[:])
}

// follows reports whether r can come next after another in a batch.
func (r *Record) follows(last *Record) bool {
	return r.Place == last.Place+1 && r.Place != 0 && r.Source == last.Source
}

// read is Read, but for a replay it drops the later copies of a record itself, as the cluster won't see their identity.
func (l Load) read(text io.Reader, m *mapping.Mapping) iter.Seq2[Record, error] {
	if m.Identity == nil || !l.Replay {
		return Read(text, m, l.Grid)
	}
	return func(yield func(Record, error) bool) {
		seen := map[Key]event.Event{}
		for record, err := range Read(text, l.Mapping, l.Grid) { // with the cells, which tell two events apart too
			if err == nil {
				first, copied := seen[record.Key()]
				if copied && first == record.Event {
					continue
				} else if copied {
					err = &Misfit{Line: record.Line, Message: fmt.Sprintf("an earlier record has the identity (%s, %d), and makes another event", record.Source, record.Seq)}
				} else {
					seen[record.Key()] = record.Event
				}
			}
			if record.Source = ""; !yield(record, err) {
				return
			}
		}
	}
}

// inIdentityOrder makes each record's Seq its Place, and sorts a stretch of the file at a time, so that a source's events share batches.
func inIdentityOrder(records iter.Seq2[Record, error]) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var stretch []Record
		flush := func() bool {
			slices.SortFunc(stretch, func(a, b Record) int {
				return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Seq, b.Seq), a.Line-b.Line)
			})
			for i, record := range stretch {
				var err error
				if last := stretch[max(i-1, 0)]; i > 0 && last.Source == record.Source && last.Seq == record.Seq {
					if last.Event == record.Event {
						continue
					}
					err = fmt.Errorf("lines %d and %d have one identity, and make different events", last.Line, record.Line)
				}
				if record.Place = record.Seq; !yield(record, err) {
					return false
				}
			}
			stretch = stretch[:0]
			return true
		}
		for record, err := range records {
			if err != nil {
				yield(record, err)
				return
			}
			if !record.Doubted {
				stretch = append(stretch, record)
			}
			if len(stretch) == runEntries && !flush() {
				return
			}
		}
		flush()
	}
}
