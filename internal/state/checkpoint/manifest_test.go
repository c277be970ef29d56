package checkpoint

import (
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/settings"
)

func TestAManifestKeepsAllOfAPosition(t *testing.T) {
	at := Positions{{Incarnation: 1, Closed: 2, TwinClosed: 3, Overridden: 4, Strayed: 5, PastHole: true, Missed: true, Foreseen: 6}}
	m, err := parseManifest((&Manifest{At: at}).proto(), &settings.Cluster{Ranges: 1, Shards: 1})
	if err != nil || !slices.Equal(m.At, at) {
		t.Fatalf("%+v came back as %+v, %v", at, m, err)
	}
}
