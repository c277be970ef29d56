package caller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestAStrangerIsNotAdoptedWhileMostAddressesAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bug := known.Bug(t, "OP-104")
		c, _ := New("", "")
		if c.Identify(t.Context(), slowHost{}, []string{"http://a", "http://a", "http://b"}, time.Second/2) == nil {
			bug.Errorf("cluster %s was adopted, on the word of one address of three", c.Cluster())
		}
	})
}
