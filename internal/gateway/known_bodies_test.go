package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestATokensHolderIsChargedForBodiesThatNobodyReads(t *testing.T) {
	bug := known.Bug(t, "SEC-4")
	synctest.Test(t, func(t *testing.T) {
		p := newPorch(t)
		for range 1000 {
			p.connect(1, http.MethodPost, p.token)
		}
		if held, limit := p.handled.Load()*unreadBytes, p.holdings.streams.Limit(); held > limit {
			bug.Errorf("one token's connections may buffer %d MiB, and all streams are allowed %d", held>>20, limit>>20)
		}
	})
}
