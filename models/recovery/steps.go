package recovery

import (
	"cmp"
	"iter"
)

// A scene is a world as one set of disks sees it.
type scene struct {
	*world
	*pair
	place
	us    *log
	rival *log // the same log's other set of disks
	twin  *log // nil in a step that takes no twin
}

func (w *world) scene(at place, twinSet int) scene {
	p := &w.pairs[at.shard]
	c := scene{world: w, pair: p, place: at, us: &p.logs[at.region][at.set], rival: &p.logs[at.region][1-at.set]}
	if twinSet >= 0 {
		c.twin = &p.logs[1-at.region][twinSet]
	}
	return c
}

func (c scene) twins() *[2]log { return &c.logs[1-c.region] }

// reverse returns the twin's view.
func (c scene) reverse() scene {
	at := place{c.shard, 1 - c.region, 0}
	if c.twin == &c.twins()[1] {
		at.set = 1
	}
	return c.scene(at, int(c.set))
}

// outdateRival notes that the log has committed something that its other set of disks lacks.
func (c scene) outdateRival() { c.rival.stale = c.rival.history != 0 }

// A stepper offers one step. The change is made to a copy of the world.
type stepper func(what string, change func(scene))

// successors yields each world that is one step on. Any step may be put off for ever, which stands for a cut or a delay.
func (s *search) successors(w *world) iter.Seq2[*world, edge] {
	return func(yield func(*world, edge) bool) {
		var after world
		var at place
		twinSet, more := -1, true
		step := func(what string, change func(scene)) {
			if more {
				after = *w
				if change(after.scene(at, twinSet)); after != *w || s.violation != "" {
					more = yield(&after, edge{who: at, what: what})
				}
			}
		}
		for i := range uint8(4 * s.Logs) {
			at, twinSet = place{i / 4, i / 2 % 2, i % 2}, -1
			c := w.scene(at, twinSet)
			if c.us.history == 0 {
				continue
			}
			s.witnessSteps(c, step)
			if c.us.ghost {
				continue
			}
			s.faultSteps(c, step)
			s.clientSteps(c, step)
			s.operatorSteps(c, step)
			s.rebuildSteps(c, step)
			if c.us.progress == recorded {
				step("opens", s.admit)
			}
			for twinSet = range 2 {
				if c := w.scene(at, twinSet); c.us.running && c.twin.running && !c.twin.ghost {
					s.admissionSteps(c, step)
					s.linkSteps(c, step)
				}
			}
		}
	}
}

func (s *search) faultSteps(c scene, step stepper) {
	// The logs and the regions are alike, so the first copy may as well be of the east's first log.
	if c.rival.history == 0 && c.copies < s.Copies && (c.copies > 0 || c.place == place{}) {
		step("is copied", func(c scene) {
			c.copies++
			*c.rival = log{disk: c.us.disk, counted: c.us.counted, refuses: c.us.refuses, stale: c.us.stale}
		})
	}
	if c.us.running {
		if c.stops < s.Stops {
			step("stops", func(c scene) {
				c.stops++
				s.stop(c)
			})
		}
		return
	}
	// A ghost's events are not modelled: nothing can save them. Its prices are, if it is bound and the witness has heard its successor.
	if s.Witness && !c.us.exempt && !c.us.muted && c.us.standing == admitted && c.us.lifeFloor < c.highestFloor[c.region] {
		step("wakes from a pause of its clocks", func(c scene) {
			c.us.running = true
			c.us.ghost = true
		})
	}
	if c.rival.running && c.stops == s.Stops {
		return
	}
	recent := 0
	if c.us.recent {
		recent = 1
	}
	for _, e := range s.elections[recent] {
		if e.oneDisk {
			step("elects a leader on one old disk", func(scene) { s.fail("one old disk loses a committed entry") })
		} else if !e.old && e.continues {
			step("restarts, and its life goes on", func(c scene) {
				s.reach("a crash needs no twin", c.us.standing == admitted)
				s.start(c)
			})
		}
	}
	step("restarts in a new life", func(c scene) {
		s.start(c)
		s.beginLife(c)
	})
	if s.flaw == "ANY_LIFE_MARK" {
		step("elects a leader, and crashes before a life is committed", func(c scene) { c.us.recent = true })
	}
	if c.rival.history == 0 || c.rival.running {
		return
	}
	if recent = 0; c.rival.recent {
		recent = 1
	}
	for _, e := range s.elections[recent] {
		if e.old && e.continues {
			step("replaces later disks, and their life goes on", s.start)
		}
	}
	step("abandons the replicas that are ahead of it", func(c scene) {
		s.start(c)
		s.beginLife(c)
		c.us.overridden = true
		c.us.minority = true
		c.us.counted |= c.rival.counted // the ranges are on other nodes
		c.us.refuses = c.us.counted&^c.us.events() != 0 && s.flaw != "RANGE_READS_ON"
	})
}

