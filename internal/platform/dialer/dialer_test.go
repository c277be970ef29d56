package dialer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// network has one name, and answers at one IP address. The others refuse, or are silent.
type network struct {
	sync.Mutex
	record    string // what the name leads to; empty for an error
	delay     time.Duration
	listening string
	silent    bool
	lookups   int
	log       bytes.Buffer
	logger    *slog.Logger // one for all its dialers, so that their writes to log take turns
}

const target = "peer.test:7601"

type connTo struct {
	net.Conn
	addr string
}

func (n *network) change(f func()) {
	time.Sleep(time.Second)
	n.Lock()
	defer n.Unlock()
	f()
}

func (n *network) lookup(_ context.Context, _, host string) ([]netip.Addr, error) {
	n.Lock()
	record, delay := n.record, n.delay
	n.lookups++
	n.Unlock()
	time.Sleep(delay)
	if record == "" {
		return nil, &net.DNSError{Name: host, Err: "server misbehaving"}
	}
	return []netip.Addr{netip.MustParseAddr(record)}, nil
}

func (n *network) connect(ctx context.Context, _, addr string) (net.Conn, error) {
	n.Lock()
	listening, silent := n.listening, n.silent
	n.Unlock()
	if addr == listening+":7601" {
		return connTo{addr: listening}, nil
	}
	if silent {
		<-ctx.Done()
	}
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

func (n *network) dialer(saved map[string][]netip.Addr) *Dialer {
	if n.logger == nil {
		n.logger = slog.New(slog.NewTextHandler(&n.log, nil))
	}
	return New(Config{Lookup: n.lookup, Connect: n.connect, Saved: saved, Logger: n.logger})
}

func simulate(t *testing.T, test func(*testing.T, *network, *Dialer)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{record: "192.0.2.1", listening: "192.0.2.1"}
		test(t, n, n.dialer(nil))
		time.Sleep(time.Minute) // for the lookups to end
	})
}

func dialWithin(d *Dialer, limit time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return d.Dial(ctx, "tcp", target)
}

func mustReach(t *testing.T, d *Dialer, ip string, limit time.Duration) {
	t.Helper()
	began := time.Now()
	if conn, err := dialWithin(d, time.Second); err != nil || conn.(connTo).addr != ip || time.Since(began) > limit {
		t.Fatalf("after %v got %v, %v; want %s within %v", time.Since(began), conn, err, ip, limit)
	}
}

func TestADialOutlivesItsNameServer(t *testing.T) {
	for name, trouble := range map[string]func(*network){
		"it fails":                       func(n *network) { n.record = "" },
		"it is slow":                     func(n *network) { n.delay = 5 * time.Second },
		"it is silent":                   func(n *network) { n.record, n.delay = "", 20*time.Second },
		"it gives a wrong address":       func(n *network) { n.record = "192.0.2.9" },
		"it gives an address that hangs": func(n *network) { n.record, n.silent = "192.0.2.9", true },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network, d *Dialer) {
				mustReach(t, d, "192.0.2.1", 0)
				n.change(func() { trouble(n) })
				for range 100 {
					mustReach(t, d, "192.0.2.1", nextAddressAfter)
					time.Sleep(time.Second)
				}
				dial, lookup := d.LastErrors(target)
				if wantError := n.record != "192.0.2.9"; dial != nil || (lookup != nil) != wantError {
					t.Errorf("the last errors are %v and %v", dial, lookup)
				}
			})
		})
	}
}

func TestANodeThatMovesIsFound(t *testing.T) {
	simulate(t, func(t *testing.T, n *network, d *Dialer) {
		mustReach(t, d, "192.0.2.1", 0)
		n.change(func() { n.record, n.listening, n.silent = "192.0.2.2", "192.0.2.2", true })
		mustReach(t, d, "192.0.2.2", 0)

		n.change(func() { n.record, n.listening, n.delay = "192.0.2.3", "192.0.2.3", 5*time.Second })
		if _, err := dialWithin(d, time.Second); err == nil {
			t.Fatal("the node was found before the name server had answered")
		}
		time.Sleep(5 * time.Second)
		mustReach(t, d, "192.0.2.3", lookupPatience)
	})
}

