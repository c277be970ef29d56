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

// PROM-31. A snapshot from another history may lack steps that its stream has passed.
func TestOnlyAPositionInTheSameHistoryReachesAnother(t *testing.T) {
	stream := Position{Incarnation: 1, Closed: 20, Overridden: NeverOverridden}
	for at, want := range map[Position]bool{
		stream: true,
		{Incarnation: 1, Closed: 30, Overridden: NeverOverridden}: true,
		{Incarnation: 1, Closed: 10, Overridden: NeverOverridden}: false,
		{Incarnation: 1, Closed: 30, Overridden: 15}:              false,
		{Incarnation: 2, Closed: 30, Overridden: NeverOverridden}: false,
	} {
		if at.Reaches(stream) != want {
			t.Errorf("%+v reaches the stream: %v", at, !want)
		}
	}
}
