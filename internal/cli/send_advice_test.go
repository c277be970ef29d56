package cli

import (
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/trace"
)

func TestTheAdviceNamesTheSourceThatAnEmptyOneStoodFor(t *testing.T) {
	words, flags := []string{"twinsurge", "send", "rides", "--source", ""}, commandNamed(t, "send").Flags()
	if err := flags.Parse(words); err != nil {
		t.Fatal(err)
	}
	if got := sendAgain(words, flags, trace.Load{Mapping: new(mapping.Mapping)}, trace.Result{Source: "file-1"}); !strings.HasSuffix(got, " --source file-1") {
		t.Errorf("a mended file would get another source from: %s", got)
	}
}
