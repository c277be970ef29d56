package admission

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// Stranger stands for everyone who has yet to show who they are. They can't be
// told apart by address, as a load balancer gives friend and foe the same one.
const Stranger Client = "a client without a token"

// Connections bounds the connections of one port. At the bound, the client that
// has the most loses its oldest. Refusing the newcomer would not do: nothing is
// known of it yet, so whoever holds idle sockets would lock everyone else out.
type Connections struct {
	limit   func() int
	evicted func(Client)

	mu       sync.Mutex
	open     map[net.Conn]place
	byClient map[Client]*list.List // of net.Conn, oldest first
}

type place struct {
	client Client
	*list.Element
}

// NewConnections returns a table that keeps within limit, and reports whose connections it closes.
func NewConnections(limit func() int, evicted func(Client)) *Connections {
	return &Connections{limit: limit, evicted: evicted, open: map[net.Conn]place{}, byClient: map[Client]*list.List{}}
}

// Add takes in a stranger's connection, and closes others if there are now too many.
func (t *Connections) Add(conn net.Conn) {
	for limit := max(t.limit(), 1); ; {
		t.mu.Lock()
		if len(t.open) < limit {
			t.put(conn, Stranger)
			t.mu.Unlock()
			return
		}
		loser := t.largest()
		oldest := t.byClient[loser].Front().Value.(net.Conn)
		t.remove(oldest)
		t.mu.Unlock()
		HangUp(oldest)
		t.evicted(loser)
	}
}

// HangUp closes a connection at once. TLS would wait to say goodbye.
func HangUp(conn net.Conn) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	conn.Close()
}

// Identify passes a connection to the client that has been seen on it.
func (t *Connections) Identify(conn net.Conn, c Client) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.remove(conn) {
		t.put(conn, c)
	}
}

// Remove forgets a connection, if it is known.
func (t *Connections) Remove(conn net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.remove(conn)
}

// Len returns the number of connections.
func (t *Connections) Len() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int64(len(t.open))
}

func (t *Connections) put(conn net.Conn, c Client) {
	if t.byClient[c] == nil {
		t.byClient[c] = list.New()
	}
	t.open[conn] = place{c, t.byClient[c].PushBack(conn)}
}

func (t *Connections) remove(conn net.Conn) bool {
	p, known := t.open[conn]
	if known {
		delete(t.open, conn)
		if t.byClient[p.client].Remove(p.Element); t.byClient[p.client].Len() == 0 {
			delete(t.byClient, p.client)
		}
	}
	return known
}

func (t *Connections) largest() (largest Client) {
	most := 0
	for c, held := range t.byClient {
		if held.Len() > most || held.Len() == most && c == Stranger {
			largest, most = c, held.Len()
		}
	}
	return largest
}

// BoundHandshakes is the ConnState of a server for other nodes. A connection that gets
// as far as a request has shown its certificate, so only those before that are bounded.
func BoundHandshakes() func(net.Conn, http.ConnState) {
	return boundUntil(func(http.ConnState) bool { return true })
}

// BoundConnections is the ConnState of a server that anyone may ask, and that few need to.
func BoundConnections() func(net.Conn, http.ConnState) {
	return boundUntil(func(state http.ConnState) bool { return state == http.StateClosed })
}

func boundUntil(free func(http.ConnState) bool) func(net.Conn, http.ConnState) {
	const most = 1024
	t := NewConnections(func() int { return min(most, MaxOpenFiles()/8) }, func(Client) {})
	return func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			t.Add(conn)
		} else if free(state) {
			t.Remove(conn)
		}
	}
}
