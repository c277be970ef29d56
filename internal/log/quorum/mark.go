package quorum

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
)

// Nothing on a disk can show that it is the latest, but the machine's memory can. After each flush, and
// before any reply that waited for the flush, a replica notes there what its disk now has: its mark.
// A replica that starts on a disk which has all of that has forgotten no entry that it acknowledged.
// It takes a new Raft ID all the same, but in a unanimous election it speaks for its earlier IDs (tie.go),
// and may help to continue the log's life (life.go). See docs/formats/marks.md and models/restart.pml.

// MarkBytes is the room for one replica's mark.
const MarkBytes = 256

// appendTimeOffset locates the one field that changes between two marks: see writeAppendTime.
const appendTimeOffset = MarkBytes - 8

// Host is what a replica needs of its machine, beyond the actor's Env.
type Host struct {
	// Owes reports whether files that are set aside may have the only copy of anything. It may be nil.
	Owes func() bool
	// Mark is MarkBytes of memory that outlives a crash of the process. It must be zero again after
	// a reboot, and never be copied or restored with the disk. Without it, no restart proves its disk.
	Mark []byte
	// BootedFor is how long the machine had been up when Uptime was zero.
	BootedFor time.Duration
	// Wall reads the machine's time of day, with every jump. Nil stands for the Env's.
	Wall func() event.Millis
	// Inspect returns an entry's commit time, or zero, and its Scope. Nil takes every entry to outdate everything.
	Inspect func(data []byte) (event.Millis, Scope)
	// Adding reports whether the log was added to a running cluster, where no operator attends its founding, and has yet to open. It may be nil.
	Adding func() bool
	// Uncounted reports whether such a log is known to have taken no event that the cluster reads, on this disk or any other,
	// and if so, whether a rebuild awaits it. To ask may send messages, so the answer can come on a later call. It may be nil.
	Uncounted func() (uncounted, awaited bool)
	// Passes shares the scrub's findings with the disk's other stores. It may be nil.
	Passes *scrub.Reader
}

// mark is what a replica knew when a flush began. It is stored only once that flush has succeeded.
type mark struct {
	IDs     [4]uint64 // the present Raft ID, then the latest of proof.formerIDs, then zeros
	Last    wal.ID
	State   wal.State // without Commit, which is only a hint
	Contact contact
	Lost    wal.ID    // see proof.lost
	MoreIDs [3]uint64 // go on from IDs
	Oath    oath
	// NextTerm is what the flush after this one is saving. A disk that has it was cut short before any vote or pledge left.
	NextTerm uint64
}

const maxFormerIDs = len(mark{}.IDs) + len(mark{}.MoreIDs) - 1

// proof is what a replica can vouch for from before its present Raft ID. All fields but the last
// hold only while the log has lost nothing since, but for what a leader has overwritten.
type proof struct {
	formerIDs []uint64 // since the oath
	oath      oath
	contact   contact
	// lost is the last entry of a mark that the disk has failed, until the replica votes again.
	lost wal.ID
	// suspended holds as long, after a lapse that the uptime didn't see. The machine may have been restored with its memory, so it breaks no tie.
	suspended bool
}

func (g *Group) currentMark() mark {
	m := mark{IDs: [4]uint64{g.id}, Last: g.log.Last(), State: g.log.State(), Contact: g.proof.contact, Lost: g.proof.lost, Oath: g.proof.oath}
	m.State.Commit = 0
	copy(m.MoreIDs[:], g.proof.formerIDs[copy(m.IDs[1:], g.proof.formerIDs):])
	return m
}

