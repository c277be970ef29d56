package admission

import (
	"net"
	"net/http"
	"slices"
	"testing"
)

type closable struct {
	net.Conn
	closed bool
}

func (c *closable) Close() error {
	c.closed = true
	return nil
}

func TestTheClientWithTheMostConnectionsLosesItsOldest(t *testing.T) {
	var losers []Client
	limit := 10
	table := NewConnections(func() int { return limit }, func(c Client) { losers = append(losers, c) })
	open := func(c Client, n int) (conns []*closable) {
		for range n {
			conns = append(conns, new(closable))
			table.Add(conns[len(conns)-1])
			table.Identify(conns[len(conns)-1], c)
		}
		return conns
	}
	modest, greedy, strangers := open("modest", 2), open("greedy", 20), open(Stranger, 20)
	closed := func(c *closable) bool { return c.closed }
	if slices.ContainsFunc(modest, closed) || greedy[19].closed || !greedy[0].closed || strangers[19].closed || !strangers[0].closed || table.Len() != 10 {
		t.Errorf("%d are open, and these lost one: %v", table.Len(), losers)
	}
	limit = 5
	if open("late", 1); table.Len() != 5 {
		t.Errorf("%d are open under a lowered limit", table.Len())
	}
}

func TestAnAnsweredConnectionStaysBoundedWhereAnyoneMayAsk(t *testing.T) {
	changed, first := BoundConnections(), new(closable)
	for i := range 2000 {
		conn := first
		if i > 0 {
			conn = new(closable)
		}
		for _, state := range []http.ConnState{http.StateNew, http.StateActive, http.StateIdle} {
			changed(conn, state)
		}
	}
	if !first.closed {
		t.Error("2,000 idle connections are open")
	}
}
