package recovery

// witnessSteps take from witness.pml that a fence ends the twin's support, and that the witness
// gives the twin no more until it has heard what came of the fence.
func (s *search) witnessSteps(c scene, step stepper) {
	if !s.Witness || !c.us.open() || c.us.lifeFloor < c.highestFloor[c.region] && s.flaw != "WITNESS_ANY_LIFE" {
		return
	}
	if !c.us.muted || s.flaw == "SEEMS_DEAD" {
		step("hears the witness", hearWitness)
	}
	if !c.us.muted && !c.us.exempt && !c.us.ghost {
		step("is exempted by the witness", func(c scene) {
			c.us.exempt = true
			c.exempted[c.region] = true
			hearWitness(c)
		})
	}
	for set := range c.twins() {
		if twin := &c.twins()[set]; c.us.muted && twin.open() && twin.lifeFloor >= c.highestFloor[1-c.region] {
			step("hears the witness, which has just heard the twin", func(c scene) {
				c.tell(1-c.region, &c.twins()[set])
				hearWitness(c)
			})
		}
	}
	twinBound := !c.us.twinExempt && !c.exempted[1-c.region] && !c.vowed[1-c.region]
	if !c.us.muted && twinBound && !c.us.allOwnedBy(c.region) && c.moves < s.Moves {
		step("takes over by the witness's leave", func(c scene) {
			s.reach("a witnessed death needs no operator", !c.twins()[0].running)
			c.moves++
			hearWitness(c)
			c.seize(c.us.top().next(borrowStride, c.region))
			c.tell(c.region, c.us)
			for set := range c.twins() {
				c.twins()[set].supported = false
			}
		})
	}
}

// tell is a log's ask reaching the witness.
func (p *pair) tell(region uint8, l *log) {
	p.heard[region].merge(table{terms: l.terms})
	p.highestFloor[region] = max(p.highestFloor[region], l.lifeFloor)
}

// hearWitness learns the twin's terms, but a zone that is handed to us is put back by one: it must come behind its last price.
func hearWitness(c scene) {
	c.tell(c.region, c.us)
	theirs := c.heard[1-c.region]
	for z, t := range theirs.terms {
		if t > 0 && t.owner() == c.region && c.us.terms[z].owner() != c.region {
			theirs.terms[z]--
		}
	}
	c.us.merge(theirs)
	c.us.muted = false
	c.us.supported = !c.us.exempt
	c.outdateRival()
}
