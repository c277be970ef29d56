package memory

import (
	"testing"
	"testing/fstest"
)

func TestTheTightestOfMachineAndControlGroupsCounts(t *testing.T) {
	const machine = "MemTotal:  1000 kB\nMemFree:  100 kB\nMemAvailable:  600 kB\n"
	for name, c := range map[string]struct {
		files            map[string]string
		limit, available int64
	}{
		"not Linux": {nil, Unknown, Unknown},
		"no limit": {map[string]string{"proc/meminfo": machine, "proc/self/cgroup": "4:memory:/a\n0::/\n",
			"sys/fs/cgroup/memory/a/memory.limit_in_bytes": "9223372036854771712\n"}, 1000 << 10, 600 << 10},
		"version 2, limited by a parent": {map[string]string{"proc/meminfo": machine, "proc/self/cgroup": "0::/a/b\n",
			"sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/a/memory.max": "5000\n",
			"sys/fs/cgroup/a/memory.stat": "anon 1000\nfile 3000\nshmem 500\n"}, 5000, 3500},
		"version 2, throttled before its limit": {map[string]string{"proc/meminfo": machine, "proc/self/cgroup": "0::/a\n",
			"sys/fs/cgroup/a/memory.max": "5000\n", "sys/fs/cgroup/a/memory.high": "4000\n", "sys/fs/cgroup/a/memory.stat": "anon 1000\n"}, 4000, 3000},
		"version 1, in a container": {map[string]string{"proc/meminfo": machine, "proc/self/cgroup": "5:cpu:/docker/x\n4:memory:/docker/x\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "8000\n", "sys/fs/cgroup/memory/memory.stat": "rss 1\ntotal_rss 3000\n"}, 8000, 5000},
	} {
		root := fstest.MapFS{}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if limit, available := Measure(root); limit != c.limit || available != c.available {
			t.Errorf("%s: %d of %d are available, want %d of %d", name, available, limit, c.available, c.limit)
		}
	}
}
