// Package faults lets a test harness break a real node's disk, clock and
// network from outside the process.
//
// A node started with a fault file polls it and obeys. It answers in a second
// file, so that the harness can tell a fault that bit from one that was only
// asked for. Injector is the node's side, and Control the harness's. A nil
// *Injector injects nothing.
package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const pollEvery = 20 * time.Millisecond

// Faults is everything that is wrong with a node. The zero value is health.
type Faults struct {
	// SyncDelay is added to every fsync.
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	// HangSync lets no fsync end until it is taken back.
	HangSync bool `json:"hang_sync,omitempty"`
	// WriteBytesPerSecond caps all of the node's writes together, if not zero.
	WriteBytesPerSecond int64 `json:"write_bytes_per_s,omitempty"`
	// DiskFull fails writes with ENOSPC, and reports no free space.
	DiskFull bool `json:"disk_full,omitempty"`
	// FailSync fails every fsync with EIO.
	FailSync bool `json:"fail_sync,omitempty"`
	// Unreadable names files whose reads fail with EIO, until the node replaces them or moves them away.
	Unreadable []string `json:"unreadable,omitempty"`
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration `json:"clock_offset_ns,omitempty"`
	// ClockVouched has the machine call its clock synchronised in spite of ClockOffset, as under a time service that is wrong.
	ClockVouched bool `json:"clock_vouched,omitempty"`
	// DropTo and DropFrom black-hole one direction of the connections that the
	// node dials to these addresses.
	DropTo   []string `json:"drop_to,omitempty"`
	DropFrom []string `json:"drop_from,omitempty"`
	// Resolver breaks the node's lookups of host names.
	Resolver Failure `json:"resolver,omitempty"`
	// NewConnections breaks those that other nodes open to this one. Established ones go on.
	NewConnections Failure `json:"new_connections,omitempty"`
}

// An Effect is a way in which a fault reached the node's code.
type Effect string

// The effects that a node reports.
const (
	DiskSlowed           Effect = "disk_slowed"
	DiskRefused          Effect = "disk_refused"
	SyncFailed           Effect = "sync_failed"
	ReadFailed           Effect = "read_failed"
	ClockRead            Effect = "clock_read"
	TrafficHeld          Effect = "traffic_held"
	LookupFailed         Effect = "lookup_failed"
	ConnectionTurnedAway Effect = "connection_turned_away"
)

// An order is the content of the fault file.
type order struct {
	Serial int64 `json:"serial"`
	Boots  int   `json:"boots,omitempty"` // see Injector.Boots
	Faults
}

// A receipt is the node's answer to the order with the same serial.
type receipt struct {
	Serial  int64           `json:"serial"`
	Effects map[Effect]bool `json:"effects"`
}

func receiptPath(path string) string { return path + ".seen" }

// An Injector applies the faults that a file names.
type Injector struct {
	path     string
	current  atomic.Pointer[order]
	ledger   ledger
	stop     chan struct{}
	replaced sync.Map // those of the Unreadable paths that now name another file

	mu        sync.Mutex
	receipt   receipt
	diskFreed time.Time // when the throttled disk will have done its queued writes
}

// Open starts to obey the fault file at path. The file need not exist yet, and
// must lie outside the data directory, on the same file system.
func Open(path string) (*Injector, error) {
	in := &Injector{path: path, ledger: ledgerOf(path), stop: make(chan struct{})}
	if err := errors.Join(in.ledger.create(), in.reload()); err != nil {
		return nil, fmt.Errorf("fault file %s: %w", path, err)
	}
	go in.watch()
	return in, nil
}

// Close stops watching the file.
func (in *Injector) Close() {
	if in != nil {
		close(in.stop)
	}
}

// Wall reads the node's wall clock. The result has no monotonic part.
func (in *Injector) Wall() time.Time {
	now := time.Now().Round(0)
	if in == nil {
		return now
	}
	offset := in.current.Load().ClockOffset
	if offset != 0 {
		in.report(ClockRead)
	}
	return now.Add(offset)
}

// ClockShifted reports whether Wall is off.
func (in *Injector) ClockShifted() bool { return in != nil && in.current.Load().ClockOffset != 0 }

// ClockAdrift reports whether Wall is off, and the machine doesn't vouch for it.
func (in *Injector) ClockAdrift() bool {
	if in == nil {
		return false
	}
	f := in.current.Load()
	return f.ClockOffset != 0 && !f.ClockVouched
}

// Boots counts the reboots that the harness has pretended.
func (in *Injector) Boots() int {
	if in == nil {
		return 0
	}
	return in.current.Load().Boots
}

func (in *Injector) watch() {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for {
		select {
		case <-in.stop:
			return
		case <-ticker.C:
			_ = in.reload() // The harness notices: its order gets no receipt.
		}
	}
}

func (in *Injector) reload() error {
	var next order
	if err := readJSON(in.path, &next); err != nil {
		return err
	}
	if last := in.current.Load(); last != nil && last.Serial == next.Serial {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.current.Store(&next)
	in.receipt = receipt{Serial: next.Serial, Effects: map[Effect]bool{}}
	return writeJSON(receiptPath(in.path), in.receipt)
}

// report writes the receipt before it returns, since the fault may be about to
// stop the process.
func (in *Injector) report(effect Effect) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.receipt.Effects[effect] {
		in.receipt.Effects[effect] = true
		_ = writeJSON(receiptPath(in.path), in.receipt) // As in watch.
	}
}

// readJSON leaves value alone if the file is missing.
func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// writeJSON never lets a reader see half of the file.
func writeJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
