// Package children finds a process's children in /proc, so that what is measured of a node,
// or done to it, includes its etcd member. Where there is no /proc it finds none.
package children

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// Of returns the running children of a process.
func Of(pid int) (pids []int) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, path := range threads {
		list, _ := os.ReadFile(path)
		for word := range strings.FieldsSeq(string(list)) {
			if child, err := strconv.Atoi(word); err == nil {
				pids = append(pids, child)
			}
		}
	}
	return pids
}

// Meter measures one process's children. Finding them takes a file for each of its threads, so it
// looks again only when one that it knows has ended, or timing.Housekeeping has passed.
type Meter struct {
	mu       sync.Mutex
	pids     []int
	lookedAt time.Time
	reaped   float64 // the CPU time of those that had ended by then
}

// Usage returns the CPU time of the children, past and present, and the memory
// that they add. That leaves out the program's own pages, which the parent has too.
func (m *Meter) Usage(parent procfs.ProcStat) (cpuSeconds float64, rssBytes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	cpuSeconds = procfs.ProcStat{UTime: uint(parent.CUTime), STime: uint(parent.CSTime)}.CPUTime()
	if cpuSeconds != m.reaped || time.Since(m.lookedAt) >= timing.Housekeeping {
		m.pids, m.lookedAt, m.reaped = Of(parent.PID), time.Now(), cpuSeconds
	}
	for _, pid := range m.pids {
		if child, err := procfs.NewProc(pid); err == nil {
			stat, _ := child.Stat()
			status, _ := child.NewStatus()
			cpuSeconds, rssBytes = cpuSeconds+stat.CPUTime(), rssBytes+status.RssAnon
		}
	}
	return cpuSeconds, rssBytes
}
