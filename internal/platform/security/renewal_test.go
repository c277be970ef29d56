package security

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestACertificateThatCannotWorkIsNotTakenUp(t *testing.T) {
	ours, theirs := must(EnsureAuthority(t.TempDir())), must(EnsureAuthority(t.TempDir()))
	const host = "east-1.example"
	for name, c := range map[string]struct {
		dir, why string
		files    []string
	}{
		"a proper renewal":  {must(ours.IssueNode("a", []string{host}, 2*time.Hour)), "", []string{certFile, keyFile}},
		"another authority": {must(theirs.IssueNode("b", []string{host}, time.Hour)), "unknown authority", []string{certFile, keyFile}},
		"a missing name":    {must(ours.IssueNode("c", nil, time.Hour)), "lacks the name " + host, []string{certFile, keyFile}},
		"out of date":       {must(ours.IssueNode("d", []string{host}, -time.Second)), "expired", []string{certFile, keyFile}},
		"half copied":       {must(ours.IssueNode("e", []string{host}, time.Hour)), "does not match", []string{keyFile}},
	} {
		node := must(Load(must(ours.IssueNode("east-1", []string{host}, time.Hour)), host))
		old := node.cert.Load().Leaf
		for _, file := range c.files {
			must(0, os.WriteFile(filepath.Join(node.dir, file), must(os.ReadFile(filepath.Join(c.dir, file))), 0o600))
		}
		node.reload()
		inForce := node.cert.Load().Leaf
		if kept := inForce.Equal(old); kept != (c.why != "") || kept != (node.Unread() != "") || !strings.Contains(node.Unread(), c.why) {
			t.Errorf("%s: the old certificate was kept: %v; status would say %q", name, kept, node.Unread())
		}
		cert, key, _ := node.Files()
		if forEtcd, err := ReadKeyPair(cert, key); runtime.GOOS == "linux" && (err != nil || !forEtcd.Leaf.Equal(inForce)) {
			t.Errorf("%s: etcd would read another certificate than the node uses (%v)", name, err)
		}
	}
}

func TestAWitnessKeepsTheNamesOfItsOldCertificate(t *testing.T) {
	authority := must(EnsureAuthority(t.TempDir()))
	witness := must(Load(must(authority.IssueNode("witness", []string{"witness.example"}, time.Hour))))
	witness.KeepAllNames()
	must(authority.IssueNode("witness", nil, time.Hour))
	if witness.reload(); !strings.Contains(witness.Unread(), "lacks the name witness.example") {
		t.Errorf("status would say %q", witness.Unread())
	}
}