func (s *search) stop(c scene) {
	c.us.running = false
	c.us.recent = true
	c.us.supported = false
	c.us.request = request{}
	c.us.overridden = c.us.overridden && s.flaw != "OVERRIDE_FORGOTTEN"
}

func (s *search) start(c scene) {
	if c.rival.running {
		c.stops++
	}
	c.us.running = true
	c.us.recent = false
	c.us.muted = s.flaw != "MARKS_UNMUTE"
	if c.us.stale {
		c.goBack()
	}
}

func (s *search) beginLife(c scene) {
	c.us.life = c.draw(c.region)
	c.us.history |= c.us.life
	c.us.muted = true
	c.us.passedOver = false
	if s.flaw != "NO_DORMANCY" {
		c.us.standing = min(c.us.standing, dormant)
	}
}

func (s *search) clientSteps(c scene, step stepper) {
	if !c.us.open() || c.commits == s.Commits {
		return
	}
	step("commits an empty entry", commit)
	for event := int(c.shard); event < events; event += s.Logs {
		if event > 0 && s.Logs == 1 && c.commits == 0 {
			break // the events are alike, so the first may as well be x
		}
		step([]string{"acknowledges x", "acknowledges y"}[event], func(c scene) {
			commit(c)
			if c.us.closed <= c.watermark[c.region] {
				s.fail("an acknowledgement is behind a watermark")
			}
			fresh := uint8(1) << event &^ c.us.events()
			if fresh&c.us.counted != 0 && !c.us.refuses {
				s.fail("an event counts twice")
			}
			if fresh != 0 {
				c.us.taken[event] = batch{c.draw(c.region), c.us.closed}
				c.us.counted |= fresh
				c.owed[c.region][event] = cmp.Or(c.owed[c.region][event], c.us.closed)
			}
		})
	}
}

// commit takes the earliest commit time that the log allows, as the slowest clock would.
func commit(c scene) {
	c.commits++
	c.us.closed++
	c.now = max(c.now, c.us.closed)
	c.outdateRival()
}

// follows is the twin's test. The log must descend from the life on record, and have just the batches that the twin has
// up to its position. It may have lost empty entries.
func (s *search) follows(l, twin *log) bool {
	life := l.history&twin.twinLife != 0 || s.flaw == "ANY_LIFE"
	position := l.lastBatch(twin.twinClosed) == twin.twinLast || s.flaw == "ANY_POSITION"
	return life && position && (!twin.twinOutdated || s.flaw == "NEVER_OUTDATED")
}

func (s *search) admissionSteps(c scene, step stepper) {
	replaced := c.twin.standing == refused || !s.follows(c.twin, c.us)
	if c.us.standing == refused {
		if !replaced && s.rivalIsOut(c.reverse()) {
			step("hands its twin the events that it took", s.salvage)
		}
		return
	}
	if !s.follows(c.us, c.twin) {
		if c.us.standing != admitted || c.twin.history&c.us.twinLife != 0 {
			step("is refused", s.refuse)
		}
		return
	}
	if c.us.standing == admitted || replaced || !s.rivalIsOut(c.reverse()) {
		return
	}
	if c.us.progress == unasked {
		twinWasDown := c.twin.muted || c.twin.apart
		for _, clock := range s.clocks(c, twinWasDown, c.jumped != [2]bool{}) {
			step("proposes a floor"+clock.name, func(c scene) {
				s.propose(c)
				c.us.proposed = max(c.us.proposed, clock.term)
			})
		}
	} else if c.us.progress == proposed && s.rivalIsOut(c) {
		step("is recorded by its twin", s.record)
	}
}

