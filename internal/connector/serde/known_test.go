package serde

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestPythonsSerializerIsNotMisreadUnderASchemasText(t *testing.T) {
	bug := known.Bug(t, "CONN-117")
	if got := readPythons(pythonsText, "E.A", false); got == "n=7 whole=E.B" {
		bug.Errorf("E.A is read as %s", got)
	}
}
