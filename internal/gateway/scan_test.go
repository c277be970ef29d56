package gateway

import (
	"fmt"
	"strings"
	"testing"
)

func TestAScanGoesOnFromARowsCellAsItWasGiven(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t).nodes[0][0]
		decimal := fmt.Sprint(uint64(testCell))
		if _, page := n.curl(t, "/v1/ranges/1/cells", ""); !strings.Contains(page, `"cell":"`+decimal+`"`) {
			t.Fatalf("the first page: %s", page)
		}
		for _, after := range []string{decimal, testCell.String()} {
			if _, page := n.curl(t, "/v1/ranges/1/cells?after="+after, ""); !strings.Contains(page, `"rows":[]`) {
				t.Errorf("after %s: %s", after, page)
			}
		}
	})
}
