// Package scrub lets the stores on one disk share their suspicion of it.
//
// Each store reads its own files again and again, and mends what it finds. But whatever damaged one
// file may have damaged others, which nothing has come to yet. So after any finding, the disk is
// suspect until every store has read all of its files once more.
package scrub

import (
	"slices"
	"sync"
)

// Haste is how many times faster than usual a store reads while it suspects the disk.
const Haste = 8

// Disk counts the findings of damage on one disk. It may be used from any goroutine.
type Disk struct {
	mu       sync.Mutex
	findings uint64
	readers  []*Reader
}

// Suspect reports whether some store has yet to end a pass that it began after the last finding.
func (d *Disk) Suspect() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.readers, func(r *Reader) bool { return r.cleared < d.findings })
}

// NewReader adds a store, which shares any suspicion that the others have. A nil Disk gives the store one of its own.
func (d *Disk) NewReader() *Reader {
	if d == nil {
		d = new(Disk)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	cleared := d.findings
	for _, other := range d.readers {
		cleared = min(cleared, other.cleared)
	}
	r := &Reader{disk: d, begun: cleared, cleared: cleared}
	d.readers = append(d.readers, r)
	return r
}

// Reader is one store's passes over its files. It may be used from any goroutine.
type Reader struct {
	disk           *Disk
	begun, cleared uint64 // the findings before the latest pass, and before the last that ended
}

// Found notes damage that the store didn't know of.
func (r *Reader) Found() {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	r.disk.findings++
}

// Suspects reports whether this store has yet to end a pass that it began after the last finding.
func (r *Reader) Suspects() bool {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	return r.cleared < r.disk.findings
}

// Due reports whether damage has been found since the latest pass began.
func (r *Reader) Due() bool {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	return r.begun < r.disk.findings
}

// Begin comes before a pass lists its files.
func (r *Reader) Begin() {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	r.begun = r.disk.findings
}

// End says that the latest pass has read every file. It may be repeated.
func (r *Reader) End() {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	r.cleared = r.begun
}

// Close takes out a store that has no files left.
func (r *Reader) Close() {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	r.disk.readers = slices.DeleteFunc(r.disk.readers, func(other *Reader) bool { return other == r })
}
