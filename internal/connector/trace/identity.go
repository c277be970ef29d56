package trace

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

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

// maker is a shape that has made an event of some kind.
type maker struct {
	kind  event.Kind
	shape string
}

// shapeName is for a record that has a Source, in which any other # is escaped.
func (r *Record) shapeName() string {
	_, name, _ := strings.Cut(r.Source, "#")
	return name
}

// fingerprint is what Check keeps of an event by fields, to find another event with its identity anywhere in the file.
type fingerprint struct {
	key          Key
	digest, line uint32
}

func (r *Record) fingerprint() fingerprint {
	return fingerprint{r.Key(), event.Summarize(0, []event.Event{r.Event}).Digest, uint32(r.Line)}
}

// rival is an event whose identity an earlier line of its file gives to another.
type rival struct {
	key  Key
	line int
}

// findRivals sorts the fingerprints. It fails at the first rival, unless there is a place for DeadLetters.
func (l Load) findRivals(all []fingerprint) (map[rival]bool, error) {
	slices.SortFunc(all, func(a, b fingerprint) int {
		return cmp.Or(bytes.Compare(a.key[:], b.key[:]), cmp.Compare(a.line, b.line))
	})
	rivals := map[rival]bool{}
	var first fingerprint
	for i, f := range all {
		switch {
		case i == 0 || f.key != first.key:
			first = f
		case f.digest == first.digest:
		case l.DeadLetters == nil:
			return nil, fmt.Errorf("lines %d and %d have one identity, and make different events", first.line, f.line)
		default:
			rivals[rival{f.key, int(f.line)}] = true
		}
	}
	return rivals, nil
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

var errCopy = errors.New("the record is a copy of an earlier one")

// read is readEach, but for a replay it yields errCopy for the later copies of a record, as the cluster won't see their identity.
func (l Load) read(text io.Reader) iter.Seq2[Record, error] {
	if l.Mapping.Identity == nil || !l.Replay {
		return readEach(text, l.Mapping, l.Grid)
	}
	return func(yield func(Record, error) bool) {
		seen := map[Key]event.Event{}
		for record, err := range readEach(text, l.Mapping, l.Grid) {
			if err == nil {
				first, copied := seen[record.Key()]
				if copied && first == record.Event {
					err = errCopy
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
func inIdentityOrder(records iter.Seq2[Record, error], leftOut map[rival]bool) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var stretch []Record
		flush := func() bool {
			slices.SortFunc(stretch, func(a, b Record) int {
				return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Seq, b.Seq), a.Line-b.Line)
			})
			for i, record := range stretch {
				if last := stretch[max(i-1, 0)]; i > 0 && last.Source == record.Source && last.Seq == record.Seq {
					continue // a copy, as it is no rival
				}
				if record.Place = record.Seq; !yield(record, nil) {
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
			if !record.Doubted && (len(leftOut) == 0 || !leftOut[rival{record.Key(), record.Line}]) {
				stretch = append(stretch, record)
			}
			if len(stretch) == runEntries && !flush() {
				return
			}
		}
		flush()
	}
}
