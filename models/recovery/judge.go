package recovery

// verdicts is what clients and operators have seen of a pair of logs. No rule of the design reads it,
// but the assumptions do: an operator's word is true because the step is not taken otherwise.
type verdicts struct {
	owed      [2][events]uint8 // the commit time with which each region first acknowledged each event, or zero
	watermark [2]uint8         // the highest that anyone has given for each region
	read      [zones]term      // the highest under which a price has been read
	unordered bool             // old disks were resumed, and have not been admitted or rebuilt since
	tookOver  [2]bool          // and the twin has yet to hear of it
	jumped    [2]bool          // that takeover went by the clock, or by another log's term
	vowed     [2]bool          // an operator has said that the twin takes nothing from this region, until they meet
	wentBack  [2]bool          // and the regions have not been level since
}

// judge reads counts and prices from every log that would answer.
func (s *search) judge(w *world) {
	for shard := range s.Logs {
		p := &w.pairs[shard]
		for region := range uint8(2) {
			for set := range p.logs[region] {
				if l := &p.logs[region][set]; l.running {
					s.readCounts(p, region, l)
					s.readPrices(p, region, l)
				}
			}
		}
	}
}

func (s *search) readCounts(p *pair, region uint8, l *log) {
	if l.refuses || l.ghost {
		return
	}
	var watermarks [2]uint8
	watermarks[1-region] = l.twinClosed
	watermarks[region] = l.crossed
	if l.standing >= attested || l.standing == resumed && s.flaw == "RESUME_VOUCHES" {
		watermarks[region] = l.closed
	}
	for origin, watermark := range watermarks {
		p.watermark[origin] = max(p.watermark[origin], watermark)
		for event, commit := range p.owed[origin] {
			if commit != 0 && commit <= watermark && l.counted&(1<<event) == 0 {
				s.fail("a watermark passes an acknowledged event")
			}
		}
	}
}

func (s *search) readPrices(p *pair, region uint8, l *log) {
	if !l.open() || l.muted || s.Witness && !l.exempt && !l.supported {
		return
	}
	for z, t := range l.terms {
		switch {
		case t.owner() != region:
		case t < p.read[z] && !p.unordered:
			s.fail("an epoch goes back")
		case t <= l.forgotten[z] && !l.passedOver:
			s.fail("a version is given twice")
		default:
			p.read[z] = max(p.read[z], t)
		}
	}
}

// goBack notes that a log runs on stale or empty disks.
func (c scene) goBack() {
	c.wentBack[c.region] = true
	c.us.forgotten = c.read
}

// giveUp releases a region from the events that are not among those kept, and reports whether there were any.
func (v *verdicts) giveUp(region, kept uint8) (lost bool) {
	for event, commit := range v.owed[region] {
		if commit != 0 && kept&(1<<event) == 0 {
			v.owed[region][event] = 0
			lost = true
		}
	}
	return lost
}
