package test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The node's standard error is a full pipe, so its first line would have blocked it.
func TestANodeWithAStalledLogServesAndWarnsBeforeItStops(t *testing.T) {
	t.Parallel()
	reader, log, err := os.Pipe()
	must(t, err)
	defer reader.Close()
	defer log.Close()
	log.SetWriteDeadline(time.Now().Add(time.Second))
	log.Write(make([]byte, 4<<20))

	listen := freeAddress(t)
	server := exec.CommandContext(t.Context(), binary, append(loneNode(t, listen), "--stop-delay", "5s")...)
	server.Stderr = log
	must(t, server.Start())
	readinessSays := func(want string) func() error {
		return func() error {
			answer, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + listen + "/readyz")
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			text, _ := io.ReadAll(answer.Body)
			if answer.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(text), want) {
				return fmt.Errorf("%d %s", answer.StatusCode, text)
			}
			return nil
		}
	}
	eventually(t, "it serves", readinessSays("waiting for"))

	signalled := time.Now()
	must(t, server.Process.Signal(syscall.SIGTERM))
	eventually(t, "it warns", readinessSays("about to stop"))
	must(t, server.Wait())
	if served := time.Since(signalled); served < 5*time.Second {
		t.Errorf("it stopped after only %v", served)
	}
}
