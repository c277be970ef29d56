package recovery

import "slices"

// operatorSteps reach one log at a time, since a command may be interrupted.
func (s *search) operatorSteps(c scene, step stepper) {
	if !c.us.running || c.us.standing == refused || !s.rivalIsOut(c) || c.us.overridden && s.flaw != "RESUME_MINORITY" {
		return
	}
	if c.us.muted && (!c.tookOver[1-c.region] || s.flaw == "RESUME_TAKEN_OVER") {
		step("is resumed", s.resume)
		if !c.us.stale || s.flaw == "FALSE_LATEST" {
			step("is resumed with --latest-disks", func(c scene) {
				s.resume(c)
				c.us.standing = max(c.us.standing, attested)
			})
		}
	}
	if c.moves < s.Moves && s.twinIsOut(c) {
		for _, clock := range s.clocks(c, c.us.muted || c.us.apart && c.us.seized == 0, false) {
			step("takes over"+clock.name, func(c scene) { s.takeOver(c, clock.term) })
		}
	}
}

// twinIsOut is the operator's word for a takeover: the twin log is down, or refused.
func (s *search) twinIsOut(c scene) bool {
	out := func(p *pair) bool {
		return !slices.ContainsFunc(p.logs[1-c.region][:], func(l log) bool { return l.running && l.standing != refused })
	}
	return out(c.pair) || s.flaw == "ONE_LOG_OUT" && out(&c.pairs[1-c.shard])
}

func (s *search) resume(c scene) {
	s.outlastMarks(c)
	if c.us.standing == dormant {
		c.us.standing = resumed
		c.us.passedOver = s.flaw != "NO_PASS_OVER"
		if !c.us.minority && s.flaw != "SLOW_RESUME" { // with no twin to ask, it goes by most voters' clocks
			c.us.closed = max(c.us.closed, c.now)
		}
	}
	if c.us.stale {
		c.goBack()
		c.unordered = s.flaw != "OLD_DISKS_IN_ORDER"
	}
	c.us.request = request{}
	c.us.muted = false
	c.us.exempt = true
	c.us.apart = true
	c.vowed[c.region] = true
	c.outdateRival()
}

func (s *search) takeOver(c scene, clock term) {
	s.reach("takeovers in turn", c.tookOver[1-c.region] && c.us.muted)
	c.moves++
	from := c.us.top()
	if (c.us.muted || c.us.apart) && s.flaw != "NO_AFTER" {
		from = max(from, c.pairs[0].printed, c.pairs[1].printed) // one number serves every log
	}
	stride := term(takeoverStride)
	if s.flaw == "EQUAL_STRIDES" {
		stride = borrowStride
	}
	if from != c.us.seized || s.flaw == "REPEAT_RAISES" {
		c.jumped[c.region] = c.jumped[c.region] || max(from, clock) > max(c.us.top(), c.printed)
		c.seize(max(from, clock).next(stride, c.region))
	}
	s.resume(c)
	c.us.seized = c.us.top()
	c.printed = c.us.top()
	c.tookOver[1-c.region] = false
	c.jumped[1-c.region] = false
}

func (c scene) seize(t term) {
	c.us.terms = [zones]term{t, t}
	c.tookOver[c.region] = true
	c.outdateRival()
}

// rebuildSteps replace every log of a region at once: either from running logs, which are drained first, or on empty disks.
func (s *search) rebuildSteps(c scene, step stepper) {
	if c.shard != 0 || c.moves == s.Moves {
		return
	}
	var sets, twinSets [maxLogs]int
	for shard := range s.Logs {
		logs := &c.pairs[shard].logs
		if sets[shard] = int(c.set); shard > 0 {
			sets[shard] = max(onlyRunning(&logs[c.region]), 0)
		}
		twinSets[shard] = onlyRunning(&logs[1-c.region])
		each := c.world.scene(place{uint8(shard), c.region, uint8(sets[shard])}, twinSets[shard])
		if each.twin == nil || each.us.running != c.us.running || !s.rivalIsOut(each) {
			return
		}
		// Emptying the disks beside a twin that has gone back is a restore, which gives up what came after the backup.
		if !c.us.running && (each.twin.stale || each.wentBack[1-c.region]) {
			return
		}
	}
	what := "is rebuilt on empty disks, with its whole region"
	if c.us.running {
		what = "is drained and rebuilt, with its whole region"
	}
	step(what, func(c scene) {
		c.moves++
		for shard := range s.Logs {
			s.rebuild(c.world.scene(place{uint8(shard), c.region, uint8(sets[shard])}, twinSets[shard]))
		}
	})
}

// onlyRunning returns the set of disks that runs, or -1 unless there is just one.
func onlyRunning(sets *[2]log) int {
	for set := range sets {
		if sets[set].running && !sets[set].ghost && !sets[1-set].running {
			return set
		}
	}
	return -1
}

func (s *search) rebuild(c scene) {
	twin, drained := c.twin, c.us.running
	floor := max(twin.top(), twin.proposed)
	if drained {
		s.drain(c)
		twin.merge(c.us.table)
		floor = max(floor, c.us.top(), c.us.proposed)
	}
	worst := s.clocks(c, twin.muted || twin.apart, c.jumped[c.region] || twin.stale)[0]
	floor = max(floor.next(renewalStride, 1), worst.term)
	for region := range uint8(2) {
		c.giveUp(region, twin.events())
		for set := range c.logs[region] {
			l := &c.logs[region][set]
			l.recent = l.recent && s.flaw == "NO_REBUILD_WAIT"
			l.request = request{}
		}
	}

	life := c.draw(c.region)
	twin.life = c.draw(1 - c.region) // which stands for its knowing the new incarnation
	twin.history |= twin.life
	twin.renew(floor)
	twin.twinLife = life
	twin.twinLast = 0
	twin.twinOutdated = false
	twin.twinExempt = true
	twin.exempt = true
	twin.muted = false
	if twin.standing != admitted { // the order admits the survivor
		twin.standing = admitted
		twin.lifeFloor = floor
		twin.closed = c.now
		twin.overridden = false
		twin.minority = false
		twin.stale = false
	}
	*c.us = log{running: true, counted: twin.counted, refuses: twin.refuses, disk: disk{
		history: life, life: life, closed: c.now, standing: admitted, lifeFloor: floor, exempt: true, twinExempt: true,
		merged: twin.events(), twinLife: twin.life, twinLast: twin.lastBatch(twin.closed), twinClosed: twin.closed, table: twin.table}}
	c.goBack()
	c.tookOver = [2]bool{}
	c.jumped = [2]bool{}
	c.outdateRival()
	c.reverse().outdateRival()
}

// drain gives the twin every event that the log holds, even if one of them is dormant or refused.
func (s *search) drain(c scene) {
	given := c.us.events()
	if s.flaw == "OWN_EVENTS_ONLY" {
		given = c.us.takenAfter(0)
	}
	c.twin.merged |= given
	c.twin.counted |= given
	if c.us.events()&^c.twin.events() != 0 {
		s.fail("a rebuild loses an event that a region held")
	}
}
