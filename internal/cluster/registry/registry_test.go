package registry

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/schema"
)

func newHost(t *testing.T) Host {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	addr := l.Addr().String()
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
