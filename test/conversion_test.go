package test

import (
	"maps"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

func TestANodeThatRefusesToStartHasNotConvertedItsDirectory(t *testing.T) {
	t.Parallel()
	u := unpack(t, "1-cut")
	n := u.Node("east-1")
	start := slices.Concat([]string{"node", "--name", n.Name, "--region", east, "--data-dir", n.DataDir, "--join", n.Peer,
		"--peer-listen", n.Peer, "--listen", freeAddress(t), "--etcd-listen", freeAddress(t)}, u.Flags)
	name := regexp.MustCompile(`--cluster (\w{16})`).FindStringSubmatch(execute("", start...).stderr)[1]
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	before := hashFiles(t, n.DataDir)
	for words, flags := range map[string][]string{
		"other settings": {"--max-age", "3h", "--run-dir="},
		"already in use": {"--listen", taken.Addr().String(), "--run-dir="},
		"--run-dir":      {"--run-dir", filepath.Join(n.DataDir, "run")},
	} {
		fails(t, words, slices.Concat(start, flags, []string{"--cluster", name})...)
		must(t, unless(maps.Equal(before, hashFiles(t, n.DataDir)), "with %v the directory has changed", flags))
	}
}
