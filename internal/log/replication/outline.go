package replication

import (
	"bytes"
	"hash/crc32"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
)

const (
	// PartBytes is the most of an entry that is read to find one span by its outline.
	PartBytes = 8 << 10
	// partWork is what it takes of Config.StepWork to fetch a part of an entry that has lately been read whole.
	partWork     = 1 << 9
	spansPerWork = 64 // of an outline, as it is searched
)

// outline says where the spans that a region accepted lie in one of this log's entries, in little more than two bytes for each.
// With it a copy costs the same to find however large its entry is, and however the twin's resends are scattered.
type outline struct {
	parts []part
	// credit is what it took to read the entry whole, less what its parts have taken since.
	// Once that is spent, many of its spans are evidently wanted, and it is read whole again.
	credit int
}

type outlineID struct {
	stamp    event.Millis
	accepted event.Region
}

// part is a run of spans in a stored entry.
type part struct {
	at, size int
	sum      uint32 // the log's own checksum is of the whole entry
	tags     []uint16
}

func tagOf(source string, firstSeq uint64) uint16 {
	return uint16((xxhash.Sum64String(source) + firstSeq) * 0x9e3779b97f4a7c15 >> 48)
}

// partsOf finds lists of spans in the stored form of their entry, which has them in that order.
func partsOf(stored []byte, lists [][]byte) (parts []part) {
	at := 0
	for _, list := range lists {
		skipped := bytes.Index(stored[at:], list)
		if skipped < 0 {
			return nil
		}
		at += skipped
		for end := at + len(list); at < end; {
			p := firstPart(stored[at:end])
			if p.size == 0 {
				return nil
			}
			p.at = at
			at += p.size
			parts = append(parts, p)
		}
	}
	return parts
}

func firstPart(list []byte) (p part) {
	_ = ledger.EachSpan(list, func(s *event.Span) error {
		// A span ends with its block, which is cut from the list.
		end := cap(list) - cap(s.Block) + len(s.Block)
		if p.size > 0 && end > PartBytes {
			return io.EOF
		}
		p.size = end
		p.tags = append(p.tags, tagOf(s.Source, s.FirstSeq))
		return nil
	})
	p.sum = crc32.ChecksumIEEE(list[:p.size])
	p.tags = slices.Clone(p.tags)
	return p
}

// readPart caches one span by way of its entry's outline, and reports whether it could.
// If the disk is at fault, reading the whole entry will show that.
func (rc *reconciler) readPart(id copyID, o *outline) bool {
	if o == nil || o.credit <= 0 {
		return false
	}
	before := rc.work
	tag := tagOf(id.source, id.firstSeq)
	defer func() { o.credit -= before - rc.work }()
	for _, p := range o.parts {
		rc.work -= 1 + len(p.tags)/spansPerWork
		if !slices.Contains(p.tags, tag) {
			continue
		}
		rc.work -= partWork + p.size/bytesPerWork
		spans, err := rc.History.BytesAt(id.stamp, p.at, p.size)
		if err != nil || crc32.ChecksumIEEE(spans) != p.sum {
			return false
		}
		_ = ledger.EachSpan(spans, func(s *event.Span) error {
			if idOf(s, id.stamp) == id {
				id.source = strings.Clone(id.source) // or it would keep the twin's entry in memory
				rc.own.keep(id, bytes.Clone(s.Block))
			}
			return nil
		})
		if rc.own.spans[id] != nil {
			return true
		}
	}
	return false
}

// dropTrimmedOutlines is for a merge that goes on for long without ever catching up.
func (rc *reconciler) dropTrimmedOutlines() {
	trimmed := rc.History.Extent().Trimmed
	maps.DeleteFunc(rc.outlines, func(id outlineID, _ *outline) bool { return id.stamp <= trimmed })
}

// noteRead follows the reading of a whole entry, which took so much work. Few are read twice, so only those are outlined.
func (rc *reconciler) noteRead(id outlineID, lists [][]byte, work int) {
	o := rc.outlines[id]
	if o == nil {
		if rc.outlines == nil {
			rc.outlines = map[outlineID]*outline{}
		}
		rc.outlines[id] = new(outline)
		return
	}
	o.credit = work
	if o.parts == nil {
		stored, _ := rc.History.BytesAt(id.stamp, 0, math.MaxInt) // none, if it is only proposed
		o.parts = partsOf(stored, lists)
		rc.work -= work
	}
}