func (s *search) refuse(c scene) {
	s.reach("old disks are refused", c.us.stale)
	if c.rival.history == 0 && c.reverse().rival.history == 0 {
		s.fail("the only disks are refused")
	}
	c.us.standing = refused
	c.us.request = request{}
}

func (s *search) salvage(c scene) {
	if lacking := c.us.takenAfter(0) &^ c.twin.events(); lacking != 0 {
		s.reach("a refused log's events are salvaged", true)
		c.twin.merged |= lacking
		c.twin.counted |= lacking
		c.twin.twinOutdated = true
		c.reverse().outdateRival()
	}
}

// rivalIsOut is the assumption that disks which were given up don't run on, cut off from everyone, while they are replaced.
func (s *search) rivalIsOut(c scene) bool {
	return c.rival.ghost || !c.rival.open() && c.rival.progress != recorded || s.flaw == "RIVAL_RUNS_ON"
}

// outlastMarks ends the other set's marks before this one opens. After an override that takes a wait.
// Otherwise the sets have the same nodes' names, and it is assumed that no name runs on both within 30 s.
func (s *search) outlastMarks(c scene) {
	if c.us.overridden && s.flaw != "NO_WAIT" || !c.us.minority && s.flaw != "NAME_TWICE" {
		c.rival.recent = false
	}
}

// mayHaveLostZoneTerms reports whether an earlier life can have used terms that neither this one nor the twin knows of.
func (s *search) mayHaveLostZoneTerms(c scene) bool {
	takenOver := c.twin.muted || c.twin.apart || s.Witness && !c.twin.exempt && s.flaw != "BOUND_VOUCHES"
	renewed := c.twin.twinUnheard && s.flaw != "RENEWAL_UNHEARD"
	return c.us.overridden || c.us.apart || takenOver || renewed
}

// A reading is what a clock gives as a term.
type reading struct {
	name string
	term term
}

// clocks returns the readings that a step may get. A right clock is past every term, and a slow one is past none.
// Where the design relies on the clock, it is assumed to be right.
func (s *search) clocks(c scene, read, relied bool) []reading {
	if !read {
		return []reading{{}}
	}
	right := reading{" by the clock", max(c.read[0], c.read[1], c.printed, 4*renewalStride).next(1, 1)}
	if relied && s.flaw != "SLOW_CLOCK" {
		return []reading{right}
	}
	return []reading{{name: " with a slow clock"}, right}
}

func (s *search) propose(c scene) {
	stride := term(renewalStride)
	if s.flaw == "SHORT_RENEWAL" {
		stride = takeoverStride
	}
	c.us.merge(c.twin.table)
	c.us.proposed = max(c.us.top(), c.us.proposed, c.twin.proposed).next(stride, 1)
	c.us.progress = proposed
	if c.us.open() {
		c.outdateRival()
	}
	if s.flaw == "EARLY_TIME" {
		c.us.twinTime = c.now
	}
}

func (s *search) record(c scene) {
	replaced := c.us.history&c.twin.twinLife == 0
	if c.giveUp(c.region, c.us.events()) && replaced {
		s.fail("disks that the twin knew to be old lose an event")
	}
	if c.us.stale {
		c.goBack()
	}
	s.outlastMarks(c)
	s.outlastMarks(c.reverse())
	if s.flaw != "OWN_TIME" && s.flaw != "EARLY_TIME" {
		c.us.twinTime = c.now
	}
	c.us.merge(c.twin.table)
	c.us.progress = recorded
	c.us.renews = s.mayHaveLostZoneTerms(c)
	if s.flaw != "STALE_REQUEST" { // a request names the record that it succeeds
		c.rival.request = request{}
	}
	c.twin.twinLife = c.us.life
	c.twin.twinUnheard = true
	c.twin.twinExempt = c.twin.twinExempt || s.flaw != "BORROW_NEWCOMER"
	switch s.flaw {
	case "FLOOR_UNRECORDED":
	case "RAISE_ON_RECORD":
		c.twin.renew(c.us.proposed)
	default:
		c.twin.floor = max(c.twin.floor, c.us.proposed)
	}
	c.outdateRival()
	c.reverse().outdateRival()
}

