package feed

import "testing"

// STATE-19. A checkpoint that is saved on the way must still show which entry its last step is from.
func TestARangeRemembersAForeseenEntryUntilItHasReadIt(t *testing.T) {
	at := Position{Incarnation: 1, Closed: 10, Foreseen: 30}
	if got := at.Then(Position{Incarnation: 1, Closed: 20}); got.Foreseen != 30 {
		t.Errorf("before that entry, the range is at %+v", got)
	}
	for _, next := range []Position{{Incarnation: 1, Closed: 30}, {Incarnation: 2, Closed: 20}} {
		if got := at.Then(next); got != next {
			t.Errorf("the range is at %+v, not %+v", got, next)
		}
	}
}
