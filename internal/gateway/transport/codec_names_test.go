package transport

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestAComplaintSpellsAFieldAsTheAPIDoes(t *testing.T) {
	if text := blame(gjson.Parse(`{"fare_cents":-1}`), new(apiv1.Event)).Error(); strings.Contains(text, "fareCents") {
		t.Error(text)
	}
}
