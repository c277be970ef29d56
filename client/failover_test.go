package client

import (
	"context"
	"testing"
)

// A wait that cancels the limit stands for a process that is frozen as the race begins.
func TestARaceThatAsksNobodyIsNoSuccess(t *testing.T) {
	c := &Client{life: t.Context()}
	_, _, err := race(t.Context(), c, []target{{node: new(node)}}, -raceLimit, func(context.Context, *node) (int, error) { return 1, nil })
	if ReasonOf(err) != Unavailable {
		t.Fatalf("got %v, want a reason to try again", err)
	}
}
