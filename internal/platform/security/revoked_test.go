package security

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func utf16(text string) string { return strings.Join(strings.Split(text, ""), "\x00") + "\x00" }

func TestARevocationHoldsHoweverItsFileWasSaved(t *testing.T) {
	a, node := newCluster(t)
	token, id := bearer(a, time.Hour, Read)
	kept, _ := bearer(a, time.Hour, Read)
	_, other := bearer(a, time.Hour, Read)
	path := filepath.Join(node.dir, revokedFile)
	for text, sound := range map[string]bool{
		"\ufeff" + id + "\r\n": true, "\xff\xfe" + utf16(id+"\r\n"): true, other + "\n" + utf16(id+"\r\n"): true, other + "\n\ufeff" + id: true, strings.ToLower(id): true,
		id + " # alice, who left": true, "# leavers\n" + id: true, "# leavers\nalice " + id: false,
		id + ",": false, `"` + id + `"`: false, other + id: false, "caf\xe9\n" + id: false, kept + "\n" + id: false,
	} {
		must(0, os.WriteFile(path, nil, 0o600))
		must(0, node.reload())
		must(node.Authorize(token, Read))
		must(0, os.WriteFile(path, []byte(text), 0o600))
		err := node.reload()
		_, atStart := Load(node.dir)
		if (err == nil) != sound || (atStart == nil) != sound || (node.Unread() == "") != sound || strings.Contains(node.Unread(), kept[len(kept)-20:]) {
			t.Errorf("%q: a running node says %q, and a starting one %v", text, node.Unread(), atStart)
		}
		if _, err := node.Authorize(token, Read); err == nil {
			t.Errorf("%q doesn't revoke the token", text)
		}
		must(node.Authorize(kept, Read))
	}
	must(0, os.WriteFile(path, []byte(id[:10]), 0o600))
	if node.reload() == nil {
		t.Error("part of an ID passes for one")
	}
	if _, err := node.Authorize(token, Read); err == nil {
		t.Error("a damaged file has ended a revocation")
	}
}

func TestAMarkedFileOfCredentialsIsReadOrNamed(t *testing.T) {
	for name, read := range map[string]bool{tokenKeyFile: true, caFile: false, certFile: false, keyFile: false} {
		_, node := newCluster(t)
		path := filepath.Join(node.dir, name)
		must(0, os.WriteFile(path, append([]byte("\ufeff"), must(os.ReadFile(path))...), 0o600))
		if _, err := Load(node.dir); (err == nil) != read || !read && !strings.Contains(fmt.Sprint(err), name+" has a byte order mark") {
			t.Errorf("%s: %v", name, err)
		}
		cert, key, _ := node.Files()
		must(ReadKeyPair(cert, key))
	}
}
