package transport

import (
	"strings"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestAComplaintSpellsAFieldAsTheAPIDoes(t *testing.T) {
	if text := blame([]byte(`{"fare_cents":-1}`), new(apiv1.Event)).Error(); strings.Contains(text, "fareCents") {
		t.Error(text)
	}
}
