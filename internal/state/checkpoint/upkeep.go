package checkpoint

import (
	"maps"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/state/window"
)

// What one round may spend on upkeep. The counts bound a slow disk's operations.
const (
	relocateBytes  = 32 << 20
	relocatePieces = 256
	scrubBytes     = 32 << 20
	scrubPacks     = 8

	// A pack that wastes less than this isn't worth emptying.
	minWasteBytes = 64 << 10
	// The catalog before the one in force is kept, in case that one is damaged.
	catalogsKept = 2
)

// needed returns, for each pack, the pieces in it that a manifest in force or
// one of the others refers to. The caller holds the lock.
func (s *store) needed(others []*Manifest) map[*pack]map[window.PieceID]*window.Piece {
	needed := map[*pack]map[window.PieceID]*window.Piece{}
	for _, m := range slices.AppendSeq(slices.Clone(others), maps.Values(s.manifests)) {
		for i, piece := range m.Pieces {
			if at, ok := s.pieces[piece.ID]; ok {
				if needed[at.pack] == nil {
					needed[at.pack] = map[window.PieceID]*window.Piece{}
				}
				needed[at.pack][piece.ID] = &m.Pieces[i]
			}
		}
	}
	return needed
}

// sweep deletes the packs that neither it nor the sweep before found a use
// for. That delay lets reads and copies of a replaced manifest finish. Pieces
// of the pinned manifests, which are being fetched, count as used.
func (s *store) sweep(pinned []*Manifest) {
	for _, p := range s.unlistUnused(pinned) {
		p.close()
		s.remove(p.number, packSuffix)
	}
}

func (s *store) unlistUnused(pinned []*Manifest) (gone []*pack) {
	s.mu.Lock()
	defer s.mu.Unlock()
	needed := s.needed(pinned)
	s.packs = slices.DeleteFunc(s.packs, func(p *pack) bool {
		// Without its own packs, the catalog in force would look cut short.
		vouches := len(s.catalogs) > 0 && p.number == s.catalogs[len(s.catalogs)-1] || p.number == s.transientPack
		wasUnused := p.unused
		if p.unused = needed[p] == nil && !vouches; !p.unused || !wasUnused {
			return false
		}
		for _, e := range p.extents {
			if s.pieces[e.id].pack == p {
				delete(s.pieces, e.id)
			}
		}
		gone = append(gone, p)
		return true
	})
	return gone
}

// effort is how much one round relocates.
type effort struct {
	bytes  int64
	pieces int
	waste  float64 // a pack is emptied if it wastes more than this for each byte that is needed
	least  int64   // and more than this in all
	joins  bool    // small packs are emptied too, to spare inodes
}

var usualEffort = effort{bytes: relocateBytes, pieces: relocatePieces, waste: 2, least: minWasteBytes}

// effortFor spends writes to win room once the disk is into its reserve, but never so many that the round wouldn't fit.
func effortFor(free, reserve int64) effort {
	if free >= reserve {
		return usualEffort
	}
	return effort{bytes: free / 4, pieces: math.MaxInt, waste: 1.0 / 8, least: min(minWasteBytes, free/64)}
}

// relocate copies into the batch what is still needed of packs that are wasteful
// or partly damaged, so that a later sweep can delete them.
func (b *batch) relocate(pinned []*Manifest, limit effort) {
	var moved int64
	for i, p := range b.store.stragglers(pinned, limit) {
		if moved >= limit.bytes || i >= limit.pieces {
			return
		}
		piece := make([]byte, p.size)
		if _, err := b.store.Piece(p.id).ReadAt(piece, 0); err == nil {
			b.write(p.id, piece, p.transient)
		}
		moved += p.size
	}
}

// straggler is a piece that is to move to a new pack.
type straggler struct {
	extent
	transient bool
}

func (s *store) stragglers(pinned []*Manifest, limit effort) (all []straggler) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	needed, joinFrom := s.needed(pinned), len(s.packs)
	if limit.joins {
		joinFrom = s.firstToJoin(needed, min(limit.bytes, relocateBytes))
	}
	for i, p := range s.packs {
		var live []straggler
		var liveBytes int64
		for _, e := range p.extents {
			if piece := needed[p][e.id]; piece != nil && !s.pieces[e.id].damaged {
				live, liveBytes = append(live, straggler{e, piece.Transient}), liveBytes+storedSize(e.size)
			}
		}
		if p.suspect || i >= joinFrom || p.size-liveBytes > max(int64(limit.waste*float64(liveBytes)), limit.least) {
			all = append(all, live...)
		}
	}
	return all
}

// firstToJoin returns the index of the oldest pack that holds no more than the later ones together, if they all fit in so many bytes.
// Joining from there leaves a logarithmic number of small packs, and moves each piece as seldom.
func (s *store) firstToJoin(needed map[*pack]map[window.PieceID]*window.Piece, bytes int64) int {
	first, later := len(s.packs), int64(0)
	for i, p := range slices.Backward(s.packs) {
		var lasting int64
		for _, piece := range needed[p] {
			if !piece.Transient {
				lasting += piece.Size
			}
		}
		if lasting > 0 && lasting <= later && later+lasting <= bytes {
			first = i
		}
		later += lasting
	}
	return first
}

// verify reads every piece, and marks those that are damaged.
func (s *store) verify() {
	for _, p := range s.allPacks() {
		s.verifyPack(p)
	}
}

// scrub verifies the next few packs.
func (s *store) scrub() {
	packs := s.allPacks()
	next := max(0, slices.IndexFunc(packs, func(p *pack) bool { return p.number > s.scrubbed }))
	var read int64
	for i := 0; i < min(len(packs), scrubPacks) && read < scrubBytes; i++ {
		p := packs[(next+i)%len(packs)]
		s.verifyPack(p)
		read, s.scrubbed = read+p.size, p.number
	}
}

func (s *store) verifyPack(p *pack) {
	for i, err := range p.check() {
		if !outOfFiles(err) {
			s.mark(p, p.extents[i].id, err != nil)
		}
	}
	// The pieces can be read now, but without its name and table not after a restart.
	if err := s.checkSeal(p.number, packSuffix, packMagic); err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !p.suspect && !outOfFiles(err) && slices.Contains(s.packs, p) { // a sweep may have deleted it
			s.noteDamage()
		}
		p.suspect = true
	}
}

// needsSuspectPack reports whether a piece of some checkpoint has yet to move out of a damaged pack.
func (s *store) needsSuspectPack() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for p := range s.needed(nil) {
		if p.suspect {
			return true
		}
	}
	return false
}

func (s *store) checkSeal(number uint64, suffix, magic string) error {
	file, size, err := openSized(s.fs, s.path(number, suffix))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = unseal(file, size, magic)
	return err
}
