package recovery

import "slices"

// A voter is what has become of one of a log's three replicas while the log had no quorum.
type voter struct {
	silent   bool
	running  bool // its process never stopped, though it may have been frozen
	marked   bool // its process crashed, and its machine kept the mark
	lagging  bool // it was behind when the log stopped, and its mark says so
	restored bool // its disk was put back to an old copy
}

var fates = []voter{
	{silent: true},
	{running: true},
	{running: true, lagging: true},
	{marked: true},
	{marked: true, lagging: true},
	{marked: true, restored: true},
	{},
	{lagging: true},
	{restored: true},
}

// An election is what the voters make of the log, with no operator.
type election struct {
	old       bool // the winner lacks committed entries
	continues bool // the life goes on
	oneDisk   bool // old, though no more than one disk was put back
}

// outcomes tries every fate of every voter. recent says that they heard a quorum under 30 s ago.
func (s *search) outcomes(recent bool) (all []election) {
	for _, a := range fates {
		for _, b := range fates {
			for _, c := range fates {
				if e, held := s.elect([]voter{a, b, c}, recent); held && !slices.Contains(all, e) {
					all = append(all, e)
				}
			}
		}
	}
	return all
}

func (s *search) elect(voters []voter, recent bool) (e election, held bool) {
	count := func(is func(voter) bool) (n int) {
		for _, v := range voters {
			if is(v) {
				n++
			}
		}
		return n
	}
	proved := func(v voter) bool {
		return v.running || v.marked && (!v.restored || s.flaw == "ANY_DISK")
	}
	fresh := func(v voter) bool {
		return proved(v) && (recent || v.marked && s.flaw == "OLD_MARK" || v.running && s.flaw == "LONG_FREEZE")
	}
	if count(func(v voter) bool { return v.lagging }) > 1 { // then the entries were never committed
		return e, false
	}
	e.old = count(func(v voter) bool { return !v.silent && !v.lagging && !v.restored }) == 0
	e.oneDisk = e.old && count(func(v voter) bool { return v.restored }) <= 1
	e.continues = count(fresh) >= 2 || count(fresh) == 1 && s.flaw == "ONE_VOTER"
	return e, count(func(v voter) bool { return v.silent }) == 0 || count(proved) >= 2
}