// admit is the twin's answer arriving, which it may do after the twin has stopped.
func (s *search) admit(c scene) {
	s.reach("an abandon needs no rebuild", c.us.overridden && !c.us.refuses)
	s.reach("a resumed log is admitted", c.us.standing != dormant)
	s.reach("dormant twins admit each other", c.twins()[0].running && c.twins()[0].standing == dormant)
	if c.us.renews && s.flaw != "NO_RENEWAL" {
		c.us.renew(c.us.proposed)
	}
	c.us.floor = max(c.us.floor, c.us.proposed)
	c.us.passedOver = s.flaw != "NO_PASS_OVER"
	c.us.closed = max(c.us.closed, c.us.twinTime)
	c.us.lifeFloor = c.us.proposed
	c.us.standing = admitted
	c.us.apart = true
	c.us.twinExempt = true
	c.us.request = request{}
	c.us.exempt = true
	c.us.supported = false
	c.us.overridden = false
	c.us.minority = false
	c.us.muted = false
	c.us.stale = false
	c.outdateRival()
}

// linkSteps are between admitted logs. Each greeting repeats the test of admission.
func (s *search) linkSteps(c scene, step stepper) {
	twinServes := c.twin.standing == admitted || s.flaw == "DORMANT_SUPPORTS"
	if c.us.standing != admitted || !twinServes || !s.follows(c.us, c.twin) || !s.follows(c.twin, c.us) {
		return
	}
	step("hears its twin", func(c scene) {
		c.us.merge(c.twin.table)
		c.us.muted = false
		c.us.supported = !c.us.exempt
		if c.twin.standing == admitted {
			c.us.twinLife = c.twin.life
			c.us.twinUnheard = false
			c.tookOver[1-c.region] = false
			c.jumped[1-c.region] = false
		}
		c.outdateRival()
	})
	if c.twin.standing != admitted {
		return
	}
	step("ships its entries", func(c scene) {
		shipped := c.us.takenAfter(c.twin.twinClosed)
		c.twin.merged |= shipped
		c.twin.counted |= shipped
		c.twin.twinClosed = max(c.twin.twinClosed, c.us.closed)
		c.twin.twinLast = c.us.lastBatch(c.us.closed)
		c.us.crossed = c.us.closed
		if c.twin.twinClosed == c.us.closed && c.us.twinClosed == c.twin.closed && c.us.events() != c.twin.events() {
			s.fail("the regions differ, and no log is refused")
		}
		c.reverse().outdateRival()
	})
	level := c.us.table == c.twin.table && !c.us.muted && !c.twin.muted
	if level && c.us.twinLife == c.twin.life && c.twin.twinLife == c.us.life {
		step("is level with its twin", func(c scene) {
			for _, l := range []*log{c.us, c.twin} {
				l.exempt = false
				l.twinExempt = false
				l.supported = true
				l.seized = 0
				l.apart = false
				l.twinUnheard = false
			}
			c.unordered = false
			c.tookOver = [2]bool{}
			c.jumped = [2]bool{}
			c.exempted = [2]bool{}
			c.vowed = [2]bool{}
			c.wentBack = [2]bool{}
		})
	}
	for z, t := range c.us.terms {
		if t.owner() == c.region && c.moves < s.Moves && (level || s.flaw == "EARLY_HANDOVER") {
			step("hands a zone over", func(c scene) {
				c.moves++
				c.us.terms[z]++
				c.outdateRival()
			})
		}
	}
}
