package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/client"
)

func TestAnErrorNamesTheProgramOnce(t *testing.T) {
	refused := &client.Error{Reason: client.Unavailable, Message: "no leader"}
	for _, err := range []error{refused, fmt.Errorf("line 3: %w", refused), fmt.Errorf("no such file")} {
		if line := errorLine(err); strings.LastIndex(line, "twinsurge:") != 0 {
			t.Error(line)
		}
	}
}
