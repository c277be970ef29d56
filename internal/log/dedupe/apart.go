package dedupe

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The digests of single events are hundreds of times larger than the rest of a table, and are needed only for a resend
// that is cut differently. So those of a sealed block are kept apart, in a file of their own. See journal/event-digests.md.

// leastApartBytes of digests are worth a file. Fewer stay in their block.
const leastApartBytes = 16 << 10

// ErrLacking means that this replica has yet to fetch some digests from another, or can't read them just now.
var ErrLacking = errors.New("this replica lacks the digests of those events")

// ErrLost means that every replica has lost the digests of a batch, so that only the whole batch can be compared.
var ErrLost = errors.New("the digests of those events are lost")

// annex is the digests that are apart from a block, in the order of its records.
type annex struct {
	name  annexName
	size  int
	shelf *Shelf
	held  atomic.Pointer[string] // until they are on the shelf
}

// annexName is a hash of the block, so a file is never taken for that of another history.
type annexName [16]byte

func nameOf(block []byte) annexName {
	sum := sha256.Sum256(block)
	return annexName(sum[:])
}

func (n annexName) short() uint64 { return binary.LittleEndian.Uint64(n[:]) }

func (a *annex) read(at, size int) (string, error) {
	if held := a.held.Load(); held != nil {
		return (*held)[at:][:size], nil
	}
	return a.shelf.read(a, at, size)
}

// apartBytes is zero for a single event, which the record's own digest describes.
func (r Record) apartBytes() int {
	if !r.apart || r.First == r.Last {
		return 0
	}
	return digestBytes * r.Size()
}

// in returns a record's part of an annex.
func (r Record) in(digests string) string { return digests[r.at:][:r.apartBytes()] }

// unknown reports whether a record's digests are the zeros that stand for none.
func unknown(digests string) bool { return strings.Trim(digests, "\x00") == "" }

// with returns a record that has its digests with it, unless every replica had lost them.
func (r Record) with(digests string) Record {
	r.apart, r.annex, r.at = false, nil, 0
	if !unknown(digests) {
		r.Digests = digests
	}
	return r
}

// Resolve gives a record its Digests, if they are apart and may change a verdict on a span's events. It may block on the disk.
func (t *Table) Resolve(r Record, firstSeq uint64, events []event.Event) (Record, error) {
	const readWork = 4096
	from, to := r.Within(firstSeq, len(events))
	if r.apartBytes() == 0 || r.Size() == to-from && !r.Differs(firstSeq, events) {
		return r, nil
	}
	t.work += readWork + r.Size()/8
	digests, err := r.annex.read(int(r.at), r.apartBytes())
	if err != nil {
		return r, ErrLacking
	}
	return r.with(digests), nil
}

// ResolveAll is Resolve for all that a span overlaps. Of the records that it covers and differs from, only the first few are
// read. The span is refused by then, and a refusal names only its first reused seqs.
func (t *Table) ResolveAll(overlaps []Record, firstSeq uint64, events []event.Event) error {
	const mostWork = 64 << 10
	until := t.work + mostWork
	slices.SortStableFunc(overlaps, func(a, b Record) int { return int(a.First) - int(b.First) })
	for i, r := range overlaps {
		from, to := r.Within(firstSeq, len(events))
		covered := r.Size() == to-from
		if covered && t.work > until {
			continue
		}
		var err error
		if overlaps[i], err = t.Resolve(r, firstSeq, events); err != nil {
			return err
		}
		if !covered && r.apartBytes() > 0 && overlaps[i].Digests == "" {
			return ErrLost
		}
	}
	return nil
}

// Shelve has the table keep digests apart from now on. Without a Shelf, all stay in memory.
func (t *Table) Shelve(s *Shelf) { t.shelf = s }

// push adds a block to the archive.
func (t *Table) push(b *block) {
	t.archive.push(b)
	if b.annex != nil {
		b.annex.shelf = t.shelf
		t.noteHeld(b)
	}
}

func (t *Table) noteHeld(b *block) {
	t.unsaved = slices.DeleteFunc(append(t.unsaved, b), func(b *block) bool { return b.annex.held.Load() == nil })
}

// heldBytes returns the size of the annexes that are still in memory.
func (t *Table) heldBytes() (bytes int) {
	for _, b := range t.unsaved {
		if b.annex.held.Load() != nil {
			bytes += b.annex.size
		}
	}
	return bytes
}

// Spill is for a replay of the log, during which no Keeper runs. It blocks on the disk, once many digests are in memory.
func (t *Table) Spill() error {
	if t.heldBytes() < 8*blockDigestBytes {
		return nil
	}
	return t.shelf.save(t.unsaved)
}

// digestsFor returns what a table knows of the annex of another's block, or nil if that is nothing. It blocks on the disk.
// Records are matched by their content, since the twin stores the same spans at other commit times.
func (v View) digestsFor(asked *block) (found []byte) {
	type span struct {
		key         Key
		first, last uint16
		digest      uint32
	}
	wanted, pages := map[span][]uint32{}, map[Key]bool{}
	for key, r := range asked.all {
		if s := (span{key, r.First, r.Last, r.Digest}); r.apartBytes() > 0 {
			wanted[s], pages[key] = append(wanted[s], r.at), true
		}
	}
	for _, b := range v.blocks {
		if b.latest < asked.earliest || asked.latest < b.earliest {
			continue
		}
		resolve := b.resolver()
		for _, run := range b.runs {
			if !pages[b.key(run)] {
				continue
			}
			for r := range b.records(run) {
				for _, at := range wanted[span{b.key(run), r.First, r.Last, r.Digest}] {
					if digests := resolve(r).Digests; digests != "" {
						if found == nil {
							found = make([]byte, asked.annex.size)
						}
						copy(found[at:], digests)
					}
				}
			}
		}
	}
	return found
}

// resolver returns a function that gives the block's records their Digests, for which it reads the annex at most once.
// If that fails, or they are lost, they stay apart.
func (b *block) resolver() func(Record) Record {
	read := sync.OnceValues(func() (string, error) { return b.annex.read(0, b.annex.size) })
	return func(r Record) Record {
		if r.apartBytes() == 0 {
			return r.with("")
		}
		if digests, err := read(); err == nil && !unknown(r.in(digests)) {
			return r.with(r.in(digests))
		}
		return r
	}
}
