// Package children finds a process's children in /proc, so that what is measured of a node,
// or done to it, includes its etcd member. Where there is no /proc it finds none.
package children

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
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

// Usage returns the CPU time of a process's children, past and present, and the memory
// that they add. That leaves out the program's own pages, which the parent has too.
func Usage(parent procfs.ProcStat) (cpuSeconds float64, rssBytes uint64) {
	cpuSeconds = procfs.ProcStat{UTime: uint(parent.CUTime), STime: uint(parent.CSTime)}.CPUTime()
	for _, pid := range Of(parent.PID) {
		if child, err := procfs.NewProc(pid); err == nil {
			stat, _ := child.Stat()
			status, _ := child.NewStatus()
			cpuSeconds, rssBytes = cpuSeconds+stat.CPUTime(), rssBytes+status.RssAnon
		}
	}
	return cpuSeconds, rssBytes
}
