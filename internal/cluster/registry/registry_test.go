package registry

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/schema"
)

func newHost(t *testing.T) Host {
	// A port that was found by listening on it may still be taken when etcd wants it: a parallel
	// test's child process holds it for a moment. So each host has an address of its own instead.
	ip := "127.0.0.1"
	if runtime.GOOS == "linux" {
		ip = fmt.Sprintf("127.%d.%d.2", 100+rand.N(100), rand.N(256))
	}
	addr := fmt.Sprintf("%s:%d", ip, 20000+rand.N(10000))
	return Host{Name: "a", Dir: filepath.Join(t.TempDir(), "etcd"), Listen: addr, Advertise: addr, Logger: slog.New(slog.DiscardHandler)}
}

// leadOnce founds a cluster, and returns why its one term ended.
func leadOnce(t *testing.T, h Host, lead func(context.Context, *Embedded, *Term)) error {
	t.Helper()
	e, err := Found(h, time.Now().String())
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
// there, and fails unless that passes or prints one of the excuses.
func inOwnProcess(t *testing.T, excuses ...string) bool {
	if os.Getenv("IN_OWN_PROCESS") != "" {
		return true
	}
	cmd := exec.Command(os.Args[0], "-test.run", t.Name(), "-test.timeout", "1m")
	cmd.Env = append(os.Environ(), "IN_OWN_PROCESS=1", "TMPDIR="+t.TempDir())
	out, err := cmd.CombinedOutput()
	if err != nil && !slices.ContainsFunc(excuses, func(excuse string) bool { return strings.Contains(string(out), excuse) }) {
		t.Fatalf("%v: %s", err, out)
	}
	return false
}

func TestADeposedPlannerCannotSave(t *testing.T) {
	t.Parallel()
	_ = leadOnce(t, newHost(t), func(ctx context.Context, e *Embedded, old *Term) {
		if len(e.etcd.Clients) > 0 {
			t.Error("etcd has a client port")
		}
		if err := old.Save(ctx, []byte("first")); err != nil {
			t.Fatal(err)
		}
		if plan, err := (&Term{kv: old.kv}).Claim(ctx, "b"); string(plan) != "first" {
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
		if used := e.etcd.Server.Backend().Size(); used > saves*size/2 {
			t.Fatalf("the database takes %d bytes", used)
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
	})
	if err == nil || !strings.Contains(err.Error(), "failed to") {
		t.Fatalf("etcd ended with %v", err)
	}
	if err := leadOnce(t, h, func(context.Context, *Embedded, *Term) {}); err != nil {
		t.Fatalf("on the same port and directory: %v", err)
	}
}

// The goroutine that applies entries used to end at once, and the next entry then ended the process.
func TestTheProcessOutlivesAnEntryThatCanNotBeApplied(t *testing.T) {
	t.Parallel()
	err := leadOnce(t, newHost(t), func(ctx context.Context, e *Embedded, term *Term) {
		backend := e.etcd.Server.Backend()
		tx := backend.BatchTx()
		tx.LockOutsideApply()
		tx.UnsafeDeleteBucket(schema.Key)
		tx.Unlock()
		for range 3 {
			ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
			_, _ = term.kv.Put(ctx, "key", "value")
			cancel()
		}
	})
	if err == nil || !strings.Contains(err.Error(), "failed to") {
		t.Fatalf("etcd ended with %v", err)
	}
}

// The newcomer used to be sent the database, and its process ended on opening it.
func TestALeaderWithADamagedDatabaseStopsInsteadOfInviting(t *testing.T) {
	t.Parallel()
	if !inOwnProcess(t, "freepages") { // which bbolt may end
		return
	}
	h := newHost(t)
	err := leadOnce(t, h, func(ctx context.Context, e *Embedded, _ *Term) {
		if err := e.checkDatabase(); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(h.Dir, "member/snap/db")
		data, err := os.ReadFile(path)
		f, openErr := os.OpenFile(path, os.O_WRONLY, 0)
		if err := errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		// An unused bucket's name is now out of order, which the leader never notices.
		if _, err := f.WriteAt(bytes.ReplaceAll(data, []byte("alarm"), []byte("zlarm")), 0); err != nil {
			t.Fatal(err)
		}
		_ = (&Roster{Embedded: e}).invite(ctx, Node{Name: "b", URL: newHost(t).URL()})
		if members := e.etcd.Server.Cluster().Members(); len(members) > 1 {
			t.Fatal("it has invited a newcomer")
		}
	})
	if err == nil || !strings.Contains(err.Error(), "unfit") {
		t.Fatalf("etcd ended with %v", err)
	}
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
		if _, err := Found(h, "full"); err == nil || errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("with room for %d bytes: %v", room, err)
		}
	}
	_ = syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)
	if err := leadOnce(t, h, func(context.Context, *Embedded, *Term) {}); err != nil {
		t.Fatal(err)
	}
}
