package actor

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestOtherLogsOutliveAFailedAssertion(t *testing.T) {
	const asNode, assertion = "TWINSURGE_TEST_ASSERTION", "an invariant is broken"
	if os.Getenv(asNode) != "" {
		r, envs := startLogs(t, 2, nil)
		ran := make(chan struct{})
		r.Post(envs[0].Self(), Call(func() {
			r.Post(envs[1].Self(), Call(func() { envs[1].After(timing.Gone, func() { close(ran) }) }))
			panic(assertion)
		}))
		<-ran
		return
	}
	bug := known.Bug(t, "REV-125")
	node := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	node.Env = append(os.Environ(), asNode+"=1")
	if out, err := node.CombinedOutput(); strings.Contains(string(out), "panic: "+assertion) {
		bug.Errorf("the process ended: %v", err)
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
