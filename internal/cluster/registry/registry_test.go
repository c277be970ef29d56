package registry

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/security"
)

const database = "member/snap/db"

var quiet = slog.New(slog.DiscardHandler)

func newHost(t *testing.T) Host {
	// A port that was found by listening on it may still be taken when etcd wants it: a parallel
	// test's child process holds it for a moment. So each host has an address of its own instead.
	ip := "127.0.0.1"
	if runtime.GOOS == "linux" {
		ip = fmt.Sprintf("127.%d.%d.2", 100+rand.N(100), rand.N(256))
	}
	addr := fmt.Sprintf("%s:%d", ip, 20000+rand.N(10000))
	return Host{Name: "a", Dir: filepath.Join(t.TempDir(), "etcd"), Listen: addr, Advertise: addr}
}

// leadOnce founds a cluster, and returns why its one term ended.
func leadOnce(t *testing.T, h Host, lead func(context.Context, *Embedded, *Term)) error {
	t.Helper()
	e, err := Found(h, time.Now().String(), quiet)
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	err = e.Lead(t.Context(), func(ctx context.Context, term *Term) {
		if _, err := term.Claim(ctx, h.Name); err != nil {
			t.Fatal(err)
		}
		lead(ctx, e, term)
	})
	return errors.Join(err, context.Cause(e.life))
}

// inOwnProcess reports whether the test is running in one. If not, it runs it
// there, and fails unless that passes.
func inOwnProcess(t *testing.T) bool {
	if os.Getenv("IN_OWN_PROCESS") != "" {
		return true
	}
	cmd := exec.Command(os.Args[0], "-test.run", t.Name(), "-test.timeout", "1m")
	cmd.Env = append(os.Environ(), "IN_OWN_PROCESS=1", "TMPDIR="+t.TempDir())
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return false
}

func TestADeposedPlannerCannotSave(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	_ = leadOnce(t, h, func(ctx context.Context, _ *Embedded, old *Term) {
		if len(h.config(nil).ListenClientUrls) > 0 {
			t.Error("etcd has a client port")
		}
		if err := old.Save(ctx, []byte("first")); err != nil {
			t.Fatal(err)
		}
		if plan, err := (&Term{store: old.store}).Claim(ctx, "b"); string(plan) != "first" {
			t.Fatalf("the next term found %q: %v", plan, err)
		}
		if err := old.Save(ctx, []byte("second")); !errors.Is(err, ErrDeposed) {
			t.Fatal(err)
		}
	})
}

func TestOldPlansAreDropped(t *testing.T) {
	t.Parallel()
	_ = leadOnce(t, newHost(t), func(ctx context.Context, e *Embedded, term *Term) {
		const saves, size = 600, 100 << 10
		for range saves {
			if err := term.Save(ctx, bytes.Repeat([]byte{1}, size)); err != nil {
				t.Fatal(err)
			}
		}
		if file, err := os.Stat(filepath.Join(e.dir, database)); err != nil || file.Size() > saves*size/2 {
			t.Fatalf("the database is %+v: %v", file, err)
		}
	})
}

func TestTheProcessOutlivesEtcd(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	err := leadOnce(t, h, func(ctx context.Context, _ *Embedded, term *Term) {
		if err := os.RemoveAll(h.Dir); err != nil {
			t.Fatal(err)
		}
		for term.Save(ctx, make([]byte, 100<<10)) == nil { // until etcd needs another file
		}
		<-ctx.Done()
	})
	if err == nil || !strings.Contains(err.Error(), "failed to") {
		t.Fatalf("etcd ended with %v", err)
	}
	if err := leadOnce(t, h, func(context.Context, *Embedded, *Term) {}); err != nil {
		t.Fatalf("on the same port and directory: %v", err)
	}
}

// The database is mapped into memory, so reading what is no longer there raises a signal.
func TestTheProcessOutlivesADamagedDatabase(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	err := leadOnce(t, h, func(ctx context.Context, _ *Embedded, term *Term) {
		if err := os.Truncate(filepath.Join(h.Dir, database), 0); err != nil {
			t.Fatal(err)
		}
		for ctx.Err() == nil {
			_ = term.Save(ctx, []byte("plan"))
		}
	})
	if err == nil || !strings.Contains(err.Error(), "etcd ended") {
		t.Fatalf("etcd ended with %v", err)
	}
}

// The newcomer used to be sent the database, and its process ended on opening it, or it called a leader that wasn't there.
func TestALeaderWithADamagedDatabaseStopsInsteadOfInviting(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string][2]string{ // none of which the leader notices by itself
		"an unused bucket's name is out of order": {"alarm", "zlarm"},
		"a member can't be parsed":                {`"peerURLs":`, `"peerURLs";`},
		"a member has another address":            {"http://127.", "http://126."},
		"the version can't be parsed":             {"clusterVersion3.", "clusterVersion3/"},
		"a key's record can't be parsed":          {"\x0a\x07planner", "\x0f\x07planner"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := inviteAfterDamage(t, damage[0], damage[1])
			if err == nil || !strings.Contains(err.Error(), "unfit") && !strings.Contains(err.Error(), "freepages") { // bbolt may find it first
				t.Fatalf("etcd ended with %v", err)
			}
		})
	}
}

