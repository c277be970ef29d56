package cores

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Quota returns the cores' worth of CPU time that the process's control groups allow it, or
// infinity. GOMAXPROCS can't stand in for this: Go rounds a quota up, and to 2 at least.
// root is the file system's root.
func Quota(root fs.FS) float64 {
	quota := math.Inf(1)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		mount, files := "sys/fs/cgroup", []string{"cpu.max"}
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			mount, files = "sys/fs/cgroup/cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		// In a container the group's own directory may be the mount, which the walk ends with.
		for group = path.Join("/", group); ; group = path.Dir(group) {
			quota = min(quota, groupQuota(root, path.Join(mount, group), files))
			if group == "/" {
				break
			}
		}
	}
	return quota
}

// groupQuota reads a time and the period in which it is allowed, from one file or two.
func groupQuota(root fs.FS, dir string, files []string) float64 {
	var numbers []float64
	for _, name := range files {
		text, _ := fs.ReadFile(root, path.Join(dir, name))
		for word := range strings.FieldsSeq(string(text)) {
			if number, err := strconv.ParseFloat(word, 64); err == nil && number > 0 {
				numbers = append(numbers, number)
			}
		}
	}
	if len(numbers) != 2 { // "max" and -1 stand for no limit
		return math.Inf(1)
	}
	return numbers[0] / numbers[1]
}
