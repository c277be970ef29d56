// Package memory finds out how much memory a process may use.
package memory

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// Unknown is the amount where nothing sets a limit.
const Unknown = math.MaxInt64

// Measure returns the least limit among the machine and the process's control groups,
// of either version, and the least that any of them has left. Cached files count as
// left, since the kernel drops them on demand. root is the file system's root; without Linux's files, both are Unknown.
func Measure(root fs.FS) (limit, available int64) {
	limit, available = Unknown, Unknown
	if info := figures(root, "proc/meminfo"); info["MemAvailable:"] > 0 {
		limit, available = info["MemTotal:"]<<10, info["MemAvailable:"]<<10
	}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		files, ok := versions[controllers]
		// In a container the group's own directory may be the mount, which the walk ends with.
		for group = path.Join("/", group); ok; group, ok = path.Dir(group), group != "/" {
			dir := path.Join(files.mount, group)
			for _, name := range files.limits {
				if most := figures(root, path.Join(dir, name))[""]; most > 0 && most < Unknown/2 {
					stat := figures(root, path.Join(dir, "memory.stat"))
					limit, available = min(limit, most), min(available, most-stat[files.anonymous]-stat[files.shared])
				}
			}
		}
	}
	return limit, available
}

// versions has the names that each version of control groups uses, by how /proc/self/cgroup lists it.
var versions = map[string]struct {
	mount             string
	limits            []string
	anonymous, shared string
}{
	"memory": {"sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}, "total_rss", "total_shmem"},
	"":       {"sys/fs/cgroup", []string{"memory.max", "memory.high"}, "anon", "shmem"},
}

// figures reads lines of a name and a number. A number that stands alone has the empty name.
func figures(root fs.FS, name string) map[string]int64 {
	text, _ := fs.ReadFile(root, name)
	found := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 1 {
			words = []string{"", words[0]}
		}
		if len(words) >= 2 {
			found[words[0]], _ = strconv.ParseInt(words[1], 10, 64)
		}
	}
	return found
}