// inviteAfterDamage replaces bytes in a leader's database, has it invite a newcomer, and returns why it ended.
func inviteAfterDamage(t *testing.T, sound, damaged string) error {
	h := newHost(t)
	return leadOnce(t, h, func(ctx context.Context, e *Embedded, _ *Term) {
		time.Sleep(2 * h.config(nil).BackendBatchInterval) // until the database is in its file
		path := filepath.Join(h.Dir, database)
		data, err := os.ReadFile(path)
		for ; err == nil && !bytes.Contains(data, []byte(sound)) && ctx.Err() == nil; data, err = os.ReadFile(path) {
			time.Sleep(h.config(nil).BackendBatchInterval)
		}
		f, openErr := os.OpenFile(path, os.O_WRONLY, 0)
		if err := errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if _, err := f.WriteAt(bytes.ReplaceAll(data, []byte(sound), []byte(damaged)), 0); err != nil {
			t.Fatal(err)
		}
		if _, err := e.Step(ctx, []Node{{Name: "a", Wanted: true}, {Name: "b", Wanted: true, Heard: true, URL: newHost(t).URL()}}); err == nil {
			t.Fatal("it has invited a newcomer")
		}
	})
}

// It used to hang and keep its port, and the other nodes waited for it to become the planner.
func TestAStartOnAFullDiskFailsAndLeavesNothingInTheWay(t *testing.T) {
	t.Parallel()
	if !inOwnProcess(t) {
		return
	}
	h := newHost(t)
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual); err != nil {
		t.Fatal(err)
	}
	for _, room := range []uint64{0, 1 << 20} { // for nothing, and for the database but not the log
		_ = syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: room, Max: usual.Max})
		if _, err := Found(h, "full", quiet); err == nil || strings.Contains(err.Error(), syscall.EADDRINUSE.Error()) {
			t.Fatalf("with room for %d bytes: %v", room, err)
		}
	}
	_ = syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)
	if err := leadOnce(t, h, func(context.Context, *Embedded, *Term) {}); err != nil {
		t.Fatal(err)
	}
}

func TestStrangersHandshakesAreBounded(t *testing.T) {
	h := newHost(t)
	authority, err := security.EnsureAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir, _ := authority.IssueNode("a", []string{strings.Split(h.Listen, ":")[0]}, time.Hour)
	credentials, err := security.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	h.TLS.Cert, h.TLS.Key, h.TLS.CA = credentials.Files()
	listener, err := h.listen()
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	silent, err := net.Dial("tcp", h.Listen)
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	defer time.AfterFunc(time.Minute, func() { listener.Close() }).Stop()
	conn, err := listener.Accept()
	if _, secured := conn.(*tls.Conn); !secured {
		t.Fatalf("the server doesn't get a connection before its handshake, and so can't count it: %v", err)
	}
	conn.Close()
}

func TestAPlanOfLongNamesIsSaved(t *testing.T) {
	t.Parallel()
	var plan []byte
	for i := range 4096 * 6 {
		plan = fmt.Appendf(plan, "%0200d", i*i%997)
	}
	_ = leadOnce(t, newHost(t), func(ctx context.Context, _ *Embedded, term *Term) {
		err := term.Save(ctx, plan)
		if got, _ := term.Claim(ctx, "b"); !bytes.Equal(got, plan) {
			t.Errorf("%d bytes of %d were saved: %v", len(got), len(plan), err)
		}
	})
}

// foundTrio returns three voters, in the order in which they joined. The first leads.
func foundTrio(t *testing.T) (members []*Embedded) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var nodes []Node
	for _, name := range []string{"a", "b", "c"} {
		h := newHost(t)
		h.Name = name
		nodes = append(nodes, Node{Name: name, Wanted: true, Heard: true, Boot: 1, URL: h.URL()})
		joiner := &nodes[len(nodes)-1]
		var e *Embedded
		var err error
		if name == "a" {
			e, err = Found(h, t.Name(), quiet)
		}
		for e == nil && err == nil {
			members[0].Step(ctx, nodes) // fails until a member leads
			if _, peers := members[0].MemberID(ctx, *joiner); peers != nil {
				e, err = Join(h, peers, quiet)
			}
			err = errors.Join(err, ctx.Err())
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(e.kill)
		members, joiner.ID = append(members, e), e.ID()
		if name != "a" {
			soon, cancel := context.WithTimeout(ctx, time.Second)
			if e.AwaitVote(soon) == nil {
				t.Fatalf("%s is a learner, and says that it votes", name)
			}
			cancel()
		}
		for members[0].Voters(ctx) < len(members) && ctx.Err() == nil {
			members[0].Step(ctx, nodes) // fails until the learner has caught up
			time.Sleep(10 * time.Millisecond)
		}
		if err := e.AwaitVote(ctx); err != nil {
			t.Fatal(err)
		}
	}
	return members
}

func TestAStoppingLeaderHandsOverToALiveMember(t *testing.T) {
	members := foundTrio(t)
	members[2].kill()
	for turn := range 10 {
		if _, err := call[none](t.Context(), members[turn%2], "HandOver", none{}); err != nil {
			t.Fatalf("handover %d: %v", turn, err)
		}
	}
}
