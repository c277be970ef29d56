package cli

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestOutputGoesThroughAPipeOrALink(t *testing.T) {
	dir := t.TempDir()
	pipe, link, target := filepath.Join(dir, "pipe"), filepath.Join(dir, "link"), filepath.Join(dir, "target")
	for _, err := range []error{syscall.Mkfifo(pipe, 0o600), os.WriteFile(target, []byte("old"), 0o600), os.Symlink(target, link)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	reader, err := os.OpenFile(pipe, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	for _, path := range []string{pipe, link} {
		if err := writeWhole(path, func(out io.Writer) error { _, err := io.WriteString(out, "new"); return err }); err != nil {
			t.Fatal(err)
		}
	}
	piped, _ := io.ReadAll(reader)
	if linked, _ := os.ReadFile(target); string(piped) != "new" || string(linked) != "new" {
		t.Errorf("the pipe gives %q, and the link's target has %q", piped, linked)
	}
}