func TestAFirstLookupOutlastsItsDial(t *testing.T) {
	simulate(t, func(t *testing.T, n *network, d *Dialer) {
		n.delay = 5 * time.Second
		if _, err := dialWithin(d, time.Second); err == nil || !strings.Contains(err.Error(), "lookup peer.test") || FoundNobody(err) {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		mustReach(t, d, "192.0.2.1", lookupPatience)
	})
}

func TestPrefetchedAndSavedAddressesServeInAnOutage(t *testing.T) {
	simulate(t, func(t *testing.T, n *network, d *Dialer) {
		d.Prefetch(target)
		n.change(func() { n.record = "" })
		restarted := n.dialer(d.Addresses([]string{target}))
		mustReach(t, d, "192.0.2.1", 0)
		mustReach(t, restarted, "192.0.2.1", 0)
	})
}

func TestDialsShareLookups(t *testing.T) {
	simulate(t, func(t *testing.T, n *network, d *Dialer) {
		for range 1000 {
			mustReach(t, d, "192.0.2.1", 0)
			time.Sleep(time.Millisecond)
		}
		if n.lookups != 5 {
			t.Errorf("%d lookups in a second", n.lookups)
		}
	})
}

func TestALastingFailureIsShownAndLoggedOnce(t *testing.T) {
	simulate(t, func(t *testing.T, n *network, d *Dialer) {
		n.listening = ""
		for i := range 100 {
			dialWithin(d, time.Second)
			if err, _ := d.LastErrors(target); FoundNobody(err) != (i >= 10) {
				t.Fatalf("after %d ms, the last error is %v", 100*i, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if log := n.log.String(); strings.Count(log, "\n") != 1 || !strings.Contains(log, target) || !strings.Contains(log, "connection refused") {
			t.Error(log)
		}
		d.Note(target, nil)
		if err, _ := d.LastErrors(target); err != nil {
			t.Error(err)
		}
	})
}

func TestOnlyANewConnectionsFailureIsADialError(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			panic(http.ErrAbortHandler)
		}
	}))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	server.StartTLS()
	defer server.Close()
	d := New(Config{Connect: new(net.Dialer).DialContext, Logger: slog.New(slog.DiscardHandler)})
	addr := server.Listener.Addr().String()

	distrustful := &http.Client{Transport: d.Transport(&http.Transport{DialContext: d.Dial})}
	_, err := distrustful.Get(server.URL)
	if _, isNew := errors.AsType[*NewConnectionError](err); !isNew || d.failures[addr] == nil || !strings.Contains(d.failures[addr].err.Error(), "certificate") {
		t.Fatalf("a failed handshake gave %v, and left %v", err, d.failures[addr])
	}

	client := &http.Client{Transport: d.Transport(server.Client().Transport)}
	answer, err := client.Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	io.Copy(io.Discard, answer.Body)
	answer.Body.Close()
	_, err = client.Post(server.URL, "", strings.NewReader("x"))
	if _, isNew := errors.AsType[*NewConnectionError](err); err == nil || isNew || d.failures[addr] != nil {
		t.Fatalf("a broken connection gave %v, and left %v", err, d.failures[addr])
	}
}

func TestACommandAwaitsASlowFirstLookup(t *testing.T) {
	simulate(t, func(t *testing.T, n *network, d *Dialer) {
		n.delay = 6 * time.Second
		began := time.Now()
		if d.AwaitNames(t.Context(), []string{"http://other.test", "http://192.0.2.1:7600"}); time.Since(began) > 0 {
			t.Error("it waited, though one address needs no lookup")
		}
		d.AwaitNames(t.Context(), []string{"http://" + target})
		mustReach(t, d, "192.0.2.1", lookupPatience)
	})
}

func TestNamesThatNobodyWantsAreForgotten(t *testing.T) {
	simulate(t, func(t *testing.T, _ *network, d *Dialer) {
		d.Prefetch("gone.test:1")
		d.Prefetch(target)
		time.Sleep(2 * forgetAfter)
		d.Addresses([]string{target})
		d.Prefetch("new.test:1")
		if len(d.names) != 2 || d.names["peer.test"] == nil {
			t.Error(d.names)
		}
	})
}

func TestTheResolverFallsBackToo(t *testing.T) {
	n := new(network) // every lookup fails
	saved := []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}
	resolver := n.dialer(map[string][]netip.Addr{"peer.test": saved}).Resolver()
	for _, host := range []string{"peer.test", "peer.test.search.domain.test."} {
		got, err := resolver.LookupNetIP(t.Context(), "ip", host)
		for i := range got {
			got[i] = got[i].Unmap()
		}
		if slices.SortFunc(got, netip.Addr.Compare); !slices.Equal(got, saved) {
			t.Errorf("%s: %v, %v", host, got, err)
		}
	}
	if got, err := resolver.LookupNetIP(t.Context(), "ip", "unknown.test."); err == nil {
		t.Errorf("an unknown name has the addresses %v", got)
	}
}
