package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// No request can carry such a source, so it must be refused before it joins one with other callers' batches.
func TestASourceThatIsNotUTF8IsRefused(t *testing.T) {
	bug := known.Bug(t, "EDGE-6")
	ctx, _, c := dial(t, client.Config{})
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	cutInALetter := ("x" + strings.Repeat("é", 64))[:128]
	_, err := c.Send(ctx, client.Batch{Source: cutInALetter, Events: someEvents(1)})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Reason != client.Invalid {
		bug.Errorf("it was retried until the caller gave up: %v", err)
	}
}