func (m mark) formerIDs() (ids []uint64) {
	for _, id := range slices.Concat(m.IDs[:], m.MoreIDs[:]) {
		if id != 0 && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// OpenedSeen returns an Uptime by which the entries that Start found on the disk existed.
// If a mark proved the disk, the time is from before the crash, and so may be negative.
func (g *Group) OpenedSeen() time.Duration { return g.openedSeen }

// writeMark makes no system call, and can't fail. A crash in the middle leaves a wrong checksum.
func (h Host) writeMark(m mark) {
	if h.Mark == nil {
		return
	}
	body := h.Mark[crc32.Size:appendTimeOffset]
	if _, err := binary.Encode(body, binary.LittleEndian, &m); err != nil {
		panic("quorum: a mark is longer than MarkBytes")
	}
	binary.LittleEndian.PutUint32(h.Mark, h.checksum())
}

func (h Host) checksum() uint32 { return crc32.ChecksumIEEE(h.Mark[crc32.Size:MarkBytes]) }

func (h Host) hasMark() bool {
	return h.Mark != nil && binary.LittleEndian.Uint32(h.Mark) == h.checksum()
}

// writeAppendTime stores an Uptime by which every entry on the disk existed. It precedes each write of entries.
func (h Host) writeAppendTime(uptime time.Duration) {
	if h.Mark == nil {
		return
	}
	marked := h.hasMark()
	binary.LittleEndian.PutUint64(h.Mark[appendTimeOffset:], uint64(h.BootedFor+uptime))
	if marked {
		binary.LittleEndian.PutUint32(h.Mark, h.checksum())
	}
}

// writeNextTerm precedes each flush of a new term.
func (h Host) writeNextTerm(term uint64) {
	if m, found := h.readMark(); found {
		m.NextTerm = term
		h.writeMark(m)
	}
}

func (h Host) readMark() (m mark, found bool) {
	if !h.hasMark() {
		return mark{}, false
	}
	_, err := binary.Decode(h.Mark[crc32.Size:appendTimeOffset], binary.LittleEndian, &m)
	return m, err == nil
}

// takeMark returns the stored mark, if there is one, with its append time, and erases both.
func (h Host) takeMark() (m mark, appended time.Duration, found bool) {
	if h.Mark == nil {
		return mark{}, 0, false
	}
	defer clear(h.Mark)
	m, found = h.readMark()
	appended = time.Duration(binary.LittleEndian.Uint64(h.Mark[appendTimeOffset:])) - h.BootedFor
	return m, appended, found
}

// proveDisk returns what the last process's mark proves of this disk. A mark that the disk fails is gone for
// good: the node is about to act on this disk, so the one that the mark describes will no longer be the latest.
func (g *Group) proveDisk() proof {
	g.openedSeen = g.env.Uptime()
	m, appended, found := g.host.takeMark()
	if !found {
		return proof{}
	}
	// Entries after the marked one come from a flush that the crash interrupted. Terms never recur,
	// so a log that has the marked entry has the same history up to there, in the same life.
	header, held := g.log.Header(m.Last.Index)
	if g.log.State().Term == m.NextTerm {
		m.State.Term = max(m.State.Term, m.NextTerm)
	}
	if !held || header.Term != m.Last.Term || g.currentMark().State != m.State || g.log.Damaged() {
		g.env.Logger().Warn("this disk lacks some of what the replica last saved; it counts as an old copy", "saved", m.Last, "found", g.log.Last())
		if m.Lost.Before(m.Last) {
			return proof{lost: m.Last}
		}
		return proof{lost: m.Lost}
	}
	g.openedSeen = min(g.openedSeen, appended)
	if slices.Concat(g.recentRosters()...).find(m.IDs[0]) == nil {
		m.IDs[0] = 0 // or a crash loop would push out the IDs that count
	}
	return proof{
		formerIDs: m.formerIDs(),
		oath:      m.Oath,
		contact:   m.Contact,
		lost:      m.Lost,
	}
}

// refreshMark keeps the mark's IDs and contact current while there is nothing to flush.
func (g *Group) refreshMark() {
	if dirty, _ := g.log.Unflushed(); !dirty && !g.flushing && !g.stopped() {
		g.host.writeMark(g.currentMark())
	}
}
