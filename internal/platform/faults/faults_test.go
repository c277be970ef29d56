package faults

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type rig struct {
	*testing.T
	*Injector
	control Control
	disk    vfs.FS
	dir     string
}

func newRig(t *testing.T) rig {
	path := filepath.Join(t.TempDir(), "faults.json")
	in, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(in.Close)
	return rig{t, in, Control(path), in.FS(vfs.Default), t.TempDir()}
}

func (r rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r rig) set(to Faults) { r.must(r.control.Apply(r.Context(), func(f *Faults) { *f = to })) }

func (r rig) create(name, text string) vfs.File {
	f, err := r.disk.Create(filepath.Join(r.dir, name), "")
	r.must(err)
	r.Cleanup(func() { f.Close() })
	_, err = f.Write([]byte(text))
	r.must(err)
	return f
}

func (r rig) syncDir() {
	dir, err := r.disk.OpenDir(r.dir)
	r.must(err)
	r.must(errors.Join(dir.Sync(), dir.Close()))
}

func (r rig) read(name string) string {
	data, _ := os.ReadFile(filepath.Join(r.dir, name))
	return string(data)
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	manifests := map[string]bool{}
	for seed := range uint64(20) {
		r := newRig(t)
		log := r.create("log", "synced")
		r.must(errors.Join(log.Sync(), r.create("manifest", "old").Sync()))
		r.syncDir()
		_, err := log.Write([]byte(" and not"))
		r.must(errors.Join(err, r.create("aside", "new").Sync()))
		r.must(r.disk.Rename(filepath.Join(r.dir, "aside"), filepath.Join(r.dir, "manifest")))

		_, err = r.control.LosePower(r.dir, rand.New(rand.NewPCG(seed, 0)))
		r.must(err)
		if got := r.read("log"); !strings.HasPrefix(got, "synced") || len(got) >= len("synced and not") {
			t.Errorf("seed %d: the log holds %q", seed, got)
		}
		manifests[r.read("manifest")] = true
	}
	if len(manifests) != 2 || !manifests["old"] || !manifests["new"] {
		t.Errorf("an unsynced rename left %v, want sometimes the old and sometimes the new", manifests)
	}
}

func TestPowerLossPutsBackWhatWasOverwrittenAndNotSynced(t *testing.T) {
	left := map[string]bool{}
	for seed := range uint64(20) {
		r := newRig(t)
		log := r.create("log", "xxxxxxxx")
		r.syncDir()
		_, err := log.WriteAt([]byte("safe"), 0)
		r.must(errors.Join(err, log.SyncData()))
		_, err = log.WriteAt([]byte("12"), 4)
		r.must(err)
		_, err = r.control.LosePower(r.dir, rand.New(rand.NewPCG(seed, 0)))
		r.must(err)
		left[r.read("log")] = true
	}
	if len(left) != 2 || !left["safexxxx"] || !left["safe1xxx"] {
		t.Errorf("the power cuts left %v", left)
	}
}

func TestRetriedSyncStoresNothing(t *testing.T) {
	r := newRig(t)
	log := r.create("log", "doomed")
	r.syncDir()
	r.set(Faults{FailSync: true})
	if err := log.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("sync: %v", err)
	}
	r.must(r.control.Await(t.Context(), SyncFailed))
	r.set(Faults{})
	r.must(log.Sync())
	if loss, err := r.control.LosePower(r.dir, rand.New(rand.NewPCG(1, 1))); err != nil || loss.Bytes == 0 {
		t.Fatalf("lost %+v, %v", loss, err)
	}
}

func TestFullDiskAndClock(t *testing.T) {
	r := newRig(t)
	log := r.create("log", "")
	r.set(Faults{DiskFull: true, ClockOffset: time.Hour})
	if _, err := log.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("write: %v", err)
	}
	if usage, _ := r.disk.GetDiskUsage(r.dir); usage.AvailBytes != 0 {
		t.Errorf("usage: %+v", usage)
	}
	if ahead := time.Until(r.Wall()); ahead < 59*time.Minute {
		t.Errorf("the clock is %v ahead", ahead)
	}
}

func TestBlackHoleHoldsAnOpenConnection(t *testing.T) {
	r := newRig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	defer listener.Close()
	address := listener.Addr().String()
	near, err := r.Dial(new(net.Dialer).DialContext)(t.Context(), "tcp", address)
	r.must(err)
	defer near.Close()
	far, err := listener.Accept()
	r.must(err)
	defer far.Close()

	r.set(Faults{DropTo: []string{address}})
	r.must(near.SetWriteDeadline(time.Now().Add(50 * time.Millisecond)))
	if _, err := near.Write([]byte("a")); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("write into a black hole: %v", err)
	}
	_, err = far.Write([]byte("b"))
	r.must(err)
	_, err = io.ReadFull(near, make([]byte, 1))
	r.must(err)

	r.must(near.SetWriteDeadline(time.Time{}))
	go near.Write([]byte("c"))
	r.set(Faults{})
	got := make([]byte, 1)
	if _, err := io.ReadFull(far, got); err != nil || string(got) != "c" {
		t.Fatalf("after the heal: %q, %v", got, err)
	}
}
