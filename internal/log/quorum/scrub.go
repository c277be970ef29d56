package quorum

import (
	"errors"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A replica reads its files again, in passes. It mends a damaged segment with the others' entries, and goes on
// voting meanwhile. What it can't mend so, it has refilled by stopping, once the log can do without it and the others
// have just found their own snapshots sound. A damaged snapshot is first left to the owner, who may Trim to write another.

const (
	scrubEvery          = 10 * time.Second // at most, a pass begins
	scrubBytesPerSecond = 4 << 20

	// A busy log trims its entries within a minute, so reading them again would protect nothing. A pass
	// leaves out the segments that are newer than scrubAfter, if they hold more than scrubNewBytes.
	// See journal/scrubbing.md.
	scrubAfter    = 2 * time.Minute
	scrubNewBytes = 16 << 20
)

// scrubber is the part of a Group that does that.
type scrubber struct {
	checks    []*wal.Check // what is left of this pass
	passing   bool         // this replica has begun a pass, and has yet to report its end
	busy      bool
	restUntil time.Duration
	began     time.Duration // this pass
	verified  time.Duration // when the last finished one began; opening the log is the first

	// While the first of the checks waits to be mended:
	askUntil time.Duration
	spent    []string // the sound voters that have no more of what it lacks
}

func (g *Group) scrub() {
	s, now := &g.scrubber, g.env.Uptime()
	if s.busy || now < s.restUntil || g.stopped() {
		return
	}
	if len(s.checks) == 0 {
		if s.passing {
			g.host.Passes.End()
		}
		s.verified = s.began
		if s.passing = now-s.began >= scrubEvery || g.host.Passes.Suspects(); s.passing {
			g.host.Passes.Begin()
			s.checks, s.began = g.nextPass(now), now
		}
		return
	}
	switch c := s.checks[0]; {
	case !c.Damaged:
		g.check(c)
	case c.Ready() && (now >= s.askUntil || len(s.spent) > g.size()/2):
		g.mend(c)
	}
}

// nextPass lists the files to read. It must follow Passes.Begin, so that a pass that leaves files out
// can't end a suspicion of the disk.
func (g *Group) nextPass(now time.Duration) []*wal.Check {
	if g.host.Passes.Suspects() {
		return g.log.Checks()
	}
	return g.log.ChecksExceptNew(now-scrubAfter, scrubNewBytes)
}

func (g *Group) check(c *wal.Check) {
	s := &g.scrubber
	var err error
	s.busy = true
	known := g.log.Flawed()
	g.background(func() {
		if err = c.Read(); c.Damaged && !known {
			g.host.Passes.Found()
		}
	}, func() {
		now, rest := g.env.Uptime(), time.Duration(c.Bytes)*(time.Second/scrubBytesPerSecond)
		if g.host.Passes.Suspects() {
			rest /= scrub.Haste
		}
		s.busy, s.restUntil = false, now+rest
		switch {
		case g.stopped():
		case err != nil:
			g.env.Logger().Warn("could not check a file of the log", "file", c.Name, "error", err)
			s.restUntil = now + timing.Report
		case c.Damaged:
			g.env.Logger().Warn("a file of the log is damaged on this disk", "file", c.Name)
			s.askUntil, s.spent = now+timing.Stuck, nil
			if c.OfSnapshot() {
				s.restUntil = s.askUntil
			}
			for _, node := range g.others(g.wish.Nodes, g.roster.nodes(true)) {
				g.askForCopies(node, c)
			}
		default:
			s.checks = s.checks[1:]
		}
	})
}

// mend leaves for the next pass what it can't do now.
func (g *Group) mend(c *wal.Check) {
	s := &g.scrubber
	var err error
	s.busy = true
	g.background(func() { err = c.Mend() }, func() {
		s.busy, s.checks = false, s.checks[1:]
		switch {
		case errors.Is(err, durable.ErrHalfDone), errors.Is(err, wal.ErrDamaged) && g.log.Flawed() && len(s.spent) > g.size()/2:
			g.fail(err)
		case err == nil || !g.log.Flawed():
			g.env.Logger().Info("mended a file of the log", "file", c.Name)
		default:
			g.env.Logger().Warn("could not yet mend a file of the log", "file", c.Name, "error", err)
		}
	})
}

func (g *Group) askForCopies(node string, c *wal.Check) {
	lack := new(quorumpb.Lack)
	for _, id := range c.Lacks() {
		lack.Entries = append(lack.Entries, &quorumpb.Copy{Term: id.Term, Index: id.Index})
	}
	g.send(node, &quorumpb.Envelope{Body: &quorumpb.Envelope_Lack{Lack: lack}})
}

// receiveLack passes over an entry that is damaged here too. This replica's own scrub will come to it.
func (g *Group) receiveLack(from string, lack *quorumpb.Lack) {
	answer := &quorumpb.Copies{Votes: g.roster.votes(g.id) && g.running()}
	g.background(func() {
		bytes := 0
		for _, wanted := range lack.GetEntries() {
			if e, err := g.log.Entry(wanted.GetIndex()); err == nil && e.Term == wanted.GetTerm() {
				answer.Entries = append(answer.Entries, encodeCopy(e))
				if bytes += len(e.Data); bytes > maxInflightBytes {
					return
				}
			}
		}
		if checks := g.log.Checks(); len(answer.Entries) == 0 && len(checks) > 0 && checks[0].OfSnapshot() {
			answer.Votes = answer.Votes && checks[0].Read() == nil
		}
		answer.Votes = answer.Votes && !g.log.Flawed()
	}, func() {
		if !g.stopped() {
			g.send(from, &quorumpb.Envelope{Body: &quorumpb.Envelope_Copies{Copies: answer}})
		}
	})
}

func (g *Group) receiveCopies(from string, answer *quorumpb.Copies) {
	s := &g.scrubber
	if s.busy || len(s.checks) == 0 || !s.checks[0].Damaged {
		return
	}
	for _, in := range answer.GetEntries() {
		s.checks[0].Supply(decodeCopy(in))
	}
	if len(answer.GetEntries()) > 0 {
		s.askUntil = g.env.Uptime() + timing.Stuck
		g.askForCopies(from, s.checks[0])
	} else if answer.GetVotes() && !slices.Contains(s.spent, from) {
		s.spent = append(s.spent, from)
	}
}

func encodeCopy(e wal.Entry) *quorumpb.Copy {
	return &quorumpb.Copy{Term: e.Term, Index: e.Index, Roster: e.Roster, Data: e.Data}
}

func decodeCopy(c *quorumpb.Copy) wal.Entry {
	return wal.Entry{ID: wal.ID{Term: c.GetTerm(), Index: c.GetIndex()}, Roster: c.GetRoster(), Data: c.GetData()}
}
